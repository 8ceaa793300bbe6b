// The ate pairing of BLS12-381, in Fp12 = Fp2[w] / (w⁶ - (1 + i)).
import {
  addWithSlope,
  computeSlope,
  createFp2,
  GROUP_ORDER,
  multiplyFp2,
  P,
  scaleFp2,
  SEED,
  subtractFp2,
} from "./bls-curve.js";
import { repeatOperation } from "./integers.js";

/** @import { FinitePoint, Fp2 } from "./bls-curve.js" */
/** @typedef {Fp2[]} Fp12 the coefficients of w⁰ to w⁵ */

const POWERS = [0n, 1n, 2n, 3n, 4n, 5n];
const ZERO = createFp2(0n);
const ONE = POWERS.map((power) => createFp2(power === 0n ? 1n : 0n));
const FROBENIUS_FACTORS = POWERS.map((power) =>
  repeatOperation(createFp2(1n, 1n), (power * (P - 1n)) / 6n, ONE[0], multiplyFp2),
);
/** The digits of (P⁶ + 1) / GROUP_ORDER in base P. */
const EXPONENT_DIGITS = POWERS.map((power) => ((P ** 6n + 1n) / GROUP_ORDER / P ** power) % P);

/**
 * @param {Fp12} a
 * @param {Fp12} b
 */
function multiplyFp12(a, b) {
  const real = new Array(12).fill(0n);
  const imaginary = new Array(12).fill(0n);
  for (let i = 0; i < 6; i++) {
    for (let j = 0; j < 6; j++) {
      real[i + j] += a[i][0] * b[j][0] - a[i][1] * b[j][1];
      imaginary[i + j] += a[i][0] * b[j][1] + a[i][1] * b[j][0];
    }
  }
  return a.map((_, k) =>
    createFp2(real[k] + real[k + 6] - BigInt(imaginary[k + 6]), imaginary[k] + real[k + 6] + imaginary[k + 6]),
  );
}

/**
 * @param {FinitePoint} g1Point
 * @param {FinitePoint} g2Point
 */
function runMillerLoop(g1Point, g2Point) {
  let result = ONE;
  let current = g2Point;
  /** @param {FinitePoint} addend */
  const addAndMultiplyByLine = (addend) => {
    const slope = computeSlope(current, addend);
    // The line through the untwisted points (x / w², y / w³), evaluated at g1Point and multiplied by w³.
    const constantTerm = subtractFp2(multiplyFp2(slope, current.x), current.y);
    result = multiplyFp12(result, [constantTerm, ZERO, scaleFp2(slope, -g1Point.x[0]), g1Point.y, ZERO, ZERO]);
    current = addWithSlope(current, addend, slope);
  };
  for (const bit of SEED.toString(2).slice(1)) {
    result = multiplyFp12(result, result);
    addAndMultiplyByLine(current);
    if (bit === "1") addAndMultiplyByLine(g2Point);
  }
  return result;
}

/**
 * Returns value ^ ((P⁶ + 1) / GROUP_ORDER), as one multi-exponentiation of the Frobenius images value ^ (P ^ k).
 *
 * @param {Fp12} value
 */
function raiseToCofactor(value) {
  const productsBySubset = [ONE];
  for (let image = value; productsBySubset.length < 2 ** EXPONENT_DIGITS.length;) {
    productsBySubset.push(...productsBySubset.map((product) => multiplyFp12(product, image)));
    image = image.map(([real, imaginary], power) => multiplyFp2([real, -imaginary], FROBENIUS_FACTORS[power]));
  }
  let result = ONE;
  for (let bit = 380n; bit >= 0n; bit--) {
    const subset = EXPONENT_DIGITS.reduce((mask, digit, index) => mask | (Number((digit >> bit) & 1n) << index), 0);
    result = multiplyFp12(multiplyFp12(result, result), productsBySubset[subset]);
  }
  return result;
}

/** @param {[g1Point: FinitePoint, g2Point: FinitePoint][]} pairs points of order GROUP_ORDER */
export function isPairingProductOne(pairs) {
  const value = raiseToCofactor(pairs.map((pair) => runMillerLoop(...pair)).reduce(multiplyFp12));
  // The remaining exponent P⁶ - 1 maps exactly the non-zero elements of Fp6 to 1. They have only even powers of w.
  const isZero = value.map(([real, imaginary]) => real === 0n && imaginary === 0n);
  return isZero[1] && isZero[3] && isZero[5] && isZero.includes(false);
}

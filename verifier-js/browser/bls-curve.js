// BLS12-381 in affine coordinates over Fp2 = Fp[i] / (i² + 1). A G1 point has zero imaginary parts.
import { computeInverse, computePower, readInteger, reduce, repeatOperation } from "./integers.js";

/** @typedef {[real: bigint, imaginary: bigint]} Fp2 both in 0..P-1 */
/** @typedef {{x: Fp2, y: Fp2}} FinitePoint */
/** @typedef {FinitePoint | undefined} Point undefined is the identity */

/** The curve family's parameter is -SEED. */
export const SEED = 0xd201000000010000n;
export const GROUP_ORDER = SEED ** 4n - SEED ** 2n + 1n;
export const P = ((SEED + 1n) ** 2n * GROUP_ORDER) / 3n - SEED;
const HALF = (P + 1n) / 2n;

/** @type {(real: bigint, imaginary?: bigint) => Fp2} */
export const createFp2 = (real, imaginary = 0n) => [reduce(real, P), reduce(imaginary, P)];
/** @type {(a: Fp2, b: Fp2) => Fp2} */
const addFp2 = (a, b) => createFp2(a[0] + b[0], a[1] + b[1]);
/** @type {(a: Fp2, b: Fp2) => Fp2} */
export const subtractFp2 = (a, b) => createFp2(a[0] - b[0], a[1] - b[1]);
/** @type {(a: Fp2, b: Fp2) => Fp2} */
export const multiplyFp2 = (a, b) => createFp2(a[0] * b[0] - a[1] * b[1], a[0] * b[1] + a[1] * b[0]);
/** @type {(a: Fp2, factor: bigint) => Fp2} */
export const scaleFp2 = (a, factor) => createFp2(a[0] * factor, a[1] * factor);
/** @type {(a: Fp2, b: Fp2) => boolean} */
const isEqualFp2 = (a, b) => a[0] === b[0] && a[1] === b[1];
/** @type {(a: Fp2, b: Fp2) => Fp2} */
const divideFp2 = (a, b) => scaleFp2(multiplyFp2(a, [b[0], -b[1]]), computeInverse(b[0] ** 2n + b[1] ** 2n, P));

/**
 * P is 3 modulo 4, so the result squares to `value` or to `-value`.
 *
 * @param {bigint} value
 */
export function computeSignedRoot(value) {
  return computePower(value, (P + 1n) / 4n, P);
}

/**
 * @param {Fp2} value
 * @returns {Fp2 | undefined}
 */
function findSquareRoot(value) {
  const [real, imaginary] = value;
  // If (u + vi)² = value, then (real ± √norm) / 2 is u² or -v², and 2uv = imaginary.
  const first = computeSignedRoot(
    imaginary === 0n ? real : (real + computeSignedRoot(real ** 2n + imaginary ** 2n)) * HALF,
  );
  const second = imaginary * computeInverse(2n * first, P);
  return [createFp2(first, second), createFp2(second, first)].find((root) =>
    isEqualFp2(multiplyFp2(root, root), value),
  );
}

/**
 * The slope of the chord or tangent. Requires that the sum is not the identity.
 *
 * @param {FinitePoint} a
 * @param {FinitePoint} b
 */
export function computeSlope(a, b) {
  return isEqualFp2(a.x, b.x)
    ? divideFp2(scaleFp2(multiplyFp2(a.x, a.x), 3n), scaleFp2(a.y, 2n))
    : divideFp2(subtractFp2(b.y, a.y), subtractFp2(b.x, a.x));
}

/**
 * @param {FinitePoint} a
 * @param {FinitePoint} b
 * @param {Fp2} slope
 */
export function addWithSlope(a, b, slope) {
  const x = subtractFp2(multiplyFp2(slope, slope), addFp2(a.x, b.x));
  return { x, y: subtractFp2(multiplyFp2(slope, subtractFp2(a.x, x)), a.y) };
}

/**
 * @param {Point} a
 * @param {Point} b
 * @returns {Point}
 */
export function addPoints(a, b) {
  if (!a || !b) return a ?? b;
  if (isEqualFp2(a.x, b.x) && isEqualFp2(a.y, scaleFp2(b.y, -1n))) return undefined;
  return addWithSlope(a, b, computeSlope(a, b));
}

/**
 * @param {Point} point
 * @param {bigint} scalar
 */
export function multiplyPoint(point, scalar) {
  return repeatOperation(point, scalar, undefined, addPoints);
}

/**
 * Decompresses a point without a subgroup check. Returns undefined for the identity and for an invalid encoding.
 *
 * @param {Uint8Array} bytes 48 for G1, 96 for G2
 * @returns {Point}
 */
export function decodePoint(bytes) {
  const isG1 = bytes.length === 48;
  const leading = BigInt.asUintN(381, readInteger(bytes.subarray(0, 48)));
  const trailing = readInteger(bytes.subarray(48));
  if (bytes[0] >> 6 !== 0b10 || leading >= P || trailing >= P) return undefined;
  const x = isG1 ? createFp2(leading) : createFp2(trailing, leading);
  const y = findSquareRoot(addFp2(multiplyFp2(multiplyFp2(x, x), x), [4n, isG1 ? 0n : 4n]));
  if (!y || (isG1 && y[1] !== 0n)) return undefined;
  const isLargerRoot = (y[1] === 0n ? y[0] : y[1]) >= HALF;
  return { x, y: isLargerRoot === Boolean(bytes[0] & 0x20) ? y : scaleFp2(y, -1n) };
}

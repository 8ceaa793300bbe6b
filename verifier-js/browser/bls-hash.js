// The suite BLS12381G1_XMD:SHA-256_SSWU_RO_ of RFC 9380.
import { addPoints, computeSignedRoot, createFp2, multiplyPoint, P, SEED } from "./bls-curve.js";
import { computeInverse, readInteger, reduce } from "./integers.js";
import { sha256 } from "./sha2.js";

// The isogenous curve y² = x³ + Ax + B, and the non-square Z.
const A = 0x144698a3b8e9433d693a02c96d4982b0ea985383ee66a8d8e8981aefd881ac98936f8da0e0f97f5cf428082d584c1dn;
const B = 0x12e2908d11688030018b12e8753eee3b2016c1f0f24f4070a0b9c14fcef35ef55a23215a316ceaa5d1cc48e98e172be0n;
const Z = 11n;
const ISOGENY_DEGREE = 11n;
/** The x coordinates of that curve's points of order 11, which are the isogeny's kernel. */
const KERNEL_X_COORDINATES = [
  0x10ef325dd1e98bdf0d97a4c6b7f968ed7f31f2fbff088acb39d5319cfc261ea18773405f325612742f0c5d90634bcf4n,
  0xd7f2d0d03ae035321eed4c1479d13251abf0e9a96479623eb5380b575e319851fb5e5a8b43b9c1a46880f54bf2b2f7cn,
  0x105249b4cac630ce5aa18e6c1189a18c82019b4e12e491fbac012c259ca3a67f638560b8bb416af02a4724385ed0fc8en,
  0x140d41735b10ce710727cd9356905701a2b866b803baa468948b7f423ddcc560c9a8f1cd5f8ed4297c37464fb8bfe4a7n,
  0x1665a9c648e78314490a94f654d9b1039ab85847223bfaed9aa54f0f07736d122d1ceca1ac0e9123e753fde16e97c3d7n,
];

/** @param {bigint} x */
const evaluateCurve = (x) => (x ** 3n + A * x + B) % P;

/**
 * @param {Uint8Array} message
 * @param {Uint8Array} domain
 * @returns {bigint[]} two field elements
 */
function hashToField(message, domain) {
  /** @param {number[]} bytes */
  const hashWithDomain = (bytes) => [...sha256(Uint8Array.from([...bytes, ...domain, domain.length]))];
  const seed = hashWithDomain([...new Uint8Array(64), ...message, 0, 128, 0]);
  let block = seed.map(() => 0);
  const output = [1, 2, 3, 4].flatMap((counter) => {
    block = hashWithDomain([...seed.map((byte, index) => byte ^ block[index]), counter]);
    return block;
  });
  return [readInteger(output.slice(0, 64)) % P, readInteger(output.slice(64)) % P];
}

/**
 * The simplified SWU map, followed by the isogeny.
 *
 * @param {bigint} u
 */
function mapToCurve(u) {
  const zu2 = (Z * u * u) % P;
  const inverse = computeInverse(zu2 * zu2 + zu2, P);
  const firstX = reduce(inverse === 0n ? B * computeInverse(Z * A, P) : -B * computeInverse(A, P) * (1n + inverse), P);
  const isSquare = computeSignedRoot(evaluateCurve(firstX)) ** 2n % P === evaluateCurve(firstX);
  const x = isSquare ? firstX : (zu2 * firstX) % P;
  const y = computeSignedRoot(evaluateCurve(x));
  return applyIsogeny(x, (y & 1n) === (u & 1n) ? y : -y);
}

/**
 * Vélu's formulas, scaled onto y² = x³ + 4. They equal the RFC's rational maps, with 5 constants in place of 53.
 *
 * @param {bigint} x
 * @param {bigint} y
 */
function applyIsogeny(x, y) {
  if (KERNEL_X_COORDINATES.includes(x)) return undefined;
  let imageX = x;
  let derivative = 1n;
  for (const kernelX of KERNEL_X_COORDINATES) {
    const inverse = computeInverse(x - kernelX, P);
    const linearTerm = (6n * kernelX ** 2n + 2n * A) * inverse;
    const quadraticTerm = 4n * evaluateCurve(kernelX) * inverse ** 2n;
    imageX += linearTerm + quadraticTerm;
    derivative -= (linearTerm + 2n * quadraticTerm) * inverse;
  }
  const scale = computeInverse(ISOGENY_DEGREE, P);
  return { x: createFp2(imageX * scale ** 2n), y: createFp2(y * derivative * scale ** 3n) };
}

/**
 * @param {Uint8Array} message
 * @param {Uint8Array} domain at most 255 bytes
 */
export function hashToG1(message, domain) {
  const [first, second] = hashToField(message, domain).map(mapToCurve);
  return multiplyPoint(addPoints(first, second), SEED + 1n);
}

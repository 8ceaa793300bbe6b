// Ed25519 verification (RFC 8032) with the acceptance rules of docs/cryptography.md.
import { computeInverse, computePower, readInteger, reduce, repeatOperation } from "./integers.js";
import { sha512 } from "./sha2.js";

/** @typedef {{x: bigint, y: bigint, z: bigint, t: bigint}} Point extended coordinates, each in (-P, P) */

const P = 2n ** 255n - 19n;
const GROUP_ORDER = 2n ** 252n + 27742317777372353535851937790883648493n;
const D = reduce(-121665n * computeInverse(121666n, P), P);
const SQRT_MINUS_ONE = computePower(2n, (P - 1n) / 4n, P);
/** @type {Point} */
const IDENTITY = { x: 0n, y: 1n, z: 1n, t: 0n };
const ENCODED_IDENTITY = 1n;
const BASE = /** @type {Point} */ (decodePoint((4n * computeInverse(5n, P)) % P));

/**
 * The formula is complete: it also doubles.
 *
 * @param {Point} first
 * @param {Point} second
 */
function addPoints(first, second) {
  const xx = first.x * second.x;
  const yy = first.y * second.y;
  const zz = first.z * second.z;
  const dtt = ((first.t * second.t) % P) * D;
  const e = (first.x * second.y + first.y * second.x) % P;
  const f = (zz - dtt) % P;
  const g = (zz + dtt) % P;
  const h = (yy + xx) % P;
  return { x: (e * f) % P, y: (g * h) % P, z: (f * g) % P, t: (e * h) % P };
}

/**
 * @param {Point} point
 * @param {bigint} scalar
 */
function multiplyPoint(point, scalar) {
  return repeatOperation(point, scalar, IDENTITY, addPoints);
}

/** @param {Point} point */
function encodePoint({ x, y, z }) {
  const inverse = computeInverse(z, P);
  return reduce(y * inverse, P) | ((reduce(x * inverse, P) & 1n) << 255n);
}

/**
 * @param {bigint} encoding
 * @returns {Point | undefined} undefined unless `encoding` is the canonical encoding of a point
 */
function decodePoint(encoding) {
  const y = BigInt.asUintN(255, encoding);
  const xSquared = reduce((y * y - 1n) * computeInverse(D * y * y + 1n, P), P);
  const candidate = computePower(xSquared, (P + 3n) / 8n, P);
  const root = [candidate, (candidate * SQRT_MINUS_ONE) % P].find((value) => (value * value) % P === xSquared);
  const sign = encoding >> 255n;
  if (y >= P || root === undefined || (root === 0n && sign === 1n)) return undefined;
  const x = (root & 1n) === sign ? root : P - root;
  return { x, y, z: 1n, t: (x * y) % P };
}

/** @param {Uint8Array} bytes */
function readLittleEndian(bytes) {
  return readInteger([...bytes].reverse());
}

/**
 * @param {Uint8Array} publicKey
 * @param {Uint8Array} message
 * @param {Uint8Array} signature
 */
export function verifyEd25519(publicKey, message, signature) {
  const encodedKey = readLittleEndian(publicKey);
  const key = decodePoint(encodedKey);
  const encodedR = signature.subarray(0, 32);
  const s = readLittleEndian(signature.subarray(32));
  if (!key || encodedKey === ENCODED_IDENTITY || s >= GROUP_ORDER) return false;
  if (encodePoint(multiplyPoint(key, GROUP_ORDER)) !== ENCODED_IDENTITY) return false;
  const k = readLittleEndian(sha512(Uint8Array.from([...encodedR, ...publicKey, ...message]))) % GROUP_ORDER;
  return (
    encodePoint(addPoints(multiplyPoint(BASE, s), multiplyPoint(key, GROUP_ORDER - k))) === readLittleEndian(encodedR)
  );
}

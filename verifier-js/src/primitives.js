// The signature rules of docs/reference/cryptography.md on @noble/curves.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberBE, bytesToNumberLE, concatBytes, equalBytes } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";

export { sha256 } from "@noble/hashes/sha2.js";

const BLS_SIGNATURE_DOMAIN = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const { Fp, Fp2 } = bls12_381.fields;
const G2Point = bls12_381.G2.Point;

/**
 * Returns undefined if `decode` throws, which is how the library reports an invalid encoding.
 *
 * @template T
 * @param {() => T} decode
 */
function tryDecode(decode) {
  try {
    return decode();
  } catch {
    return undefined;
  }
}

/**
 * ed25519.verify checks the cofactored equation, so this evaluates the one without a cofactor.
 *
 * @param {Uint8Array} publicKey
 * @param {Uint8Array} message
 * @param {Uint8Array} signature
 */
export function verifyEd25519(publicKey, message, signature) {
  const { BASE, Fn } = ed25519.Point;
  const keyPoint = tryDecode(() => ed25519.Point.fromBytes(publicKey, false));
  const encodedR = signature.subarray(0, 32);
  const s = bytesToNumberLE(signature.subarray(32));
  if (!keyPoint || keyPoint.is0() || !keyPoint.isTorsionFree() || s >= Fn.ORDER) return false;
  const k = Fn.create(bytesToNumberLE(sha512(concatBytes(encodedR, publicKey, message))));
  return equalBytes(BASE.multiplyUnsafe(s).subtract(keyPoint.multiplyUnsafe(k)).toBytes(), encodedR);
}

/**
 * Decompresses a G2 point. Point.fromBytes would add a subgroup check for each key, which the key's proof of
 * possession has passed already. verifyBlsAggregate checks the sum.
 *
 * @param {Uint8Array} bytes
 */
export function decodeBlsKey(bytes) {
  const isCompressedFinitePoint = bytes[0] >> 6 === 0b10;
  const x = {
    c1: BigInt.asUintN(381, bytesToNumberBE(bytes.subarray(0, 48))),
    c0: bytesToNumberBE(bytes.subarray(48)),
  };
  if (!isCompressedFinitePoint || !Fp.isValid(x.c0) || !Fp.isValid(x.c1)) return undefined;
  const y = tryDecode(() => Fp2.sqrt(Fp2.add(Fp2.mul(Fp2.sqr(x), x), G2Point.CURVE().b)));
  if (!y) return undefined;
  const isLargerRoot = 2n * (y.c1 === 0n ? y.c0 : y.c1) > Fp.ORDER;
  return G2Point.fromAffine({ x, y: isLargerRoot === Boolean(bytes[0] & 0x20) ? y : Fp2.neg(y) });
}

/**
 * @param {NonNullable<ReturnType<typeof decodeBlsKey>>[]} keys
 * @param {Uint8Array} message
 * @param {Uint8Array} signature a compressed G1 point
 */
export function verifyBlsAggregate(keys, message, signature) {
  const { shortSignatures } = bls12_381;
  const keySum = keys.reduce((sum, key) => sum.add(key), G2Point.ZERO);
  const signaturePoint = tryDecode(() => bls12_381.G1.Point.fromBytes(signature));
  if (!signaturePoint || signaturePoint.is0() || keySum.is0() || !keySum.isTorsionFree()) return false;
  return shortSignatures.verify(signaturePoint, shortSignatures.hash(message, BLS_SIGNATURE_DOMAIN), keySum);
}

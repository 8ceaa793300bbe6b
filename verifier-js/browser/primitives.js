// The exports of src/primitives.js without dependencies. A node redirects requests for that file to this one;
// see journal/browser-verifier.md.
import { fromHex } from "../src/bytes.js";
import { addPoints, decodePoint, GROUP_ORDER, multiplyPoint, scaleFp2 } from "./bls-curve.js";
import { hashToG1 } from "./bls-hash.js";
import { isPairingProductOne } from "./bls-pairing.js";

export { decodePoint as decodeBlsKey } from "./bls-curve.js";
export { verifyEd25519 } from "./ed25519.js";
export { sha256 } from "./sha2.js";

/** @import { FinitePoint, Point } from "./bls-curve.js" */

const BLS_SIGNATURE_DOMAIN = new TextEncoder().encode("BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_");
const G2_GENERATOR = /** @type {FinitePoint} */ (
  decodePoint(
    fromHex(
      "93e02b6052719f607dacd3a088274f65596bd0d09920b61ab5da61bbdc7f5049334cf11213945d57e5ac7d055d042b7e" +
        "024aa2b2f08f0a91260805272dc51051c6e47ad4fa403b02b4510b647ae3d1770bac0326a805bbefd48056c8c121bdb8",
    ),
  )
);

/**
 * @param {Point[]} keys
 * @param {Uint8Array} message
 * @param {Uint8Array} signature a compressed G1 point
 */
export function verifyBlsAggregate(keys, message, signature) {
  const keySum = keys.reduce(addPoints, undefined);
  const signaturePoint = decodePoint(signature);
  const messagePoint = hashToG1(message, BLS_SIGNATURE_DOMAIN);
  if (!keySum || !signaturePoint || !messagePoint) return false;
  if (multiplyPoint(keySum, GROUP_ORDER) || multiplyPoint(signaturePoint, GROUP_ORDER)) return false;
  return isPairingProductOne([
    [{ x: signaturePoint.x, y: scaleFp2(signaturePoint.y, -1n) }, G2_GENERATOR],
    [messagePoint, keySum],
  ]);
}

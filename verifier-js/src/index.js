import { parseObject } from "./codec.js";
import { hashHeader, verifyTransitions } from "./epoch.js";
import { checkEqual, checkFormat } from "./errors.js";
import { verifyEvidence } from "./evidence.js";
import { EPOCH_CHAIN, EVIDENCE_PROOF, HEAD, RECEIPT } from "./formats.js";
import { parseStrictJson } from "./json.js";
import { verifyReceipt } from "./receipt.js";

export { FormatError, VerificationError } from "./errors.js";
export { parseGenesis } from "./genesis.js";
export { MAX_DOCUMENT_BYTES } from "./json.js";

/** @import { Head } from "./formats.js" */

/** @param {Uint8Array} bytes the content of a head file */
export function parseHead(bytes) {
  return HEAD.parse(parseStrictJson(bytes), "head");
}

/**
 * Verifies a receipt, an evidence proof or an epoch chain, and returns what it proves.
 *
 * @param {import("./genesis.js").Genesis} genesis
 * @param {Uint8Array} bytes the content of the proof file
 * @param {Head} [requiredHead] the proof's head must have the same header
 * @throws {FormatError | VerificationError}
 */
export function verifyProof(genesis, bytes, requiredHead) {
  const document = parseObject(parseStrictJson(bytes), "the document");
  if ("evidence" in document) {
    checkFormat(!requiredHead, "evidence has no head to compare with the required head");
    return verifyEvidence(genesis, EVIDENCE_PROOF.parse(document, "proof"));
  }
  if ("proposal" in document) {
    const receipt = RECEIPT.parse(document, "receipt");
    checkRequiredHead(receipt.head, requiredHead);
    return verifyReceipt(genesis, receipt);
  }
  checkFormat("head" in document, "the document is not a receipt, an evidence proof or an epoch chain");
  const { head, transitions } = EPOCH_CHAIN.parse(document, "chain");
  checkRequiredHead(head, requiredHead);
  verifyTransitions(genesis, transitions, head.epoch).lastEpoch.verifyHead("head", head);
  const { ledger_size, ledger_root, epoch } = head;
  return { kind: /** @type {const} */ ("epoch_chain"), ledger_size, ledger_root, epoch };
}

/**
 * @param {Head} head
 * @param {Head | undefined} requiredHead
 */
function checkRequiredHead(head, requiredHead) {
  if (requiredHead) checkEqual("the header hash of the proof's head", hashHeader(head), hashHeader(requiredHead));
}

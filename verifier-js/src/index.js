import { parseObject } from "./codec.js";
import { verifyEpochChain } from "./epoch.js";
import { checkFormat, FormatError, VerificationError } from "./errors.js";
import { verifyEvidence } from "./evidence.js";
import { EPOCH_CHAIN, EVIDENCE_PROOF, HEAD, RECEIPT } from "./formats.js";
import { parseStrictJson } from "./json.js";
import { verifyReceipt } from "./receipt.js";

export { FormatError, UnsupportedRulesError, VerificationError } from "./errors.js";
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
 * @param {Head} [requiredHead] the proof's head must have the same ledger size and root
 * @throws {FormatError | VerificationError}
 */
export function verifyProof(genesis, bytes, requiredHead) {
  const document = parseObject(parseStrictJson(bytes), "the document");
  checkFormat(!("evidence" in document && requiredHead), "evidence has no head to compare with the required head");
  try {
    if ("evidence" in document) return verifyEvidence(genesis, EVIDENCE_PROOF.parse(document, "proof"));
    if ("proposal" in document || "entry" in document)
      return verifyReceipt(genesis, RECEIPT.parse(document, "receipt"), requiredHead);
    checkFormat("head" in document, "the document is not a receipt, an evidence proof or an epoch chain");
    const chain = EPOCH_CHAIN.parse(document, "chain");
    verifyEpochChain(genesis, chain, requiredHead);
    const { ledger_size, ledger_root, epoch } = chain.head;
    return { kind: /** @type {const} */ ("epoch_chain"), ledger_size, ledger_root, epoch };
  } catch (cause) {
    // A JSON object with a bad field is an altered proof like any other.
    throw cause instanceof FormatError ? new VerificationError(cause.message, { cause }) : cause;
  }
}

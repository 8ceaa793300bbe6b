import {
  MissingProofError,
  NotAProofError,
  parseGenesis,
  parseTransitions,
  VerificationError,
  verifyProof,
} from "../../verifier-js/src/index.js";
import { handleInstructionRequest } from "./worker-instructions.js";
import { handleRead } from "./worker-reads.js";
import { applyTrust, handleTrustRequest } from "./worker-trust.js";

/**
 * @typedef {{ledgerId: string, genesisBytes: Uint8Array, trust: import("./trust.js").Trust, proofBytes: Uint8Array, otherFiles?: Uint8Array[]}} Request
 * @typedef {{status: "invalid" | "unverified" | "incomplete", summary: string, detail?: string}} Refusal
 * @typedef {{status: "valid", result: ReturnType<typeof verifyProof>} | Refusal} Response
 */

/**
 * @param {Request} request
 * @returns {Response}
 */
function handleRequest({ ledgerId, genesisBytes, trust, proofBytes, otherFiles = [] }) {
  let summary = "Not verified: the genesis file cannot be read.";
  try {
    const genesis = parseGenesis(genesisBytes);
    // The message omits the genesis's own hash: copying it into the form would defeat the comparison.
    if (genesis.ledgerId !== ledgerId)
      return { status: "unverified", summary: "Not verified: the genesis does not have the hash that you entered." };
    summary = "Not verified: the trusted head cannot be used.";
    const start = applyTrust(genesis, trust);
    summary = "Not verified: this file is not a complete proof that this page can read.";
    return {
      status: "valid",
      result: verifyProof(start, proofBytes, undefined, undefined, findTransitions(otherFiles)),
    };
  } catch (error) {
    const detail = /** @type {Error} */ (error).message;
    if (error instanceof NotAProofError)
      return { status: "unverified", summary: "Not verified: this file is not a proof.", detail };
    if (error instanceof MissingProofError && detail.startsWith("the head "))
      return {
        status: "incomplete",
        summary:
          "Not verified: drop this head together with a receipt or a newly saved head of its epoch or a later one.",
      };
    if (error instanceof MissingProofError && detail.includes("before the trusted epoch"))
      return {
        status: "unverified",
        summary: "Not verified: this file rests on keys from before your trusted head.",
        detail,
      };
    if (!(error instanceof VerificationError)) return { status: "unverified", summary, detail };
    // The first check of any proof compares its first head with the genesis.
    const isOfOtherLedger = /^(head|transitions\[0\]\.closing_head)\.snapshot_hash /.test(detail);
    summary = isOfOtherLedger
      ? "Invalid: this file is from another ledger, or was altered."
      : "Invalid: this file was altered, or this ledger's nodes did not sign it.";
    return { status: "invalid", summary, detail };
  }
}

/**
 * Returns the longest list of transitions among valid proofs.
 *
 * @param {Uint8Array[]} files
 */
function findTransitions(files) {
  return files
    .flatMap((bytes) => {
      try {
        return [parseTransitions(bytes)];
      } catch {
        return []; // A head of epoch 0 has none.
      }
    })
    .sort((a, b) => b.length - a.length)[0];
}

self.onmessage = async ({ data, ports }) => {
  const handle = "method" in data ? handleRead : "proofBytes" in data ? handleRequest : handleInstructionRequest;
  ports[0].postMessage("checkedTrust" in data ? handleTrustRequest(data) : await handle(data));
};

import { parseObject } from "./codec.js";
import { verifyConflict } from "./conflict.js";
import { verifyEntries } from "./entries.js";
import { Epoch } from "./epoch.js";
import { checkFormat, checkProof, FormatError, NotAProofError, VerificationError } from "./errors.js";
import { verifyEvidence } from "./evidence.js";
import {
  CONFLICT_PROOF,
  CONSISTENCY_PROOF,
  ENTRY_PAGE,
  EPOCH_CHAIN,
  EVIDENCE_PROOF,
  RANGE_RECEIPT,
  RECEIPT,
  SNAPSHOT,
  TRANSITIONS,
} from "./formats.js";
import {
  checkRequiredHead,
  completeChain,
  completeSuffix,
  describeHead,
  parseChain,
  verifyConsistency,
  verifyHead,
} from "./head.js";
import { parseStrictJson } from "./json.js";
import { completeBase } from "./proof-base.js";
import { verifyMemberSignatures } from "./proposal.js";
import { verifyRangeReceipt } from "./range-receipt.js";
import { verifyReceipt } from "./receipt.js";
import { parseSavedRead, verifySavedRead } from "./reads/saved-read.js";
import { createSnapshot } from "./snapshot.js";

export { FormatError, MissingProofError, NotAProofError, UnsupportedRulesError, VerificationError } from "./errors.js";
export { parseGenesis } from "./genesis.js";
export { checkHeadAge, trustHead } from "./head.js";
export { checkValueCount, MAX_DOCUMENT_BYTES } from "./json.js";
export { listChanges } from "./proposal.js";
export { NodeReader } from "./reads/node-reader.js";
export { addScheduledVersion } from "./schedule.js";

/** @import { Genesis } from "./genesis.js" */
/** @import { ConsistencyProof, EpochChain } from "./head.js" */

/** A document without any of these fields is no proof, and gets no verdict. */
const PROOF_FIELDS = ["proofs", "evidence", "old_head", "new_head", "proof", "entry", "head", "body_hash", "signers"];
/** Unrelated files use those names too, so a proof also has one of these. Each kind has two, and an altered one keeps its verdict. */
const PROOF_POINTERS = [
  "/transitions/0/closing_head",
  "/entries/0/entry/previous_hash",
  "/proofs/0/shape",
  "/proofs/0/head",
  "/shape",
  "/body_hash",
  "/boundary_hash",
  "/head/body_hash",
  "/head/boundary_hash",
  "/old_head/body_hash",
  "/new_head/body_hash",
  "/proof/head/body_hash",
  "/opening_header",
  "/evidence/epoch",
  "/evidence/first",
];

/**
 * @param {any} document
 * @param {string} pointer a JSON pointer without escapes
 */
function hasValueAt(document, pointer) {
  return (
    pointer
      .split("/")
      .slice(1)
      .reduce((value, name) => value?.[name], document) !== undefined
  );
}

/** @param {Uint8Array} bytes the content of any kind of proof */
export function parseTransitions(bytes) {
  const document = parseObject(parseStrictJson(bytes), "the document");
  return TRANSITIONS.parse(
    parseObject("proof" in document ? document.proof : document, "proof").transitions,
    "transitions",
  );
}

/** @param {Uint8Array} bytes the content of a head file */
export function parseHead(bytes) {
  return parseChain(parseObject(parseStrictJson(bytes), "head"));
}

/** @param {Uint8Array} bytes the content of a snapshot file */
export function parseSnapshot(bytes) {
  try {
    return createSnapshot(SNAPSHOT.parse(parseStrictJson(bytes), "snapshot"));
  } catch (cause) {
    throw cause instanceof VerificationError ? new FormatError(`invalid snapshot: ${cause.message}`, { cause }) : cause;
  }
}

/** @param {Uint8Array} bytes the content of a consistency proof file */
export function parseConsistencyProof(bytes) {
  return CONSISTENCY_PROOF.parse(parseStrictJson(bytes), "proof");
}

/**
 * Verifies a receipt, a head, a saved read, a page of entries, a consistency proof or evidence, and returns what it proves.
 *
 * @param {Genesis} genesis from `parseGenesis`, or from `trustHead`
 * @param {Uint8Array} bytes the content of the proof file
 * @param {EpochChain} [requiredHead] its ledger must hold what the file proves
 * @param {ConsistencyProof} [link] links the file's head to a later `requiredHead`
 * @param {EpochChain["transitions"]} [transitions] for a head, a receipt or a page that lacks its own
 * @throws {VerificationError} if the proof is invalid; any other error is no verdict
 */
export function verifyProof(genesis, bytes, requiredHead, link, transitions) {
  const document = parseObject(parseStrictJson(bytes), "the document");
  if (
    !PROOF_FIELDS.some((name) => name in document) ||
    !PROOF_POINTERS.some((pointer) => hasValueAt(document, pointer))
  )
    throw new NotAProofError(
      "not a proof: expected a receipt, a head, a page of entries, a consistency proof or evidence",
    );
  const isEvidence = "evidence" in document && !("entry" in document || "records" in document || isRead(document));
  checkFormat(!(isEvidence && requiredHead), "evidence has no head to compare with the required head");
  const isPage = "entries" in document && !("evidence" in document || "old_head" in document);
  checkFormat(!isPage || !Array.isArray(document.entries) || document.entries.length > 0, "the page holds no entries");
  try {
    if (isEvidence) return verifyEvidence(genesis, EVIDENCE_PROOF.parse(document, "proof"));
    const transitionLists = [requiredHead?.transitions, link?.transitions, transitions];
    const { chain, result } = verifyAgainstOwnHead(genesis, document, transitionLists);
    if (!requiredHead) return result;
    checkRequiredHead(
      genesis,
      chain,
      completeChain(genesis, requiredHead, [chain.transitions, ...transitionLists]),
      link,
    );
    // A value need not be in force under a later head, so a read names its own.
    return isRead(document) ? result : { ...result, ...describeHead(requiredHead.head) };
  } catch (cause) {
    // A JSON object with a bad field is an altered proof like any other.
    throw cause instanceof FormatError ? new VerificationError(cause.message, { cause }) : cause;
  }
}

/**
 * Verifies a response of /v1/head or /v1/entries from `knownEpoch` on, and returns its head and that head's epoch.
 * It proves the proposals of a page without their member signatures, which `verifyProof` checks.
 *
 * @param {Genesis} genesis
 * @param {Uint8Array} bytes the body, which may omit the transitions to `knownEpoch`
 * @param {Epoch} [knownEpoch] from an earlier result; a head of an earlier epoch is refused
 */
export function verifyResponse(genesis, bytes, knownEpoch = genesis.trustedEpoch ?? new Epoch(genesis)) {
  const document = parseObject(parseStrictJson(bytes), "the document");
  const page = "entries" in document ? parsePage(document) : undefined;
  const { head, transitions } = page?.proof ?? parseChain(document);
  const epoch = transitions.reduce((closed, transition) => closed.verifyTransition(transition), knownEpoch);
  epoch.verifyHead("head", head);
  if (page) verifyEntries(head, page);
  return { head, epoch };
}

/** @param {Record<string, unknown>} document */
function isRead(document) {
  return ["proofs", "query", "leaves"].some((name) => name in document);
}

/** @param {Record<string, unknown>} document */
function parsePage(document) {
  const fields = Object.entries(document).filter(([name]) => name !== "next_index");
  return ENTRY_PAGE.parse(Object.fromEntries(fields), "page");
}

/**
 * @param {Genesis} genesis
 * @param {Record<string, unknown>} document
 * @param {(EpochChain["transitions"] | undefined)[]} transitionLists
 */
function verifyAgainstOwnHead(genesis, document, transitionLists) {
  if ("records" in document) {
    const parsed = RANGE_RECEIPT.parse(document, "receipt");
    const receipt = completeBase(genesis, parsed, parsed.opening_header.epoch, transitionLists);
    return { chain: receipt, result: verifyRangeReceipt(genesis, receipt) };
  }
  if (isRead(document)) return verifySavedRead(genesis, parseSavedRead(document), transitionLists);
  if ("evidence" in document) {
    const parsed = CONFLICT_PROOF.parse(document, "proof");
    const proof = completeBase(genesis, parsed, parsed.head.epoch, transitionLists);
    return { chain: proof, result: { kind: /** @type {const} */ ("entries"), ...verifyConflict(genesis, proof) } };
  }
  if ("proposal" in document || "entry" in document) {
    const parsed = RECEIPT.parse(document, "receipt");
    const receipt = { ...parsed, transitions: completeSuffix(genesis, parsed, parsed.entry.epoch, transitionLists) };
    return { chain: receipt, result: verifyReceipt(genesis, receipt) };
  }
  if ("old_head" in document) {
    const proof = CONSISTENCY_PROOF.parse(document, "proof");
    const result = { kind: /** @type {const} */ ("consistency"), ...verifyConsistency(genesis, proof) };
    return { chain: { head: proof.new_head, transitions: proof.transitions }, result };
  }
  if ("entries" in document) {
    const page = parsePage(document);
    const chain = completeChain(genesis, page.proof, transitionLists);
    const result = verifyEntries(verifyHead(genesis, chain), page);
    verifyMemberSignatures(
      genesis,
      page.entries.flatMap(({ proposal }) => proposal ?? []),
    );
    return { chain, result: { kind: /** @type {const} */ ("entries"), ...result } };
  }
  // A response of /v1/head repeats these fields of its head.
  const { ledger_size, ledger_root, epoch, ...fields } = document;
  const chain = completeChain(
    genesis,
    "head" in document ? EPOCH_CHAIN.parse(fields, "chain") : parseChain(document),
    transitionLists,
  );
  for (const [name, value] of Object.entries({ ledger_size, ledger_root, epoch })) {
    checkProof(value === undefined || value === Reflect.get(chain.head, name), `${name} differs from head.${name}`);
  }
  const result = verifyHead(genesis, chain);
  return { chain, result: { kind: /** @type {const} */ ("epoch_chain"), ...result } };
}

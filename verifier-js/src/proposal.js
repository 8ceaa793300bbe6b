import { fromHex } from "./bytes.js";
import { checkEqual, checkProof } from "./errors.js";
import { BASIC_PROPOSAL, encodeTag, hashTagged, I32, PROPOSAL_EXTENSION } from "./formats.js";
import { computeRoot } from "./merkle.js";
import { verifyEd25519 } from "./primitives.js";

/** @import { Epoch } from "./epoch.js" */
/** @import { KeyChange, Proposal, Receipt } from "./formats.js" */

const MAX_PROPOSAL_BYTES = 128 * 1024;

/**
 * Returns the changes of a proposal, in the order in which they apply.
 *
 * @param {Proposal} proposal
 * @returns {KeyChange[]}
 */
export function listChanges(proposal) {
  if ("changes" in proposal) return proposal.changes;
  const { type, key, value, expected_version } = proposal;
  return [{ type, key, value, expected_version }];
}

/** @param {Proposal} proposal */
function isExtended(proposal) {
  return "changes" in proposal || proposal.rationale !== undefined || proposal.effective_ms !== undefined;
}

/** @param {Proposal} proposal */
export function computeProposalId(proposal) {
  return hashTagged(isExtended(proposal) ? "extended_proposal_id" : "proposal_id", encodeProposal(proposal));
}

/** @param {Proposal} proposal */
export function encodeProposal(proposal) {
  const changes = listChanges(proposal);
  const basic = BASIC_PROPOSAL.encode({ ...proposal, ...changes[0], expected_version: changes[0].expected_version });
  if (!isExtended(proposal)) return basic;
  const encoding = "00" + basic + PROPOSAL_EXTENSION.encode({ ...proposal, further_changes: changes.slice(1) });
  checkProof(encoding.length <= 2 * MAX_PROPOSAL_BYTES, `proposal exceeds ${MAX_PROPOSAL_BYTES} bytes`);
  const typedKeys = new Set(changes.map(({ type, key }) => `${type} ${key}`));
  checkProof(typedKeys.size === changes.length, "proposal.changes sets one key twice");
  return encoding;
}

/**
 * Checks that each proposal is signed by its member_key. A signature that covers several of them is checked once.
 *
 * @param {import("./genesis.js").Genesis} genesis
 * @param {Receipt["proposal"][]} proposals
 */
export function verifyMemberSignatures(genesis, proposals) {
  const verifiedSets = new Set();
  for (const proposal of proposals) {
    const { member_key, set_index, set_size, set_path, signature } = proposal;
    const setRoot = computeRoot("proposal.set_path", computeProposalId(proposal), set_index, set_size, set_path);
    const message = encodeTag("proposal_set") + genesis.ledgerId + I32.encode(set_size) + setRoot;
    const signedSet = member_key + message + signature;
    checkProof(
      verifiedSets.has(signedSet) || verifyEd25519(fromHex(member_key), fromHex(message), fromHex(signature)),
      "proposal.signature is not a signature of proposal.member_key",
    );
    verifiedSets.add(signedSet);
  }
}

/** @typedef {Pick<Receipt | import("./formats.js").RangeReceipt, "proposal" | "entry">} Decision */

/**
 * Checks the changes against the epoch and the entry, and returns the highest of their thresholds.
 *
 * @param {Epoch} epoch
 * @param {Decision} decision
 */
export function verifyChanges(epoch, { proposal, entry }) {
  checkProof(
    epoch.rulesVersion > 1 || !isExtended(proposal),
    `epoch ${entry.epoch} has rules version 1, which has no extended proposal`,
  );
  const changes = listChanges(proposal);
  checkEqual(
    "the length of entry.further_key_versions",
    listKeyVersions(entry).length - 1,
    entry.outcome === "passed" ? changes.length - 1 : 0,
  );
  const thresholdPercents = changes.map(({ type }) => {
    const thresholdPercent = epoch.thresholdPercentByType.get(type);
    checkProof(thresholdPercent, `epoch ${entry.epoch} has no proposal type ${type}`);
    return thresholdPercent;
  });
  return Math.max(...thresholdPercents);
}

/** @param {Decision["entry"]} entry */
export function listKeyVersions(entry) {
  return [entry.key_version, ...(("further_key_versions" in entry && entry.further_key_versions) || [])];
}

/**
 * Returns what was proposed, by whom, and the times of the decision. With several changes, `type`,
 * `key` and `value` are null.
 *
 * @param {Decision} decision
 */
export function describeDecision({ proposal, entry }) {
  const keyVersions = listKeyVersions(entry);
  const changes = listChanges(proposal).map(({ type, key, value }, index) => {
    return { type, key, version: keyVersions[index] || null, value };
  });
  const single = changes.length === 1 ? changes[0] : undefined;
  return {
    time: formatTime(entry.timestamp_ms),
    deadline: formatTime(proposal.deadline_ms),
    effective: proposal.effective_ms === undefined ? null : formatTime(proposal.effective_ms),
    member_id: proposal.member_id,
    rationale: proposal.rationale ?? null,
    type: single?.type ?? null,
    key: single?.key ?? null,
    value: single?.value ?? null,
    ...(single ? {} : { changes }),
  };
}

/**
 * Returns ISO 8601, or the milliseconds for a time beyond the range of Date.
 *
 * @param {number} timeMs
 */
export function formatTime(timeMs) {
  return new Date(timeMs).toJSON()?.replace(".000Z", "Z") ?? String(timeMs);
}

// The steps that the receipts of all rules versions share.
import { CHOICES } from "./codec.js";
import { hashHeader } from "./epoch.js";
import { checkEqual, checkProof } from "./errors.js";
import { ENTRY, hashTagged } from "./formats.js";
import { describeHead } from "./head.js";
import { computeRoot } from "./merkle.js";
import { computeProposalId, describeDecision, verifyChanges, verifyMemberSignatures } from "./proposal.js";
import { BLANK } from "./range-choices.js";
import { sumWeights } from "./snapshot.js";

/** @import { Epoch } from "./epoch.js" */
/** @typedef {import("./formats.js").Receipt | import("./formats.js").RangeReceipt} AnyReceipt */

/** @type {Record<string, string>} */
export const CHOICE_NAMES = { [BLANK]: "blank", y: "yes", n: "no", a: "abstain" };

/** @param {{entry: import("./formats.js").Entry, inclusion_path: string[], head: AnyReceipt["head"]}} proof */
export function verifyInclusion({ entry, inclusion_path, head }) {
  const root = computeRoot("inclusion_path", ENTRY.encode(entry), entry.index, head.ledger_size, inclusion_path);
  checkProof(root === head.ledger_root, "entry and inclusion_path do not lead to head.ledger_root");
}

/**
 * Ties the entry to the head, and the signed proposal to the entry and to the opening header.
 *
 * @param {import("./genesis.js").Genesis} genesis
 * @param {AnyReceipt} receipt
 */
export function verifyOpening(genesis, receipt) {
  const { proposal, entry, opening_header, batch_path } = receipt;
  verifyInclusion(receipt);
  checkEqual("the ID of proposal", computeProposalId(proposal), entry.proposal_id);
  verifyMemberSignatures(genesis, [proposal]);
  checkEqual("the hash of opening_header", hashHeader(opening_header), entry.opening_hash);
  const root = computeRoot("batch_path", entry.proposal_id, entry.position, opening_header.batch_size, batch_path);
  checkProof(root === opening_header.batch_root, "proposal_id and batch_path do not lead to opening_header.batch_root");
}

/**
 * Checks the column against the entry and the outcome against both, and returns what the receipt proves.
 *
 * @param {Epoch} epoch the one whose weights count
 * @param {AnyReceipt} receipt
 * @param {string} column the signed choice of each node
 * @param {(string | undefined)[]} lateChoiceNames by node index
 */
export function verifyOutcome(epoch, receipt, column, lateChoiceNames) {
  const { proposal, entry, head } = receipt;
  const { nodes } = epoch.snapshot;
  checkEqual("the hash of the counted ballots", hashTagged("ballots", CHOICES.encode(column)), entry.ballots_hash);
  /** @param {string} choice */
  const countWeight = (choice) => sumWeights(nodes.filter((_, index) => column[index] === choice));
  checkEqual("entry.yes_weight", entry.yes_weight, countWeight("y"));
  checkEqual("entry.no_weight", entry.no_weight, countWeight("n"));
  checkEqual("entry.abstain_weight", entry.abstain_weight, countWeight("a"));

  const thresholdPercent = verifyChanges(epoch, receipt);
  const requiredWeight = epoch.computeRequiredWeight(thresholdPercent);
  const isApproved = entry.yes_weight >= requiredWeight;
  const isRejected = epoch.totalWeight - entry.no_weight - entry.abstain_weight < requiredWeight;
  const isDecidedByBallots = "proposal_number" in entry && (isApproved || isRejected);
  const isJustified = {
    passed: isApproved,
    superseded: isApproved,
    rejected: isRejected,
    expired: entry.timestamp_ms > proposal.deadline_ms && !isDecidedByBallots,
    withdrawn: !isDecidedByBallots,
  }[entry.outcome];
  checkProof(
    isJustified,
    `the ballots and the deadline do not justify the outcome ${entry.outcome}; required_weight is ${requiredWeight}`,
  );

  return {
    kind: /** @type {const} */ ("receipt"),
    proposal_id: entry.proposal_id,
    outcome: entry.outcome,
    ledger_index: entry.index,
    epoch: entry.epoch,
    yes_weight: entry.yes_weight,
    no_weight: entry.no_weight,
    abstain_weight: entry.abstain_weight,
    required_weight: requiredWeight,
    total_weight: epoch.totalWeight,
    reason: entry.reason,
    key_version: entry.key_version,
    threshold_percent: thresholdPercent,
    ...describeDecision(receipt),
    ...("proposal_number" in entry ? { proposal_number: entry.proposal_number, weight_epoch: entry.weight_epoch } : {}),
    ...describeHead(head),
    votes: nodes.map(({ node_id, member_id, weight }, index) => {
      const late_choice = (column[index] === BLANK && lateChoiceNames[index]) || null;
      return { node_id, member_id, weight, choice: CHOICE_NAMES[column[index]], late_choice };
    }),
  };
}

import { CHOICES } from "./codec.js";
import { hashHeader, verifyEpochChain } from "./epoch.js";
import { checkEqual, checkProof } from "./errors.js";
import { DECISION_ENTRY, expandChoices, hashTagged } from "./formats.js";
import { describeHead } from "./head.js";
import { computeRoot } from "./merkle.js";
import { computeProposalId, describeDecision, verifyChanges, verifyMemberSignatures } from "./proposal.js";
import { sumWeights } from "./snapshot.js";

/** @import { Epoch } from "./epoch.js" */
/** @import { Node, Receipt } from "./formats.js" */
/** @import { Genesis } from "./genesis.js" */

const BLANK = "-";
/** @type {Record<string, string>} */
const CHOICE_NAMES = { [BLANK]: "blank", y: "yes", n: "no", a: "abstain" };

/**
 * @param {Genesis} genesis
 * @param {Receipt} receipt
 */
export function verifyReceipt(genesis, receipt) {
  const { proposal, entry, opening_header, head } = receipt;
  const lateEpochNumbers = (receipt.late_ballots ?? []).map((late) => late.epoch);
  const getEpoch = verifyEpochChain(genesis, receipt, entry.epoch, ...lateEpochNumbers);
  const epoch = getEpoch(entry.epoch);

  const ledgerRoot = computeRoot(
    "inclusion_path",
    DECISION_ENTRY.encode(entry),
    entry.index,
    head.ledger_size,
    receipt.inclusion_path,
  );
  checkProof(ledgerRoot === head.ledger_root, "entry and inclusion_path do not lead to head.ledger_root");
  checkEqual("the ID of proposal", computeProposalId(proposal), entry.proposal_id);
  verifyMemberSignatures(genesis, [proposal]);

  checkEqual("the hash of opening_header", hashHeader(opening_header), entry.opening_hash);
  const isCarried = epoch.rulesVersion > 1 && opening_header.epoch < entry.epoch;
  if (!isCarried) {
    checkEqual("opening_header.epoch", opening_header.epoch, entry.epoch);
    checkEqual("opening_header.snapshot_hash", opening_header.snapshot_hash, epoch.snapshotHash);
  }
  const batchRoot = computeRoot(
    "batch_path",
    entry.proposal_id,
    entry.position,
    opening_header.batch_size,
    receipt.batch_path,
  );
  checkProof(
    batchRoot === opening_header.batch_root,
    "proposal_id and batch_path do not lead to opening_header.batch_root",
  );

  const column = verifyBallots(epoch, receipt);
  const thresholdPercent = verifyChanges(epoch, receipt);
  const requiredWeight = epoch.computeRequiredWeight(thresholdPercent);
  checkProof(
    epoch.rulesVersion === 1 || entry.outcome === "expired" || entry.timestamp_ms <= proposal.deadline_ms,
    `entry.timestamp_ms ${entry.timestamp_ms} is after deadline_ms ${proposal.deadline_ms}, so the outcome must be expired`,
  );
  const isJustified = {
    passed: entry.yes_weight >= requiredWeight,
    superseded: entry.yes_weight >= requiredWeight,
    rejected: epoch.totalWeight - entry.no_weight - entry.abstain_weight < requiredWeight,
    expired: entry.timestamp_ms > proposal.deadline_ms,
    withdrawn: true,
  }[entry.outcome];
  checkProof(
    isJustified,
    `the ballots and the deadline do not justify the outcome ${entry.outcome}; required_weight is ${requiredWeight}`,
  );
  const lateChoiceByNode = verifyLateBallots(getEpoch, receipt);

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
    ...describeHead(head),
    votes: epoch.snapshot.nodes.map(({ node_id, member_id, weight }, index) => {
      const late_choice = (column[index] === BLANK && lateChoiceByNode.get(`${node_id} ${member_id}`)) || null;
      return { node_id, member_id, weight, choice: CHOICE_NAMES[column[index]], late_choice };
    }),
  };
}

/**
 * @param {Epoch} epoch
 * @param {Receipt} receipt
 */
function verifyBallots(epoch, receipt) {
  const { ballots, entry } = receipt;
  /** @type {Map<Node, string>} */
  const choiceByNode = new Map();
  ballots.forEach((ballot, index) => {
    const path = `ballots[${index}]`;
    const { choice, signers } = verifyBallot(path, epoch, ballot, receipt);
    const newSigners = signers.filter((node) => !choiceByNode.has(node));
    checkProof(newSigners.length > 0, `${path} has no signer that is not counted already`);
    for (const node of newSigners) choiceByNode.set(node, choice);
  });

  const { nodes } = epoch.snapshot;
  const column = nodes.map((node) => choiceByNode.get(node) ?? BLANK).join("");
  checkEqual("the hash of the counted ballots", hashTagged("ballots", CHOICES.encode(column)), entry.ballots_hash);
  /** @param {string} choice */
  const countWeight = (choice) => sumWeights(nodes.filter((node) => choiceByNode.get(node) === choice));
  checkEqual("entry.yes_weight", entry.yes_weight, countWeight("y"));
  checkEqual("entry.no_weight", entry.no_weight, countWeight("n"));
  checkEqual("entry.abstain_weight", entry.abstain_weight, countWeight("a"));
  return column;
}

/**
 * Returns the signers of a sheet or a leaf, and their choice on the receipt's proposal.
 *
 * @param {string} path
 * @param {Epoch} epoch
 * @param {import("./formats.js").Ballot} ballot
 * @param {Receipt} receipt
 */
function verifyBallot(path, epoch, ballot, { entry, opening_header }) {
  const choices = expandChoices(ballot);
  if ("first_position" in ballot) {
    checkProof(epoch.rulesVersion > 1, `${path} is a leaf, which rules version 1 does not have`);
    checkProof(choices.length <= opening_header.batch_size, `${path} has a position that its batch lacks`);
  } else {
    checkEqual(`the length of ${path}.choices`, choices.length, opening_header.batch_size);
  }
  const choice = choices[entry.position] ?? BLANK;
  checkProof(choice !== BLANK, `${path} is blank at position ${entry.position}`);
  return { choice, signers: epoch.verifyBallot(path, entry.opening_hash, ballot) };
}

/**
 * Returns the name of each signer's first late choice, by node ID and member ID. A node of another member can take an ID.
 *
 * @param {(epochNumber: number) => Epoch} getEpoch
 * @param {Receipt} receipt
 */
function verifyLateBallots(getEpoch, receipt) {
  /** @type {Map<string, string>} */
  const choiceByNode = new Map();
  receipt.late_ballots?.forEach((late, index) => {
    const path = `late_ballots[${index}]`;
    checkProof(late.epoch >= receipt.entry.epoch, `${path} is of an epoch before the outcome`);
    const epoch = getEpoch(late.epoch);
    let choiceName, signers;
    if ("record" in late) {
      checkProof(epoch.rulesVersion > 1, `${path} is a record, which rules version 1 does not have`);
      choiceName = late.record.items.find(({ proposal_id }) => proposal_id === receipt.entry.proposal_id)?.choice;
      checkProof(choiceName, `${path} has no choice on the proposal`);
      signers = epoch.verifyLateRecord(path, late.record);
    } else {
      const result = verifyBallot(path, epoch, late.ballot, receipt);
      [choiceName, signers] = [CHOICE_NAMES[result.choice], result.signers];
    }
    for (const { node_id, member_id } of signers) {
      const key = `${node_id} ${member_id}`;
      choiceByNode.set(key, choiceByNode.get(key) ?? choiceName);
    }
  });
  return choiceByNode;
}

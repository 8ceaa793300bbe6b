// The receipts of rules versions 1 to 3.
import { CHOICE_NAMES, verifyOpening, verifyOutcome } from "./decision.js";
import { getTrustedEpochNumber, requireTrusted, verifyEpochChain } from "./epoch.js";
import { checkEqual, checkProof } from "./errors.js";
import { expandChoices } from "./formats.js";
import { BLANK } from "./range-choices.js";
import { RANGE_RULES_VERSION } from "./snapshot.js";

/** @import { Epoch } from "./epoch.js" */
/** @import { Node, Receipt } from "./formats.js" */
/** @import { Genesis } from "./genesis.js" */

/**
 * @param {Genesis} genesis
 * @param {Receipt} receipt
 */
export function verifyReceipt(genesis, receipt) {
  const { proposal, entry, opening_header } = receipt;
  const lateEpochNumbers = (receipt.late_ballots ?? []).map((late) => late.epoch);
  const getEpoch = verifyEpochChain(genesis, receipt, entry.epoch, ...lateEpochNumbers);
  const epoch = getEpoch(entry.epoch);
  checkProof(epoch.rulesVersion < RANGE_RULES_VERSION, "a receipt of rules version 4 must have range records");
  if (epoch.rulesVersion > 1 && opening_header.epoch < entry.epoch) {
    requireTrusted(genesis, entry.epoch, "the snapshot of a carried proposal");
  } else {
    checkEqual("opening_header.epoch", opening_header.epoch, entry.epoch);
    checkEqual("opening_header.snapshot_hash", opening_header.snapshot_hash, epoch.snapshotHash);
  }
  verifyOpening(genesis, receipt);
  checkProof(
    epoch.rulesVersion === 1 || entry.outcome === "expired" || entry.timestamp_ms <= proposal.deadline_ms,
    `entry.timestamp_ms ${entry.timestamp_ms} is after deadline_ms ${proposal.deadline_ms}, so the outcome must be expired`,
  );
  const column = verifyBallots(epoch, receipt);
  const lateChoiceByNode = verifyLateBallots(getEpoch, receipt, getTrustedEpochNumber(genesis));
  const lateChoiceNames = epoch.snapshot.nodes.map((node) => lateChoiceByNode.get(`${node.node_id} ${node.member_id}`));
  return verifyOutcome(epoch, receipt, column, lateChoiceNames);
}

/**
 * @param {Epoch} epoch
 * @param {Receipt} receipt
 */
function verifyBallots(epoch, receipt) {
  /** @type {Map<Node, string>} */
  const choiceByNode = new Map();
  receipt.ballots.forEach((ballot, index) => {
    const path = `ballots[${index}]`;
    const { choice, signers } = verifyBallot(path, epoch, ballot, receipt);
    const newSigners = signers.filter((node) => !choiceByNode.has(node));
    checkProof(newSigners.length > 0, `${path} has no signer that is not counted already`);
    for (const node of newSigners) choiceByNode.set(node, choice);
  });
  return epoch.snapshot.nodes.map((node) => choiceByNode.get(node) ?? BLANK).join("");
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
 * @param {number} trustedEpochNumber the ballots of earlier epochs are checked and omitted
 */
function verifyLateBallots(getEpoch, receipt, trustedEpochNumber) {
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
    if (late.epoch < trustedEpochNumber) return;
    for (const { node_id, member_id } of signers) {
      const key = `${node_id} ${member_id}`;
      choiceByNode.set(key, choiceByNode.get(key) ?? choiceName);
    }
  });
  return choiceByNode;
}

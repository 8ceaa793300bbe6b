// The receipts of rules version 4.
import { CHOICE_NAMES, verifyOpening, verifyOutcome } from "./decision.js";
import { getTrustedEpochNumber, hashHeader } from "./epoch.js";
import { checkEqual, checkProof } from "./errors.js";
import { checkLogPath, verifyBase } from "./proof-base.js";
import { listChanges } from "./proposal.js";
import { BLANK, getChoice } from "./range-choices.js";
import { RANGE_RULES_VERSION } from "./snapshot.js";

/** @import { Epoch } from "./epoch.js" */
/** @import { RangeReceipt } from "./formats.js" */
/** @import { Genesis } from "./genesis.js" */

/**
 * @param {Genesis} genesis
 * @param {RangeReceipt} receipt
 */
export function verifyRangeReceipt(genesis, receipt) {
  const { entry, opening_header, records, late_records = [] } = receipt;
  const epochNumbers = new Set([entry.weight_epoch, ...[...records, ...late_records].map(({ epoch }) => epoch)]);
  const getEpoch = verifyBase(genesis, receipt, epochNumbers, opening_header.snapshot_hash);
  verifyOpening(genesis, receipt);
  const weightEpoch = getEpoch(entry.weight_epoch);
  checkProof(weightEpoch.rulesVersion >= RANGE_RULES_VERSION, `epoch ${entry.weight_epoch} has no range records`);
  checkCount(genesis, receipt);
  verifyAnchors(receipt);
  verifyColumn(getEpoch, receipt);
  return verifyOutcome(weightEpoch, receipt, receipt.column, verifyLateRecords(getEpoch, receipt));
}

/**
 * @param {Genesis} genesis
 * @param {RangeReceipt} receipt
 */
function checkCount(genesis, { proposal, entry, opening_header, transitions }) {
  const { deadline_ms } = proposal;
  const { weight_epoch, previous_indexes } = entry;
  checkEqual("entry.counted_ms", entry.counted_ms, Math.min(entry.timestamp_ms, deadline_ms));
  /** @param {number} number */
  const findClosingHead = (number) =>
    number < getTrustedEpochNumber(genesis)
      ? undefined
      : transitions.find(({ closing_head }) => closing_head.epoch === number)?.closing_head;
  const [start, end] = [findClosingHead(weight_epoch - 1), findClosingHead(weight_epoch)];
  const hasEndedTooEarly =
    weight_epoch < entry.epoch && Math.min(entry.timestamp_ms, end?.timestamp_ms ?? Infinity) <= deadline_ms;
  // The first epoch of version 4 also weighs the proposals whose deadlines were before it.
  const hasStartedTooLate = start && "header_root" in start && start.timestamp_ms > deadline_ms;
  checkProof(
    opening_header.epoch <= weight_epoch && weight_epoch <= entry.epoch && !hasEndedTooEarly && !hasStartedTooLate,
    `entry.weight_epoch ${weight_epoch} was not in force at entry.counted_ms`,
  );
  checkProof(
    previous_indexes.length === (entry.outcome === "passed" ? listChanges(proposal).length : 0) &&
      previous_indexes.every((index) => index < entry.index),
    "entry.previous_indexes must hold -1 or an earlier index for each change that passed",
  );
}

/**
 * Checks that the anchor of each record is the opening header or descends from it, so that `proposal_number` means
 * this proposal to its signers.
 *
 * @param {RangeReceipt} receipt
 */
function verifyAnchors({ entry, opening_header, anchors, records, late_records = [] }) {
  const firstProposalNumber = entry.proposal_number - entry.position;
  const hasNumbers = "header_root" in opening_header;
  checkProof(
    hasNumbers ? firstProposalNumber === opening_header.first_proposal_number : firstProposalNumber >= 0,
    "entry.proposal_number is not that of entry.position",
  );
  let earlier = { height: opening_header.height, firstProposalNumber, headerHash: entry.opening_hash };
  // A header of an earlier version gives its batch no numbers, so it is neither an anchor nor a parent of one.
  const hashByHeight = new Map(hasNumbers ? [[earlier.height, earlier.headerHash]] : []);
  anchors.forEach((link, index) => {
    const { header } = link;
    checkProof(header.height > earlier.height, `anchors[${index}] is not above the header before it`);
    if ("path" in link)
      checkLogPath(`anchors[${index}].path`, header, { ...earlier, index: link.leaf_index }, link.path);
    else checkProof(header.parent_hash === hashByHeight.get(earlier.height), `anchors[${index}] has another parent`);
    earlier = {
      height: header.height,
      firstProposalNumber: header.first_proposal_number,
      headerHash: hashHeader(header),
    };
    hashByHeight.set(earlier.height, earlier.headerHash);
  });
  const allRecords = [...records, ...late_records];
  for (const { anchor_height, anchor_hash } of allRecords) {
    checkProof(
      hashByHeight.get(anchor_height) === anchor_hash,
      `nothing links the anchor at height ${anchor_height} to opening_header`,
    );
  }
  checkProof(
    anchors.length === 0 || allRecords.some(({ anchor_height }) => anchor_height === earlier.height),
    "the last of the anchors is that of no record",
  );
}

/**
 * @param {(epochNumber: number) => Epoch} getEpoch
 * @param {RangeReceipt} receipt
 */
function verifyColumn(getEpoch, { entry, column, records }) {
  const weightEpoch = getEpoch(entry.weight_epoch);
  const { nodes } = weightEpoch.snapshot;
  checkEqual("the length of column", column.length, nodes.length);
  const signedIndexes = new Set();
  records.forEach((record, index) => {
    const epoch = getEpoch(record.epoch);
    const choice = getChoice(record.choices, entry.proposal_number);
    const nodeIndexes = epoch
      .verifyRangeRecord(`records[${index}]`, record)
      .map((node) => weightEpoch.findVoterWithSameKeys(epoch, node))
      .filter((nodeIndex) => column[nodeIndex] === choice);
    checkProof(
      record.epoch <= entry.weight_epoch && choice !== BLANK && nodeIndexes.length > 0,
      `records[${index}] signs no counted ballot`,
    );
    for (const nodeIndex of nodeIndexes) signedIndexes.add(nodeIndex);
  });
  nodes.forEach(({ node_id }, index) => {
    checkProof(
      column[index] === BLANK || signedIndexes.has(index),
      `no record signs the counted ballot of node ${node_id}`,
    );
  });
}

/**
 * Returns the name of each node's first late choice, by node index.
 *
 * @param {(epochNumber: number) => Epoch} getEpoch
 * @param {RangeReceipt} receipt
 */
function verifyLateRecords(getEpoch, { entry, column, late_records = [] }) {
  /** @type {(string | undefined)[]} */
  const choiceNames = [];
  late_records.forEach((record, index) => {
    const epoch = getEpoch(record.epoch);
    const choice = getChoice(record.choices, entry.proposal_number);
    const nodeIndexes = epoch
      .verifyRangeRecord(`late_records[${index}]`, record)
      .map((node) => getEpoch(entry.weight_epoch).findVoter(epoch, node))
      .filter((nodeIndex) => column[nodeIndex] === BLANK && !choiceNames[nodeIndex]);
    checkProof(
      record.epoch >= entry.weight_epoch && choice !== BLANK && nodeIndexes.length > 0,
      `late_records[${index}] adds no ballot`,
    );
    for (const nodeIndex of nodeIndexes) choiceNames[nodeIndex] = CHOICE_NAMES[choice];
  });
  return choiceNames;
}

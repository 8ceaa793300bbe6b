import { listChanges } from "./changes.js";
import { createBadge, createCode, createLink } from "./dom.js";
import { formatTime } from "./format.js";
import { createTable } from "./table.js";

/** @import { ListedEntry, OpenProposalList, Proposal } from "./api.js" */
/** @import { Column } from "./table.js" */

const MAX_CELL_LENGTH = 80;

/** @type {Column<{proposal?: Proposal}>[]} */
const PROPOSAL_COLUMNS = [
  ["Member", ({ proposal }) => proposal && createLink("search", { member_id: proposal.member_id }, proposal.member_id)],
  ["Type", ({ proposal }) => proposal && [...new Set(listChanges(proposal).map(({ type }) => type))].join(", ")],
  [
    "Key",
    ({ proposal }) =>
      proposal &&
      ("changes" in proposal
        ? `${proposal.changes.length} changes`
        : createLink("search", { type: proposal.type, key: proposal.key }, proposal.key)),
  ],
  ["Value", ({ proposal }) => proposal && "value" in proposal && createCode(proposal.value.slice(0, MAX_CELL_LENGTH))],
];

/** @param {ListedEntry["entry"]} entry */
function createEntryLink(entry) {
  switch (entry.kind) {
    case "decision":
      return createLink("proposal", { id: entry.proposal_id }, entry.index);
    case "offense":
      return createLink("evidence", { from: entry.index }, entry.index);
    case "epoch_change":
      return createLink("epochs", { last: entry.epoch + 1 }, entry.index);
  }
}

/**
 * @param {ListedEntry[]} entries
 * @param {string} emptyText
 */
export function createEntryTable(entries, emptyText) {
  return createTable(
    entries,
    [
      ["Index", ({ entry }) => createEntryLink(entry)],
      ["Time", ({ entry }) => formatTime(entry.timestamp_ms)],
      ["Result", ({ entry }) => createBadge(entry.kind === "decision" ? entry.outcome : entry.kind)],
      ...PROPOSAL_COLUMNS,
    ],
    emptyText,
  );
}

/** @param {OpenProposalList} list */
export function createOpenProposalTable({ proposals }) {
  return createTable(proposals, [
    [
      "Proposal",
      ({ proposal_id }) => createLink("proposal", { id: proposal_id }, createCode(proposal_id.slice(0, 12))),
    ],
    ["Deadline", ({ proposal }) => formatTime(proposal.deadline_ms)],
    ...PROPOSAL_COLUMNS,
  ]);
}

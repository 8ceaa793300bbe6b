import { createKeyLink, createValueSummary, listChanges, SHOWN_CHANGE_COUNT } from "./changes.js";
import { createBadge, createCode, createElement, createGroup, createLink } from "./dom.js";
import { formatTime } from "./format.js";
import { createTable } from "./table.js";

/** @import { ListedEntry, OpenProposal, Proposal } from "./api.js" */
/** @import { Column } from "./table.js" */

/** @type {Column<{proposal?: Proposal}>[]} */
const PROPOSAL_COLUMNS = [
  ["Key, value", ({ proposal }) => proposal && createChangePairs(proposal), "wrapped"],
  ["Type", ({ proposal }) => proposal && [...new Set(listChanges(proposal).map(({ type }) => type))].join(", ")],
  ["Member", ({ proposal }) => proposal && createLink("search", { member_id: proposal.member_id }, proposal.member_id)],
];

/**
 * Each key shares an element with its value, so that line wrapping cannot separate them.
 *
 * @param {Proposal} proposal
 */
function createChangePairs(proposal) {
  const changes = listChanges(proposal);
  return createGroup(
    ...changes
      .slice(0, SHOWN_CHANGE_COUNT)
      .map((change) =>
        createElement(
          "div",
          { className: "change" },
          createGroup(createKeyLink(change)),
          createGroup(createValueSummary(change.value)),
        ),
      ),
    changes.length > SHOWN_CHANGE_COUNT && `and ${changes.length - SHOWN_CHANGE_COUNT} more`,
  );
}

/** @param {ListedEntry["entry"]} entry */
export function createEntryLink(entry) {
  switch (entry.kind) {
    case "decision":
      return createLink("proposal", { id: entry.proposal_id }, entry.index);
    case "offense":
      return createLink("evidence", { pages: `[${entry.index + 1}]` }, entry.index);
    case "epoch_change":
      return createLink("epochs", { pages: `[${entry.epoch + 1}]` }, entry.index);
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
      ["Result", ({ entry }) => createBadge(entry.kind === "decision" ? entry.outcome : entry.kind)],
      ...PROPOSAL_COLUMNS,
      ["Time", ({ entry }) => formatTime(entry.timestamp_ms)],
    ],
    ({ entry }) => entry.index,
    emptyText,
  );
}

/**
 * @template {OpenProposal} T
 * @param {T[]} proposals
 * @param {Column<T>[]} furtherColumns
 */
export function createOpenProposalTable(proposals, furtherColumns = [], emptyText = "No proposal is open.") {
  return createTable(
    proposals,
    [
      [
        "Proposal",
        ({ proposal_id }) => createLink("proposal", { id: proposal_id }, createCode(proposal_id.slice(0, 12))),
      ],
      ...PROPOSAL_COLUMNS,
      ["Deadline", ({ proposal }) => formatTime(proposal.deadline_ms)],
      ...furtherColumns,
    ],
    ({ proposal_id }) => proposal_id,
    emptyText,
  );
}

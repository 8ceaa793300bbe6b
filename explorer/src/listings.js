import { createKeyLink, createValueSummary, GOVERNANCE_TYPES, listChanges, SHOWN_CHANGE_COUNT } from "./changes.js";
import { createBadge, createCode, createElement, createGroup, createLink } from "./dom.js";
import { formatTime } from "./format.js";
import { createTable } from "./table.js";
import { fetchValueStatuses } from "./value-status.js";

/** @import { ListedEntry, OpenProposal, Proposal } from "./api.js" */
/** @import { Change } from "./changes.js" */
/** @import { Column } from "./table.js" */
/** @import { ValueStatus } from "./value-status.js" */
/** @typedef {(change: Change) => boolean} ChangeMatcher */

const MAX_CACHED_STATUS_COUNT = 10_000;
/** @type {Map<string, ValueStatus>} the statuses that never change again */
const finalStatuses = new Map();

/** @type {(index: number, change: {type: string, key: string}) => string} */
const getValueId = (index, { type, key }) => `${index} ${type} ${key}`;

/**
 * @param {Proposal} proposal
 * @param {ChangeMatcher} isMatch selects the changes to prefer; all keep their order
 */
function listShownChanges(proposal, isMatch) {
  const changes = listChanges(proposal);
  const shown = [...changes.filter(isMatch), ...changes.filter((change) => !isMatch(change))].slice(
    0,
    SHOWN_CHANGE_COUNT,
  );
  return changes.filter((change) => shown.includes(change));
}

/**
 * @template {{proposal?: Proposal}} T
 * @param {ChangeMatcher} isMatch
 * @param {(row: T, change: Change) => ValueStatus | undefined} getStatus
 * @returns {Column<T>[]}
 */
function createProposalColumns(isMatch, getStatus = () => undefined) {
  return [
    [
      "Key, value",
      (row) => row.proposal && createChangePairs(row.proposal, isMatch, (change) => getStatus(row, change)),
      "wrapped",
    ],
    ["Type", ({ proposal }) => proposal && [...new Set(listChanges(proposal).map(({ type }) => type))].join(", ")],
    [
      "Member",
      ({ proposal }) => proposal && createLink("search", { member_id: proposal.member_id }, proposal.member_id),
    ],
  ];
}

/**
 * Each key shares an element with its value, so that line wrapping cannot separate them.
 *
 * @param {Proposal} proposal
 * @param {ChangeMatcher} isMatch
 * @param {(change: Change) => ValueStatus | undefined} getStatus
 */
function createChangePairs(proposal, isMatch, getStatus) {
  const hiddenCount = listChanges(proposal).length - SHOWN_CHANGE_COUNT;
  return createGroup(
    ...listShownChanges(proposal, isMatch).map((change) =>
      createElement(
        "div",
        { className: "change" },
        createGroup(createKeyLink(change)),
        createGroup(createValueSummary(change.value), ...createStatusBadge(getStatus(change))),
      ),
    ),
    hiddenCount > 0 && createGroup(`and ${hiddenCount} more`),
    proposal.effective_ms !== undefined &&
      createElement("div", { className: "note" }, `Effective ${formatTime(proposal.effective_ms)}`),
  );
}

/** @param {ValueStatus | undefined} status */
function createStatusBadge(status) {
  if (status === undefined || status === "started") return [];
  return [" ", status === "unchecked" ? createBadge("blank", "status not checked") : createBadge(status)];
}

/**
 * Returns the status of each shown value that passed with an effective time, by its ID.
 *
 * @param {ListedEntry[]} entries
 * @param {ChangeMatcher} isMatch
 */
async function fetchShownStatuses(entries, isMatch) {
  if (finalStatuses.size > MAX_CACHED_STATUS_COUNT) finalStatuses.clear();
  const values = entries
    .flatMap(({ entry, proposal }) =>
      entry.kind === "decision" && entry.outcome === "passed" && proposal?.effective_ms !== undefined
        ? listShownChanges(proposal, isMatch).map(({ type, key }) => ({ type, key, index: entry.index }))
        : [],
    )
    .filter((value) => !GOVERNANCE_TYPES.includes(value.type) && !finalStatuses.has(getValueId(value.index, value)));
  const statuses = await fetchValueStatuses(values);
  const statusById = new Map(finalStatuses);
  statuses.forEach((status, position) => {
    const id = getValueId(values[position].index, values[position]);
    statusById.set(id, status);
    if (status === "cancelled" || status === "started") finalStatuses.set(id, status);
  });
  return statusById;
}

/** @param {ListedEntry["entry"]} entry */
export function createEntryLink(entry) {
  switch (entry.kind) {
    case "decision":
      return createLink("proposal", { id: entry.proposal_id }, entry.index);
    case "offense":
      return createLink("evidence", { pages: `[${entry.index + 1}]` }, entry.index);
    case "conflict":
      return createLink("evidence", { kind: "conflict", pages: `[${entry.index + 1}]` }, entry.index);
    case "epoch_change":
      return createLink("epochs", { pages: `[${entry.epoch + 1}]` }, entry.index);
  }
}

/**
 * @param {ListedEntry[]} entries
 * @param {string} emptyText
 * @param {ChangeMatcher} isMatch selects the changes that a row prefers to show
 */
export async function createEntryTable(entries, emptyText, isMatch = () => true) {
  const statusById = await fetchShownStatuses(entries, isMatch);
  /** @type {(row: ListedEntry, change: Change) => ValueStatus | undefined} */
  const getStatus = ({ entry }, change) => statusById.get(getValueId(entry.index, change));
  return createTable(
    entries,
    [
      ["Index", ({ entry }) => createEntryLink(entry)],
      ["Result", ({ entry }) => createBadge(entry.kind === "decision" ? entry.outcome : entry.kind)],
      ...createProposalColumns(isMatch, getStatus),
      ["Time", ({ entry }) => formatTime(entry.timestamp_ms)],
    ],
    ({ entry }) => entry.index,
    emptyText,
  );
}

/**
 * @template {OpenProposal} T
 * @param {T[]} proposals
 * @param {ChangeMatcher} isMatch selects the changes that a row prefers to show
 * @param {Column<T>[]} furtherColumns
 */
export function createOpenProposalTable(
  proposals,
  isMatch = () => true,
  furtherColumns = [],
  emptyText = "No proposal is open.",
) {
  return createTable(
    proposals,
    [
      [
        "Proposal",
        ({ proposal_id }) => createLink("proposal", { id: proposal_id }, createCode(proposal_id.slice(0, 12))),
      ],
      ...createProposalColumns(isMatch),
      ["Deadline", ({ proposal }) => formatTime(proposal.deadline_ms)],
      ...furtherColumns,
    ],
    ({ proposal_id }) => proposal_id,
    emptyText,
  );
}

import { createElement, createGroup, createInlineProse, createLink, createNote } from "./dom.js";
import { foldText, formatInteger, formatTime } from "./format.js";
import { createTable } from "./table.js";

/** @import { Proposal } from "./api.js" */
/** @import { KeyState } from "../../verifier-js/src/values.js" */
/** @typedef {{type: string, key: string, value: string, expected_version?: number}} Change */

const MAX_SUMMARY_LENGTH = 80;
export const SHOWN_CHANGE_COUNT = 3;
/** A value of these types changes the snapshot once. A decision under another key can undo it, so it is never called in force. */
export const GOVERNANCE_TYPES = ["weight_change", "node_ban", "membership_change", "charter_change"];

/**
 * Returns the version in force, or for a governance type the last decided one.
 * @param {KeyState} item
 */
export function getShownVersion({ type, in_force, latest }) {
  return in_force ?? (GOVERNANCE_TYPES.includes(type) ? latest : null);
}

/**
 * @param {Proposal} proposal
 * @returns {Change[]}
 */
export function listChanges(proposal) {
  return "changes" in proposal ? proposal.changes : [proposal];
}

/** @param {Proposal} proposal */
export function getTitle(proposal) {
  const keys = listChanges(proposal).map(({ key }) => key);
  const otherCount = keys.length - SHOWN_CHANGE_COUNT;
  return keys.slice(0, SHOWN_CHANGE_COUNT).join(", ") + (otherCount > 0 ? ` and ${otherCount} more` : "");
}

/**
 * Returns the test of a search on a change. `part` is a part of its key, in any letter case, with any accents.
 *
 * @param {{type?: string, key?: string, part?: string | null}} filter
 * @returns {(change: Change) => boolean}
 */
export function createChangeMatcher({ type, key, part }) {
  const foldedPart = foldText(part ?? "");
  return (change) =>
    (!type || change.type === type) && (!key || change.key === key) && foldText(change.key).includes(foldedPart);
}

/** @param {{type: string, key: string}} change */
export function createKeyLink({ type, key }) {
  return createLink("key", { type, key }, key);
}

/**
 * Isolates the content of each string, so that it reads in its own direction and the tokens stay in order.
 *
 * @param {string} line of JSON text, which can end within a string
 */
function splitStrings(line) {
  return line
    .split(/("(?:[^"\\]|\\.?)*)("?)/s)
    .flatMap((part, index) => (index % 3 === 1 ? ['"', createInlineProse(part.slice(1))] : [part]));
}

/**
 * Returns JSON text on one line. A line break or tab can stand only between tokens there.
 *
 * @param {string} value
 */
export function createValueSummary(value) {
  const characters = [...value.slice(0, 8 * MAX_SUMMARY_LENGTH).replace(/[\t\r\n]\s*/g, " ")];
  const isCut = characters.length > MAX_SUMMARY_LENGTH || value.length > 8 * MAX_SUMMARY_LENGTH;
  return createElement("code", {}, ...splitStrings(characters.slice(0, MAX_SUMMARY_LENGTH).join("")), isCut && "…");
}

/**
 * Returns JSON text with its own lines and indentation.
 *
 * @param {string} value
 */
export function createValueBlock(value) {
  return createElement(
    "code",
    { className: "value" },
    ...value.split(/\r\n?|\n/).map((line) => createGroup(...splitStrings(line.replaceAll("\t", "  ")))),
  );
}

/**
 * Relates the last decision on a key of a governance type to the current epoch.
 *
 * @param {{type: string, key: string}} change
 * @param {import("./api.js").EpochResponse} currentEpoch
 */
export function createGovernanceNote({ type, key }, { snapshot }) {
  if (type !== "weight_change") return createGroup(createLink("weights", {}, "Current nodes and thresholds"));
  const node = snapshot.nodes.find(({ node_id }) => node_id === key);
  return createNote(
    `${node ? `The node's current weight is ${formatInteger(node.weight)}` : "The current epoch has no such node"}, as reported.`,
  );
}

/** @param {import("./api.js").Schedule} [schedule] */
export function createScheduleList(schedule) {
  if (!schedule?.versions.length) return undefined;
  return createGroup(
    ...schedule.versions.map(({ value, effective_ms }) =>
      createGroup(createValueSummary(value), ` from ${formatTime(effective_ms)}`),
    ),
    !schedule.is_complete && createNote("Others may be missing here. The key's history has all."),
  );
}

/** @param {KeyState} state */
export function createProvedScheduleList({ scheduled, is_schedule_complete }) {
  const versions = scheduled.map((item) => ({
    ...item,
    value: item.value ?? "",
    effective_ms: item.effective_ms ?? 0,
  }));
  return createScheduleList({ versions, is_complete: is_schedule_complete });
}

/** @param {Change[]} changes */
export function createChangeTable(changes) {
  /** @type {import("./table.js").Column<Change>[]} */
  const columns = [
    ["Type", ({ type }) => type],
    ["Key", createKeyLink, "wrapped"],
    ["Value", ({ value }) => createValueBlock(value), "wrapped"],
  ];
  if (changes.some(({ expected_version }) => expected_version !== undefined))
    columns.push(["If version", ({ expected_version }) => expected_version, "numeric"]);
  return createTable(changes, columns, ({ type, key }) => `${type} ${key}`);
}

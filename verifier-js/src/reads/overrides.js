// A ban, an admission, a removal or another type's threshold changes a setting without a new version of its key.
import { ZERO_HASH } from "../formats.js";
import { findVersionBelow } from "./source.js";

/** @import { Head, Snapshot } from "../formats.js" */
/** @import { ValueKey } from "../value-formats.js" */
/** @import { Version } from "../values.js" */
/** @import { AnswerSource, Read } from "./source.js" */
/** @typedef {{getSnapshot: (epochNumber: number) => Snapshot, getClosingHead: (epochNumber: number) => Head}} Epochs */

const GOVERNANCE_TYPES = ["weight_change", "node_ban", "membership_change", "charter_change"];
const CHARTER_FIELDS = ["threshold_percent", "budget_bytes", "refill_bytes_per_day", "rules_version"];
/** A string, or a number with a fraction or an exponent. */
const STRING_OR_FRACTION = /"(?:[^"\\]|\\.)*"|(-?\d+[.eE][\d.eE+-]*)/gs;

/**
 * Returns the epoch of the block after `head`.
 *
 * @param {Head} head
 */
export function getCurrentEpochNumber(head) {
  return head.epoch + Number(head.next_snapshot_hash !== ZERO_HASH);
}

/**
 * Returns a test of whether a later decision has ended the value that a version gave a governance key.
 *
 * @param {AnswerSource} source
 * @param {Epochs} epochs
 * @param {number} timeMs Infinity for the present
 * @returns {(valueKey: ValueKey, version: Version) => Read<boolean>}
 */
export function createOverrideTest(source, epochs, timeMs = Infinity) {
  return function* ({ type, key }, { value, ledger_index }) {
    if (!GOVERNANCE_TYPES.includes(type)) return false;
    const { snapshot, ledgerSize } = findEpochStart(epochs, getCurrentEpochNumber(source.head), timeMs);
    if (ledger_index >= ledgerSize) return false;
    if (!hasSetting(snapshot, type, key, parseValue(value))) return true;
    return (
      ["node_ban", "weight_change"].includes(type) && (yield* isNodeReplaced(source, key, ledger_index, ledgerSize))
    );
  };
}

/**
 * The result's `snapshot` includes the effects of the first `ledgerSize` entries.
 *
 * @param {Epochs} epochs
 * @param {number} currentNumber
 * @param {number} timeMs
 */
function findEpochStart(epochs, currentNumber, timeMs) {
  let [low, high] = [timeMs === Infinity ? currentNumber : 0, currentNumber];
  while (low < high) {
    const middle = Math.floor((low + high) / 2);
    if (epochs.getClosingHead(middle).timestamp_ms <= timeMs) low = middle + 1;
    else high = middle;
  }
  return { snapshot: epochs.getSnapshot(low), ledgerSize: low === 0 ? 0 : epochs.getClosingHead(low - 1).ledger_size };
}

/**
 * Returns whether an entry after `afterIndex` and before `endIndex` added or removed the node.
 *
 * @param {AnswerSource} source
 * @param {string} nodeId
 * @param {number} afterIndex
 * @param {number} endIndex
 * @returns {Read<boolean>}
 */
function* isNodeReplaced(source, nodeId, afterIndex, endIndex) {
  const valueKey = { type: "membership_change", key: nodeId };
  const latest = (yield* source.fetchLaterAnswer({ kind: "value", ...valueKey })).keys[0]?.in_force;
  let isReplaced = false;
  /** @param {Version} version */
  function visitUntilStart({ ledger_index, value }) {
    if (ledger_index <= afterIndex) return true;
    isReplaced ||= ledger_index < endIndex && ["add_node", "remove_node"].includes(parseValue(value)?.action);
    return false;
  }
  if (latest && !visitUntilStart(latest)) yield* findVersionBelow(source, valueKey, latest, visitUntilStart);
  return isReplaced;
}

/**
 * No setting is written with a fraction or an exponent, so such a number becomes null.
 *
 * @param {string | null} value JSON text
 */
function parseValue(value) {
  return JSON.parse((value ?? "null").replace(STRING_OR_FRACTION, (token, fraction) => (fraction ? "null" : token)));
}

/**
 * @param {Snapshot} snapshot
 * @param {string} type
 * @param {string} key
 * @param {any} decided
 */
function hasSetting({ nodes, charter, rulesVersion }, type, key, decided) {
  const node = nodes.find(({ node_id }) => node_id === key);
  if (type === "node_ban") return !node;
  // Under another key, only a ban undoes one. Only add_node and update_node have this field.
  if (type === "membership_change") return decided?.node === undefined || node !== undefined;
  if (type === "weight_change") return node !== undefined && decided === node.weight;
  const fields = typeof decided === "object" && !Array.isArray(decided) ? Object.entries(decided ?? {}) : [];
  // Under rules version 1, charter_change held plain values that gave no setting.
  if (!charter || !fields.every(([name, number]) => CHARTER_FIELDS.includes(name) && Number.isInteger(number)))
    return true;
  /** @type {Record<string, unknown>} A type may have the name of one of the other two keys. */
  const current = {
    threshold_percent: charter.types.find(({ name }) => name === key)?.threshold_percent,
    ...(key === "quotas" && charter.quotas),
    ...(key === "rules_version" && { rules_version: rulesVersion }),
  };
  return fields.every(([name, number]) => current[name] === number);
}

// A ban, an admission, a removal or another type's threshold changes a setting without a new version of its key.
import { MissingProofError } from "../errors.js";
import { ZERO_HASH } from "../formats.js";
import { findVersionBelow } from "./source.js";

/** @import { Head, Snapshot } from "../formats.js" */
/** @import { ValueKey } from "../value-formats.js" */
/** @import { Version } from "../values.js" */
/** @import { AnswerSource, Read } from "./source.js" */
/**
 * @typedef {object} Epochs
 * @property {number} trustedNumber the first epoch whose keys are trusted
 * @property {(epochNumber: number) => Snapshot} getSnapshot
 * @property {(epochNumber: number) => Head} getClosingHead requires an epoch from `trustedNumber` on
 */
/** @typedef {(version: Version) => boolean} AppliedTest whether a snapshot includes the effect of a decision */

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
  return function* ({ type, key }, version) {
    if (!GOVERNANCE_TYPES.includes(type)) return false;
    const { snapshot, isApplied } = findEpochStart(epochs, source.head, timeMs);
    if (!isApplied(version)) return false;
    if (!hasSetting(snapshot, type, key, parseValue(version.value))) return true;
    return (
      ["node_ban", "weight_change"].includes(type) &&
      (yield* isNodeReplaced(source, key, version.ledger_index, isApplied))
    );
  };
}

/**
 * Never uses the head that closed the epoch before the trusted one, which retired keys sign.
 *
 * @param {Epochs} epochs
 * @param {Head} head
 * @param {number} timeMs
 * @returns {{snapshot: Snapshot, isApplied: AppliedTest}}
 */
function findEpochStart(epochs, head, timeMs) {
  const { trustedNumber } = epochs;
  let high = getCurrentEpochNumber(head);
  let low = timeMs === Infinity ? high : trustedNumber;
  while (low < high) {
    const middle = Math.floor((low + high) / 2);
    if (epochs.getClosingHead(middle).timestamp_ms <= timeMs) low = middle + 1;
    else high = middle;
  }
  const snapshot = epochs.getSnapshot(low);
  if (low === 0) return { snapshot, isApplied: () => false };
  if (low > trustedNumber) {
    const { ledger_size } = epochs.getClosingHead(low - 1);
    return { snapshot, isApplied: ({ ledger_index }) => ledger_index < ledger_size };
  }
  if (timeMs !== Infinity) {
    throw new MissingProofError(
      `no verdict: only retired keys tell whether the trusted epoch ${low} had begun at that time; verify it from the genesis`,
    );
  }
  return { snapshot, isApplied: (version) => isAppliedAt(head, version) };
}

/**
 * The block after a passed change is a boundary. So under a `head` that closes no epoch, only a change of that block
 * itself is pending. Consecutive blocks can have one time.
 *
 * @param {Head} head
 * @param {Version} version
 */
function isAppliedAt(head, { ledger_index, changed_ms }) {
  if (ledger_index >= head.ledger_size) return false;
  if (changed_ms < head.timestamp_ms) return true;
  throw new MissingProofError(
    `no verdict: only retired keys tell whether entry ${ledger_index} precedes the trusted epoch ${head.epoch}; verify it from the genesis, or read again`,
  );
}

/**
 * Returns whether an applied entry after `afterIndex` added or removed the node.
 *
 * @param {AnswerSource} source
 * @param {string} nodeId
 * @param {number} afterIndex
 * @param {AppliedTest} isApplied
 * @returns {Read<boolean>}
 */
function* isNodeReplaced(source, nodeId, afterIndex, isApplied) {
  const valueKey = { type: "membership_change", key: nodeId };
  const latest = (yield* source.fetchLaterAnswer({ kind: "value", ...valueKey })).keys[0]?.in_force;
  let isReplaced = false;
  /** @param {Version} version */
  function visitUntilStart(version) {
    if (version.ledger_index <= afterIndex) return true;
    isReplaced ||= ["add_node", "remove_node"].includes(parseValue(version.value)?.action) && isApplied(version);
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

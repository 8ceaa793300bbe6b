// Combines proofs into a value, a list of keys or a history, as "Whole reads" in docs/reference/value-proofs.md specifies.
import { checkProof } from "../errors.js";
import { MAX_LIMIT, MAX_SCHEDULED_COUNT } from "../value-formats.js";
import { getStartMs } from "../values.js";
import { findVersionBelow } from "./source.js";

/** @import { ValueKey } from "../value-formats.js" */
/** @import { KeyState, PassedVersion, Version } from "../values.js" */
/** @import { AnswerSource, KeysQuery, Read } from "./source.js" */
/**
 * @typedef {"in_force" | "replaced" | "scheduled" | "cancelled"} VersionStatus
 * @typedef {PassedVersion & {status: VersionStatus, start_ms: number, end_ms: number | null}} HistoryVersion
 */

/**
 * Returns the version that has started at `atMs`, or else at present. An override can still end it.
 *
 * @param {AnswerSource} source
 * @param {ValueKey} valueKey
 * @param {number} [atMs]
 * @param {number} [minTimeMs] the present, if that is later than the head's time
 * @returns {Read<{timeMs: number, isPast: boolean, hasKey: boolean, version?: Version | null}>}
 */
export function* readValue(source, valueKey, atMs, minTimeMs) {
  const answer = yield* source.fetchAnswer({ kind: "value", ...valueKey, time_ms: atMs ?? minTimeMs });
  const timeMs = atMs ?? answer.time_ms;
  const isPast = timeMs < answer.time_ms;
  const [state] = answer.keys;
  if (!state) return { timeMs, isPast, hasKey: false };
  const version = isPast
    ? yield* findPastVersion(source, state, timeMs)
    : (yield* resolveState(source, state, timeMs)).in_force;
  return { timeMs, isPast, hasKey: true, version };
}

/**
 * No version above the one in force at the header has started by an earlier time.
 *
 * @param {AnswerSource} source
 * @param {KeyState} state
 * @param {number} timeMs
 * @returns {Read<Version | undefined>}
 */
function* findPastVersion(source, state, timeMs) {
  if (state.status === "not_yet_in_force") return undefined;
  if (state.in_force) {
    // The map lacks the time of an entry of rules version 1.
    const version =
      state.in_force.changed_ms > 0 ? state.in_force : yield* fetchDecision(source, state, state.in_force);
    if (getStartMs(version) <= timeMs) return version;
  }
  return yield* findVersionBelow(source, state, state.in_force ?? state.latest, (item) => getStartMs(item) <= timeMs);
}

/**
 * @param {AnswerSource} source
 * @param {ValueKey} valueKey
 * @param {Version} version
 * @returns {Read<PassedVersion>}
 */
function* fetchDecision(source, { type, key }, { version, ledger_index }) {
  const query = { kind: /** @type {const} */ ("history"), type, key, limit: 1 };
  const [newest] = (yield* source.fetchLaterAnswer(query)).versions;
  checkProof(newest, "the key has no history");
  if (newest.version === version) return newest;
  return (yield* source.fetchLaterAnswer({ ...query, before_version: version + 1 }, ledger_index + 1)).versions[0];
}

/**
 * Takes the versions that an upgraded ledger's map lacks from the key's history.
 *
 * @param {AnswerSource} source
 * @param {KeyState} state
 * @param {number} timeMs
 * @returns {Read<KeyState>}
 */
function* resolveState(source, state, timeMs) {
  if (state.status !== "unknown") return state;
  /** @type {Version[]} highest first */
  const scheduled = [];
  const inForce = yield* findVersionBelow(source, state, state.latest, (item) => {
    if (getStartMs(item) <= timeMs) return true;
    if (getStartMs(item) < getStartMs(scheduled.at(-1) ?? state.latest)) scheduled.push(item);
    return false;
  });
  return {
    ...state,
    status: inForce ? "in_force" : "not_yet_in_force",
    in_force: inForce ?? null,
    scheduled: [...scheduled.reverse().slice(0, MAX_SCHEDULED_COUNT), state.latest],
    is_schedule_complete: scheduled.length <= MAX_SCHEDULED_COUNT,
  };
}

/**
 * Returns the first `limit` keys of a range. A null `next_key` means that the range has no further key.
 *
 * @param {AnswerSource} source
 * @param {{prefix?: ValueKey, from?: ValueKey, limit: number, time_ms?: number}} range `limit` can exceed that of a page
 * @param {(state: KeyState) => Read<KeyState>} [applyOverrides]
 * @returns {Read<{keys: KeyState[], next_key: ValueKey | null}>}
 */
export function* readKeys(source, { prefix, from, limit, time_ms }, applyOverrides) {
  const keys = [];
  for (;;) {
    /** @type {KeysQuery} */
    const query = {
      kind: "keys",
      prefix,
      from,
      limit: Math.min(limit - keys.length, MAX_LIMIT),
      time_ms,
      schedules: true,
    };
    const page = yield* source.fetchAnswer(query);
    for (const listed of page.keys) {
      if (keys.length === limit) return { keys, next_key: { type: listed.type, key: listed.key } };
      const state = yield* resolveState(source, listed, page.time_ms);
      keys.push(applyOverrides ? yield* applyOverrides(state) : state);
    }
    if (!page.next_key || keys.length === limit) return { keys, next_key: page.next_key };
    from = page.next_key;
  }
}

/**
 * Returns a function that gives each version its status at `timeMs`. It must get all versions, highest first.
 *
 * @param {number} timeMs
 * @returns {(version: PassedVersion) => HistoryVersion}
 */
export function createStatusTracker(timeMs) {
  let endMs = Infinity;
  return (version) => {
    const startMs = getStartMs(version);
    /** @type {VersionStatus} */
    const status =
      endMs <= startMs ? "cancelled" : endMs <= timeMs ? "replaced" : startMs <= timeMs ? "in_force" : "scheduled";
    const row = { ...version, status, start_ms: startMs, end_ms: endMs === Infinity ? null : endMs };
    endMs = Math.min(endMs, startMs);
    return row;
  };
}

/**
 * Returns all versions of a key, highest first, with their statuses at present.
 *
 * @param {AnswerSource} source
 * @param {ValueKey} valueKey
 * @param {number} minTimeMs the present, if that is later than the head's time
 * @param {(version: Version) => Read<boolean>} isOverridden
 * @returns {Read<HistoryVersion[]>}
 */
export function* readHistory(source, valueKey, minTimeMs, isOverridden) {
  const query = { kind: /** @type {const} */ ("history"), ...valueKey, limit: MAX_LIMIT };
  let page = yield* source.fetchAnswer(query);
  const addStatus = createStatusTracker(Math.max(source.head.timestamp_ms, minTimeMs));
  /** @type {HistoryVersion[]} */
  const rows = [];
  for (;;) {
    for (const row of page.versions.map(addStatus)) {
      rows.push(row.status === "in_force" && (yield* isOverridden(row)) ? { ...row, status: "replaced" } : row);
    }
    if (page.next_version === null) return rows;
    page = yield* source.fetchLaterAnswer({ ...query, before_version: page.next_version }, rows.at(-1)?.ledger_index);
  }
}

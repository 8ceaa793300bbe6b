// Derives the answer of a proved read, as docs/reference/value-proofs.md specifies.
import { encodeUtf8, toHex } from "./bytes.js";
import { checkFormat, checkProof } from "./errors.js";
import { ENTRY, hashHex } from "./formats.js";
import { computeRoot } from "./merkle.js";
import { computeProposalId, encodeProposal, listChanges, listKeyVersions } from "./proposal.js";
import { encodeMapKey, hashKeyLeaf, MAX_SCHEDULED_COUNT, PAGE_BYTES, PERIOD } from "./value-formats.js";

/** @import { KeyVersion, Leaf, ValueKey, ValueProof } from "./value-formats.js" */
/**
 * @typedef {ReturnType<typeof verifyValueProof>} Answer
 * @typedef {ReturnType<typeof verifyValue>} Version
 * @typedef {ReturnType<typeof verifyState>} KeyState
 * @typedef {ReturnType<typeof verifyVersionEntry>} PassedVersion
 */

const MAX_DEPTH = 32;
const MAX_CHILD_COUNT = 3;
const SCHEDULED_OVERHEAD_BYTES = 1024;
const UNNEEDED_LEAVES = "the proof has leaves that the query does not need";

/**
 * Returns the query and its answer.
 *
 * @param {ValueProof} proof whose head is verified
 */
export function verifyValueProof(proof) {
  const { query, head } = proof;
  checkProof("value_root" in head, "the head has no value_root");
  checkRoot(proof, head.value_root);
  if (query.kind === "history") return { kind: query.kind, query, ...verifyHistory(proof, query) };
  checkProof(proof.history.length === 0, "only the proof of a history has entries");
  const time_ms = query.time_ms ?? head.timestamp_ms;
  checkProof(time_ms >= head.timestamp_ms, `time_ms ${time_ms} is before the head's time ${head.timestamp_ms}`);
  if (query.kind === "keys") return { kind: query.kind, query, time_ms, ...verifyKeys(proof, query, time_ms) };
  const leaf = findLeaf(proof, query);
  return { kind: query.kind, query, time_ms, keys: leaf ? [verifyState(leaf, time_ms, false)] : [] };
}

/**
 * @param {ValueProof} proof
 * @param {string} root
 */
function checkRoot({ shape, before, leaves, after }, root) {
  const hashes = [...before, ...leaves.map(hashKeyLeaf), ...after];
  if (leaves.length === 0) {
    const isEmpty = shape === "" && hashes.length === 0 && root === hashHex("");
    return checkProof(isEmpty, "only an empty map has a proof without leaves");
  }
  const failure = "shape is not one tree over the hashes and leaves of the proof";
  /** @type {string[][]} The children of each open node, above a frame that holds only the root. */
  const frames = [[]];
  let usedCount = 0;
  for (const symbol of shape) {
    const children = frames[frames.length - 1];
    if (symbol === ")") {
      checkProof(frames.length > 1 && children.length > 0, failure);
      frames.pop();
      frames[frames.length - 1].push(hashHex("01" + children.join("")));
      continue;
    }
    checkProof(children.length < (frames.length === 1 ? 1 : MAX_CHILD_COUNT), failure);
    checkProof(symbol === "(" ? frames.length <= MAX_DEPTH : usedCount < hashes.length, failure);
    if (symbol === "(") frames.push([]);
    else children.push(hashes[usedCount++]);
  }
  checkProof(frames.length === 1 && usedCount === hashes.length, failure);
  checkProof(frames[0][0] === root, "the leaves do not lead to the value_root");
}

/** @param {ValueProof} proof */
function checkComplete({ head }) {
  checkProof(
    "value_map_complete" in head && head.value_map_complete,
    "the map of values is still being filled, and proves no absence or list",
  );
}

/**
 * @param {ValueProof} proof
 * @param {ValueKey} key
 */
function findLeaf(proof, key) {
  const mapKey = encodeMapKey(key);
  if (proof.leaves.length === 1 && encodeMapKey(proof.leaves[0]) === mapKey) return proof.leaves[0];
  checkComplete(proof);
  const index = skipLowerNeighbor(proof, mapKey);
  checkEnd(proof, index, mapKey);
  checkProof(index === proof.leaves.length || encodeMapKey(proof.leaves[index]) !== mapKey, UNNEEDED_LEAVES);
  return undefined;
}

/**
 * Checks that no key from `lowerBound` on precedes the leaves, and counts those below it.
 *
 * @param {ValueProof} proof
 * @param {string} lowerBound
 */
function skipLowerNeighbor({ before, leaves }, lowerBound) {
  checkProof(before.length === 0 || encodeMapKey(leaves[0]) <= lowerBound, "the proof may omit a lower key");
  if (leaves.length === 0 || encodeMapKey(leaves[0]) >= lowerBound) return 0;
  checkNoValues(leaves[0]);
  return 1;
}

/**
 * Checks that `index` is the end of the map, or the last leaf and not below the bound.
 *
 * @param {ValueProof} proof
 * @param {number} index
 * @param {string} lowerBound
 */
function checkEnd({ leaves, after }, index, lowerBound) {
  if (index === leaves.length) return checkProof(after.length === 0, "the proof may omit a higher key");
  checkProof(index === leaves.length - 1, UNNEEDED_LEAVES);
  checkProof(encodeMapKey(leaves[index]) >= lowerBound, "the proof ends below the query's keys");
  checkNoValues(leaves[index]);
}

/** @param {Leaf} leaf */
function checkNoValues({ value, earlier, scheduled = [] }) {
  const hasValues = value !== undefined || earlier || scheduled.length > 0;
  checkProof(!hasValues, "a leaf has values that the query does not need");
}

/**
 * @param {ValueProof} proof
 * @param {{prefix?: ValueKey, from?: ValueKey, limit: number, schedules?: boolean}} query
 * @param {number} timeMs
 */
function verifyKeys(proof, { prefix, from, limit, schedules = false }, timeMs) {
  const prefixHex = prefix ? encodeMapKey(prefix) : "";
  const lowerBound = from ? encodeMapKey(from) : prefixHex;
  checkFormat(lowerBound.startsWith(prefixHex), "from must have the type and prefix");
  checkComplete(proof);
  /** @param {Leaf | undefined} leaf */
  const matches = (leaf) => leaf && encodeMapKey(leaf).startsWith(prefixHex) && encodeMapKey(leaf) >= lowerBound;
  const { leaves } = proof;
  const firstIndex = skipLowerNeighbor(proof, lowerBound);
  let index = firstIndex;
  for (let byteCount = 0; matches(leaves[index]) && index - firstIndex < limit && byteCount < PAGE_BYTES; index++) {
    byteCount += encodeUtf8((leaves[index].value ?? "") + (leaves[index].earlier?.value ?? "")).length;
    for (const { value } of leaves[index].scheduled ?? []) {
      byteCount += SCHEDULED_OVERHEAD_BYTES + encodeUtf8(value ?? "").length;
    }
  }
  checkEnd(proof, index, lowerBound);
  return {
    keys: leaves.slice(firstIndex, index).map((leaf) => verifyState(leaf, timeMs, true, schedules)),
    next_key: matches(leaves[index]) ? { type: leaves[index].type, key: leaves[index].key } : null,
  };
}

/** @param {{effective_ms?: number | null, changed_ms: number}} version */
export function getStartMs({ effective_ms, changed_ms }) {
  return effective_ms ?? changed_ms;
}

/**
 * @param {Leaf} leaf
 * @param {number} timeMs
 * @param {boolean} needsLatestValue
 * @param {boolean} needsSchedule
 */
function verifyState(leaf, timeMs, needsLatestValue, needsSchedule = false) {
  const hasLatestStarted = getStartMs(leaf) <= timeMs;
  const latest = verifyValue(leaf, hasLatestStarted || needsLatestValue);
  checkProof(
    Boolean(leaf.earlier) === (!hasLatestStarted && leaf.earlier_count > 0),
    "a leaf must have earlier exactly if it has earlier versions and its latest starts later",
  );
  const in_force = hasLatestStarted ? latest : verifyEarlier(leaf, timeMs);
  const status = in_force ? "in_force" : leaf.has_unknown_versions ? "unknown" : "not_yet_in_force";
  const firstIndex = !in_force ? 0 : leaf.earlier ? leaf.earlier.index + 1 : leaf.earlier_count;
  const laterCount = leaf.earlier_count - firstIndex;
  const scheduled = verifySchedule(leaf, firstIndex, needsSchedule ? Math.min(laterCount, MAX_SCHEDULED_COUNT) : 0);
  return {
    type: leaf.type,
    key: leaf.key,
    status,
    in_force,
    latest,
    scheduled: hasLatestStarted ? [] : [...scheduled, latest],
    is_schedule_complete: scheduled.length === laterCount && status !== "unknown",
  };
}

/**
 * @param {Leaf} leaf
 * @param {number} firstIndex
 * @param {number} expectedCount
 */
function verifySchedule(leaf, firstIndex, expectedCount) {
  const { scheduled = [] } = leaf;
  checkProof(
    scheduled.length === expectedCount,
    `a leaf has ${scheduled.length} scheduled versions, expected ${expectedCount}`,
  );
  return scheduled.map((item, offset) => {
    checkProof(item.index === firstIndex + offset, "the scheduled versions are not consecutive");
    checkPeriod(leaf, item);
    return verifyValue(item, true);
  });
}

/**
 * @param {Leaf} leaf
 * @param {NonNullable<Leaf["earlier"]>} earlier
 */
function checkPeriod({ earlier_count, earlier_root }, earlier) {
  checkProof(
    computeRoot("earlier.path", PERIOD.encode(earlier), earlier.index, earlier_count, earlier.path) === earlier_root,
    `version ${earlier.version} does not lead to the earlier_root`,
  );
}

/**
 * @param {Leaf} leaf
 * @param {number} timeMs
 */
function verifyEarlier(leaf, timeMs) {
  const { earlier } = leaf;
  if (!earlier) return null;
  checkPeriod(leaf, earlier);
  const hasStarted = getStartMs(earlier) <= timeMs;
  checkProof(
    timeMs < earlier.end_ms && (hasStarted || earlier.index === 0),
    `version ${earlier.version} is not the one for time_ms ${timeMs}`,
  );
  const version = verifyValue(earlier, hasStarted);
  return hasStarted ? version : null;
}

/**
 * @param {KeyVersion & {value?: string}} item
 * @param {boolean} isNeeded
 */
function verifyValue({ version, ledger_index, changed_ms, effective_ms, value_hash, value }, isNeeded) {
  checkProof(
    (value !== undefined) === isNeeded,
    `the value of version ${version} is ${isNeeded ? "missing" : "not needed"}`,
  );
  checkProof(
    value === undefined || hashHex(toHex(encodeUtf8(value))) === value_hash,
    `the value of version ${version} does not have its value_hash`,
  );
  return { version, ledger_index, changed_ms, effective_ms: effective_ms ?? null, value: value ?? null };
}

/**
 * @param {ValueProof} proof
 * @param {ValueKey & {before_version?: number, limit: number}} query
 */
function verifyHistory(proof, query) {
  const leaf = findLeaf(proof, query);
  if (leaf) checkNoValues(leaf);
  const latestVersion = leaf?.version ?? 0;
  checkProof(
    (query.before_version ?? 0) <= latestVersion,
    `the head has only ${latestVersion} versions of the key, fewer than before_version`,
  );
  const versions = [];
  let version = (query.before_version ?? latestVersion + 1) - 1;
  for (let byteCount = 0; version > 0 && versions.length < query.limit && byteCount < PAGE_BYTES; version--) {
    checkProof(versions.length < proof.history.length, `the entry of version ${version} is missing`);
    /** @type {ValueProof["history"][number]} */
    const item = proof.history[versions.length];
    versions.push(verifyVersionEntry(proof.head, query, version, item));
    byteCount += encodeProposal(item.proposal).length / 2;
  }
  checkProof(versions.length === proof.history.length, "the proof has entries that the query does not need");
  return { versions, next_version: version > 0 ? version + 1 : null };
}

/**
 * @param {ValueProof["head"]} head
 * @param {ValueKey} valueKey
 * @param {number} version
 * @param {ValueProof["history"][number]} item
 */
function verifyVersionEntry(head, { type, key }, version, { entry, proposal, inclusion_path }) {
  checkProof(
    computeRoot("inclusion_path", ENTRY.encode(entry), entry.index, head.ledger_size, inclusion_path) ===
      head.ledger_root,
    `entry ${entry.index} is not in the ledger of the head`,
  );
  const changes = listChanges(proposal);
  const changeIndex = changes.findIndex((change) => change.type === type && change.key === key);
  checkProof(
    entry.kind === "decision" &&
      entry.outcome === "passed" &&
      entry.proposal_id === computeProposalId(proposal) &&
      listKeyVersions(entry)[changeIndex] === version,
    `entry ${entry.index} and its proposal do not set version ${version}`,
  );
  return {
    version,
    ledger_index: entry.index,
    changed_ms: entry.timestamp_ms,
    effective_ms: proposal.effective_ms ?? null,
    value: changes[changeIndex].value,
    proposal_id: entry.proposal_id,
    epoch: entry.epoch,
    change_count: changes.length,
    member_id: proposal.member_id,
    rationale: proposal.rationale ?? null,
  };
}

// Applies each passed decision exactly once, in ledger order and verified, across its own crashes.
//
//   node examples/dispatcher.mjs GENESIS_FILE JOURNAL_FILE NODE_URL[,NODE_URL...] [--once]
//       [--max-age-seconds 30] [--trusted-head FILE [--snapshot FILE]]
//
// The effect of a page of entries and the index after it are stored in one atomic step: one line of
// the journal. With a database, put both in one transaction. With --once, the program ends once it
// has applied the entries of a head that was at most --max-age-seconds old at its start. Otherwise
// it writes to standard error while no node proves such a head.
//
// A change is to be applied at its effective_ms, unless a later change of its key lists its
// ledger_index under "cancels". Changes that are already due apply in ledger order.
import { spawnSync } from "node:child_process";
import { appendFileSync, createReadStream, fsyncSync, ftruncateSync, openSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import {
  addScheduledVersion,
  checkHeadAge,
  checkValueCount,
  listChanges,
  MAX_DOCUMENT_BYTES,
  parseGenesis,
  parseHead,
  parseSnapshot,
  trustHead,
  verifyResponse,
} from "../verifier-js/src/index.js";

/** @typedef {{ledger_index: number, type: string, key: string, passed_ms?: number, effective_ms: number}} Change */

const PAGE_SIZE = 1000;
const POLL_WAIT_MS = 10_000;
const HEAD_INTERVAL_MS = 5_000;
/** A node waits this long for the empty block that makes its head recent. */
const BLOCK_WAIT_MS = 7_000;
/** A node ends a page at 2 MiB of encoded values. Their JSON has at least this size. */
const MIN_FULL_PAGE_BYTES = 1 << 20;
const READ_TIMEOUT_MS = 10_000;
const INITIAL_TIMEOUT_MS = 30_000;
const MAX_TIMEOUT_MS = 960_000;

function parseArguments() {
  try {
    const { values, positionals } = parseArgs({
      allowPositionals: true,
      options: {
        once: { type: "boolean" },
        "max-age-seconds": { type: "string", default: "30" },
        "trusted-head": { type: "string" },
        snapshot: { type: "string" },
      },
    });
    const { once: isOnce, "max-age-seconds": maxAge, "trusted-head": headFile, snapshot: snapshotFile } = values;
    if (positionals.length !== 3) throw new Error(`expected 3 arguments, got ${positionals.length}`);
    if (!/^[1-9]\d{0,8}$/.test(maxAge)) throw new Error("--max-age-seconds must be in 1..999999999");
    if (snapshotFile !== undefined && headFile === undefined) throw new Error("--snapshot requires --trusted-head");
    const [genesisFile, journalFile, nodeUrlList] = positionals;
    let genesis = parseGenesis(readFileSync(genesisFile));
    if (headFile !== undefined) {
      const snapshot = snapshotFile === undefined ? undefined : parseSnapshot(readFileSync(snapshotFile));
      genesis = trustHead(genesis, parseHead(readFileSync(headFile)), snapshot);
    }
    return { genesis, journalFile, nodeUrlList, isOnce, maxAgeMs: 1000 * Number(maxAge) };
  } catch (error) {
    console.error(`${/** @type {Error} */ (error).message}
usage: dispatcher.mjs GENESIS_FILE JOURNAL_FILE NODE_URLS [--once] [--max-age-seconds N] [--trusted-head FILE [--snapshot FILE]]`);
    return process.exit(2);
  }
}

const { genesis, journalFile, nodeUrlList, isOnce, maxAgeMs } = parseArguments();
const nodeUrls = [...new Set(nodeUrlList.split(",").map((url) => url.replace(/\/+$/, "")))];
const journal = openSync(journalFile, "a+");
// Node.js has no file locks. flock(1) locks the inherited open file, which stays locked until this process ends.
const lock = spawnSync("flock", ["--nonblock", "3"], { stdio: ["ignore", "ignore", "inherit", journal] });
if (lock.status !== 0) {
  console.error(lock.error ? `cannot run flock: ${lock.error.message}` : `another process writes to ${journalFile}`);
  process.exit(3);
}

/** @type {Map<string, Change[]>} the scheduled changes, by type and key */
const schedules = new Map();
const timeoutsMs = nodeUrls.map(() => INITIAL_TIMEOUT_MS);
let currentNodeIndex = 0;
let verifiedLedgerSize = 0;
/** Whether the journal names the ledger. One that release 0.4.0 wrote does not. */
let hasLedgerId = false;
/** The highest verified epoch. */
let latestEpoch = genesis.trustedEpoch;

/**
 * Returns the ledger indexes of the scheduled changes that `change` cancels.
 *
 * @param {Change} change
 */
function scheduleChange(change) {
  const key = `${change.type} ${change.key}`;
  const { schedule, cancelled } = addScheduledVersion(schedules.get(key) ?? [], change, change.passed_ms ?? 0);
  if (schedule.length > 0) schedules.set(key, schedule);
  else schedules.delete(key);
  return cancelled.map(({ ledger_index }) => ledger_index);
}

/** Drops a record that a crash left without its newline, restores the schedules, and returns the next ledger index. */
async function recoverJournal() {
  let nextIndex = 0;
  let committedLength = 0;
  let bytes = Buffer.alloc(0);
  for await (const chunk of createReadStream(journalFile, { highWaterMark: 1 << 20 })) {
    bytes = Buffer.concat([bytes, chunk]);
    for (let endOffset; (endOffset = bytes.indexOf("\n")) >= 0; bytes = bytes.subarray(endOffset + 1)) {
      const record = JSON.parse(bytes.toString("utf8", 0, endOffset));
      hasLedgerId ||= "ledger_id" in record;
      if ((record.ledger_id ?? genesis.ledgerId) !== genesis.ledgerId) {
        refuseJournal(`it has ledger_id ${record.ledger_id}, expected ${genesis.ledgerId}`);
      }
      record.changes.forEach(scheduleChange);
      nextIndex = record.next_index;
      committedLength += endOffset + 1;
    }
  }
  ftruncateSync(journal, committedLength);
  return nextIndex;
}

/** @param {string} cause */
function refuseJournal(cause) {
  console.error(`the journal belongs to another ledger: ${cause}`);
  process.exit(2);
}

/** @param {object} record */
function appendRecord(record) {
  appendFileSync(journal, JSON.stringify(record));
  // The newline commits the record, so the record must be on disk before it.
  fsyncSync(journal);
  appendFileSync(journal, "\n");
  fsyncSync(journal);
}

/**
 * Returns the body of a response. It fails after READ_TIMEOUT_MS without a byte, or at the node's total timeout. Only a
 * download that makes progress reaches the latter, which then doubles, because the link may be slow.
 *
 * @param {number} nodeIndex
 * @param {string} target
 * @param {number} waitMs how long the node may hold the request
 */
async function fetchBody(nodeIndex, target, waitMs) {
  const controller = new AbortController();
  const abortRequest = () => controller.abort(new Error(`no byte for ${READ_TIMEOUT_MS} ms`));
  let readTimer = setTimeout(abortRequest, waitMs + READ_TIMEOUT_MS);
  const totalTimeout = AbortSignal.timeout(timeoutsMs[nodeIndex]);
  try {
    const response = await fetch(nodeUrls[nodeIndex] + target, {
      headers: { "cirrane-ledger-id": genesis.ledgerId },
      signal: controller.signal,
    });
    const chunks = [];
    let byteCount = 0;
    for await (const chunk of response.body ?? []) {
      if (totalTimeout.aborted) {
        timeoutsMs[nodeIndex] = Math.min(2 * timeoutsMs[nodeIndex], MAX_TIMEOUT_MS);
        throw totalTimeout.reason;
      }
      byteCount += chunk.length;
      if (byteCount > MAX_DOCUMENT_BYTES) throw new Error(`the response exceeds ${MAX_DOCUMENT_BYTES} bytes`);
      chunks.push(chunk);
      clearTimeout(readTimer);
      readTimer = setTimeout(abortRequest, READ_TIMEOUT_MS);
    }
    const bytes = Buffer.concat(chunks);
    if (!response.ok) throw new Error(`status ${response.status}: ${bytes.subarray(0, 1024)}`);
    checkValueCount(bytes.toString());
    return bytes;
  } finally {
    clearTimeout(readTimer);
  }
}

/**
 * Returns a head or a page of entries. It is verified from the highest known epoch, if it `hasProof`.
 *
 * @param {number} nodeIndex
 * @param {string} target
 * @param {(response: any) => boolean} hasProof
 * @param {number} waitMs how long the node may hold the request
 */
async function fetchVerified(nodeIndex, target, hasProof, waitMs = 0) {
  const knownEpoch = latestEpoch;
  const separator = target.includes("?") ? "&" : "?";
  const bytes = await fetchBody(nodeIndex, `${target}${separator}known_epoch=${knownEpoch?.snapshot.epoch ?? 0}`, waitMs);
  const response = JSON.parse(bytes.toString());
  if (hasProof(response)) {
    const { head, epoch } = verifyResponse(genesis, bytes, knownEpoch);
    verifiedLedgerSize = Math.max(verifiedLedgerSize, head.ledger_size);
    if (!latestEpoch || head.epoch > latestEpoch.snapshot.epoch) latestEpoch = epoch;
  }
  return response;
}

/**
 * Logs the failure, and selects the next node if the current one has failed.
 *
 * @param {number} nodeIndex
 * @param {string} subject
 * @param {unknown} error
 */
function recordFailure(nodeIndex, subject, error) {
  console.error(`no ${subject} at ${nodeUrls[nodeIndex]}: ${JSON.stringify(String(error))}`);
  if (nodeIndex === currentNodeIndex) currentNodeIndex = (nodeIndex + 1) % nodeUrls.length;
}

/** Returns the indexes of all nodes, from the current one on. */
function listNodeIndexes() {
  return nodeUrls.map((_, offset) => (currentNodeIndex + offset) % nodeUrls.length);
}

/**
 * Raises verifiedLedgerSize to the heads of all nodes, because no signature proves the end of the ledger. Returns
 * whether any node has proved a recent head.
 */
async function updateLedgerSize() {
  let hasAnswer = false;
  for (const nodeIndex of listNodeIndexes()) {
    try {
      const { head } = await fetchVerified(nodeIndex, `/v1/head?max_age_ms=${maxAgeMs}`, () => true, BLOCK_WAIT_MS);
      checkHeadAge(head, maxAgeMs);
      hasAnswer = true;
    } catch (error) {
      recordFailure(nodeIndex, "valid and recent head", error);
    }
  }
  return hasAnswer;
}

async function followLedgerSize() {
  for (;;) await Promise.all([updateLedgerSize(), sleep(HEAD_INTERVAL_MS)]);
}

/**
 * Returns a page whose entries are proved and follow each other from `fromIndex` on. A filter would
 * let a node leave out a decision unnoticed, so the query has none.
 *
 * @param {number} nodeIndex
 * @param {number} fromIndex
 */
async function fetchPage(nodeIndex, fromIndex) {
  const expectedCount = Math.min(PAGE_SIZE, verifiedLedgerSize - fromIndex);
  const waitMs = expectedCount > 0 ? 0 : POLL_WAIT_MS;
  const target = `/v1/entries?from=${fromIndex}&limit=${PAGE_SIZE}&wait_ms=${waitMs}`;
  /** @type {{entries: any[]}} */
  const page = await fetchVerified(nodeIndex, target, ({ entries }) => entries?.length > 0, waitMs);
  if (!Array.isArray(page.entries)) throw new Error("entries is not an array");
  for (const [offset, { entry }] of page.entries.entries()) {
    if (entry.index !== fromIndex + offset) throw new Error(`expected entry ${fromIndex + offset}, got ${entry.index}`);
  }
  if (
    page.entries.length < expectedCount &&
    Buffer.byteLength(JSON.stringify(page.entries.map(({ proposal }) => proposal))) < MIN_FULL_PAGE_BYTES
  ) {
    const error = new Error(`expected ${expectedCount} entries, got ${page.entries.length}`);
    if (page.entries.length === 0) throw error;
    recordFailure(nodeIndex, `full page from index ${fromIndex}`, error);
  }
  return page;
}

/**
 * Returns a page with entries. With --once, the program ends if all nodes fail.
 *
 * @param {number} fromIndex
 */
async function fetchPageFromAnyNode(fromIndex) {
  for (;;) {
    const minRoundDelay = sleep(1000);
    for (const nodeIndex of listNodeIndexes()) {
      try {
        const page = await fetchPage(nodeIndex, fromIndex);
        timeoutsMs.fill(INITIAL_TIMEOUT_MS);
        if (page.entries.length > 0) return page;
        break;
      } catch (error) {
        recordFailure(nodeIndex, `valid page from index ${fromIndex}`, error);
      }
    }
    if (isOnce) process.exit(3);
    await minRoundDelay;
  }
}

let nextIndex = await recoverJournal();
if (isOnce && !(await updateLedgerSize())) process.exit(3);
if (!isOnce) void followLedgerSize();
const endIndex = isOnce ? verifiedLedgerSize : Infinity;
if (!hasLedgerId && nextIndex > endIndex) {
  refuseJournal(`it names no ledger, and its next_index exceeds the ledger size ${endIndex}`);
}
while (nextIndex < endIndex) {
  const page = await fetchPageFromAnyNode(nextIndex);
  const changes = page.entries
    .filter(({ entry }) => entry.outcome === "passed")
    .flatMap(({ entry, proposal }) =>
      listChanges(proposal).map(({ type, key, value }) => {
        const change = {
          ledger_index: entry.index,
          type,
          key,
          value,
          passed_ms: entry.timestamp_ms,
          effective_ms: proposal.effective_ms ?? entry.timestamp_ms,
        };
        return { ...change, cancels: scheduleChange(change) };
      }),
    );
  nextIndex += page.entries.length;
  appendRecord({ ledger_id: genesis.ledgerId, next_index: nextIndex, changes });
}

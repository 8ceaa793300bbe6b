// Applies each passed decision exactly once, in ledger order and verified, across its own crashes.
//
//   node examples/dispatcher.mjs GENESIS_FILE JOURNAL_FILE NODE_URL[,NODE_URL...] [--once]
//
// The effect of a page of entries and the index after it are stored in one atomic step: one line of
// the journal. With a database, put both in one transaction. With --once, the program ends at the
// end of the ledger.
//
// A change is to be applied at its effective_ms, unless a later change of its key lists its
// ledger_index under "cancels". Changes that are already due apply in ledger order.
import { spawnSync } from "node:child_process";
import { appendFileSync, createReadStream, fsyncSync, ftruncateSync, openSync, readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { addScheduledVersion, listChanges, parseGenesis, verifyProof } from "../verifier-js/src/index.js";

/** @typedef {{ledger_index: number, type: string, key: string, passed_ms?: number, effective_ms: number}} Change */

const PAGE_SIZE = 1000;
const POLL_WAIT_MS = 10_000;
const INITIAL_TIMEOUT_MS = 30_000;
const MAX_TIMEOUT_MS = 960_000;

const isOnce = process.argv[5] === "--once";
if (process.argv.length !== (isOnce ? 6 : 5)) {
  console.error("usage: dispatcher.mjs GENESIS_FILE JOURNAL_FILE NODE_URLS [--once]");
  process.exit(2);
}
const [genesisFile, journalFile, nodeUrlList] = process.argv.slice(2);
const nodeUrls = [...new Set(nodeUrlList.split(",").map((url) => url.replace(/\/+$/, "")))];
const genesis = parseGenesis(readFileSync(genesisFile));
const journal = openSync(journalFile, "a+");
// Node.js has no file locks. flock(1) locks the inherited open file, which stays locked until this process ends.
const lock = spawnSync("flock", ["--nonblock", "3"], { stdio: ["ignore", "ignore", "inherit", journal] });
if (lock.status !== 0) {
  console.error(lock.error ? `cannot run flock: ${lock.error.message}` : `another process writes to ${journalFile}`);
  process.exit(3);
}

/** @type {Map<string, Change[]>} the scheduled changes, by type and key */
const schedules = new Map();
let nodeIndex = 0;
let verifiedLedgerSize = 0;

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
      record.changes.forEach(scheduleChange);
      nextIndex = record.next_index;
      committedLength += endOffset + 1;
    }
  }
  ftruncateSync(journal, committedLength);
  return nextIndex;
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
 * Returns a page whose entries are proved and follow each other from `fromIndex` on. A filter would
 * let a node leave out a decision unnoticed, so the query has none.
 *
 * @param {string} nodeUrl
 * @param {number} fromIndex
 * @param {number} timeoutMs
 * @returns {Promise<{entries: any[], next_index: number | null}>}
 */
async function fetchPage(nodeUrl, fromIndex, timeoutMs) {
  const query = `from=${fromIndex}&limit=${PAGE_SIZE}&wait_ms=${isOnce ? 0 : POLL_WAIT_MS}`;
  const response = await fetch(`${nodeUrl}/v1/entries?${query}`, {
    headers: { "cirrane-ledger-id": genesis.ledgerId },
    signal: AbortSignal.timeout(timeoutMs),
  });
  const bytes = Buffer.from(await response.arrayBuffer());
  if (!response.ok) throw new Error(`status ${response.status}: ${bytes}`);
  const page = JSON.parse(bytes.toString());
  if (!Array.isArray(page.entries)) throw new Error("entries is not an array");
  // verifyProof accepts other kinds of proof too, and such a one would say nothing about the entries.
  if (page.entries.length > 0 && verifyProof(genesis, bytes).kind !== "entries") throw new Error("not a page");
  for (const [offset, { entry }] of page.entries.entries()) {
    if (entry.index !== fromIndex + offset) throw new Error(`expected entry ${fromIndex + offset}, got ${entry.index}`);
  }
  if (page.entries.length > 0) verifiedLedgerSize = Math.max(verifiedLedgerSize, page.proof.head.ledger_size);
  else if (fromIndex < verifiedLedgerSize) throw new Error(`no entry, but the verified size is ${verifiedLedgerSize}`);
  return page;
}

/**
 * Returns a page with entries. An empty page has no proof, so the next node is asked. With --once, the program ends
 * when two nodes have reported the end, or one has and all others have failed.
 *
 * @param {number} fromIndex
 */
async function fetchPageFromAnyNode(fromIndex) {
  for (let timeoutMs = INITIAL_TIMEOUT_MS; ; ) {
    const minRoundDelay = setTimeout(1000);
    let emptyCount = 0;
    for (let count = 0; count < nodeUrls.length; count++, nodeIndex = (nodeIndex + 1) % nodeUrls.length) {
      const nodeUrl = nodeUrls[nodeIndex];
      try {
        const page = await fetchPage(nodeUrl, fromIndex, timeoutMs);
        if (page.entries.length > 0) return page;
        if (isOnce && ++emptyCount === 2) break;
      } catch (error) {
        console.error(`no valid page from index ${fromIndex} at ${nodeUrl}: ${JSON.stringify(String(error))}`);
      }
    }
    if (isOnce) process.exit(emptyCount > 0 ? 0 : 3);
    // If every node has failed, the link may be too slow for a page.
    timeoutMs = emptyCount > 0 ? INITIAL_TIMEOUT_MS : Math.min(2 * timeoutMs, MAX_TIMEOUT_MS);
    await minRoundDelay;
  }
}

for (let nextIndex = await recoverJournal(); ;) {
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
  appendRecord({ next_index: nextIndex, changes });
}

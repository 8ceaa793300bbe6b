// The parts of the HTTP API that the explorer reads. /v1/openapi.json describes the answers.

/** @import { Head, RangeReceipt, Receipt, Snapshot, Transition, EvidenceProof } from "../../verifier-js/src/formats.js" */

/**
 * @typedef {Receipt["proposal"]} Proposal
 * @typedef {{index: number, epoch: number, timestamp_ms: number, previous_hash: string}} EntryFields
 * @typedef {EntryFields & {kind: "offense", node_id: string, offense_epoch: number, offense_kind: string}} OffenseEntry
 * @typedef {EntryFields & {kind: "conflict", node_id: string, conflict_epoch: number, conflict_kind: string, cause: "fence" | "retired_key", cause_height: number}} ConflictEntry
 * @typedef {EntryFields & {kind: "epoch_change", next_snapshot_hash: string}} EpochChangeEntry
 * @typedef {{entry: Receipt["entry"] | RangeReceipt["entry"] | OffenseEntry | ConflictEntry | EpochChangeEntry, proposal?: Proposal, evidence?: EvidenceProof["evidence"], ballots?: {counted: string, late: string}}} ListedEntry
 * @typedef {{entries: ListedEntry[], next_index: number | null}} EntryList
 * @typedef {{node_id: string, member_id: string, weight: number, choice: string, late_choice: string | null}} Vote
 * @typedef {{yes_weight: number, no_weight: number, abstain_weight: number, required_weight: number, total_weight: number}} Weights
 * @typedef {Weights & {outcome: string | null, epoch: number, votes: Vote[]}} Tally
 * @typedef {{tally: Tally, receipt: Receipt | RangeReceipt | null, open_ballots: {proposal: Proposal} | null}} TallyResponse
 * @typedef {{ledger_size: number, ledger_root: string, epoch: number, head: Head | null}} HeadResponse
 * @typedef {{name: string, threshold_percent: number}} Type
 * @typedef {{commit_quorum: number, total_weight: number, snapshot: Snapshot & {types?: Type[], rules_version?: number}, transitions: Transition[]}} EpochResponse
 * @typedef {{versions: {value: string, version: number, ledger_index: number, effective_ms: number}[], is_complete: boolean}} Schedule
 * @typedef {{proposal_id: string, proposal: Proposal}} OpenProposal
 * @typedef {{proposals: OpenProposal[], next_cursor: number | null}} OpenProposalList
 * @typedef {object} Status
 * @property {string} explanation
 * @property {string} node_id
 * @property {string} phase
 * @property {{consenting_weight: number, required_weight: number, missing_node_ids: string[]}} [upgrade]
 * @property {{is_current: boolean}} [mirror]
 * @property {number} reachable_weight
 * @property {number} total_weight
 * @property {{name: string, required_weight: number, missing_weight: number}[]} thresholds
 * @property {number} epoch
 * @property {{node_id: string, member_id: string, region: string, weight: number}[]} missing_nodes
 * @typedef {Record<string, string | number | undefined>} Parameters
 */

const API_URL = new URL("../../v1/", import.meta.url);
/** Longer than a failing read barrier takes. It ends with the headers, so a large body may take longer. */
const ANSWER_TIMEOUT_MS = 4000;
/** A node waits this long for the empty block that makes its head recent. */
const BLOCK_WAIT_MS = 7000;
const BODY_TIMEOUT_MS = 60_000;
const NEWEST = Number.MAX_SAFE_INTEGER;
const MAX_SCHEDULE_COUNT = 512;
const MAX_CACHED_EPOCH_COUNT = 32;
const MAX_SKIPPED_PAGE_COUNT = 40;
/** Omits every epoch transition from an answer. */
const WITHOUT_TRANSITIONS = { known_epoch: Number.MAX_SAFE_INTEGER };

/** @param {Parameters} parameters */
export function encodeQuery(parameters) {
  const pairs = Object.entries(parameters).map(([name, value]) => [name, String(value ?? "")]);
  return new URLSearchParams(pairs.filter(([, value]) => value !== "")).toString();
}

/**
 * @param {string} path relative to /v1/
 * @param {Parameters} parameters
 * @param {RequestInit} options
 */
export async function fetchBlob(path, parameters = {}, options = {}) {
  const url = new URL(`${path}?${encodeQuery(parameters)}`, API_URL);
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), ANSWER_TIMEOUT_MS + (parameters.max_age_ms ? BLOCK_WAIT_MS : 0));
  const response = await fetch(url, {
    ...options,
    // Each page prints the age of its head, so a mirror that is cut off may answer.
    headers: { ...options.headers, "cirrane-max-age-ms": String(Number.MAX_SAFE_INTEGER) },
    signal: AbortSignal.any([controller.signal, AbortSignal.timeout(BODY_TIMEOUT_MS)]),
  })
    .catch((cause) => {
      throw new Error("The node does not answer.", { cause });
    })
    .finally(() => clearTimeout(timer));
  if (response.ok) return response.blob();
  const error = await response.json().catch(() => ({ message: response.statusText }));
  throw new Error(`${describeRefusal(response.status, error)} It answered ${response.status}: ${error.message}`);
}

/**
 * @param {number} status
 * @param {{reachable_weight?: number}} error
 */
function describeRefusal(status, error) {
  if (status === 404) return "The ledger holds no such item.";
  if (status === 429) return "The node is too busy.";
  if (status < 500) return "The node refused the request.";
  return typeof error.reachable_weight === "number"
    ? "The node cannot confirm with the other nodes that it is up to date."
    : "The node is unavailable.";
}

/**
 * @param {string} path
 * @param {Parameters} [parameters]
 * @param {RequestInit} [options]
 */
async function fetchJson(path, parameters, options) {
  return JSON.parse(await (await fetchBlob(path, parameters, options)).text());
}

/** @param {object} body */
function createPostOptions(body) {
  // A browser sends this header across origins only after a preflight request, which a node refuses.
  const headers = { "content-type": "application/json", "x-requested-with": "cirrane-explorer" };
  return { method: "POST", headers, body: JSON.stringify(body) };
}

/** @type {import("../../verifier-js/src/reads/node-reader.js").FetchBytes} */
export async function fetchProofBytes(path, parameters, body) {
  return new Uint8Array(await (await fetchBlob(path, parameters, body && createPostOptions(body))).arrayBuffer());
}

/** @param {string} proposalId from the page's URL */
function getProposalPath(proposalId) {
  if (!/^[0-9a-f]{64}$/.test(proposalId)) throw new Error("A proposal ID is 64 lowercase hex digits.");
  return `proposals/${proposalId}`;
}

/** @type {(maxAgeMs?: number) => Promise<HeadResponse>} an idle ledger adds a block to meet `maxAgeMs` */
export const fetchHead = (maxAgeMs) => fetchJson("head", { ...WITHOUT_TRANSITIONS, max_age_ms: maxAgeMs });
/** @type {() => Promise<{confirmation_age_ms?: number | null}>} only a mirror has that field; null if it is not current */
export const fetchHealth = () => fetchJson("health");
/** @type {() => Promise<Status>} */
export const fetchStatus = () => fetchJson("status");
/** @type {(parameters: Parameters) => Promise<{versions: {status: import("../../verifier-js/src/reads/reader.js").VersionStatus}[]}>} */
export const fetchHistory = (parameters) => fetchJson("history", parameters);
/** @type {(parameters: Parameters) => Promise<OpenProposalList>} newest first */
export const fetchOpenProposals = (parameters) =>
  fetchJson("proposals/open", { ...parameters, before: parameters.before ?? NEWEST });
/** @type {(proposalId: string) => Promise<TallyResponse>} */
export const fetchTally = (proposalId) => fetchJson(`${getProposalPath(proposalId)}/tally`, WITHOUT_TRANSITIONS);
/** @type {(proposalId: string, knownEpoch?: number) => Promise<Blob>} its proofs start in `knownEpoch` */
export const fetchReceipt = (proposalId, knownEpoch) =>
  fetchBlob(`${getProposalPath(proposalId)}/receipt`, { known_epoch: knownEpoch || undefined });

/**
 * @param {string} memberId
 * @param {Parameters} parameters
 * @returns {Promise<{proposals: (OpenProposal & {missing_node_count: number})[], total_count: number}>} by deadline
 */
export function fetchAwaiting(memberId, parameters) {
  if (!/^[A-Za-z0-9][\w.-]*$/.test(memberId))
    throw new Error("A member ID has only letters, digits, periods, hyphens and underscores.");
  return fetchJson(`members/${memberId}/awaiting`, { ...parameters, order: "deadline" });
}

/** @type {(instruction: object) => Promise<{status: string, message: string}>} */
export const submitInstruction = async (instruction) =>
  (await fetchJson("instructions", {}, createPostOptions({ version: 1, instructions: [instruction] }))).results[0];

/**
 * @param {{type: string, key: string}[]} keys
 * @returns {Promise<Schedule[]>}
 */
export async function fetchSchedules(keys) {
  const schedules = [];
  while (schedules.length < keys.length) {
    const part = keys.slice(schedules.length, schedules.length + MAX_SCHEDULE_COUNT);
    const page = await fetchJson("schedules", {}, createPostOptions(part.map(({ type, key }) => ({ type, key }))));
    if (!(page.schedules?.length > 0)) throw new Error("The node's answer has no schedule.");
    schedules.push(...page.schedules);
  }
  return schedules;
}

/**
 * @param {Parameters} parameters
 * @returns {Promise<EntryList>} newest first
 */
export async function fetchEntries(parameters) {
  const page = await fetchJson("entries", {
    ...parameters,
    // A lookup by ID has no pages.
    before: parameters.id_prefix ? undefined : (parameters.before ?? NEWEST),
    ...WITHOUT_TRANSITIONS,
  });
  return { ...page, entries: page.entries.reverse() };
}

/**
 * Returns the first page from `cursor` on that has a row, the last page, or an empty one after a bounded number.
 *
 * @template P
 * @param {string | number | undefined} cursor
 * @param {(cursor: string | number | undefined) => Promise<P>} fetchPage
 * @param {(page: P) => [rows: unknown[], nextCursor: string | number | null]} splitPage
 */
async function skipEmptyPages(cursor, fetchPage, splitPage) {
  for (let skippedCount = 0; ; skippedCount++) {
    const page = await fetchPage(cursor);
    const [rows, nextCursor] = splitPage(page);
    if (rows.length > 0 || nextCursor === null || skippedCount === MAX_SKIPPED_PAGE_COUNT) return page;
    cursor = nextCursor;
  }
}

/** @type {(parameters: Parameters) => Promise<{keys: {type: string, key: string}[], next_cursor: string | null}>} */
export const searchKeyNames = (parameters) =>
  skipEmptyPages(
    parameters.from,
    (from) => fetchJson("keys", { ...parameters, from }),
    (page) => [page.keys, page.next_cursor],
  );
/** @type {(parameters: Parameters) => Promise<OpenProposalList>} */
export const searchOpenProposals = (parameters) =>
  skipEmptyPages(
    parameters.before,
    (before) => fetchOpenProposals({ ...parameters, before }),
    (page) => [page.proposals, page.next_cursor],
  );
/** @type {(parameters: Parameters, isMatch: (item: ListedEntry) => boolean) => Promise<EntryList>} */
export const searchEntries = (parameters, isMatch) =>
  skipEmptyPages(
    parameters.before,
    async (before) => {
      const page = await fetchEntries({ ...parameters, before });
      return { ...page, entries: page.entries.filter(isMatch) };
    },
    (page) => [page.entries, page.next_index],
  );

/** @type {Map<string, EpochResponse>} */
const epochCache = new Map();

/**
 * @param {number | "current"} epoch
 * @param {number} knownEpoch the epoch that the transitions start in
 * @returns {Promise<EpochResponse>}
 */
export async function fetchEpoch(epoch, knownEpoch = WITHOUT_TRANSITIONS.known_epoch) {
  const cacheKey = `${epoch} ${knownEpoch}`;
  const response = epochCache.get(cacheKey) ?? (await fetchJson(`epochs/${epoch}`, { known_epoch: knownEpoch }));
  if (epochCache.size >= MAX_CACHED_EPOCH_COUNT) epochCache.clear();
  if (epoch !== "current") epochCache.set(cacheKey, response);
  return response;
}

/**
 * The types of an epoch of rules version 1 are those of the genesis.
 *
 * @param {number} epoch
 * @returns {Promise<Type[]>}
 */
export async function fetchTypes(epoch) {
  return (await fetchEpoch(epoch)).snapshot.types ?? (await fetchJson("genesis")).types;
}

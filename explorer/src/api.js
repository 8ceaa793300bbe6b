// The parts of the HTTP API that the explorer reads. /v1/openapi.json describes the answers.

/** @import { Head, Receipt, Snapshot, Transition, EvidenceProof } from "../../verifier-js/src/formats.js" */

/**
 * @typedef {Receipt["proposal"]} Proposal
 * @typedef {{index: number, epoch: number, timestamp_ms: number, previous_hash: string}} EntryFields
 * @typedef {EntryFields & {kind: "offense", node_id: string, offense_epoch: number, offense_kind: string}} OffenseEntry
 * @typedef {EntryFields & {kind: "epoch_change", next_snapshot_hash: string}} EpochChangeEntry
 * @typedef {{entry: Receipt["entry"] | OffenseEntry | EpochChangeEntry, proposal?: Proposal, evidence?: EvidenceProof["evidence"]}} ListedEntry
 * @typedef {{entries: ListedEntry[], next_index: number | null}} EntryList
 * @typedef {{node_id: string, member_id: string, weight: number, choice: string, late_choice: string | null}} Vote
 * @typedef {{yes_weight: number, no_weight: number, abstain_weight: number, required_weight: number, total_weight: number}} Weights
 * @typedef {Weights & {outcome: string | null, epoch: number, votes: Vote[]}} Tally
 * @typedef {{tally: Tally, receipt: Receipt | null, open_ballots: {proposal: Proposal} | null}} TallyResponse
 * @typedef {{ledger_size: number, ledger_root: string, epoch: number, head: Head | null}} HeadResponse
 * @typedef {{commit_quorum: number, total_weight: number, snapshot: Snapshot, transitions: Transition[]}} EpochResponse
 * @typedef {{proposals: {proposal_id: string, proposal: Proposal}[], next_cursor: number | null}} OpenProposalList
 * @typedef {object} Status
 * @property {string} explanation
 * @property {number} reachable_weight
 * @property {number} total_weight
 * @property {{name: string, required_weight: number, missing_weight: number}[]} thresholds
 * @property {{node_id: string}[]} missing_nodes
 * @typedef {Record<string, string | number>} Parameters
 */

const API_URL = new URL("../../v1/", import.meta.url);
const REQUEST_TIMEOUT_MS = 15_000;
/** Omits every epoch transition from an answer. */
const WITHOUT_TRANSITIONS = { known_epoch: Number.MAX_SAFE_INTEGER };

/** @param {Parameters} parameters */
export function encodeQuery(parameters) {
  const pairs = Object.entries(parameters).map(([name, value]) => [name, String(value)]);
  return new URLSearchParams(pairs.filter(([, value]) => value !== "")).toString();
}

/**
 * @param {string} path relative to /v1/
 * @param {Parameters} parameters
 */
export async function fetchBlob(path, parameters = {}) {
  const url = new URL(`${path}?${encodeQuery(parameters)}`, API_URL);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch((cause) => {
    throw new Error(`The node does not answer: ${cause.message}`, { cause });
  });
  if (response.ok) return response.blob();
  const error = await response.json().catch(() => ({ message: response.statusText }));
  throw new Error(`The node answered ${response.status}: ${error.message}`);
}

/**
 * @param {string} path
 * @param {Parameters} [parameters]
 */
async function fetchJson(path, parameters) {
  return JSON.parse(await (await fetchBlob(path, parameters)).text());
}

/** @param {string} proposalId from the page's URL */
function getProposalPath(proposalId) {
  if (!/^[0-9a-f]{64}$/.test(proposalId)) throw new Error("A proposal ID is 64 lowercase hex digits.");
  return `proposals/${proposalId}`;
}

/** @type {() => Promise<HeadResponse>} */
export const fetchHead = () => fetchJson("head", WITHOUT_TRANSITIONS);
/** @type {() => Promise<Status>} */
export const fetchStatus = () => fetchJson("status");
/** @type {(parameters: Parameters) => Promise<EntryList>} */
export const fetchEntries = (parameters) => fetchJson("entries", { ...parameters, ...WITHOUT_TRANSITIONS });
/** @type {(parameters: Parameters) => Promise<OpenProposalList>} */
export const fetchOpenProposals = (parameters) => fetchJson("proposals/open", parameters);
/** @type {(proposalId: string) => Promise<TallyResponse>} */
export const fetchTally = (proposalId) => fetchJson(`${getProposalPath(proposalId)}/tally`, WITHOUT_TRANSITIONS);
/** @type {(proposalId: string) => Promise<Blob>} */
export const fetchReceipt = (proposalId) => fetchBlob(`${getProposalPath(proposalId)}/receipt`);

/**
 * @param {number | "current"} epoch
 * @param {number} knownEpoch the epoch that the transitions start in
 * @returns {Promise<EpochResponse>}
 */
export function fetchEpoch(epoch, knownEpoch = WITHOUT_TRANSITIONS.known_epoch) {
  return fetchJson(`epochs/${epoch}`, { known_epoch: knownEpoch });
}

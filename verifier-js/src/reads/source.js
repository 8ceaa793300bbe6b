// A read is a generator that yields the proofs it needs, so that a file and a node can drive the same logic.
import { hashHeader } from "../epoch.js";
import { checkProof } from "../errors.js";
import { encodeMapKey, MAX_LIMIT } from "../value-formats.js";
import { verifyValueProof } from "../values.js";

/** @import { ValueKey, ValueProof } from "../value-formats.js" */
/** @import { Answer, PassedVersion } from "../values.js" */
/**
 * @typedef {{kind: "value", time_ms?: number} & ValueKey} ValueQuery
 * @typedef {{kind: "keys", prefix?: ValueKey, from?: ValueKey, limit: number, time_ms?: number, schedules?: boolean}} KeysQuery
 * @typedef {{kind: "history", before_version?: number, limit: number} & ValueKey} HistoryQuery
 * @typedef {ValueQuery | KeysQuery | HistoryQuery} Query
 * @typedef {{query: Query, height?: number, beforeIndex?: number}} ProofRequest without `height`, any later head will do
 */
/**
 * The driver resumes it with a proof whose head is verified.
 *
 * @template T
 * @typedef {Generator<ProofRequest, T, ValueProof>} Read
 */

/**
 * Omits the size of a page and `schedules`, which change no answer, and a time that the head's replaces.
 *
 * @param {Query} query
 * @param {number} headTimeMs
 */
function encodeQuestion(query, headTimeMs) {
  if (query.kind === "history") return JSON.stringify([query.kind, encodeMapKey(query), query.before_version]);
  const keys = query.kind === "value" ? [query] : [query.prefix, query.from];
  const timeMs = (query.time_ms ?? headTimeMs) < headTimeMs ? undefined : query.time_ms;
  return JSON.stringify([query.kind, ...keys.map((key) => key && encodeMapKey(key)), timeMs]);
}

/** Verifies the proofs of one read. The first one fixes the header. */
export class AnswerSource {
  /** @type {ValueProof["head"] | undefined} */
  #head;

  get head() {
    checkProof(this.#head, "the read has no proof yet");
    return this.#head;
  }

  /**
   * Answers a query at the header of the read.
   *
   * @template {Query} Q
   * @param {Q} query
   * @returns {Read<Extract<Answer, {kind: Q["kind"]}>>}
   */
  *fetchAnswer(query) {
    const proof = yield { query, height: this.#head?.height };
    this.#head ??= proof.head;
    checkProof(
      hashHeader(proof.head) === hashHeader(this.#head),
      `a page has another header than the first, at height ${this.#head.height}`,
    );
    return deriveAnswer(proof, query);
  }

  /**
   * Answers a query at that header or a later one.
   *
   * @template {Query} Q
   * @param {Q} query
   * @param {number} [beforeIndex] the ledger index of `query.before_version`
   * @returns {Read<Extract<Answer, {kind: Q["kind"]}>>}
   */
  *fetchLaterAnswer(query, beforeIndex) {
    const proof = yield { query, beforeIndex };
    checkProof(
      proof.head.height >= this.head.height,
      `a page has a head below the height ${this.head.height} of the first`,
    );
    return deriveAnswer(proof, query);
  }
}

/**
 * @template {Query} Q
 * @param {ValueProof} proof
 * @param {Q} query
 */
function deriveAnswer(proof, query) {
  checkProof(
    encodeQuestion(query, proof.head.timestamp_ms) === encodeQuestion(proof.query, 0),
    "the proof answers another query",
  );
  return /** @type {Extract<Answer, {kind: Q["kind"]}>} */ (verifyValueProof(proof));
}

/**
 * Returns the highest version below `version` for which `isMatch` holds. A page has as many versions as all before it,
 * so a short search reads few entries that may be pruned.
 *
 * @param {AnswerSource} source
 * @param {ValueKey} valueKey
 * @param {{version: number, ledger_index: number}} version
 * @param {(version: PassedVersion) => boolean} isMatch
 * @param {number} minPageSize
 * @returns {Read<PassedVersion | undefined>}
 */
export function* findVersionBelow(source, { type, key }, version, isMatch, minPageSize = 1) {
  for (let last = version; last.version > 1;) {
    const limit = Math.min(Math.max(version.version - last.version, minPageSize), MAX_LIMIT);
    /** @type {HistoryQuery} */
    const query = { kind: "history", type, key, before_version: last.version, limit };
    for (const item of (yield* source.fetchLaterAnswer(query, last.ledger_index)).versions) {
      if (isMatch(item)) return item;
      last = item;
    }
  }
  return undefined;
}

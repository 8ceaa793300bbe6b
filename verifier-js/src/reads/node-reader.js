// Proved reads from one untrusted node.
import { defineList, defineRecord } from "../codec.js";
import { Epoch } from "../epoch.js";
import { checkProof } from "../errors.js";
import { checkHeadAge } from "../head.js";
import { parseStrictJson } from "../json.js";
import { VALUE_PROOF } from "../value-formats.js";
import { createStatusTracker, readKeys } from "./reader.js";
import { AnswerSource, findVersionBelow } from "./source.js";

/** @import { Genesis } from "../genesis.js" */
/** @import { ValueKey, ValueProof } from "../value-formats.js" */
/** @import { KeyState, PassedVersion } from "../values.js" */
/** @import { HistoryVersion } from "./reader.js" */
/** @import { ProofRequest, Read } from "./source.js" */
/**
 * @typedef {Record<string, string | number | undefined>} Parameters
 * @typedef {(path: string, parameters: Parameters, body?: object) => Promise<Uint8Array>} FetchBytes `path` is relative to /v1/
 * @typedef {{epoch: Epoch, height: number}} Progress the newest verified head's
 */

const MAX_KEY_COUNT = 1024;
/** A status depends on every higher version, so a page of a history costs as much as all before it. */
const MAX_SKIPPED_VERSION_COUNT = 10_000;
const SCHEDULE_PROOFS = defineRecord({ proofs: defineList(VALUE_PROOF, MAX_KEY_COUNT, 1) });

/**
 * Each answer holds at a recent head that is not below one that was verified before the request. For a governance key,
 * `in_force` is the last decided version, which a decision under another key can have overridden.
 */
export class NodeReader {
  #fetchBytes;
  #maxAgeMs;
  /** @type {Progress} */
  #progress;
  #verifiedHeadText = "";

  /**
   * @param {Genesis} genesis from `parseGenesis`, or from `trustHead`
   * @param {FetchBytes} fetchBytes returns the body of a successful GET, or with `body` of a POST
   * @param {number} maxAgeMs the greatest distance between a head's time and the local clock
   */
  constructor(genesis, fetchBytes, maxAgeMs = 30_000) {
    this.#fetchBytes = fetchBytes;
    this.#maxAgeMs = maxAgeMs;
    this.#progress = { epoch: genesis.trustedEpoch ?? new Epoch(genesis), height: 0 };
  }

  /**
   * Returns the first `limit` keys of a range, and omits none.
   *
   * @param {{prefix?: ValueKey, from?: ValueKey, limit: number}} range
   */
  async readKeys(range) {
    const source = new AnswerSource();
    return { ...(await this.#runRead(readKeys(source, range))), time_ms: source.head.timestamp_ms };
  }

  /**
   * Returns the state of each key, or undefined for an absent one. `time_ms` is that of the oldest head.
   *
   * @param {ValueKey[]} valueKeys
   */
  async readStates(valueKeys) {
    /** @type {(KeyState | undefined)[]} */
    const states = [];
    let timeMs = Infinity;
    while (states.length < valueKeys.length) {
      const part = valueKeys
        .slice(states.length, states.length + MAX_KEY_COUNT)
        .map(({ type, key }) => ({ type, key }));
      let start = this.#progress;
      const { proofs } = SCHEDULE_PROOFS.parse(await this.#fetchJson("proofs/schedules", {}, start, part), "response");
      checkProof(proofs.length <= part.length, `the response has ${proofs.length} proofs for ${part.length} keys`);
      for (const [index, proof] of proofs.entries()) {
        start = this.#verifyHead(proof, start);
        checkProof(proof.query.kind === "keys" && proof.query.schedules, "the proof answers another query");
        const { keys } = await this.#runRead(readKeys(new AnswerSource(), { prefix: part[index], limit: 1 }), proof);
        states.push(keys.find(({ key }) => key === part[index].key));
        timeMs = Math.min(timeMs, proof.head.timestamp_ms);
      }
    }
    return { states, time_ms: timeMs };
  }

  /**
   * Returns up to `limit` versions below `beforeVersion`, highest first, with their statuses at the head of `state`.
   *
   * @param {KeyState} state from an earlier call
   * @param {number} timeMs the `time_ms` of that call
   * @param {number} limit
   * @param {number} beforeVersion
   */
  async readVersions(state, timeMs, limit, beforeVersion = Infinity) {
    const { type, key, latest } = state;
    const skippedCount = Math.max(0, latest.version + 1 - beforeVersion);
    if (skippedCount > MAX_SKIPPED_VERSION_COUNT) {
      throw new RangeError(`the page follows over ${MAX_SKIPPED_VERSION_COUNT} versions; use \`cirrane history\``);
    }
    const addStatus = createStatusTracker(timeMs);
    /** @type {HistoryVersion[]} */
    const versions = [];
    /** @param {PassedVersion} version */
    function collectUntilFull(version) {
      if (version.version > latest.version) return false;
      const row = addStatus(version);
      return row.version < beforeVersion && versions.push(row) === limit;
    }
    function* collectVersions() {
      const source = new AnswerSource();
      const page = (yield* source.fetchAnswer({ kind: "history", type, key, limit })).versions;
      checkProof(page[0]?.version >= latest.version, `the history lacks version ${latest.version}`);
      if (page.some(collectUntilFull)) return;
      yield* findVersionBelow(source, state, page[page.length - 1], collectUntilFull, Math.max(limit, skippedCount));
    }
    await this.#runRead(collectVersions());
    const lastVersion = versions.at(-1)?.version ?? 1;
    return { versions, next_version: lastVersion > 1 ? lastVersion : null };
  }

  /**
   * @template T
   * @param {Read<T>} read
   * @param {ValueProof} [firstProof] with a verified head
   */
  async #runRead(read, firstProof) {
    // A later page has the first one's header, even if a concurrent read has since verified a higher one.
    let start = this.#progress;
    let step = read.next();
    if (firstProof) step = read.next(firstProof);
    for (let isFirst = !firstProof; !step.done; isFirst = false) {
      const { query } = step.value;
      const document = await this.#fetchJson(`proofs/${query.kind}`, toParameters(step.value), start);
      const proof = VALUE_PROOF.parse(document, "proof");
      // A node that shortened its pages could prolong the read, or leave out the schedules.
      checkProof(
        ["limit", "schedules"].every((name) => Reflect.get(proof.query, name) === Reflect.get(query, name)),
        "the proof answers another query",
      );
      const verified = this.#verifyHead(proof, start);
      if (isFirst) start = verified;
      step = read.next(proof);
    }
    return step.value;
  }

  /**
   * @param {string} path
   * @param {Parameters} parameters
   * @param {Progress} start
   * @param {object} [body]
   */
  async #fetchJson(path, parameters, start, body) {
    const freshness = { known_epoch: start.epoch.snapshot.epoch, max_age_ms: this.#maxAgeMs };
    return parseStrictJson(await this.#fetchBytes(path, { ...parameters, ...freshness }, body));
  }

  /**
   * @param {ValueProof} proof
   * @param {Progress} start
   * @returns {Progress}
   */
  #verifyHead({ head, transitions }, start) {
    const epoch = transitions.reduce((closed, transition) => closed.verifyTransition(transition), start.epoch);
    const headText = epoch.snapshotHash + JSON.stringify(head);
    if (headText !== this.#verifiedHeadText) epoch.verifyHead("head", head);
    this.#verifiedHeadText = headText;
    checkHeadAge(head, this.#maxAgeMs);
    const progress = { epoch, height: head.height };
    checkProof(
      !isBefore(progress, start),
      `the head's height ${head.height} is below the verified height ${start.height}`,
    );
    if (isBefore(this.#progress, progress)) this.#progress = progress;
    return progress;
  }
}

/** @type {(first: Progress, second: Progress) => boolean} */
const isBefore = (first, second) =>
  (first.epoch.snapshot.epoch - second.epoch.snapshot.epoch || first.height - second.height) < 0;

/**
 * @param {ProofRequest} request
 * @returns {Parameters}
 */
function toParameters({ query, height, beforeIndex }) {
  if (query.kind === "value") return { type: query.type, key: query.key, time_ms: query.time_ms };
  const { limit } = query;
  if (query.kind === "history") {
    return { type: query.type, key: query.key, limit, before_version: query.before_version, before_index: beforeIndex };
  }
  const from = query.from && `${query.from.type} ${query.from.key}`;
  return { type: query.prefix?.type, prefix: query.prefix?.key, from, limit, schedules: "true", height };
}

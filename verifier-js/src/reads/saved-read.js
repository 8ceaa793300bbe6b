// Verifies the file of `cirrane value`, `keys` or `history` with --output.
import { checkHeadEpoch, getTrustedEpochNumber, requireTrusted, verifyTransitions } from "../epoch.js";
import { checkFormat, checkProof } from "../errors.js";
import { completeChain, describeHead, requireTransitions } from "../head.js";
import { formatTime } from "../proposal.js";
import { SAVED_READ, VALUE_PROOF } from "../value-formats.js";
import { describeHistoryVersion, describeKey, describeVersion } from "./describe.js";
import { createOverrideTest, getCurrentEpochNumber } from "./overrides.js";
import { readHistory, readKeys, readValue } from "./reader.js";
import { AnswerSource } from "./source.js";

/** @import { Transition } from "../formats.js" */
/** @import { Genesis } from "../genesis.js" */
/** @import { SavedRead } from "../value-formats.js" */
/** @import { Epochs } from "./overrides.js" */

/**
 * A single proof stands for the read whose only page it is.
 *
 * @param {Record<string, unknown>} document
 * @returns {SavedRead}
 */
export function parseSavedRead(document) {
  if ("proofs" in document) {
    const saved = SAVED_READ.parse(document, "read");
    const { kind, type, at_ms } = saved.request;
    checkFormat(type !== undefined || kind === "keys", "read.request.type is missing");
    checkFormat(at_ms === undefined || kind === "value", "only a value has at_ms");
    checkFormat(
      saved.proofs.every(({ transitions }) => transitions.length === 0),
      "the transitions of each of proofs must be empty",
    );
    return saved;
  }
  const proof = VALUE_PROOF.parse(document, "proof");
  const { query } = proof;
  const { type, key } = query.kind === "keys" ? (query.prefix ?? { type: undefined, key: "" }) : query;
  const at_ms = query.kind === "value" ? query.time_ms : undefined;
  const min_time_ms = query.kind === "keys" ? query.time_ms : undefined;
  const request = { kind: query.kind, type, key, at_ms, min_time_ms };
  return { version: 1, request, proofs: [proof], transitions: proof.transitions };
}

/**
 * @param {Genesis} genesis
 * @param {SavedRead} saved
 * @param {(Transition[] | undefined)[]} transitionLists for a file that lacks its own
 */
export function verifySavedRead(genesis, { request, proofs, transitions }, transitionLists) {
  const { head } = proofs[0];
  const laterIndex = transitions.findIndex(({ closing_head }) => closing_head.epoch >= head.epoch);
  const headTransitions = laterIndex < 0 ? transitions : transitions.slice(0, laterIndex);
  const chain = completeChain(genesis, { head, transitions: headTransitions }, transitionLists);
  requireTransitions(genesis, chain);
  checkHeadEpoch(genesis, head);
  const laterTransitions = transitions.slice(headTransitions.length);
  const lastNumber = head.epoch + laterTransitions.length;
  const firstNumber = getTrustedEpochNumber(genesis);
  const allTransitions = chain.transitions.concat(laterTransitions);
  const numbers = allTransitions
    .map(({ closing_head }) => closing_head.epoch)
    .filter((number) => number >= firstNumber);
  const getEpoch = verifyTransitions(genesis, allTransitions, lastNumber, numbers);

  const verifiedHeads = new Set();
  const read = readAnswer(request, head.timestamp_ms, createEpochs(genesis, transitions, getEpoch));
  let step = read.next();
  for (const proof of proofs) {
    checkProof(!step.done, "the file has proofs that its request does not need");
    const headText = JSON.stringify(proof.head);
    if (!verifiedHeads.has(headText)) {
      checkHeadEpoch(genesis, proof.head);
      getEpoch(proof.head.epoch).verifyHead("head", proof.head);
      verifiedHeads.add(headText);
    }
    step = read.next(proof);
  }
  checkProof(step.done, "the proof is incomplete: its answer needs a further page");
  return { chain, result: { ...describeHead(head), ...step.value } };
}

/**
 * @param {Genesis} genesis
 * @param {Transition[]} transitions those of the file
 * @param {ReturnType<typeof verifyTransitions>} getEpoch has verified them from the trusted epoch on
 * @returns {Epochs}
 */
function createEpochs(genesis, transitions, getEpoch) {
  return {
    trustedNumber: getTrustedEpochNumber(genesis),
    getSnapshot: (number) => (number === 0 ? genesis : getEpoch(number)).snapshot,
    getClosingHead(number) {
      requireTrusted(genesis, number, "the answer");
      const head = transitions[number]?.closing_head;
      checkProof(head?.epoch === number, `the transitions from the genesis to epoch ${number + 1} are missing`);
      return head;
    },
  };
}

/**
 * @param {SavedRead["request"]} request
 * @param {number} headTimeMs
 * @param {Epochs} epochs
 */
function* readAnswer({ kind, type, key, at_ms, min_time_ms }, headTimeMs, epochs) {
  /**
   * No proof covers the decisions after its head, so an answer for a later time is conditional.
   *
   * @type {(timeMs?: number) => {at?: string, condition?: string}}
   */
  const describeTime = (timeMs) =>
    timeMs === undefined
      ? {}
      : {
          at: formatTime(timeMs),
          ...(timeMs > headTimeMs ? { condition: "no decision after head_time changes this answer" } : {}),
        };
  const source = new AnswerSource();
  const valueKey = { type: type ?? "", key };
  if (kind === "value") {
    const { timeMs, isPast, hasKey, version } = yield* readValue(source, valueKey, at_ms, min_time_ms);
    const isOverridden = createOverrideTest(source, epochs, isPast ? timeMs : Infinity);
    const inForce = version && !(yield* isOverridden(valueKey, version)) ? version : undefined;
    const status = inForce ? "in_force" : version ? "overridden" : hasKey ? "not_yet_in_force" : "absent";
    /** @type {Partial<ReturnType<typeof describeVersion>>} */
    const fields = inForce ? describeVersion(inForce) : {};
    return { kind, ...describeTime(timeMs), status, ...valueKey, ...fields };
  }
  const isOverridden = createOverrideTest(source, epochs);
  const present = describeTime(min_time_ms);
  if (kind === "history") {
    const rows = yield* readHistory(source, valueKey, min_time_ms ?? 0, (version) => isOverridden(valueKey, version));
    return {
      kind,
      ...valueKey,
      ...present,
      entries: rows.reverse().map((row) => describeHistoryVersion(valueKey, row)),
    };
  }
  let prefixes = [type === undefined ? undefined : valueKey];
  if (type === undefined && key !== "") {
    yield* source.fetchAnswer({ kind: "keys", limit: 1, time_ms: min_time_ms });
    const { charter } = epochs.getSnapshot(getCurrentEpochNumber(source.head));
    checkProof(charter, "the snapshot of the head has no types");
    prefixes = charter.types.map(({ name }) => ({ type: name, key }));
  }
  const lists = [];
  for (const prefix of prefixes) {
    const list = yield* readKeys(source, { prefix, limit: Infinity, time_ms: min_time_ms }, function* (state) {
      return state.in_force && (yield* isOverridden(state, state.in_force)) ? { ...state, in_force: null } : state;
    });
    lists.push(list.keys.map(describeKey));
  }
  return { kind, type: type ?? null, prefix: key, ...present, keys: lists.flat() };
}

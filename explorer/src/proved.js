// Values, lists of keys and histories, which the worker fetches and verifies.
import { searchKeyNames } from "./api.js";
import { createBadge, createElement, createLink } from "./dom.js";
import { foldText, formatTime } from "./format.js";
import { loadTrust } from "./trust.js";
import { callWorker } from "./verifier.js";

/** @import { NodeReader } from "../../verifier-js/src/index.js" */
/** @import { KeyState } from "../../verifier-js/src/values.js" */
/** @typedef {{keys: KeyState[], nextCursor: string | null, note: HTMLElement}} KeyPage */

/**
 * Calls a method of the worker's NodeReader. `isAnchored` says whether the user had entered the genesis hash.
 *
 * @template {keyof NodeReader} M
 * @param {M} method
 * @param {Parameters<NodeReader[M]>} parameters
 * @returns {Promise<Awaited<ReturnType<NodeReader[M]>> & {isAnchored: boolean}>}
 */
export async function readProved(method, ...parameters) {
  const trust = loadTrust();
  const { result, error } = await callWorker({ method, parameters, trust });
  if (error) throw new Error(error);
  return { ...result, isAnchored: trust.ledgerId !== "" };
}

/**
 * A proof against a genesis that the node supplied is still only that node's report.
 *
 * @param {{time_ms: number, isAnchored: boolean}} answer
 * @param {string} subject what is proved
 */
export function createProofNote({ time_ms, isAnchored }, subject) {
  const content = isAnchored
    ? [createBadge("valid", "proved"), ` At the head of ${formatTime(time_ms)}: ${subject}.`]
    : [`Only reported by ${location.host}. `, createLink("trust", {}, "Enter the genesis hash"), " to have it proved."];
  return createElement("p", { className: "note proof" }, ...content);
}

/**
 * @param {{type: string, part: string, cursor?: string | number, limit: number}} query
 * @returns {Promise<KeyPage>}
 */
export async function readKeyPage({ type, part, cursor, limit }) {
  if (part) return searchKeys(type, part, cursor, limit);
  const [, fromType, fromKey] = /^(\S+) (.*)$/s.exec(String(cursor ?? "")) ?? [];
  if (cursor !== undefined && !fromType) throw new Error("This page's address is malformed.");
  const from = fromType ? { type: fromType, key: fromKey } : undefined;
  const answer = await readProved("readKeys", { prefix: type ? { type, key: "" } : undefined, from, limit });
  return {
    keys: answer.keys,
    nextCursor: answer.next_key && `${answer.next_key.type} ${answer.next_key.key}`,
    note: createProofNote(answer, "these values, and that no key between them is omitted"),
  };
}

/**
 * The map is ordered by key, so no short proof shows that no other key contains `part`.
 *
 * @param {string} type
 * @param {string} part
 * @param {string | number | undefined} cursor
 * @param {number} limit
 * @returns {Promise<KeyPage>}
 */
async function searchKeys(type, part, cursor, limit) {
  const names = await searchKeyNames({ type, contains: part, from: cursor, limit });
  const matches = names.keys.filter(
    (name) => (!type || name.type === type) && foldText(name.key).includes(foldText(part)),
  );
  const answer = await readProved("readStates", matches.slice(0, limit));
  const keys = answer.states.filter((state) => state !== undefined);
  const note =
    keys.length > 0 ? createProofNote(answer, "each value") : createElement("p", { className: "note proof" });
  note.append(`${keys.length > 0 ? " " : ""}That no other key matches is only reported by ${location.host}.`);
  return { keys, nextCursor: names.next_cursor, note };
}

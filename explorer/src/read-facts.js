import { createValueBlock } from "./changes.js";
import { createFields, createNote } from "./dom.js";
import { formatTime } from "./format.js";
import { createTable } from "./table.js";

/** @typedef {Extract<import("./proof-facts.js").Result, {kind: "value" | "keys" | "history"}>} ProvedRead */
/** @typedef {{type: string, key: string, version?: number, content: string | HTMLElement}} Row */

/**
 * Like `describeProof`, for a proved value, list of keys or history.
 *
 * @param {ProvedRead} result
 * @returns {[summary: string, ...facts: HTMLElement[]]}
 */
export function describeRead(result) {
  /** @type {Row[]} */
  const rows =
    result.kind === "history"
      ? result.versions.map(({ version, value }) => ({ ...result.query, version, content: createValueBlock(value) }))
      : result.keys.map(({ type, key, status, in_force }) => ({
          type,
          key,
          version: in_force?.version,
          content: in_force
            ? createValueBlock(in_force.value ?? "")
            : status === "unknown"
              ? "Unknown; see the key's history"
              : "Not yet in force",
        }));
  /** @type {import("./table.js").Column<Row>[]} */
  const columns = [
    ["Type", ({ type }) => type],
    ["Key", ({ key }) => key, "wrapped"],
    ["Version", ({ version }) => version, "numeric"],
    ["Value", ({ content }) => content, "wrapped"],
  ];
  const hasNextPage = result.kind === "history" ? result.next_version : result.kind === "keys" && result.next_key;
  const fields = {
    Query: createValueBlock(JSON.stringify(result.query)),
    "In force at": result.kind !== "history" && formatTime(result.time_ms),
    "Proved against": `The head of ${formatTime(Date.parse(result.head_time))}`,
    "Further pages": hasNextPage && "Yes",
  };
  return [
    `Valid proof of ${{ value: "a value", keys: "a list of keys", history: "a key's history" }[result.kind]}.`,
    createFields(fields),
    rows.length > 0
      ? createTable(rows, columns, ({ type, key, version }) => `${type} ${key} ${version}`)
      : createNote("No key matches the query."),
  ];
}

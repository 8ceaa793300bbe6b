import { createValueBlock } from "./changes.js";
import { createBadge, createFields, createGroup } from "./dom.js";
import { createTable } from "./table.js";

/** @typedef {Extract<import("./proof-facts.js").Result, {kind: "value" | "keys" | "history"}>} ProvedRead */

/** @type {Record<string, string>} */
const ABSENCE_BY_STATUS = {
  absent: "None: no passed proposal has set this key",
  not_yet_in_force: "None: each version starts later",
  overridden: "None: a decision under another key has changed or removed the setting",
};

/**
 * Like `describeProof`, for a proved value, list of keys or history.
 *
 * @param {ProvedRead} result
 * @returns {[summary: string, ...facts: HTMLElement[]]}
 */
export function describeRead(result) {
  const [summary, ...facts] = describeAnswer(result);
  const condition = ` It holds at ${result.at} only if no decision after ${result.head_time} has changed it, which this file does not prove.`;
  return [summary + (result.condition ? condition : ""), ...facts];
}

/**
 * @param {ProvedRead} result
 * @returns {[summary: string, ...facts: HTMLElement[]]}
 */
function describeAnswer(result) {
  const inForceLabel = result.condition ? "In force, unless changed" : "In force";
  const times = { At: result.at, "Proved against": `The head of ${result.head_time}, whose age is not judged` };
  if (result.kind === "value") {
    const { type, key, status, value, version } = result;
    const shown = typeof value === "string" ? createValueBlock(value) : ABSENCE_BY_STATUS[status];
    return [
      "Valid proof of a value.",
      createFields({ Type: type, Key: key, [inForceLabel]: shown, Version: version, ...times }),
    ];
  }
  if (result.kind === "history") {
    const table = createTable(
      result.entries.toReversed(),
      [
        ["Version", ({ version }) => version, "numeric"],
        ["Value", ({ value }) => createValueBlock(value), "wrapped"],
        ["Status", ({ status }) => createBadge(status)],
        ["From", ({ effective, time }) => effective ?? time],
        ["Member", ({ member_id }) => member_id],
      ],
      ({ version }) => version,
      "No passed proposal has set this key.",
    );
    return [
      "Valid proof of a key's whole history.",
      createFields({ Type: result.type, Key: result.key, ...times }),
      table,
    ];
  }
  const table = createTable(
    result.keys,
    [
      ["Type", ({ type }) => type],
      ["Key", ({ key }) => key, "wrapped"],
      ["Version", ({ version }) => version, "numeric"],
      [inForceLabel, ({ value }) => (value === null ? "None" : createValueBlock(value)), "wrapped"],
      [
        "Scheduled",
        ({ scheduled = [], may_have_others }) =>
          createGroup(
            ...scheduled.map(({ value, effective }) => createGroup(createValueBlock(value ?? ""), `from ${effective}`)),
            may_have_others && "Others may be missing here.",
          ),
        "wrapped",
      ],
    ],
    ({ type, key }) => `${type} ${key}`,
    "No key matches.",
  );
  const fields = { Type: result.type ?? "All", Prefix: result.prefix, ...times };
  return ["Valid proof of a complete list of keys.", createFields(fields), table];
}

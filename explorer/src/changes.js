import { createCode, createLink } from "./dom.js";
import { createTable } from "./table.js";

/** @typedef {{type: string, key: string, value: string, expected_version?: number}} Change */

/**
 * @param {import("./api.js").Proposal} proposal
 * @returns {Change[]}
 */
export function listChanges(proposal) {
  return "changes" in proposal ? proposal.changes : [proposal];
}

/** @param {Change[]} changes */
export function createChangeTable(changes) {
  return createTable(changes, [
    ["Type", ({ type }) => type],
    ["Key", ({ type, key }) => createLink("search", { type, key }, key), "wrapped"],
    ["Value", ({ value }) => createCode(value), "wrapped"],
    ["Expected version", ({ expected_version }) => expected_version, "numeric"],
  ]);
}

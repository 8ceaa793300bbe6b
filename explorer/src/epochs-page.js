import { fetchEpoch, fetchHead } from "./api.js";
import { createCode, createControls, createElement, createHeading, createLink, createSection } from "./dom.js";
import { formatInteger, formatTime } from "./format.js";
import { createTable } from "./table.js";

const PAGE_SIZE = 25;

/** @type {import("./main.js").Page} */
export async function createEpochsPage(query) {
  const lastEpoch = query.has("last") ? Number(query.get("last")) : (await fetchHead()).epoch;
  const knownEpoch = Math.max(0, lastEpoch - PAGE_SIZE);
  const { transitions } = await fetchEpoch(lastEpoch, knownEpoch);
  const table = createTable(
    transitions.reverse(),
    [
      ["Epoch", ({ closing_head: { epoch } }) => createLink("weights", { epoch: epoch + 1 }, epoch + 1)],
      ["Started", ({ closing_head }) => formatTime(closing_head.timestamp_ms)],
      ["First index", ({ closing_head }) => closing_head.ledger_size, "numeric"],
      ["Snapshot", ({ closing_head }) => createCode(closing_head.next_snapshot_hash.slice(0, 12))],
      [
        "Changes",
        ({ changes }) =>
          createElement("ul", {}, ...changes.map((change) => createElement("li", {}, describeChange(change)))),
      ],
    ],
    "The weights and keys are those of the genesis.",
  );
  const earlierLink =
    knownEpoch > 0
      ? createLink("epochs", { last: knownEpoch }, "Earlier epochs")
      : createLink("weights", { epoch: 0 }, "Epoch 0: the genesis");
  return [
    createHeading("Epochs"),
    createSection("Changes of weights, keys and membership", table, createControls(earlierLink)),
  ];
}

/** @param {import("../../verifier-js/src/formats.js").Change} change */
function describeChange(change) {
  switch (change.kind) {
    case "set_weight":
      return `${change.node_id}: weight set to ${formatInteger(change.weight)}`;
    case "put_node":
      return `${change.node_id}: added or replaced, with weight ${formatInteger(change.weight)}`;
    case "remove_node":
      return `${change.node_id}: removed`;
    case "put_member":
      return `${change.member_id}: added or given a new key`;
    case "remove_member":
      return `${change.member_id}: removed`;
    case "set_rules_version":
      return `Rules version ${change.rules_version}`;
    case "put_type":
      return `${change.name}: threshold set to ${change.threshold_percent}%`;
    case "set_quotas":
      return `Budget per member: ${formatInteger(change.budget_bytes)} bytes, refilled by ${formatInteger(change.refill_bytes_per_day)} a day`;
  }
}

import { fetchEntries, fetchEpoch } from "./api.js";
import { createValueSummary, getTitle, GOVERNANCE_TYPES, listChanges } from "./changes.js";
import { createControls, createElement, createGroup, createHeading, createLink, createSection } from "./dom.js";
import { createPager } from "./form.js";
import { formatInteger, formatTime } from "./format.js";
import { createTable } from "./table.js";
import { createLiveRegion } from "./view.js";

/** @import { EpochResponse, ListedEntry } from "./api.js" */
/** @import { Content } from "./dom.js" */
/** @import { Change, Node, Transition } from "../../verifier-js/src/formats.js" */

const PAGE_SIZE = 10;
const SHOWN_ITEM_COUNT = 8;
/** @type {(keyof Node)[]} */
const NODE_KEY_FIELDS = ["bls_key", "ed25519_key", "tls_key_hash"];

/** @type {import("./main.js").Page} */
export function createEpochsPage(query, signal) {
  const pager = createPager("epochs", query);
  /** @type {Map<number, Awaited<ReturnType<typeof loadRow>>>} */
  const rowsByEpoch = new Map();

  async function render() {
    const lastEpoch = Number(pager.cursor ?? (await fetchEpoch("current")).snapshot.epoch);
    const firstEpoch = Math.max(1, lastEpoch - PAGE_SIZE + 1);
    const knownEpoch = Math.max(0, firstEpoch - 2);
    const { transitions } = await fetchEpoch(lastEpoch, knownEpoch);
    const rows = [];
    for (let epoch = lastEpoch; epoch >= firstEpoch; epoch--) {
      const firstIndex = transitions[epoch - 2 - knownEpoch]?.closing_head.ledger_size ?? 0;
      const row = rowsByEpoch.get(epoch) ?? (await loadRow(transitions[epoch - 1 - knownEpoch], firstIndex));
      rowsByEpoch.set(epoch, row);
      rows.push(row);
    }
    const table = createTable(
      rows,
      [
        ["Epoch", ({ epoch }) => createLink("weights", { epoch }, epoch)],
        ["Changes", ({ descriptions }) => createList(descriptions, "No weight, key or threshold changed."), "wrapped"],
        [
          "Decisions",
          ({ causes }) =>
            createList(
              causes.map(createCauseLink),
              "No decision: an upgrade, or before rules version 4 a node that lost its journal.",
            ),
          "wrapped",
        ],
        ["Started", ({ timeMs }) => formatTime(timeMs)],
      ],
      ({ epoch }) => epoch,
      "The weights and keys are those of the genesis.",
    );
    return [
      createSection(
        "Changes of weights, membership and thresholds, newest first",
        table,
        pager.createControls(rows.length, firstEpoch > 1 ? firstEpoch - 1 : null),
        createControls(createLink("weights", { epoch: 0 }, "Epoch 0: the genesis")),
      ),
    ];
  }

  return [
    createHeading("Epochs"),
    createLiveRegion(signal, render, { intervalMs: 5000, isFinal: pager.cursor !== undefined }).element,
  ];
}

/**
 * @param {Transition} transition
 * @param {number} firstIndex of the epoch that it closes
 */
async function loadRow({ closing_head, changes }, firstIndex) {
  const range = { outcome: "passed", from: firstIndex, before: closing_head.ledger_size, limit: 1000 };
  const [previous, pages] = await Promise.all([
    fetchEpoch(closing_head.epoch),
    Promise.all(GOVERNANCE_TYPES.map((type) => fetchEntries({ ...range, type }))),
  ]);
  const causes = [
    ...new Map(pages.flatMap(({ entries }) => entries).map((item) => [item.entry.index, item])).values(),
  ].sort((a, b) => a.entry.index - b.entry.index);
  const bans = causes
    .flatMap(({ proposal }) => (proposal ? listChanges(proposal) : []))
    .filter(({ type }) => type === "node_ban");
  // The changes follow the order of the decisions that name their subjects.
  const keys = causes.flatMap(({ proposal }) => (proposal ? listChanges(proposal) : [])).map(({ key }) => key);
  const orderByKey = new Map(keys.map((key, index) => [key, index]));
  /** @param {Change} change */
  const getOrder = (change) => orderByKey.get(getSubject(change)) ?? keys.length;
  const removedIds = new Set(changes.flatMap((change) => (change.kind === "remove_node" ? change.node_id : [])));
  const descriptions = changes
    .toSorted((a, b) => getOrder(a) - getOrder(b))
    .map((change) => describeChange(change, previous, removedIds, new Map(bans.map(({ key, value }) => [key, value]))));
  return { epoch: closing_head.epoch + 1, timeMs: closing_head.timestamp_ms, causes, descriptions };
}

/**
 * Returns the key under which a proposal makes the change.
 *
 * @param {Change} change
 */
function getSubject(change) {
  if ("node_id" in change) return change.node_id;
  if ("member_id" in change) return change.member_id;
  return change.kind === "put_type" ? change.name : change.kind.replace("set_", "");
}

/** @param {ListedEntry} item */
function createCauseLink({ entry, proposal }) {
  return (
    entry.kind === "decision" &&
    proposal &&
    createLink(
      "proposal",
      { id: entry.proposal_id },
      `Entry ${formatInteger(entry.index)}, on ${getTitle(proposal)}, proposed by ${proposal.member_id}`,
    )
  );
}

/**
 * @param {Content[]} items
 * @param {string} emptyText
 */
function createList(items, emptyText) {
  if (items.length === 0) return emptyText;
  const list = createElement("ul", {}, ...items.map((item) => createElement("li", {}, item)));
  return items.length <= SHOWN_ITEM_COUNT
    ? list
    : createElement("details", {}, createElement("summary", {}, `Show all ${items.length}`), list);
}

/**
 * @param {Change} change
 * @param {EpochResponse} previous
 * @param {Set<string>} removedIds a node that is put under one of these is another one
 * @param {Map<string, string>} banReasonByNodeId
 */
function describeChange(change, { snapshot }, removedIds, banReasonByNodeId) {
  const oldNode = "node_id" in change ? snapshot.nodes.find(({ node_id }) => node_id === change.node_id) : undefined;
  const oldWeight = formatInteger(oldNode?.weight ?? 0);
  switch (change.kind) {
    case "set_weight":
      return `${change.node_id}: weight from ${oldWeight} to ${formatInteger(change.weight)}`;
    case "put_node":
      return `${change.node_id}: ${oldNode && !removedIds.has(change.node_id) ? describeNodeUpdate(oldNode, change) : `added for ${change.member_id}, with weight ${formatInteger(change.weight)}`}`;
    case "remove_node": {
      const reason = banReasonByNodeId.get(change.node_id);
      const cause = reason ? ["banned for ", createValueSummary(reason)] : ["removed"];
      return createGroup(`${change.node_id}: `, ...cause, `; its weight was ${oldWeight}`);
    }
    case "put_member":
      return `${change.member_id}: ${snapshot.members.some(({ member_id }) => member_id === change.member_id) ? "new member key" : "joined"}`;
    case "remove_member":
      return `${change.member_id}: left`;
    case "set_rules_version":
      return `Rules version ${change.rules_version} took effect`;
    case "put_type": {
      const oldPercent = snapshot.types?.find(({ name }) => name === change.name)?.threshold_percent;
      return `${change.name}: threshold ${oldPercent ? `from ${oldPercent}% to` : "of"} ${change.threshold_percent}%`;
    }
    case "set_quotas":
      return `Each member's budget: ${formatInteger(change.budget_bytes)} bytes, refilled at ${formatInteger(change.refill_bytes_per_day)} a day`;
  }
}

/**
 * @param {Node} oldNode
 * @param {Node} newNode
 */
function describeNodeUpdate(oldNode, newNode) {
  const fields = /** @type {const} */ (["member_id", "weight", "region", "address"]);
  return [
    ...fields
      .filter((name) => oldNode[name] !== newNode[name])
      .map((name) => `${name.replace("_id", "")} from ${oldNode[name]} to ${newNode[name]}`),
    ...(NODE_KEY_FIELDS.some((name) => oldNode[name] !== newNode[name]) ? ["new keys"] : []),
  ].join(", ");
}

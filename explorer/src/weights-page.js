import { fetchEpoch, fetchStatus } from "./api.js";
import { createBar } from "./bars.js";
import {
  createAlert,
  createBadge,
  createElement,
  createFields,
  createHeading,
  createLink,
  createNote,
  createSection,
} from "./dom.js";
import { formatPercent } from "./format.js";
import { createFilteredTable, createTable } from "./table.js";
import { createLiveRegion } from "./view.js";

/** @import { EpochResponse, Status } from "./api.js" */
/** @import { Column } from "./table.js" */
/** @import { Node } from "../../verifier-js/src/formats.js" */
/** @typedef {{weight: number, totalWeight: number, maxWeight: number}} Share */

/** A status makes the node ask every peer. */
const POLL_INTERVAL_MS = 4000;

/** @type {Record<string, string>} */
const DESCRIPTION_BY_PHASE = {
  upgrading: "It casts no ballot until the ledger has upgraded to rules version 4.",
  fencing: "It casts no ballot until a final block holds the fence of its start.",
};

/** @type {Column<Share>[]} */
const SHARE_COLUMNS = [
  ["Weight", ({ weight }) => weight, "numeric"],
  ["Share", ({ weight, totalWeight }) => formatPercent(weight, totalWeight), "numeric"],
  ["", ({ weight, maxWeight }) => createBar({ share: weight }, maxWeight)],
];

/** @type {import("./main.js").Page} */
export function createWeightsPage(query, signal) {
  const nodeTable = createFilteredTable(
    /** @type {Column<Node & Share>[]} */ ([
      ["Node", (node) => node.node_id],
      ["Member", (node) => node.member_id],
      ["Region", (node) => node.region],
      ...SHARE_COLUMNS,
    ]),
    (node) => [node.node_id, node.member_id, node.region],
    query.get("node") ?? "",
  );
  const [memberTable, regionTable] = [createGroupTable("Member"), createGroupTable("Region")];

  // Neither the status nor a numbered epoch needs a quorum, so the page also works during a stall.
  async function render() {
    const status = query.has("epoch") ? undefined : await fetchStatus();
    const epoch = await fetchEpoch(status?.epoch ?? Number(query.get("epoch")));
    const { nodes, members } = epoch.snapshot;
    nodeTable.setRows(rankByWeight(nodes, epoch));
    memberTable.setRows(rankByWeight(groupNodes(nodes, "member_id"), epoch));
    regionTable.setRows(rankByWeight(groupNodes(nodes, "region"), epoch));
    const statistics = {
      Epoch: epoch.snapshot.epoch,
      Nodes: nodes.length,
      Members: members.length,
      "Total weight": epoch.total_weight,
      "Commit quorum": epoch.commit_quorum,
    };
    return [createFields(statistics, "statistics"), ...(status ? createStatusSections(status) : [])];
  }

  const sections = [
    createLiveRegion(signal, render, { intervalMs: POLL_INTERVAL_MS, isFinal: query.has("epoch") }).element,
    createSection("Nodes", nodeTable.element),
  ];
  return [
    createHeading(query.has("epoch") ? `Weights of epoch ${query.get("epoch")}` : "Weights"),
    ...(query.has("node") ? sections.reverse() : sections),
    createElement(
      "div",
      { className: "columns" },
      createSection("Members", memberTable.element),
      createSection("Regions", regionTable.element),
    ),
  ];
}

/**
 * @template {{weight: number}} T
 * @param {T[]} rows
 * @param {EpochResponse} epoch
 */
function rankByWeight(rows, epoch) {
  const ranked = rows.toSorted((a, b) => b.weight - a.weight);
  return ranked.map((row) => ({ ...row, totalWeight: epoch.total_weight, maxWeight: ranked[0].weight }));
}

/**
 * @param {Node[]} nodes
 * @param {"member_id" | "region"} field
 */
function groupNodes(nodes, field) {
  /** @type {Map<string, {name: string, nodeCount: number, weight: number}>} */
  const groupByName = new Map();
  for (const node of nodes) {
    const name = node[field];
    const { nodeCount, weight } = groupByName.get(name) ?? { nodeCount: 0, weight: 0 };
    groupByName.set(name, { name, nodeCount: nodeCount + 1, weight: weight + node.weight });
  }
  return [...groupByName.values()];
}

/** @param {"Member" | "Region"} title */
function createGroupTable(title) {
  return createFilteredTable(
    /** @type {Column<{name: string, nodeCount: number} & Share>[]} */ ([
      [title, ({ name }) => (title === "Member" ? createLink("search", { member_id: name }, name) : name)],
      ["Nodes", ({ nodeCount }) => nodeCount, "numeric"],
      ...SHARE_COLUMNS,
    ]),
    ({ name }) => [name],
  );
}

/** @param {Status} status */
function createStatusSections(status) {
  const { explanation, node_id, phase, upgrade, reachable_weight, total_weight, thresholds, missing_nodes } = status;
  if (status.mirror) {
    const alert = createAlert(status.mirror.is_current ? "reachable" : "missing", explanation);
    return [createSection("This is a mirror", alert, createNote("Ask a node for the weight that it reaches."))];
  }
  const isBlocked = upgrade !== undefined || thresholds.some((threshold) => threshold.missing_weight > 0);
  const thresholdTable = createTable(
    thresholds,
    [
      ["Threshold", ({ name }) => name],
      ["Required", ({ required_weight }) => required_weight, "numeric"],
      ["Missing", ({ missing_weight }) => missing_weight, "numeric"],
      [
        "Reachable",
        ({ missing_weight, required_weight }) =>
          createBar(
            { [missing_weight > 0 ? "missing" : "reachable"]: reachable_weight },
            total_weight,
            required_weight,
          ),
      ],
    ],
    ({ name }) => name,
  );
  const missingTable = createTable(
    missing_nodes,
    [
      ["Node", (node) => createBadge("missing", node.node_id)],
      ["Member", (node) => node.member_id],
      ["Region", (node) => node.region],
      ["Share", (node) => formatPercent(node.weight, total_weight), "numeric"],
    ],
    (node) => node.node_id,
  );
  return [
    createSection(
      `This node reaches ${formatPercent(reachable_weight, total_weight)} of the weight`,
      createAlert(isBlocked ? "missing" : "reachable", explanation),
      createNote(`The phase of ${node_id} is ${phase}. ${DESCRIPTION_BY_PHASE[phase] ?? ""}`),
      thresholdTable,
    ),
    upgrade &&
      createSection(
        "Upgrade to rules version 4",
        createBar({ missing: upgrade.consenting_weight }, total_weight, upgrade.required_weight),
        createFields({
          "Consenting weight": upgrade.consenting_weight,
          "Required weight": upgrade.required_weight,
          "Without consent": upgrade.missing_node_ids.join(", "),
        }),
      ),
    missing_nodes.length > 0 && createSection(`Missing nodes: ${missing_nodes.length}`, missingTable),
  ];
}

import { fetchEntries, fetchEpoch, fetchHead, fetchStatus, fetchTally } from "./api.js";
import { createBar } from "./bars.js";
import {
  createAlert,
  createBadge,
  createElement,
  createErrorAlert,
  createFields,
  createGroup,
  createHeading,
  createLink,
  createNote,
  createSection,
} from "./dom.js";
import { formatPercent } from "./format.js";
import { createFilteredTable, createTable } from "./table.js";

/** @import { EpochResponse, Status } from "./api.js" */
/** @import { Column } from "./table.js" */
/** @import { Node } from "../../verifier-js/src/formats.js" */

const SAMPLE_COUNT = 10;
const SAMPLED_ENTRY_COUNT = 10_000;

/** @type {import("./main.js").Page} */
export async function createWeightsPage(query) {
  const isCurrent = !query.has("epoch");
  const nodeFilter = query.get("node") ?? "";
  // The status needs no quorum, so it is shown even if the epoch cannot be read.
  const statusPromise = isCurrent ? fetchStatus() : undefined;
  const [epoch, status] = await Promise.all([
    fetchEpoch(isCurrent ? "current" : Number(query.get("epoch"))).catch(createErrorAlert),
    statusPromise,
  ]);
  const statusSection = status && createStatusSection(status);
  if (epoch instanceof HTMLElement) return [epoch, statusSection];

  const { nodes, members } = epoch.snapshot;
  const statistics = {
    Nodes: nodes.length,
    Members: members.length,
    "Total weight": epoch.total_weight,
    "Commit quorum": epoch.commit_quorum,
  };
  const nodeSection = createNodeSection(epoch, status, nodeFilter);
  const groupSections = createElement(
    "div",
    { className: "columns" },
    createGroupSection("Member", epoch, (node) => node.member_id),
    createGroupSection("Region", epoch, (node) => node.region),
  );
  return [
    createHeading("Weights in epoch ", epoch.snapshot.epoch),
    createFields(statistics, "statistics"),
    ...(nodeFilter ? [nodeSection, statusSection] : [statusSection, nodeSection]),
    groupSections,
  ];
}

/** @param {Status} status */
function createStatusSection({ explanation, reachable_weight, total_weight, thresholds }) {
  const isBlocked = thresholds.some((threshold) => threshold.missing_weight > 0);
  return createSection(
    `This node reaches ${formatPercent(reachable_weight, total_weight)} of the weight`,
    createAlert(isBlocked ? "missing" : "reachable", explanation),
    createTable(thresholds, [
      ["Threshold", ({ name }) => name],
      ["Required", ({ required_weight }) => required_weight, "numeric"],
      ["Missing", ({ missing_weight }) => missing_weight, "numeric"],
      [
        "Reachable weight against the threshold",
        ({ missing_weight, required_weight }) =>
          createBar(
            { [missing_weight > 0 ? "missing" : "reachable"]: reachable_weight },
            total_weight,
            required_weight,
          ),
      ],
    ]),
  );
}

/**
 * @param {{weight: number}[]} sortedRows heaviest first
 * @param {number} totalWeight
 * @returns {Column<{weight: number}>[]}
 */
function createWeightColumns(sortedRows, totalWeight) {
  return [
    ["Weight", ({ weight }) => weight, "numeric"],
    ["Share", ({ weight }) => formatPercent(weight, totalWeight), "numeric"],
    ["", ({ weight }) => createBar({ share: weight }, sortedRows[0].weight)],
  ];
}

/**
 * @param {"Member" | "Region"} title
 * @param {EpochResponse} epoch
 * @param {(node: Node) => string} getGroupName
 */
function createGroupSection(title, { snapshot, total_weight }, getGroupName) {
  /** @type {Map<string, {name: string, nodeCount: number, weight: number}>} */
  const groupByName = new Map();
  for (const node of snapshot.nodes) {
    const name = getGroupName(node);
    const { nodeCount, weight } = groupByName.get(name) ?? { nodeCount: 0, weight: 0 };
    groupByName.set(name, { name, nodeCount: nodeCount + 1, weight: weight + node.weight });
  }
  const groups = [...groupByName.values()].sort((a, b) => b.weight - a.weight);
  const table = createFilteredTable(
    groups,
    [
      [title, ({ name }) => (title === "Member" ? createLink("search", { member_id: name }, name) : name)],
      ["Nodes", ({ nodeCount }) => nodeCount, "numeric"],
      ...createWeightColumns(groups, total_weight),
    ],
    ({ name }) => [name],
  );
  return createSection(`${title}s`, table.element);
}

/**
 * @param {EpochResponse} epoch
 * @param {Status | undefined} status present for the current epoch
 * @param {string} filterText
 */
function createNodeSection({ snapshot, total_weight }, status, filterText) {
  const nodes = snapshot.nodes.toSorted((a, b) => b.weight - a.weight);
  const missingNodeIds = new Set(status?.missing_nodes.map((node) => node.node_id));
  /** @param {Node} node */
  const getReachability = (node) => (missingNodeIds.has(node.node_id) ? "missing" : "reachable");
  /** @type {Map<string, string>} */
  let participationByNodeId = new Map();
  /** @type {Column<Node>[]} */
  const columns = [
    ["Node", (node) => node.node_id],
    ["Member", (node) => node.member_id],
    ["Region", (node) => node.region],
    ...createWeightColumns(nodes, total_weight),
  ];
  if (status) {
    columns.push(
      ["Now", (node) => createBadge(getReachability(node))],
      ["Participation", (node) => participationByNodeId.get(node.node_id) ?? "–", "numeric"],
    );
  }
  const table = createFilteredTable(
    nodes,
    columns,
    (node) => [node.node_id, node.member_id, node.region, getReachability(node)],
    filterText,
  );
  const footer = createGroup();
  if (status) {
    footer.append(
      createNote("Participation counts the recorded ballots, late ones too, on a sample of recent decisions."),
    );
    sampleParticipation().then(
      (result) => {
        participationByNodeId = result;
        table.setRows(nodes);
      },
      (error) => footer.append(createErrorAlert(error)),
    );
  }
  return createSection("Nodes", table.element, footer);
}

/** Samples evenly spaced decisions, because neighbors in the ledger share one batch of ballots. */
async function sampleParticipation() {
  const { ledger_size } = await fetchHead();
  const stride = Math.max(1, Math.floor(Math.min(ledger_size, SAMPLED_ENTRY_COUNT) / SAMPLE_COUNT));
  /** @type {Map<string, boolean[]>} */
  const samplesByNodeId = new Map();
  for (let step = 1; step <= Math.min(SAMPLE_COUNT, ledger_size); step++) {
    const entry = (await fetchEntries({ from: ledger_size - step * stride, limit: 1 })).entries.at(0)?.entry;
    if (entry?.kind !== "decision") continue;
    for (const { node_id, choice, late_choice } of (await fetchTally(entry.proposal_id)).tally.votes) {
      const hasVoted = choice !== "blank" || (late_choice ?? "blank") !== "blank";
      samplesByNodeId.set(node_id, [...(samplesByNodeId.get(node_id) ?? []), hasVoted]);
    }
  }
  return new Map(
    [...samplesByNodeId].map(([nodeId, samples]) => [nodeId, `${samples.filter(Boolean).length} of ${samples.length}`]),
  );
}

import { fetchEntries, fetchKeys, fetchOpenProposals } from "./api.js";
import { createValueBlock, createValueSummary, listChanges } from "./changes.js";
import { createStepChart } from "./chart.js";
import { createControls, createElement, createFields, createHeading, createLink, createSection } from "./dom.js";
import { createPager } from "./form.js";
import { formatTime } from "./format.js";
import { createEntryLink, createOpenProposalTable } from "./listings.js";
import { createTable } from "./table.js";
import { createLiveRegion } from "./view.js";

const PAGE_SIZE = 50;
const MAX_CHART_COUNT = 4;

/** @type {import("./main.js").Page} */
export function createKeyPage(query, signal) {
  const [type, key] = [query.get("type") ?? "", query.get("key") ?? ""];
  const pager = createPager("key", query);

  async function render() {
    const [{ keys }, history, openList] = await Promise.all([
      fetchKeys({ type, prefix: key, limit: 1 }),
      fetchEntries({ type, key, outcome: "passed", before: pager.cursor, limit: PAGE_SIZE }),
      fetchOpenProposals({ type, key, limit: PAGE_SIZE }),
    ]);
    const { in_force, latest } = keys.find((item) => item.key === key) ?? {};
    const versions = history.entries.flatMap(({ entry, proposal }) => {
      const change = proposal && listChanges(proposal).find((item) => item.type === type && item.key === key);
      return change
        ? [{ entry, proposal, value: change.value, timeMs: proposal.effective_ms ?? entry.timestamp_ms }]
        : [];
    });
    const table = createTable(
      versions,
      [
        ["Index", ({ entry }) => createEntryLink(entry)],
        ["Value", ({ value }) => createValueSummary(value), "wrapped"],
        ["In force from", ({ timeMs }) => formatTime(timeMs)],
        ["Member", ({ proposal }) => proposal.member_id],
        ["Rationale", ({ proposal }) => proposal.rationale, "wrapped"],
      ],
      ({ entry }) => entry.index,
    );
    const fields = {
      Type: type,
      "Value in force": in_force ? createValueBlock(in_force.value) : "None",
      Version: in_force?.version,
      "Coming value": latest && createValueBlock(latest.value),
      "Coming from": latest?.effective_ms && formatTime(latest.effective_ms),
    };
    return [
      createSection("Now", createFields(fields)),
      openList.proposals.length > 0 && createSection("Open proposals", createOpenProposalTable(openList.proposals)),
      createSection(
        "History, newest first",
        createElement(
          "div",
          { className: "columns" },
          ...createCharts(versions, pager.cursor === undefined ? Date.now() : 0),
        ),
        table,
        pager.createControls(versions.length, history.next_index),
        createControls(createLink("search", { type, key }, "All proposals for this key, whatever their outcome")),
      ),
    ];
  }

  return [createHeading(key), createLiveRegion(signal, render).element];
}

/**
 * Charts a value that is a number, or each numeric field of an object.
 *
 * @param {{value: string, timeMs: number}[]} versions highest first
 * @param {number} minEndTimeMs
 */
function createCharts(versions, minEndTimeMs) {
  /** @type {Map<string, import("./chart.js").Point[]>} */
  const pointsByName = new Map();
  let earliestTimeMs = Infinity;
  for (const { value, timeMs } of versions) {
    // A version never comes into force if a higher one does so first.
    if (timeMs >= earliestTimeMs) continue;
    earliestTimeMs = timeMs;
    const parsed = JSON.parse(value);
    const fields = typeof parsed === "object" && parsed ? Object.entries(parsed) : [["Value", parsed]];
    for (const [name, number] of fields.filter(([, field]) => Number.isFinite(field))) {
      pointsByName.set(name, [{ timeMs, number }, ...(pointsByName.get(name) ?? [])]);
    }
  }
  return [...pointsByName]
    .filter(([, points]) => points.length > 1)
    .slice(0, MAX_CHART_COUNT)
    .map(([name, points]) => createStepChart(name, points, Math.max(minEndTimeMs, points[points.length - 1].timeMs)));
}

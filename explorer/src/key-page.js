import { fetchEpoch, fetchHistory, fetchKeys, fetchOpenProposals } from "./api.js";
import {
  createGovernanceNote,
  createScheduleList,
  createValueBlock,
  createValueSummary,
  getShownVersion,
  GOVERNANCE_TYPES,
} from "./changes.js";
import { createStepChart, readNumbers } from "./chart.js";
import {
  createBadge,
  createControls,
  createElement,
  createFields,
  createHeading,
  createLink,
  createNote,
  createProse,
  createSection,
} from "./dom.js";
import { createPager } from "./form.js";
import { formatTime } from "./format.js";
import { createOpenProposalTable } from "./listings.js";
import { createTable } from "./table.js";
import { createLiveRegion } from "./view.js";

/** @import { HistoryVersion } from "./api.js" */

const PAGE_SIZE = 50;
const MAX_CHART_COUNT = 4;

/** @type {import("./main.js").Page} */
export function createKeyPage(query, signal) {
  const [type, key] = [query.get("type") ?? "", query.get("key") ?? ""];
  const isGovernance = GOVERNANCE_TYPES.includes(type);
  const pager = createPager("key", query);

  async function render() {
    const [{ keys }, { versions, next_index }, openList] = await Promise.all([
      fetchKeys({ type, prefix: key, limit: 1 }),
      fetchHistory({ type, key, before: pager.cursor, limit: PAGE_SIZE }),
      fetchOpenProposals({ type, key, limit: PAGE_SIZE }),
    ]);
    const keyItem = keys.find((item) => item.key === key);
    const shown = keyItem && getShownVersion(keyItem);
    const table = createTable(
      versions,
      [
        ["Index", ({ proposal_id, ledger_index }) => createLink("proposal", { id: proposal_id }, ledger_index)],
        ["Value", ({ value }) => createValueSummary(value), "wrapped"],
        ["Status", ({ status }) => createBadge(isGovernance ? "passed" : status)],
        isGovernance ? ["Decided", ({ start_ms }) => formatTime(start_ms)] : ["In force", describePeriod, "wrapped"],
        ["Member", ({ member_id }) => member_id],
        ["Rationale", ({ rationale }) => createProse(rationale), "wrapped"],
      ],
      ({ ledger_index }) => ledger_index,
    );
    const fields = {
      Type: type,
      [isGovernance ? "Last decided" : "Value in force"]: shown ? createValueBlock(shown.value) : "None",
      Version: shown?.version,
      Scheduled: createScheduleList(keyItem?.schedule),
    };
    // A line would claim that a governance value held until the next one.
    const charts = isGovernance ? [] : createCharts(versions);
    const isPartial = pager.cursor !== undefined || next_index !== null;
    return [
      createSection(
        "Now",
        createFields(fields),
        isGovernance && createGovernanceNote({ type, key }, await fetchEpoch("current")),
      ),
      openList.proposals.length > 0 &&
        createSection(
          "Open proposals",
          createOpenProposalTable(openList.proposals),
          openList.next_cursor !== null &&
            createControls(createLink("open", { type, key_contains: key }, "Further open proposals")),
        ),
      createSection(
        "History, newest first",
        createElement("div", { className: "columns" }, ...charts),
        charts.length > 0 &&
          isPartial &&
          createNote(`The chart has only the ${versions.length} versions of this page.`),
        table,
        pager.createControls(versions.length, next_index),
        createControls(createLink("search", { type, key }, "All proposals for this key, whatever their outcome")),
      ),
    ];
  }

  return [createHeading(key), createLiveRegion(signal, render).element];
}

/** @param {HistoryVersion} version */
function describePeriod({ status, start_ms, end_ms }) {
  if (status === "cancelled") return `Never; it was set for ${formatTime(start_ms)}`;
  return `From ${formatTime(start_ms)}${end_ms === null ? "" : ` until ${formatTime(end_ms)}`}`;
}

/**
 * Charts a value that is a number, or each numeric field of an object.
 *
 * @param {HistoryVersion[]} versions highest first
 */
function createCharts(versions) {
  const periods = versions.filter(({ status }) => status !== "cancelled").reverse();
  const lastPeriod = periods.at(-1);
  if (!lastPeriod) return [];
  const endTimeMs = lastPeriod.end_ms ?? Math.max(Date.now(), lastPeriod.start_ms);
  const numbersByPeriod = periods.map(({ value }) => readNumbers(value));
  return [...new Set(numbersByPeriod.toReversed().flatMap((numbers) => [...numbers.keys()]))]
    .filter((name) => numbersByPeriod.filter((numbers) => numbers.has(name)).length > 1)
    .slice(0, MAX_CHART_COUNT)
    .map((name) => {
      const points = periods.map(({ start_ms }, index) => ({
        timeMs: start_ms,
        number: numbersByPeriod[index].get(name),
      }));
      return createStepChart(name, points, endTimeMs);
    });
}

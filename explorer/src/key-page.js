import { fetchEpoch, fetchHistory, fetchKeys, fetchOpenProposals } from "./api.js";
import {
  createChangeMatcher,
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
    const [{ versions, next_index }, openList] = await Promise.all([
      fetchHistory({ type, key, before: pager.cursor, limit: PAGE_SIZE }),
      fetchOpenProposals({ type, key, limit: PAGE_SIZE }),
    ]);
    const { shown, schedule } =
      (pager.cursor === undefined && deriveKeyState(versions, next_index === null, isGovernance)) ||
      (await fetchKeyState(type, key, versions));
    const openProposals = openList.proposals.filter(
      (open) => !versions.some(({ proposal_id }) => proposal_id === open.proposal_id),
    );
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
      Scheduled: createScheduleList(schedule),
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
      openProposals.length > 0 &&
        createSection(
          "Open proposals",
          createOpenProposalTable(openProposals, createChangeMatcher({ type, key })),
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

/**
 * Returns the value and the schedule at the time of `versions`, or undefined if they need a further page.
 *
 * @param {HistoryVersion[]} versions the first page of the history
 * @param {boolean} isLastPage
 * @param {boolean} isGovernance
 */
function deriveKeyState(versions, isLastPage, isGovernance) {
  const shown = versions.find(({ status }) => isGovernance || status === "in_force");
  if (!shown && !isLastPage) return undefined;
  const scheduledVersions = versions
    .filter(({ status }) => status === "scheduled")
    .map((version) => ({ ...version, effective_ms: version.start_ms }));
  return { shown, schedule: { versions: scheduledVersions.reverse(), is_complete: true } };
}

/**
 * Reads the value and the schedule. Fails if they outdate a status in `versions`; the next update reads both again.
 *
 * @param {string} type
 * @param {string} key
 * @param {HistoryVersion[]} versions a page of the history that was read earlier
 */
async function fetchKeyState(type, key, versions) {
  const item = (await fetchKeys({ type, prefix: key, limit: 1 })).keys.find((each) => each.key === key);
  const inForceVersion = item?.in_force?.version ?? 0;
  /** @param {HistoryVersion} row */
  const isOutdated = ({ status, version, start_ms }) =>
    status === "scheduled"
      ? version <= inForceVersion ||
        item?.schedule?.versions.some((later) => later.version > version && later.effective_ms <= start_ms)
      : status === "in_force" && version < inForceVersion;
  if (versions.some(isOutdated)) throw new Error("The key changed between two requests.");
  return { shown: item && getShownVersion(item), schedule: item?.schedule };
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

import { fetchEpoch, fetchOpenProposals } from "./api.js";
import {
  createChangeMatcher,
  createGovernanceNote,
  createProvedScheduleList,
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
  createErrorAlert,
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
import { createProofNote, readProved } from "./proved.js";
import { createTable } from "./table.js";
import { createLiveRegion } from "./view.js";

/** @import { HistoryVersion } from "../../verifier-js/src/reads/reader.js" */
/** @import { KeyState } from "../../verifier-js/src/values.js" */

const PAGE_SIZE = 50;
const MAX_CHART_COUNT = 4;

/** @type {import("./main.js").Page} */
export function createKeyPage(query, signal) {
  const [type, key] = [query.get("type") ?? "", query.get("key") ?? ""];
  const isGovernance = GOVERNANCE_TYPES.includes(type);
  const pager = createPager("key", query);

  async function render() {
    const [answer, openList] = await Promise.all([
      readProved("readStates", [{ type, key }]),
      fetchOpenProposals({ type, key, limit: PAGE_SIZE }),
    ]);
    const [state] = answer.states;
    // A node that has pruned the entries still proves the value in force.
    const history = await readHistoryPage(state, answer.time_ms, pager.cursor).catch(createErrorAlert);
    const versions = history instanceof HTMLElement ? [] : history.versions;
    const openProposals = openList.proposals.filter(
      (open) => !versions.some(({ proposal_id }) => proposal_id === open.proposal_id),
    );
    const shown = state && getShownVersion(state);
    const fields = {
      Type: type,
      [isGovernance ? "Last decided" : "Value in force"]: shown ? createValueBlock(shown.value ?? "") : "None",
      Version: shown?.version,
      Scheduled: state && createProvedScheduleList(state),
    };
    return [
      createSection(
        "Now",
        createProofNote(answer, state ? "this value and schedule" : "that no passed proposal has set this key"),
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
        ...(history instanceof HTMLElement
          ? [history]
          : [
              createProofNote(answer, "these versions, and that none between them is omitted"),
              ...createHistory(history),
            ]),
        createControls(createLink("search", { type, key }, "All proposals for this key, whatever their outcome")),
      ),
    ];
  }

  /** @param {Awaited<ReturnType<typeof readHistoryPage>>} history */
  function createHistory({ versions, next_version }) {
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
    // A line would claim that a governance value held until the next one.
    const charts = isGovernance ? [] : createCharts(versions);
    const isPartial = pager.cursor !== undefined || next_version !== null;
    return [
      createElement("div", { className: "columns" }, ...charts),
      charts.length > 0 && isPartial && createNote(`The chart has only the ${versions.length} versions of this page.`),
      table,
      pager.createControls(versions.length, next_version),
    ];
  }

  return [createHeading(key), createLiveRegion(signal, render).element];
}

/**
 * @param {KeyState | undefined} state
 * @param {number} timeMs that of the head of `state`
 * @param {string | number | undefined} cursor the last version of the previous page
 */
async function readHistoryPage(state, timeMs, cursor) {
  if (cursor !== undefined && !Number.isInteger(cursor)) throw new Error("This page's address is malformed.");
  if (!state) return { versions: [], next_version: null };
  return readProved("readVersions", state, timeMs, PAGE_SIZE, Number(cursor ?? Infinity));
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

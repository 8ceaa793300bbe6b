import { fetchEntries, fetchEpoch } from "./api.js";
import { createBar } from "./bars.js";
import { createControls, createElement, createHeading, createLink, createNote, createSection } from "./dom.js";
import { createQueryForm, PERIOD_FIELDS, readPeriod } from "./form.js";
import { formatInteger, formatPercent } from "./format.js";
import { createFilteredTable } from "./table.js";
import { createLiveRegion } from "./view.js";

/** @typedef {{memberId: string, yes: number, no: number, abstain: number, absent: number, dissent: number}} Counts */

const PAGE_SIZE = 250;
const POLL_INTERVAL_MS = 30_000;
/** @type {Record<string, "yes" | "no" | "abstain">} in the order that breaks a tie */
const COUNT_BY_CHOICE = { n: "no", a: "abstain", y: "yes" };
/** @type {Record<string, string>} */
const DISSENT_BY_OUTCOME = { passed: "n", superseded: "n", rejected: "y" };

/** @type {import("./main.js").Page} */
export function createMembersPage(query, signal) {
  let maxPageCount = 2;
  /** @param {Counts} counts */
  const getTotal = ({ yes, no, abstain, absent }) => yes + no + abstain + absent;
  const table = createFilteredTable(
    /** @type {import("./table.js").Column<Counts>[]} */ ([
      ["Member", ({ memberId }) => createLink("search", { member_id: memberId }, memberId)],
      ["Voted", (counts) => formatPercent(getTotal(counts) - counts.absent, getTotal(counts)), "numeric"],
      ["", (counts) => createBar({ yes: counts.yes, abstain: counts.abstain, no: counts.no }, getTotal(counts))],
      ["Yes", ({ yes }) => yes, "numeric"],
      ["No", ({ no }) => no, "numeric"],
      ["Abstain", ({ abstain }) => abstain, "numeric"],
      ["Not voted", ({ absent }) => absent, "numeric"],
      ["Dissent", ({ dissent }) => dissent, "numeric"],
    ]),
    ({ memberId }) => [memberId],
  );

  async function render() {
    const { counts, decisionCount, isComplete } = await countBallots(readPeriod(query), maxPageCount);
    table.setRows(
      counts.sort((a, b) => b.absent / getTotal(b) - a.absent / getTotal(a) || a.memberId.localeCompare(b.memberId)),
    );
    const moreButton = createElement("button", {}, "Count more");
    moreButton.onclick = () => {
      maxPageCount *= 4;
      region.refresh();
    };
    const scope = `${isComplete ? "all" : "the newest"} ${formatInteger(decisionCount)} decisions`;
    return [
      createControls(
        createNote(
          `A member's choice is the one with the most weight among its nodes, late ballots too. Over ${scope} of the period.`,
        ),
        !isComplete && moreButton,
      ),
    ];
  }

  const region = createLiveRegion(signal, render, { intervalMs: POLL_INTERVAL_MS });
  return [
    createHeading("Participation by member"),
    createQueryForm("members", query, PERIOD_FIELDS, region.refresh),
    createSection("Least participation first", region.element, table.element),
  ];
}

/**
 * Counts as `cirrane report` does.
 *
 * @param {import("./api.js").Parameters} period
 * @param {number} maxPageCount
 */
async function countBallots(period, maxPageCount) {
  /** @type {Map<string, Counts>} */
  const countsByMember = new Map();
  let decisionCount = 0;
  /** @type {number | null | undefined} */
  let before;
  for (let pageCount = 0; pageCount < maxPageCount && before !== null; pageCount++) {
    const page = await fetchEntries({ ...period, kind: "decision", ballots: "true", before, limit: PAGE_SIZE });
    for (const { entry, ballots } of page.entries) {
      const { nodes } = (await fetchEpoch("weight_epoch" in entry ? entry.weight_epoch : entry.epoch)).snapshot;
      /** @type {Map<string, Record<string, number>>} */
      const weightsByMember = new Map();
      nodes.forEach(({ member_id: memberId, weight }, index) => {
        const counted = ballots?.counted[index] ?? "-";
        const weights = weightsByMember.get(memberId) ?? { y: 0, n: 0, a: 0, "-": 0 };
        weights[counted === "-" ? (ballots?.late[index] ?? "-") : counted] += weight;
        weightsByMember.set(memberId, weights);
      });
      for (const [memberId, weights] of weightsByMember) {
        const counts = countsByMember.get(memberId) ?? { memberId, yes: 0, no: 0, abstain: 0, absent: 0, dissent: 0 };
        const choice = Object.keys(COUNT_BY_CHOICE).reduce((best, next) =>
          weights[next] > weights[best] ? next : best,
        );
        counts[weights[choice] > 0 ? COUNT_BY_CHOICE[choice] : "absent"]++;
        if (entry.kind === "decision" && weights[DISSENT_BY_OUTCOME[entry.outcome]] > 0) counts.dissent++;
        countsByMember.set(memberId, counts);
      }
      decisionCount++;
    }
    before = page.next_index;
  }
  return { counts: [...countsByMember.values()], decisionCount, isComplete: before === null };
}

import { fetchEntries, fetchEpoch } from "./api.js";
import { createBar } from "./bars.js";
import { createControls, createElement, createHeading, createLink, createNote, createSection } from "./dom.js";
import { createQueryForm, PERIOD_FIELDS, readPeriod } from "./form.js";
import { formatInteger, formatPercent } from "./format.js";
import { createFilteredTable } from "./table.js";
import { createLiveRegion } from "./view.js";

/** @typedef {{memberId: string, yes: number, no: number, abstain: number, absent: number}} Counts */

const PAGE_SIZE = 500;
const POLL_INTERVAL_MS = 30_000;
/** @type {Record<string, "yes" | "no" | "abstain" | "absent">} */
const COUNT_BY_CHOICE = { y: "yes", n: "no", a: "abstain", "-": "absent" };

/** @type {import("./main.js").Page} */
export function createMembersPage(query, signal) {
  let maxPageCount = 1;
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
        createNote(`One ballot per node and decision, late ones too, over ${scope} of the period.`),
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
      const { nodes } = (await fetchEpoch(entry.epoch)).snapshot;
      nodes.forEach(({ member_id: memberId }, index) => {
        const counts = countsByMember.get(memberId) ?? { memberId, yes: 0, no: 0, abstain: 0, absent: 0 };
        const counted = ballots?.counted[index] ?? "-";
        counts[COUNT_BY_CHOICE[counted === "-" ? (ballots?.late[index] ?? "-") : counted]]++;
        countsByMember.set(memberId, counts);
      });
      decisionCount++;
    }
    before = page.next_index;
  }
  return { counts: [...countsByMember.values()], decisionCount, isComplete: before === null };
}

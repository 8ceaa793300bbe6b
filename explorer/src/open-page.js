import { fetchTally, searchOpenProposals } from "./api.js";
import { createBar } from "./bars.js";
import { createChangeMatcher } from "./changes.js";
import { createElement, createGroup, createHeading, createSection } from "./dom.js";
import { createPager, createQueryForm } from "./form.js";
import { formatPercent } from "./format.js";
import { createOpenProposalTable } from "./listings.js";
import { createLiveRegion } from "./view.js";

/** @import { Tally } from "./api.js" */

const PAGE_SIZE = 10;
const NAMED_MEMBER_COUNT = 3;
/** Each row costs a tally, which holds every node's ballot. */
const POLL_INTERVAL_MS = 5000;

/** @type {import("./main.js").Page} */
export function createOpenPage(query, signal) {
  const fields = [
    { name: "key_contains", label: "Part of the key" },
    { name: "member_id", label: "Member" },
    { name: "type", label: "Type" },
  ];
  const filter = Object.fromEntries(fields.map(({ name }) => [name, query.get(name) ?? ""]));
  const pager = createPager("open", query);

  async function render() {
    const list = await searchOpenProposals({ ...filter, before: pager.cursor, limit: PAGE_SIZE });
    const rows = await Promise.all(
      list.proposals.map(async (item) => ({ ...item, ...(await fetchTally(item.proposal_id)) })),
    );
    const isFiltered = Object.values(filter).some(Boolean) || pager.cursor !== undefined;
    const emptyText =
      list.next_cursor !== null
        ? "No match yet. The next page searches further."
        : isFiltered
          ? "No open proposal matches."
          : undefined;
    const table = createOpenProposalTable(
      rows,
      createChangeMatcher({ type: filter.type, part: filter.key_contains }),
      [
        ["Votes", ({ tally }) => createProgress(tally)],
        ["Yet to vote", ({ tally }) => createAbsentList(tally), "wrapped"],
      ],
      emptyText,
    );
    return [createSection("Newest first", table, pager.createControls(rows.length, list.next_cursor))];
  }

  const region = createLiveRegion(signal, render, { intervalMs: POLL_INTERVAL_MS });
  return [createHeading("Open proposals"), createQueryForm("open", query, fields, region.refresh), region.element];
}

/** @param {Tally} tally */
function createProgress({ yes_weight, no_weight, abstain_weight, required_weight, total_weight }) {
  const blank = total_weight - yes_weight - no_weight - abstain_weight;
  return createGroup(
    `${formatPercent(yes_weight, total_weight)} yes`,
    createBar({ yes: yes_weight, blank, abstain: abstain_weight, no: no_weight }, total_weight, required_weight),
  );
}

/** @param {Tally} tally */
function createAbsentList({ votes, total_weight }) {
  /** @type {Map<string, number>} */
  const weightByMember = new Map();
  for (const { member_id, weight, choice } of votes) {
    if (choice === "blank") weightByMember.set(member_id, (weightByMember.get(member_id) ?? 0) + weight);
  }
  const names = [...weightByMember]
    .sort((a, b) => b[1] - a[1])
    .map(([memberId, weight]) => `${memberId} (${formatPercent(weight, total_weight)})`);
  const [named, others] = [names.slice(0, NAMED_MEMBER_COUNT).join(", "), names.slice(NAMED_MEMBER_COUNT)];
  if (others.length === 0) return named;
  return createElement(
    "details",
    {},
    createElement("summary", {}, `${named} and ${others.length} more`),
    others.join(", "),
  );
}

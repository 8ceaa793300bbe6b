import { fetchEntries, fetchEpoch, fetchOpenProposals, searchEntries, searchOpenProposals } from "./api.js";
import { createChangeMatcher, listChanges } from "./changes.js";
import { createControls, createHeading, createLink, createSection } from "./dom.js";
import { createPager, createQueryForm, PERIOD_FIELDS, readPeriod } from "./form.js";
import { foldText } from "./format.js";
import { createKeyTable } from "./keys-page.js";
import { createEntryTable, createOpenProposalTable } from "./listings.js";
import { readKeyPage } from "./proved.js";
import { createLiveRegion } from "./view.js";

const PAGE_SIZE = 50;
/** The node indexes only whole keys, so the page searches this many entries at a time for a part of one. */
const SCAN_SIZE = 250;
const SCAN_INTERVAL_MS = 10_000;
const LOOKUP_ROW_COUNT = 15;
const OUTCOMES = ["passed", "rejected", "expired", "withdrawn", "superseded"];

/** @type {import("./form.js").Field[]} */
const FILTER_FIELDS = [
  { name: "member_id", label: "Member" },
  { name: "type", label: "Type" },
  { name: "key", label: "Whole key" },
  {
    name: "outcome",
    label: "Outcome",
    options: { "": "any", ...Object.fromEntries(OUTCOMES.map((name) => [name, name])) },
  },
];

/** @type {import("./main.js").Page} */
export function createSearchPage(query, signal) {
  const filter = Object.fromEntries(FILTER_FIELDS.map(({ name }) => [name, query.get(name) ?? ""]));
  const pager = createPager("search", query);

  const part = query.get("part");
  const isMatchingChange = createChangeMatcher({ ...filter, part });

  async function render() {
    const { entries, next_index } = await searchEntries(
      { ...filter, ...readPeriod(query), before: pager.cursor, limit: part ? SCAN_SIZE : PAGE_SIZE },
      ({ proposal }) => !part || (proposal !== undefined && listChanges(proposal).some(isMatchingChange)),
    );
    const emptyText =
      next_index === null
        ? "No entry matches."
        : `No entry from index ${next_index} on matches. The next page searches further.`;
    return [
      createSection(
        "Results, newest first",
        await createEntryTable(entries, emptyText, isMatchingChange),
        pager.createControls(entries.length, next_index),
        filter.key &&
          createControls(createLink("lookup", { text: filter.key }, "Keys and open proposals that contain this text")),
      ),
    ];
  }

  const region = createLiveRegion(signal, render, part ? { intervalMs: SCAN_INTERVAL_MS } : {});
  return [
    createHeading("Search decisions"),
    createQueryForm(
      "search",
      query,
      [...FILTER_FIELDS, { name: "part", label: "Part of the key" }, ...PERIOD_FIELDS],
      region.refresh,
    ),
    region.element,
  ];
}

/**
 * Lists everything that the text of the header's search box can mean.
 *
 * @type {import("./main.js").Page}
 */
export function createLookupPage(query, signal) {
  const text = query.get("text") ?? "";
  const idPrefix = /^[0-9a-f]{8,64}$/i.test(text) && text.toLowerCase();
  const index = /^\d[\d,]{0,14}$/.test(text) && Number(text.replaceAll(",", ""));
  const isMatchingChange = createChangeMatcher({ part: text });

  async function render() {
    const [{ snapshot }, keyList, openList, openById, decidedById, atIndex, failedLists] = await Promise.all([
      fetchEpoch("current"),
      readKeyPage({ type: "", part: text, limit: LOOKUP_ROW_COUNT }),
      searchOpenProposals({ key_contains: text, limit: LOOKUP_ROW_COUNT }),
      idPrefix && fetchOpenProposals({ id_prefix: idPrefix }),
      idPrefix && fetchEntries({ id_prefix: idPrefix }),
      index !== false && fetchEntries({ from: index, before: index + 1 }),
      Promise.all(OUTCOMES.slice(1).map((outcome) => fetchEntries({ outcome, limit: SCAN_SIZE }))),
    ]);
    const entries = [decidedById, atIndex].flatMap((list) => (list ? list.entries : []));
    const proposals = [openById, openList].flatMap((list) => (list ? list.proposals : []));
    const failedEntries = failedLists
      .flatMap((list) => list.entries)
      .filter(({ proposal }) => proposal && listChanges(proposal).some(isMatchingChange))
      .sort((a, b) => b.entry.index - a.entry.index);
    const hasMoreFailed =
      failedEntries.length > LOOKUP_ROW_COUNT || failedLists.some((list) => list.next_index !== null);
    /** @param {string} id */
    const isMatch = (id) => foldText(id).includes(foldText(text));
    const links = [
      ...snapshot.members
        .filter(({ member_id }) => isMatch(member_id))
        .map(({ member_id }) => createLink("search", { member_id }, `Member ${member_id}`)),
      ...snapshot.nodes
        .filter(({ node_id }) => isMatch(node_id))
        .map(({ node_id }) => createLink("weights", { node: node_id }, `Node ${node_id}`)),
    ];
    return [
      entries.length > 0 && createSection("Entries", await createEntryTable(entries, "", isMatchingChange)),
      links.length > 0 && createSection("Members and nodes", createControls(...links)),
      (proposals.length > 0 || openList.next_cursor !== null) &&
        createSection(
          "Open proposals",
          proposals.length > 0 && createOpenProposalTable(proposals, isMatchingChange),
          openList.next_cursor !== null &&
            createControls(createLink("open", { key_contains: text }, "Search further open proposals")),
        ),
      createSection(
        "Keys",
        keyList.note,
        (keyList.keys.length > 0 || keyList.nextCursor === null) && (await createKeyTable(keyList.keys)),
        createControls(
          keyList.nextCursor !== null && createLink("keys", { part: text }, "Search further keys"),
          createLink("search", { key: text }, "Decisions on exactly this key"),
        ),
      ),
      (failedEntries.length > 0 || hasMoreFailed) &&
        createSection(
          "Proposals that did not pass",
          await createEntryTable(
            failedEntries.slice(0, LOOKUP_ROW_COUNT),
            "None of the newest ones matches.",
            isMatchingChange,
          ),
          hasMoreFailed && createControls(createLink("search", { part: text }, "Search further decisions")),
        ),
    ];
  }

  return [createHeading("Look up: ", text), createLiveRegion(signal, render, { intervalMs: SCAN_INTERVAL_MS }).element];
}

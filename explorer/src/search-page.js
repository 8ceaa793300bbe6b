import { fetchEntries, fetchEpoch, fetchOpenProposals } from "./api.js";
import { createControls, createElement, createHeading, createLink, createSection, getPageUrl } from "./dom.js";
import { createEntryTable, createOpenProposalTable } from "./listings.js";

const PAGE_SIZE = 50;
const OUTCOMES = ["open", "passed", "rejected", "expired", "withdrawn", "superseded"];
const TEXT_FIELDS = { member_id: "Member", type: "Type", key: "Key (exact)", from: "From index" };

/**
 * Redirects the text of the header's search box to the page that fits it.
 *
 * @type {import("./main.js").Page}
 */
export async function createLookupPage(query, signal) {
  const url = await findPageUrl(query.get("text") ?? "");
  if (!signal.aborted) location.replace(url);
  return [];
}

/** @param {string} text */
async function findPageUrl(text) {
  if (/^[0-9a-f]{64}$/i.test(text)) return getPageUrl("proposal", { id: text.toLowerCase() });
  if (/^\d[\d,]*$/.test(text)) return getPageUrl("search", { from: text.replaceAll(",", "") });
  const { members, nodes } = (await fetchEpoch("current")).snapshot;
  if (members.some((member) => member.member_id === text)) return getPageUrl("search", { member_id: text });
  if (nodes.some((node) => node.node_id === text)) return getPageUrl("weights", { node: text });
  return getPageUrl("search", { key: text });
}

/** @type {import("./main.js").Page} */
export async function createSearchPage(query) {
  const parameters = Object.fromEntries(
    [...Object.keys(TEXT_FIELDS), "outcome"].map((name) => [name, query.get(name) ?? ""]),
  );
  const { table, nextPosition } = await fetchResults(parameters);
  const nextLink = nextPosition !== null && createLink("search", { ...parameters, from: nextPosition }, "Next page");
  return [
    createHeading("Search"),
    createSection("Filter", createForm(parameters)),
    createSection("Results, oldest first", table, createControls(nextLink)),
  ];
}

/** @param {Record<string, string>} parameters */
async function fetchResults({ outcome, ...filter }) {
  if (outcome === "open") {
    const list = await fetchOpenProposals({ ...filter, limit: PAGE_SIZE });
    return { table: createOpenProposalTable(list), nextPosition: list.next_cursor };
  }
  const { entries, next_index } = await fetchEntries({ ...filter, outcome, limit: PAGE_SIZE });
  const emptyText =
    next_index === null
      ? "No entry matches."
      : `No entry before index ${next_index} matches. The next page searches further.`;
  return { table: createEntryTable(entries, emptyText), nextPosition: next_index };
}

/** @param {Record<string, string>} parameters */
function createForm(parameters) {
  const inputs = Object.keys(TEXT_FIELDS).map((name) =>
    name === "from"
      ? createElement("input", { name, type: "number", min: "0", placeholder: parameters[name] })
      : createElement("input", { name, value: parameters[name] }),
  );
  const options = ["", ...OUTCOMES].map((value) =>
    createElement("option", { value, selected: value === parameters.outcome }, value || "any decided"),
  );
  const select = createElement("select", { name: "outcome" }, ...options);
  const form = createElement(
    "form",
    { className: "controls" },
    ...Object.values(TEXT_FIELDS).map((label, index) => createElement("label", {}, label, inputs[index])),
    createElement("label", {}, "Outcome", select),
    createElement("button", {}, "Search"),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    location.hash = getPageUrl(
      "search",
      Object.fromEntries([...inputs, select].map(({ name, value }) => [name, value])),
    );
  };
  return form;
}

import { createControls, createElement, createLink, getPageUrl } from "./dom.js";

/**
 * @typedef {object} Field
 * @property {string} name of the page's parameter
 * @property {string} label
 * @property {"date" | "number"} [type]
 * @property {Record<string, string>} [options] the text of each value
 */

/**
 * A form whose fields are the page's parameters.
 *
 * @param {string} pageName
 * @param {URLSearchParams} query
 * @param {Field[]} fields
 * @param {() => void} refresh called if the parameters are unchanged
 */
export function createQueryForm(pageName, query, fields, refresh) {
  const inputs = fields.map(({ name, type, options }) => {
    const value = query.get(name) ?? "";
    if (!options)
      return createElement("input", { name, value, type: type ?? "text", min: type === "number" ? "0" : "" });
    const items = Object.entries(options).map(([optionValue, text]) =>
      createElement("option", { value: optionValue, selected: optionValue === value }, text),
    );
    return createElement("select", { name }, ...items);
  });
  const labels = fields.map(({ label }, index) => createElement("label", {}, label, inputs[index]));
  const form = createElement("form", { className: "controls" }, ...labels, createElement("button", {}, "Search"));
  form.onsubmit = (event) => {
    event.preventDefault();
    const url = getPageUrl(pageName, Object.fromEntries(inputs.map(({ name, value }) => [name, value.trim()])));
    if (url === location.hash) refresh();
    else location.hash = url;
  };
  return form;
}

/** @type {Field[]} */
export const PERIOD_FIELDS = [
  { name: "since", label: "From date (UTC)", type: "date" },
  { name: "until", label: "Through date (UTC)", type: "date" },
];

/** @param {URLSearchParams} query */
export function readPeriod(query) {
  const [since, until] = [query.get("since"), query.get("until")];
  const dayMs = 86_400_000;
  return { since_ms: since ? Date.parse(since) : "", until_ms: until ? Date.parse(until) + dayMs : "" };
}

/**
 * The URL holds the cursor of each page so far, so that every page has a link to the previous one.
 *
 * @param {string} pageName
 * @param {URLSearchParams} query
 */
export function createPager(pageName, query) {
  /** @type {(string | number)[]} */
  const cursors = JSON.parse(query.get("pages") ?? "[]");
  /** @type {(pages: (string | number)[], text: string) => HTMLElement} */
  const createPageLink = (pages, text) => {
    const link = createLink(
      pageName,
      { ...Object.fromEntries(query), pages: pages.length > 0 ? JSON.stringify(pages) : "" },
      text,
    );
    link.dataset.key = text;
    return link;
  };
  return {
    cursor: cursors.at(-1),
    /** @type {(rowCount: number, nextCursor: string | number | null) => HTMLElement} */
    createControls: (rowCount, nextCursor) =>
      createControls(
        createElement(
          "span",
          { className: "note" },
          `Page ${cursors.length + 1}: ${rowCount} shown, ${nextCursor === null ? "and no more" : "and more may follow"}`,
        ),
        cursors.length > 0 && createPageLink(cursors.slice(0, -1), "Previous page"),
        nextCursor !== null && createPageLink([...cursors, nextCursor], "Next page"),
      ),
  };
}

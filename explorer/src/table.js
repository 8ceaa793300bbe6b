import { createControls, createElement, createGroup, createNote } from "./dom.js";
import { foldText } from "./format.js";
import { createRegion } from "./view.js";

/** @import { Content } from "./dom.js" */
/**
 * @template T
 * @typedef {[title: string, getContent: (row: T) => Content, className?: "numeric" | "wrapped"]} Column
 */

const COLLAPSED_ROW_COUNT = 15;

/**
 * On a narrow screen each row becomes a list of labelled cells.
 *
 * @template T
 * @param {T[]} rows
 * @param {Column<T>[]} columns
 * @param {(row: T) => string | number} getKey identifies a row across updates
 * @param {string} emptyText
 */
export function createTable(rows, columns, getKey, emptyText = "None.") {
  if (rows.length === 0) return createNote(emptyText);
  const titles = columns.map(([title, , className = ""]) => createElement("th", { className }, title));
  const bodyRows = rows.map((row) => {
    const cells = columns.map(([title, getContent, className = ""]) => {
      const cell = createElement("td", { className }, getContent(row));
      cell.dataset.label = title;
      return cell;
    });
    const element = createElement("tr", {}, ...cells);
    element.dataset.key = String(getKey(row));
    return element;
  });
  const head = createElement("thead", {}, createElement("tr", {}, ...titles));
  return createElement(
    "div",
    { className: "scroll" },
    createElement("table", {}, head, createElement("tbody", {}, ...bodyRows)),
  );
}

/**
 * A table that shows its first rows, with a filter and a button for the rest. Both keep their state across setRows.
 *
 * @template T
 * @param {Column<T>[]} columns
 * @param {(row: T) => string[]} getKeywords the first identifies the row
 * @param {string} filterText
 */
export function createFilteredTable(columns, getKeywords, filterText = "") {
  const filter = createElement("input", {
    type: "search",
    placeholder: "Filter",
    ariaLabel: "Filter",
    value: filterText,
  });
  const expandButton = createElement("button", {});
  const region = createRegion();
  /** @type {T[]} */
  let rows = [];
  let maxRowCount = COLLAPSED_ROW_COUNT;

  function renderRows() {
    const searchText = foldText(filter.value.trim());
    // An exact match wins, so that the choice "no" does not select every "node-…".
    const exactRows = rows.filter((row) => getKeywords(row).some((keyword) => foldText(keyword) === searchText));
    const matchingRows =
      exactRows.length > 0
        ? exactRows
        : rows.filter((row) => foldText(getKeywords(row).join(" ")).includes(searchText));
    const emptyText = rows.length > 0 ? "No row matches." : "";
    region.update(createTable(matchingRows.slice(0, maxRowCount), columns, (row) => getKeywords(row)[0], emptyText));
    filter.hidden = rows.length <= COLLAPSED_ROW_COUNT && filter.value === "" && document.activeElement !== filter;
    expandButton.hidden = matchingRows.length <= maxRowCount;
    expandButton.textContent = `Show all ${matchingRows.length}`;
  }

  filter.oninput = renderRows;
  expandButton.onclick = () => {
    maxRowCount = Infinity;
    renderRows();
  };
  renderRows();
  return {
    element: createGroup(createControls(filter, expandButton), region.element),
    /** @param {T[]} newRows */
    setRows(newRows) {
      rows = newRows;
      renderRows();
    },
  };
}

// A page's content arrives after the navigation, when the browser has given up on restoring the scroll position.
import { CONTENT_EVENT } from "./view.js";

/** @typedef {{scrollY: number, focusSelector?: string}} Position */

const MAX_POSITION_COUNT = 200;

/** @type {Map<number, Position>} by the ID of a history entry */
const positionsById = new Map();
/** @type {number | undefined} */
let currentId;

history.scrollRestoration = "manual";

/**
 * Saves the position of the page that is left. Once the next page has content, it gets its own earlier position, or after a
 * pager's link the focus on that link.
 *
 * @param {HTMLElement} main still holds the page that is left
 * @param {AbortSignal} signal aborts when the next page is left
 */
export function switchPosition(main, signal) {
  const link = /** @type {HTMLElement | null} */ (main.querySelector("a:focus"));
  const pagerKey = link?.dataset.key;
  const rowKey = link?.closest("tr")?.dataset.key;
  const rowSelector = rowKey === undefined ? "" : `tr[data-key="${CSS.escape(rowKey)}"] `;
  if (currentId !== undefined) {
    const focusSelector = link ? `${rowSelector}a[href="${CSS.escape(link.getAttribute("href") ?? "")}"]` : undefined;
    positionsById.set(currentId, { scrollY, focusSelector });
    if (positionsById.size > MAX_POSITION_COUNT) positionsById.delete([...positionsById.keys()][0]);
  }
  if (!history.state) history.replaceState({ id: performance.timeOrigin + performance.now() }, "");
  currentId = history.state.id;
  const saved = positionsById.get(history.state.id);
  if (!saved && !pagerKey) return scrollTo(0, 0);

  function restorePosition() {
    // The last page has no link to a next one, and the first none to a previous one.
    const selectors = saved ? [saved.focusSelector] : [`a[data-key="${pagerKey}"]`, "a[data-key]"];
    const target = selectors.map((selector) => selector && main.querySelector(selector)).find(Boolean);
    if (target instanceof HTMLElement) target.focus({ preventScroll: Boolean(saved) });
    if (saved) scrollTo(0, saved.scrollY);
  }

  addEventListener(CONTENT_EVENT, restorePosition, { once: true, signal });
}

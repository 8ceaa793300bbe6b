import { createAlert, createElement, createGroup, createNote } from "./dom.js";
import { formatTime } from "./format.js";
import { fetchRecentHeadTime } from "./freshness.js";

/** @import { Content } from "./dom.js" */

export const POLL_INTERVAL_MS = 2000;
/** The window's event for the first content of a live region. */
export const CONTENT_EVENT = "pagecontent";

/**
 * Makes the children of `current` equal to those of `next`. It keeps each node that stays, and with it the focus, the
 * selection and the scroll position. Nodes correspond by their data-key, or else by their order.
 *
 * @param {Element} current
 * @param {Element} next
 */
function patchChildren(current, next) {
  /** @param {Node} node */
  const getKey = (node) => `${node.nodeName} ${node instanceof HTMLElement ? (node.dataset.key ?? "") : ""}`;
  /** @type {Map<string, ChildNode[]>} */
  const unusedByKey = new Map();
  for (const node of current.childNodes)
    unusedByKey.set(getKey(node), [...(unusedByKey.get(getKey(node)) ?? []), node]);
  const nodes = [...next.childNodes].map((node) => {
    const kept = unusedByKey.get(getKey(node))?.shift();
    if (!kept) return node;
    if (kept instanceof Element && node instanceof Element) patchElement(kept, node);
    else if (kept.nodeValue !== node.nodeValue) kept.nodeValue = node.nodeValue;
    return kept;
  });
  for (const node of [...unusedByKey.values()].flat()) node.remove();
  nodes.forEach(
    (node, index) =>
      current.childNodes[index] === node || current.insertBefore(node, current.childNodes[index] ?? null),
  );
}

/**
 * @param {Element} current
 * @param {Element} next
 */
function patchElement(current, next) {
  for (const name of new Set([...current.getAttributeNames(), ...next.getAttributeNames()])) {
    const value = next.getAttribute(name);
    // The user opens and closes details. The content security policy refuses a style attribute.
    if (name === "open" || name === "style" || value === current.getAttribute(name)) continue;
    if (value === null) current.removeAttribute(name);
    else current.setAttribute(name, value);
  }
  if (current instanceof HTMLElement && next instanceof HTMLElement) {
    if (current.style.cssText !== next.style.cssText) current.style.cssText = next.style.cssText;
    current.onclick = next.onclick;
  }
  patchChildren(current, next);
}

/** @param {unknown} error */
const toError = (error) => (error instanceof Error ? error : new Error(String(error)));

/** A part of a page whose content is updated in place. */
export function createRegion() {
  const element = createGroup();
  /** @param {Content[]} children */
  const update = (...children) => patchChildren(element, createGroup(...children));
  return { element, update };
}

/**
 * A region that calls `render` now and then periodically, and says whether its content is current.
 *
 * @param {AbortSignal} signal ends the updates
 * @param {() => Promise<Content[]>} render
 * @param {{intervalMs?: number, isPaused?: () => boolean, isFinal?: boolean}} options final content is loaded once
 */
export function createLiveRegion(
  signal,
  render,
  { intervalMs = POLL_INTERVAL_MS, isPaused = () => false, isFinal = false } = {},
) {
  const [freshness, content] = [createRegion(), createRegion()];
  /** @type {number | undefined} */
  let updateTimeMs;
  let timer = 0;
  let runCount = 0;

  /** @param {string} cause */
  const describeStaleness = (cause) =>
    updateTimeMs === undefined
      ? cause
      : `Not current: this is what ${location.host} reported at ${formatTime(updateTimeMs)}. ${cause}`;

  /** @param {Error} error */
  function showHeadError({ message }) {
    const text = `Not current: what is reported by ${location.host} can lack later decisions. ${message}`;
    freshness.update(createAlert("invalid", text));
  }

  async function refresh() {
    clearTimeout(timer);
    const runNumber = ++runCount;
    if (signal.aborted) return;
    if (isPaused()) freshness.update(createAlert("open", describeStaleness("Updates are paused.")));
    else if (!document.hidden || updateTimeMs === undefined) {
      const startTimeMs = Date.now();
      const headTimeMs = isFinal ? 0 : await fetchRecentHeadTime().catch(toError);
      if (runNumber !== runCount || signal.aborted) return;
      // A failing render can take as long again.
      if (headTimeMs instanceof Error && updateTimeMs !== undefined) showHeadError(headTimeMs);
      const result = await render().catch(toError);
      if (runNumber !== runCount || signal.aborted) return;
      if (result instanceof Error) freshness.update(createAlert("invalid", describeStaleness(result.message)));
      else if (!isPaused()) {
        const isFirst = updateTimeMs === undefined;
        updateTimeMs = startTimeMs;
        content.update(...result);
        if (isFirst) queueMicrotask(() => dispatchEvent(new Event(CONTENT_EVENT)));
        const source = `Only reported by ${location.host}, unless marked as proved.`;
        if (headTimeMs instanceof Error) showHeadError(headTimeMs);
        else {
          const ageSeconds = Math.max(0, Math.round((updateTimeMs - headTimeMs) / 1000));
          const update = ` Updated ${formatTime(updateTimeMs)}, at a head at most ${ageSeconds} s old.`;
          freshness.update(createElement("p", { className: "note freshness" }, source + (isFinal ? "" : update)));
        }
        if (isFinal) return;
      }
    }
    timer = window.setTimeout(refresh, intervalMs);
  }

  document.addEventListener("visibilitychange", () => document.hidden || refresh(), { signal });
  freshness.update(createNote("Loading…"));
  refresh();
  return { element: createElement("div", { className: "live-region" }, freshness.element, content.element), refresh };
}

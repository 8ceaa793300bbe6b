import { createElement } from "./dom.js";
import { formatTime } from "./format.js";

/** @typedef {{timeMs: number, number?: number}} Point without a number, the line has a gap */

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

/**
 * Draws a value that holds from each point until the next one, and after the last one until `endTimeMs`.
 *
 * @param {string} title
 * @param {Point[]} points in the order of time
 * @param {number} endTimeMs
 */
export function createStepChart(title, points, endTimeMs) {
  const numbers = points.flatMap(({ number }) => number ?? []);
  const [min, max] = [Math.min(...numbers), Math.max(...numbers)];
  const startTimeMs = points[0].timeMs;
  /** @type {(value: number, low: number, high: number) => number} */
  const scale = (value, low, high) => (high > low ? (100 * (value / 2 - low / 2)) / (high / 2 - low / 2) : 50);
  const commands = points.map(({ timeMs, number }, index) => {
    const x = 0.97 * scale(timeMs, startTimeMs, endTimeMs);
    const continuesLine = points[index - 1]?.number !== undefined;
    if (number === undefined) return continuesLine ? `H${x}` : "";
    const y = 100 - scale(number, min, max);
    return `${continuesLine ? `H${x} V${y}` : `M${x} ${y}`}${index === points.length - 1 ? " H100" : ""}`;
  });
  const path = document.createElementNS(SVG_NAMESPACE, "path");
  path.setAttribute("d", commands.join(" ").trim());
  const svg = document.createElementNS(SVG_NAMESPACE, "svg");
  svg.setAttribute("viewBox", "0 0 100 100");
  svg.setAttribute("preserveAspectRatio", "none");
  svg.append(path);
  /** @type {(className: string, ...texts: string[]) => HTMLElement} */
  const createAxis = (className, ...texts) =>
    createElement("div", { className }, ...texts.map((text) => createElement("span", {}, text)));
  return createElement(
    "figure",
    { className: "chart", role: "img", ariaLabel: `A chart of values from ${min} to ${max}` },
    createElement("figcaption", {}, title),
    createAxis("vertical", String(max), String(min)),
    svg,
    createAxis("horizontal", formatTime(startTimeMs), formatTime(endTimeMs)),
  );
}

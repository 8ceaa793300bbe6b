import { createElement } from "./dom.js";
import { formatTime } from "./format.js";

/** @typedef {{timeMs: number, number?: string}} Point `number` is JSON text; without it, the line has a gap */

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
/** The limits on the digits and the exponent bound the size of a label and the cost of exact arithmetic. */
const NUMBER = /^(-?\d{1,40})(?:\.(\d{1,40}))?(?:[eE]([+-]?\d{1,3}))?$/;
const DECIMAL_PLACE_COUNT = 40 + 999;
const STRING_OR_NUMBER = /"(?:[^"\\]|\\.)*"|(-?\d[\d.eE+-]*)/gs;

/**
 * Returns the text of a value that is a number, or of each numeric field of an object. A double would round it.
 *
 * @param {string} value JSON text
 * @returns {Map<string, string>}
 */
export function readNumbers(value) {
  /** @type {(parsed: any) => Map<string, any>} */
  const mapFields = (parsed) =>
    new Map(typeof parsed === "object" && parsed ? Object.entries(parsed) : [["Value", parsed]]);
  const fields = mapFields(JSON.parse(value));
  const texts = mapFields(
    JSON.parse(value.replace(STRING_OR_NUMBER, (token, number) => (number ? `"${number}"` : token))),
  );
  return new Map([...texts].filter(([name, text]) => typeof fields.get(name) === "number" && NUMBER.test(text)));
}

/** @param {string} number a result of {@link readNumbers} */
function toFixedPoint(number) {
  const [, integer, fraction = "", exponent = "0"] = NUMBER.exec(number) ?? [];
  return BigInt(integer + fraction) * 10n ** BigInt(DECIMAL_PLACE_COUNT + Number(exponent) - fraction.length);
}

/**
 * Draws a value that holds from each point until the next one, and after the last one until `endTimeMs`.
 *
 * @param {string} title
 * @param {Point[]} points in the order of time
 * @param {number} endTimeMs
 */
export function createStepChart(title, points, endTimeMs) {
  const numbers = points
    .flatMap(({ number }) => number ?? [])
    .sort((a, b) => Number(toFixedPoint(a) - toFixedPoint(b)));
  const [min, max] = [numbers[0], numbers[numbers.length - 1]];
  const startTimeMs = points[0].timeMs;
  /** @type {(value: bigint, low: bigint, high: bigint) => number} */
  const scale = (value, low, high) => (high > low ? Number((100_000_000n * (value - low)) / (high - low)) / 1e6 : 50);
  const commands = points.map(({ timeMs, number }, index) => {
    const x = 0.97 * scale(BigInt(timeMs), BigInt(startTimeMs), BigInt(endTimeMs));
    const continuesLine = points[index - 1]?.number !== undefined;
    if (number === undefined) return continuesLine ? `H${x}` : "";
    const y = 100 - scale(toFixedPoint(number), toFixedPoint(min), toFixedPoint(max));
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
    createAxis("vertical", max, min),
    svg,
    createAxis("horizontal", formatTime(startTimeMs), formatTime(endTimeMs)),
  );
}

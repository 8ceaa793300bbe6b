import { createBadge, createControls, createElement } from "./dom.js";
import { formatInteger, formatPercent } from "./format.js";

/**
 * @param {Record<string, number>} weightByStatus drawn from the left, in the status's color
 * @param {number} totalWeight
 * @param {number} [thresholdWeight]
 * @param {string} [thresholdLabel]
 */
export function createBar(weightByStatus, totalWeight, thresholdWeight, thresholdLabel) {
  const bar = createElement("div", { className: "bar", ariaHidden: "true" });
  for (const [status, weight] of Object.entries(weightByStatus)) {
    const segment = bar.appendChild(createElement("div", { className: `segment ${status}` }));
    segment.style.width = `${(100 * weight) / totalWeight}%`;
  }
  if (thresholdWeight !== undefined) {
    const marker = bar.appendChild(
      createElement("div", { className: "threshold" }, createElement("span", {}, thresholdLabel)),
    );
    marker.style.left = `${(100 * thresholdWeight) / totalWeight}%`;
  }
  return bar;
}

/**
 * Yes grows from the left, and no and abstain from the right. The side that crosses the threshold decides.
 *
 * @param {import("./api.js").Weights} weights
 * @param {number} thresholdPercent
 */
export function createTallyChart(
  { yes_weight, no_weight, abstain_weight, required_weight, total_weight },
  thresholdPercent,
) {
  const blankWeight = total_weight - yes_weight - no_weight - abstain_weight;
  const weightByChoice = { yes: yes_weight, blank: blankWeight, abstain: abstain_weight, no: no_weight };
  const legend = Object.entries(weightByChoice).map(([choice, weight]) =>
    createBadge(
      choice,
      `${choice === "blank" ? "not counted" : choice} ${formatInteger(weight)} (${formatPercent(weight, total_weight)})`,
    ),
  );
  const thresholdLabel = `${thresholdPercent}%: ${formatInteger(required_weight)} of ${formatInteger(total_weight)} to pass`;
  return createElement(
    "div",
    { className: "tally" },
    createBar(weightByChoice, total_weight, required_weight, thresholdLabel),
    createControls(...legend),
  );
}

const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

/** @param {number} value */
export function formatInteger(value) {
  return integerFormat.format(value);
}

/**
 * @param {number} part
 * @param {number} total
 */
export function formatPercent(part, total) {
  return `${((100 * part) / total).toFixed(2)}%`;
}

/** @param {number} timestampMs */
export function formatTime(timestampMs) {
  return `${new Date(timestampMs).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

/**
 * Removes the differences of letter case, accents and Unicode composition, as the node's SearchText does.
 *
 * @param {string} text
 */
export function foldText(text) {
  return text
    .normalize("NFD")
    .replace(/\p{Mn}/gu, "")
    .toUpperCase();
}

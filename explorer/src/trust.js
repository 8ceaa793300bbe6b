// What the user trusts. It never comes from the node or from a link.

/**
 * @typedef {object} Trust
 * @property {string} ledgerId empty if the user has entered none
 * @property {number} maxAgeSeconds
 * @property {{name: string, bytes: string}} [head] a trusted head's file, with one character per byte
 * @property {{name: string, bytes: string}} [snapshot] that head's snapshot
 */

/** A proxy can serve several ledgers under one origin. */
const STORAGE_KEY = `trust ${location.pathname}`;

/** @returns {Trust} */
export function loadTrust() {
  return { ledgerId: "", maxAgeSeconds: 30, ...JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "{}") };
}

/** @param {Trust} trust */
export function saveTrust(trust) {
  localStorage.setItem(STORAGE_KEY, JSON.stringify(trust));
}

/** @param {string} text as the user typed it */
export function normalizeHash(text) {
  return text.replace(/\s/g, "").toLowerCase();
}

/** @param {string} ledgerId */
export function findHashProblem(ledgerId) {
  if (ledgerId === "") return "Enter the genesis hash: 64 hex digits.";
  if (/[^0-9a-f]/.test(ledgerId)) return "The genesis hash may hold only the digits 0 to 9 and the letters a to f.";
  return ledgerId.length === 64 ? undefined : `The genesis hash has ${ledgerId.length} digits, and needs 64.`;
}

/**
 * Escapes control and format characters, so that a proposer's text cannot imitate a line or reorder its neighbors.
 *
 * @param {unknown} value
 */
export function escapeText(value) {
  return String(value).replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (text) => `\\u{${text.codePointAt(0)?.toString(16)}}`);
}

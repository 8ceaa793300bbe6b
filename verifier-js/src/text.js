/**
 * Escapes control, format and invisible characters, so that a proposer's text cannot imitate a line or reorder its neighbors.
 *
 * @param {unknown} value
 */
export function escapeText(value) {
  return String(value).replace(
    /(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}\u2800]/gu,
    (text) => `\\u{${text.codePointAt(0)?.toString(16)}}`,
  );
}

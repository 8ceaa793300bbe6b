const INVISIBLE_CHARACTER = /(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}\u2800]/gu;

/**
 * Escapes control, format and invisible characters, so that a proposer's text cannot imitate a line or reorder its neighbors.
 *
 * @param {unknown} value
 */
export function escapeText(value) {
  return String(value).replace(INVISIBLE_CHARACTER, (text) => `\\u{${text.codePointAt(0)?.toString(16)}}`);
}

/**
 * Returns indented JSON text in which the characters that {@link escapeText} escapes are JSON escapes.
 *
 * @param {unknown} value
 */
export function formatJson(value) {
  return JSON.stringify(value, null, 2).replace(INVISIBLE_CHARACTER, (text) =>
    text === "\n" ? text : text.replace(/./gs, (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`),
  );
}

/** A well-formed emoji, a no-break or ideographic space, or a joiner between two letters of a script that is written with joiners. */
const PROSE_SEQUENCE = new RegExp(
  "(\\p{RGI_Emoji}|[\\u00a0\\u202f\\u3000]|(?<=[[\\p{L}\\p{M}]--[\\0-\\u05ff]])[\\u200c\\u200d](?=[\\p{L}--[\\0-\\u05ff]]))",
  "v",
);

/**
 * Like {@link escapeText}, but keeps the invisible characters of ordinary writing. They cannot reorder text. Two texts can
 * then look the same, so this is not for keys.
 *
 * @param {string} line
 */
export function escapeProse(line) {
  return line
    .split(PROSE_SEQUENCE)
    .map((part, index) => (index % 2 === 0 ? escapeText(part) : part))
    .join("");
}

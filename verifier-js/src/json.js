import { checkFormat, FormatError } from "./errors.js";

export const MAX_DOCUMENT_BYTES = 256 << 20;
const MAX_DEPTH = 64;
// Applied only to text that JSON.parse has accepted. A quote starts a string, which findStringEnd skips.
const TOKEN = /[{}[\]":]|-?\d[\d.eE+-]*/g;

/**
 * Parses UTF-8 JSON. Also refuses what JSON.parse hides: duplicate fields, fractions and exponents.
 *
 * @param {Uint8Array} bytes
 * @returns {unknown}
 */
export function parseStrictJson(bytes) {
  checkFormat(bytes.length <= MAX_DOCUMENT_BYTES, `the document exceeds ${MAX_DOCUMENT_BYTES} bytes`);
  let text, value;
  try {
    text = new TextDecoder("utf-8", { fatal: true }).decode(bytes);
    value = JSON.parse(text);
  } catch (cause) {
    throw new FormatError(`not UTF-8 JSON: ${/** @type {Error} */ (cause).message}`, { cause });
  }
  checkTokens(text);
  return value;
}

/** @param {string} text well-formed JSON */
function checkTokens(text) {
  /** @type {Set<string>[]} */
  const fieldNamesByDepth = [];
  let lastString = "";
  TOKEN.lastIndex = 0;
  for (let match; (match = TOKEN.exec(text));) {
    const token = match[0];
    if (token === '"') {
      TOKEN.lastIndex = findStringEnd(text, match.index);
      lastString = text.slice(match.index, TOKEN.lastIndex);
    } else if (token === ":") {
      const fieldNames = fieldNamesByDepth[fieldNamesByDepth.length - 1];
      const fieldName = JSON.parse(lastString);
      checkFormat(!fieldNames.has(fieldName), `duplicate field ${lastString.slice(0, 80)}`);
      fieldNames.add(fieldName);
    } else if (token === "{" || token === "[") {
      checkFormat(fieldNamesByDepth.push(new Set()) <= MAX_DEPTH, `nesting exceeds ${MAX_DEPTH} levels`);
    } else if (token === "}" || token === "]") {
      fieldNamesByDepth.pop();
    } else {
      checkFormat(!/[.eE]/.test(token), `number ${token.slice(0, 80)} has a fraction or an exponent`);
    }
  }
}

/**
 * @param {string} text
 * @param {number} quoteOffset
 * @returns {number} the offset after the closing quote
 */
function findStringEnd(text, quoteOffset) {
  let offset = quoteOffset + 1;
  while (text[offset] !== '"') offset += text[offset] === "\\" ? 2 : 1;
  return offset + 1;
}

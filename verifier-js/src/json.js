import { checkFormat, FormatError } from "./errors.js";

export const MAX_DOCUMENT_BYTES = 256 << 20;
const MAX_VALUE_COUNT = 8_000_000;
const MAX_DEPTH = 64;
const MAX_NUMBER_DIGIT_COUNT = 1000;
const ENCODING_BY_MARK = new Map([
  [0xfffe, "utf-16le"],
  [0xfeff, "utf-16be"],
]);
// Applied only to text that JSON.parse has accepted. A quote starts a string, which findStringEnd skips.
const TOKEN = /[{}[\]":]|-?\d[\d.eE+-]*/g;

/**
 * Parses JSON in UTF-8, or in UTF-16 with a byte order mark.
 * Refuses duplicate fields, which JSON.parse hides. A number that is written with a fraction or an exponent
 * becomes null, which every codec refuses.
 *
 * @param {Uint8Array} bytes
 * @returns {unknown}
 */
export function parseStrictJson(bytes) {
  checkFormat(bytes.length <= MAX_DOCUMENT_BYTES, `the document exceeds ${MAX_DOCUMENT_BYTES} bytes`);
  let text, value;
  try {
    const encoding = ENCODING_BY_MARK.get(256 * bytes[0] + bytes[1]) ?? "utf-8";
    text = new TextDecoder(encoding, { fatal: true }).decode(bytes);
    checkValueCount(text);
    value = JSON.parse(text);
  } catch (cause) {
    if (cause instanceof FormatError) throw cause;
    throw new FormatError(
      `not JSON in UTF-8, or in UTF-16 with a byte order mark: ${/** @type {Error} */ (cause).message}`,
      { cause },
    );
  }
  const integerText = checkTokens(text);
  return integerText === text ? value : JSON.parse(integerText);
}

/**
 * Bounds untrusted text before JSON.parse, which aborts the process if its result is too large.
 *
 * @param {string} text
 */
export function checkValueCount(text) {
  let count = 0;
  for (let offset = 0; offset < text.length && count <= MAX_VALUE_COUNT; offset++) {
    const character = text[offset];
    if (character === '"') offset = findStringEnd(text, offset) - 1;
    else if (character === "," || character === "[" || character === "{") count++;
  }
  checkFormat(count <= MAX_VALUE_COUNT, `the document exceeds ${MAX_VALUE_COUNT} values`);
}

/**
 * @param {string} text well-formed JSON
 * @returns {string} `text`, with null in place of each number that has a fraction or an exponent
 */
function checkTokens(text) {
  /** @type {Set<string>[]} */
  const fieldNamesByDepth = [];
  let lastString = "";
  let copiedText = "";
  let copiedEndOffset = 0;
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
    } else if (token.length > MAX_NUMBER_DIGIT_COUNT && token.replaceAll(/\D/g, "").length > MAX_NUMBER_DIGIT_COUNT) {
      throw new FormatError(`a number exceeds ${MAX_NUMBER_DIGIT_COUNT} digits`);
    } else if (/[.eE]/.test(token)) {
      copiedText += text.slice(copiedEndOffset, match.index) + "null";
      copiedEndOffset = TOKEN.lastIndex;
    }
  }
  return copiedText + text.slice(copiedEndOffset);
}

/**
 * @param {string} text
 * @param {number} quoteOffset
 * @returns {number} the offset after the closing quote
 */
function findStringEnd(text, quoteOffset) {
  let offset = quoteOffset + 1;
  while (offset < text.length && text[offset] !== '"') offset += text[offset] === "\\" ? 2 : 1;
  return offset + 1;
}

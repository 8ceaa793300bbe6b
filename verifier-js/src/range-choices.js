// The choices of a range record. Their JSON form is the hex of the signed bytes, which have one canonical encoding.
import { fromHex } from "./bytes.js";
import { defineHex } from "./codec.js";
import { checkFormat } from "./errors.js";

export const BLANK = "-";
const CHARACTERS = "-yna";
const WORD_SIZE = 32;
const MAX_WORD_COUNT = 4096;
const MAX_WORD_SPAN = 2 ** 27 - 1;
const MAX_WORD_INDEX = Math.floor(Number.MAX_SAFE_INTEGER / WORD_SIZE);
const HEX = defineHex(1, 8192);

/** @type {import("./codec.js").Codec<string>} */
export const RANGE_CHOICES = {
  parse(value, path) {
    const hex = HEX.parse(value, path);
    decodeWords(hex, path);
    return hex;
  },
  encode: String,
};

/**
 * @param {string} hex parsed by RANGE_CHOICES
 * @param {number} proposalNumber
 * @returns {string} one of the characters - y n a
 */
export function getChoice(hex, proposalNumber) {
  return decodeWords(hex).get(Math.floor(proposalNumber / WORD_SIZE))?.[proposalNumber % WORD_SIZE] ?? BLANK;
}

/**
 * Returns the lowest number on which both have a ballot, and these differ.
 *
 * @param {string} hex
 * @param {string} otherHex
 */
export function findConflict(hex, otherHex) {
  const otherWords = decodeWords(otherHex);
  for (const [wordIndex, word] of decodeWords(hex)) {
    const otherWord = otherWords.get(wordIndex);
    const offset = word.findIndex(
      (choice, index) => otherWord && choice !== BLANK && otherWord[index] !== BLANK && choice !== otherWord[index],
    );
    if (offset >= 0) return WORD_SIZE * wordIndex + offset;
  }
  return undefined;
}

/**
 * @param {string} hex
 * @returns {Map<number, string[]>} the words that are not blank, in the order of their indexes
 */
function decodeWords(hex, path = "choices") {
  const bytes = fromHex(hex);
  let offset = 0;
  const readByte = () => {
    checkFormat(offset < bytes.length, `${path} is truncated`);
    return bytes[offset++];
  };
  const readCount = () => {
    for (let count = 0, factor = 1; ; factor *= 128) {
      const byte = readByte();
      count += (byte & 127) * factor;
      checkFormat((byte > 0 || factor === 1) && factor < 2 ** 31 && count < 2 ** 31, `${path} has an invalid count`);
      if (byte < 128) return count;
    }
  };
  // Rounding keeps an index above 2^53 above the limit.
  const firstWordIndex = Array.from({ length: 8 }, readByte).reduce((sum, byte) => 256 * sum + byte, 0);
  const wordCount = readCount();
  checkFormat(wordCount >= 1 && wordCount <= MAX_WORD_COUNT, `${path} must have 1 to ${MAX_WORD_COUNT} words`);
  const words = new Map();
  for (let wordOffset = -1; words.size < wordCount;) {
    const item = readCount();
    wordOffset += 1 + (item >> 4);
    checkFormat(
      wordOffset <= (words.size === 0 ? 0 : MAX_WORD_SPAN) && firstWordIndex + wordOffset <= MAX_WORD_INDEX,
      `${path} has a word index out of range`,
    );
    words.set(firstWordIndex + wordOffset, readWord(item & 15, readByte, path));
  }
  checkFormat(offset === bytes.length, `${path} has bytes after its last word`);
  return words;
}

/**
 * @param {number} form
 * @param {() => number} readByte
 * @param {string} path
 */
function readWord(form, readByte, path) {
  /** @type {string[]} */
  let word = Array(WORD_SIZE).fill(form < 8 ? BLANK : "y");
  if (form === 0) {
    word = Array.from({ length: 8 }, readByte).flatMap((byte) =>
      [0, 2, 4, 6].map((bit) => CHARACTERS[(byte >> bit) & 3]),
    );
  }
  for (let remaining = form % 8, previousIndex = -1; remaining > 0; remaining--) {
    const item = readByte();
    checkFormat(item >> 2 > previousIndex && item >> 2 < WORD_SIZE, `${path} has a word whose choices do not ascend`);
    previousIndex = item >> 2;
    word[previousIndex] = CHARACTERS[item & 3];
  }
  const ballotCount = word.filter((choice) => choice !== BLANK).length;
  const exceptionCount = word.filter((choice) => choice !== "y").length;
  const expectedForm = ballotCount < 8 ? ballotCount : exceptionCount < 8 ? 8 + exceptionCount : 0;
  checkFormat(ballotCount > 0 && form === expectedForm, `${path} has a word in the wrong form ${form}`);
  return word;
}

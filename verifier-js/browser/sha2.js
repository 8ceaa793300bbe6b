// FIPS 180-4. WebCrypto is asynchronous, and absent on a page that is served over plain HTTP.

/** @type {bigint[]} */
const PRIMES = [];
for (let candidate = 2n; PRIMES.length < 80; candidate++) {
  if (PRIMES.every((prime) => candidate % prime !== 0n)) PRIMES.push(candidate);
}

/**
 * @param {bigint} prime
 * @param {bigint} degree
 * @returns {bigint} the first 64 bits of the fractional part of the root
 */
function computeRootFraction(prime, degree) {
  let root = 0n;
  for (let bit = 1n << 68n; bit > 0n; bit >>= 1n) {
    if ((root | bit) ** degree <= prime << (64n * degree)) root |= bit;
  }
  return BigInt.asUintN(64, root);
}

const INITIAL_STATE = PRIMES.slice(0, 8).map((prime) => computeRootFraction(prime, 2n));
const ROUND_CONSTANTS = PRIMES.map((prime) => computeRootFraction(prime, 3n));

/** @typedef {any} Word a number for SHA-256 and a bigint for SHA-512; + ^ & apply to both */

/**
 * @param {object} variant
 * @param {number} variant.wordBytes
 * @param {Word[]} variant.initialState
 * @param {Word[]} variant.roundConstants
 * @param {Word[][]} variant.distances of the functions σ0, σ1, Σ0 and Σ1
 * @param {(word: Word, distance: Word) => Word} variant.rotate the result may have excess high bits
 * @param {(word: Word, distance: Word) => Word} variant.shift
 * @param {(word: Word) => Word} variant.truncate
 * @param {(view: DataView, offset: number) => Word} variant.readWord
 * @param {(view: DataView, offset: number, word: Word) => void} variant.writeWord
 * @returns {(message: Uint8Array) => Uint8Array}
 */
function defineHash({
  wordBytes,
  initialState,
  roundConstants,
  distances,
  rotate,
  shift,
  truncate,
  readWord,
  writeWord,
}) {
  const [sigma0, sigma1, sum0, sum1] = distances.map(([first, second, third], index) => {
    const moveLast = index < 2 ? shift : rotate;
    return (/** @type {Word} */ word) =>
      /** @type {Word} */ (rotate(word, first) ^ rotate(word, second) ^ moveLast(word, third));
  });
  const blockBytes = 16 * wordBytes;
  return (message) => {
    const padded = new Uint8Array(Math.ceil((message.length + 1 + 2 * wordBytes) / blockBytes) * blockBytes);
    const input = new DataView(padded.buffer);
    padded.set(message);
    padded[message.length] = 0x80;
    input.setBigUint64(padded.length - 8, BigInt(8 * message.length));
    let state = initialState;
    /** @type {Word[]} */
    const schedule = [];
    for (let offset = 0; offset < padded.length; offset += blockBytes) {
      let [a, b, c, d, e, f, g, h] = state;
      for (let round = 0; round < roundConstants.length; round++) {
        schedule[round] =
          round < 16
            ? readWord(input, offset + round * wordBytes)
            : truncate(
                sigma1(schedule[round - 2]) + schedule[round - 7] + sigma0(schedule[round - 15]) + schedule[round - 16],
              );
        const first = h + sum1(e) + (g ^ (e & (f ^ g))) + roundConstants[round] + schedule[round];
        const second = sum0(a) + ((a & b) ^ (a & c) ^ (b & c));
        [a, b, c, d, e, f, g, h] = [truncate(first + second), a, b, c, truncate(d + first), e, f, g];
      }
      state = [a, b, c, d, e, f, g, h].map((word, index) => truncate(word + state[index]));
    }
    const output = new DataView(new ArrayBuffer(8 * wordBytes));
    state.forEach((word, index) => writeWord(output, index * wordBytes, word));
    return new Uint8Array(output.buffer);
  };
}

/** @param {bigint} word */
const getHighHalf = (word) => Number(word >> 32n) | 0;

export const sha256 = defineHash({
  wordBytes: 4,
  initialState: INITIAL_STATE.map(getHighHalf),
  roundConstants: ROUND_CONSTANTS.slice(0, 64).map(getHighHalf),
  distances: [
    [7, 18, 3],
    [17, 19, 10],
    [2, 13, 22],
    [6, 11, 25],
  ],
  rotate: (word, distance) => (word >>> distance) | (word << (32 - distance)),
  shift: (word, distance) => word >>> distance,
  truncate: (word) => word | 0,
  readWord: (view, offset) => view.getInt32(offset),
  writeWord: (view, offset, word) => view.setInt32(offset, word),
});

export const sha512 = defineHash({
  wordBytes: 8,
  initialState: INITIAL_STATE,
  roundConstants: ROUND_CONSTANTS,
  distances: [
    [1n, 8n, 7n],
    [19n, 61n, 6n],
    [28n, 34n, 39n],
    [14n, 18n, 41n],
  ],
  rotate: (/** @type {bigint} */ word, /** @type {bigint} */ distance) =>
    (word >> distance) | (word << (64n - distance)),
  shift: (word, distance) => word >> distance,
  truncate: (word) => BigInt.asUintN(64, word),
  readWord: (view, offset) => view.getBigUint64(offset),
  writeWord: (view, offset, word) => view.setBigUint64(offset, word),
});

// BigInt arithmetic for public values. Nothing here runs in constant time.

/** @param {Iterable<number>} bytes most significant first */
export function readInteger(bytes) {
  let value = 0n;
  for (const byte of bytes) value = (value << 8n) | BigInt(byte);
  return value;
}

/**
 * @param {bigint} value
 * @param {bigint} modulus
 */
export function reduce(value, modulus) {
  const remainder = value % modulus;
  return remainder < 0n ? remainder + modulus : remainder;
}

/**
 * Square-and-multiply in any group.
 *
 * @template T
 * @param {T} base
 * @param {bigint} exponent
 * @param {T} identity
 * @param {(a: T, b: T) => T} combine
 */
export function repeatOperation(base, exponent, identity, combine) {
  let result = identity;
  for (const bit of exponent.toString(2)) {
    result = combine(result, result);
    if (bit === "1") result = combine(result, base);
  }
  return result;
}

/**
 * @param {bigint} base
 * @param {bigint} exponent
 * @param {bigint} modulus
 */
export function computePower(base, exponent, modulus) {
  return repeatOperation(reduce(base, modulus), exponent, 1n, (a, b) => (a * b) % modulus);
}

/**
 * @param {bigint} value
 * @param {bigint} prime
 * @returns {bigint} 0 if `value` is a multiple of `prime`
 */
export function computeInverse(value, prime) {
  let [remainder, nextRemainder, factor, nextFactor] = [prime, reduce(value, prime), 0n, 1n];
  while (nextRemainder !== 0n) {
    const quotient = remainder / nextRemainder;
    [remainder, nextRemainder] = [nextRemainder, remainder - quotient * nextRemainder];
    [factor, nextFactor] = [nextFactor, factor - quotient * nextFactor];
  }
  return reduce(factor, prime);
}

// A codec validates a JSON value and gives its binary encoding. Encodings are hex strings, which
// concatenate with + and compare in the order of their unsigned bytes.
import { encodeUtf8, toHex } from "./bytes.js";
import { checkFormat } from "./errors.js";

/**
 * @template T
 * @typedef {{parse: (value: unknown, path: string) => T, encode: (value: T) => string}} Codec
 */
/**
 * @template C
 * @typedef {C extends Codec<infer T> ? T : never} ValueOf
 */

const MAX_I32 = 2 ** 31 - 1;
const CHOICE_CHARACTERS = "-yna";

/**
 * @param {number} value
 * @param {number} byteCount
 */
function encodeFixed(value, byteCount) {
  return BigInt.asUintN(8 * byteCount, BigInt(value))
    .toString(16)
    .padStart(2 * byteCount, "0");
}

/**
 * @param {number} value
 * @returns {string} minimal unsigned LEB128
 */
function encodeCount(value) {
  return value < 128 ? encodeFixed(value, 1) : encodeFixed((value & 127) | 128, 1) + encodeCount(value >>> 7);
}

/**
 * @param {number} minimum
 * @param {number} maximum
 * @param {(value: number) => string} encode
 * @returns {Codec<number>}
 */
function defineInteger(minimum, maximum, encode) {
  return {
    parse(value, path) {
      const isValid = typeof value === "number" && Number.isInteger(value) && value >= minimum && value <= maximum;
      checkFormat(isValid, `${path} must be an integer in ${minimum}..${maximum}`);
      return value;
    },
    encode,
  };
}

export const defineU8 = (minimum = 0, maximum = 255) => defineInteger(minimum, maximum, (v) => encodeFixed(v, 1));
export const defineI32 = (minimum = 0, maximum = MAX_I32) => defineInteger(minimum, maximum, (v) => encodeFixed(v, 4));
export const defineI64 = (minimum = 0, maximum = Number.MAX_SAFE_INTEGER) =>
  defineInteger(minimum, maximum, (v) => encodeFixed(v, 8));
export const defineCount = (minimum = 0, maximum = MAX_I32) => defineInteger(minimum, maximum, encodeCount);

/** The `version` field of a document, which has no binary encoding. */
export const VERSION = defineInteger(1, 1, () => "");

/** @type {Codec<boolean>} */
export const BOOLEAN = {
  parse(value, path) {
    checkFormat(typeof value === "boolean", `${path} must be true or false`);
    return value;
  },
  encode: (value) => (value ? "01" : "00"),
};

/**
 * @param {string} description
 * @param {(value: string) => boolean} isValid
 * @param {(value: string) => string} encode
 * @returns {Codec<string>}
 */
function defineText(description, isValid, encode) {
  return {
    parse(value, path) {
      checkFormat(typeof value === "string" && isValid(value), `${path} must be ${description}`);
      return value;
    },
    encode,
  };
}

/** @param {string} text */
export function encodeString(text) {
  const bytes = encodeUtf8(text);
  return encodeCount(bytes.length) + toHex(bytes);
}

/**
 * @param {number} minBytes
 * @param {number} maxBytes
 */
export function defineString(minBytes, maxBytes) {
  /** @param {string} text */
  const isValid = (text) => {
    const byteCount = encodeUtf8(text).length;
    return byteCount >= minBytes && byteCount <= maxBytes && !/\p{Surrogate}/u.test(text);
  };
  return defineText(`a well-formed string of ${minBytes} to ${maxBytes} bytes`, isValid, encodeString);
}

/**
 * @param {string} description
 * @param {RegExp} pattern
 */
export function definePattern(description, pattern) {
  return defineText(description, (text) => pattern.test(text), encodeString);
}

/**
 * @param {number} minBytes
 * @param {number} maxBytes
 */
export function defineHex(minBytes, maxBytes = minBytes) {
  const pattern = new RegExp(`^(?:[0-9a-f]{2}){${minBytes},${maxBytes}}$`);
  const size = minBytes === maxBytes ? minBytes : `${minBytes} to ${maxBytes}`;
  return defineText(`${size} bytes in lowercase hex`, (text) => pattern.test(text), String);
}

export const CHOICES = defineText(
  "1 to 4096 of the characters - y n a",
  (text) => /^[-yna]{1,4096}$/.test(text),
  (text) => {
    const bytes = new Uint8Array(Math.ceil(text.length / 4));
    for (let position = 0; position < text.length; position++) {
      bytes[position >> 2] |= CHOICE_CHARACTERS.indexOf(text[position]) << (2 * (position & 3));
    }
    return encodeCount(text.length) + toHex(bytes);
  },
);

/**
 * Returns the binary form of a leaf's ballots: their range if it is dense, else their gaps.
 *
 * @param {number} firstPosition
 * @param {string} choices starts and ends with a ballot
 */
export function encodeSparseChoices(firstPosition, choices) {
  const items = [];
  let gap = firstPosition;
  for (const choice of choices) {
    if (choice === "-") {
      gap++;
    } else {
      items.push(encodeCount(4 * gap + CHOICE_CHARACTERS.indexOf(choice)));
      gap = 0;
    }
  }
  return choices.length + 12 <= 4 * items.length
    ? encodeCount(0) + encodeCount(firstPosition) + CHOICES.encode(choices)
    : encodeCount(items.length) + items.join("");
}

/**
 * @template {string} const N
 * @param {N[]} names
 * @param {number} firstCode the u8 of names[0]
 * @returns {Codec<N>}
 */
export function defineEnum(names, firstCode = 0) {
  return {
    parse(value, path) {
      const name = names.find((candidate) => candidate === value);
      checkFormat(name, `${path} must be one of: ${names.join(", ")}`);
      return name;
    },
    encode: (name) => encodeFixed(firstCode + names.indexOf(name), 1),
  };
}

/**
 * A u8 of the binary encoding that has no field in the JSON form.
 *
 * @param {number} code
 * @returns {Codec<undefined>}
 */
export function defineDiscriminator(code) {
  return {
    parse(value, path) {
      checkFormat(value === undefined, `${path} is an unknown field`);
      return value;
    },
    encode: () => encodeFixed(code, 1),
  };
}

/**
 * @template T
 * @param {Codec<T>} codec
 * @param {T} absentValue encoded if the field is absent
 * @returns {Codec<T | undefined>}
 */
export function defineOptional(codec, absentValue) {
  return {
    parse: (value, path) => (value === undefined ? undefined : codec.parse(value, path)),
    encode: (value) => codec.encode(value ?? absentValue),
  };
}

/**
 * A field that may be absent from a document that has no binary encoding.
 *
 * @template T
 * @param {Codec<T>} codec
 * @returns {Codec<T | undefined>}
 */
export function defineAbsent(codec) {
  return { parse: (value, path) => (value === undefined ? undefined : codec.parse(value, path)), encode: () => "" };
}

/**
 * @template T
 * @param {Codec<T>} element
 * @param {number} maxLength
 * @param {number} minLength
 * @returns {Codec<T[]>}
 */
export function defineList(element, maxLength = MAX_I32, minLength = 0) {
  return {
    parse(value, path) {
      checkFormat(Array.isArray(value), `${path} must be an array`);
      checkFormat(value.length <= maxLength, `${path} has ${value.length} elements, the limit is ${maxLength}`);
      checkFormat(value.length >= minLength, `${path} has ${value.length} elements, the minimum is ${minLength}`);
      return value.map((item, index) => element.parse(item, `${path}[${index}]`));
    },
    encode: (values) => encodeCount(values.length) + values.map((item) => element.encode(item)).join(""),
  };
}

/**
 * A field that is encoded as u8(0) if it is absent, and else as u8(1) and its value.
 *
 * @template T
 * @param {Codec<T>} codec
 * @returns {Codec<T | undefined>}
 */
export function defineFlagged(codec) {
  return { ...defineAbsent(codec), encode: (value) => (value === undefined ? "00" : "01" + codec.encode(value)) };
}

/**
 * A value that is encoded behind the count of its bytes.
 *
 * @template T
 * @param {Codec<T>} codec
 * @returns {Codec<T>}
 */
export function defineSized(codec) {
  return {
    parse: codec.parse,
    encode(value) {
      const hex = codec.encode(value);
      return encodeCount(hex.length / 2) + hex;
    },
  };
}

/**
 * @param {unknown} value
 * @param {string} path
 */
export function parseObject(value, path) {
  checkFormat(typeof value === "object" && value !== null && !Array.isArray(value), `${path} must be an object`);
  return /** @type {Record<string, unknown>} */ (value);
}

/**
 * An object with exactly these fields. They are encoded in the order of `fields`.
 *
 * @template {Record<string, Codec<any>>} F
 * @param {F} fields
 * @returns {Codec<{[K in keyof F]: ValueOf<F[K]>}>}
 */
export function defineRecord(fields) {
  const entries = Object.entries(fields);
  return {
    parse(value, path) {
      const object = parseObject(value, path);
      for (const name of Object.keys(object)) {
        if (!Object.hasOwn(fields, name))
          checkFormat(false, `${path} has the unknown field ${JSON.stringify(name.slice(0, 80))}`);
      }
      const parsedFields = entries.map(([name, codec]) => [name, codec.parse(object[name], `${path}.${name}`)]);
      return Object.fromEntries(parsedFields);
    },
    encode: (value) => entries.map(([name, codec]) => codec.encode(value[name])).join(""),
  };
}

/**
 * @template {Record<string, Codec<any>>} V
 * @param {V} variants
 * @param {(object: Record<string, unknown>) => unknown} selectVariant returns a key of `variants`
 * @returns {Codec<ValueOf<V[keyof V]>>}
 */
export function defineUnion(variants, selectVariant = (object) => object.kind) {
  const variantName = defineEnum(Object.keys(variants));
  return {
    parse: (value, path) =>
      variants[variantName.parse(selectVariant(parseObject(value, path)), `${path}.kind`)].parse(value, path),
    encode: (value) => variants[String(selectVariant(/** @type {any} */ (value)))].encode(value),
  };
}

const HEX_BY_BYTE = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));
const textEncoder = new TextEncoder();

/** @param {Uint8Array} bytes */
export function toHex(bytes) {
  let hex = "";
  for (const byte of bytes) hex += HEX_BY_BYTE[byte];
  return hex;
}

/** @param {string} hex lowercase, with an even length */
export function fromHex(hex) {
  /** @param {number} offset */
  const readDigit = (offset) => (hex.charCodeAt(offset) & 15) + (hex.charCodeAt(offset) >> 6) * 9;
  const bytes = new Uint8Array(hex.length / 2);
  for (let index = 0; index < bytes.length; index++)
    bytes[index] = readDigit(2 * index) * 16 + readDigit(2 * index + 1);
  return bytes;
}

/** @param {string} text */
export function encodeUtf8(text) {
  return textEncoder.encode(text);
}

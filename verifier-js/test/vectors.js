import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";

/** @param {string} name relative to test-vectors/ */
export function getVectorPath(name) {
  return fileURLToPath(new URL(`../../test-vectors/${name}`, import.meta.url));
}

/** @param {string} name */
export function readVector(name) {
  return readFileSync(getVectorPath(name));
}

/** @param {string} name */
export function readJsonVector(name) {
  return JSON.parse(readVector(name).toString());
}

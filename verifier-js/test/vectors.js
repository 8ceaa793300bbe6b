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

/**
 * Yields once for each scalar of `parent`, while that scalar is altered.
 *
 * @param {any} parent
 * @param {string} parentPath
 * @returns {Generator<string>}
 */
export function* alterEachScalar(parent, parentPath) {
  for (const [name, value] of Object.entries(parent)) {
    const path = `${parentPath}.${name}`;
    if (typeof value === "object") {
      yield* alterEachScalar(value, path);
      continue;
    }
    if (typeof value === "boolean") parent[name] = !value;
    else parent[name] = typeof value === "number" ? value + 1 : value.slice(0, -1) + (value.endsWith("a") ? "b" : "a");
    yield path;
    parent[name] = value;
  }
}

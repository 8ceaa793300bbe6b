import { checkProof } from "./errors.js";
import { hashHex } from "./formats.js";

/** @param {string} leafHex */
export function hashLeaf(leafHex) {
  return hashHex("00" + leafHex);
}

/**
 * Returns the RFC 9162 root that an inclusion path leads to.
 *
 * @param {string} pathName for error messages
 * @param {string} leafHex
 * @param {number} leafIndex
 * @param {number} treeSize
 * @param {string[]} path
 */
export function computeRoot(pathName, leafHex, leafIndex, treeSize, path) {
  checkProof(leafIndex < treeSize, `${pathName}: index ${leafIndex} is outside a tree of ${treeSize} leaves`);
  return foldPath(pathName, hashLeaf(leafHex), leafIndex, treeSize - 1, path).full;
}

/**
 * Checks an RFC 9162 consistency path.
 *
 * @param {{ledger_size: number, ledger_root: string}} older
 * @param {{ledger_size: number, ledger_root: string}} newer
 * @param {string[]} path
 */
export function checkConsistency(older, newer, path) {
  const failure = `the proof does not link the ledger sizes ${older.ledger_size} and ${newer.ledger_size}`;
  checkProof(older.ledger_size <= newer.ledger_size, failure);
  if (older.ledger_size === 0 || older.ledger_size === newer.ledger_size) {
    return checkProof(
      path.length === 0 && (older.ledger_size === 0 || older.ledger_root === newer.ledger_root),
      failure,
    );
  }
  // The fold starts at the old tree's last complete subtree. The path omits it if it is the root.
  let [index, last] = [older.ledger_size - 1, newer.ledger_size - 1];
  while (index % 2 === 1) [index, last] = [Math.floor(index / 2), Math.floor(last / 2)];
  const [start, ...siblings] = index === 0 ? [older.ledger_root, ...path] : path;
  checkProof(start, failure);
  const { prefix, full } = foldPath("path", start, index, last, siblings);
  checkProof(prefix === older.ledger_root && full === newer.ledger_root, failure);
}

/**
 * Returns the root of the leaves up to the starting node, and the root of all leaves.
 *
 * @param {string} pathName
 * @param {string} nodeHash
 * @param {number} nodeIndex
 * @param {number} lastNodeIndex
 * @param {string[]} path
 */
function foldPath(pathName, nodeHash, nodeIndex, lastNodeIndex, path) {
  let [prefix, full] = [nodeHash, nodeHash];
  let usedCount = 0;
  // Indices exceed 32 bits, so the loop divides instead of shifting.
  for (
    let index = nodeIndex, last = lastNodeIndex;
    last > 0;
    index = Math.floor(index / 2), last = Math.floor(last / 2)
  ) {
    const isRightChild = index % 2 === 1;
    if (!isRightChild && index === last) continue;
    checkProof(usedCount < path.length, `${pathName} is too short for its tree`);
    const sibling = path[usedCount++];
    if (isRightChild) prefix = hashHex("01" + sibling + prefix);
    full = hashHex(isRightChild ? "01" + sibling + full : "01" + full + sibling);
  }
  checkProof(usedCount === path.length, `${pathName} has ${path.length} hashes, expected ${usedCount}`);
  return { prefix, full };
}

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
  let hash = hashLeaf(leafHex);
  let usedCount = 0;
  // Indices exceed 32 bits, so the loop divides instead of shifting.
  for (
    let index = leafIndex, last = treeSize - 1;
    last > 0;
    index = Math.floor(index / 2), last = Math.floor(last / 2)
  ) {
    const isRightChild = index % 2 === 1;
    if (!isRightChild && index === last) continue;
    checkProof(usedCount < path.length, `${pathName} is too short for a tree of ${treeSize} leaves`);
    const sibling = path[usedCount++];
    hash = hashHex(isRightChild ? "01" + sibling + hash : "01" + hash + sibling);
  }
  checkProof(usedCount === path.length, `${pathName} has ${path.length} hashes, expected ${usedCount}`);
  return hash;
}

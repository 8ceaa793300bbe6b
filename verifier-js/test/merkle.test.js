import assert from "node:assert/strict";
import { test } from "node:test";
import { hashHex } from "../src/formats.js";
import { VerificationError } from "../src/index.js";
import { checkConsistency, hashLeaf } from "../src/merkle.js";

/** @param {number} size */
const getSplitIndex = (size) => 2 ** Math.ceil(Math.log2(size) - 1);

/** @type {(leaves: string[]) => string} */
function hashTree(leaves) {
  if (leaves.length === 1) return hashLeaf(leaves[0]);
  const splitIndex = getSplitIndex(leaves.length);
  return hashHex("01" + hashTree(leaves.slice(0, splitIndex)) + hashTree(leaves.slice(splitIndex)));
}

/** @type {(oldSize: number, leaves: string[], isOldRoot: boolean) => string[]} */
function proveConsistency(oldSize, leaves, isOldRoot) {
  if (oldSize === leaves.length) return isOldRoot ? [] : [hashTree(leaves)];
  const splitIndex = getSplitIndex(leaves.length);
  const [left, right] = [leaves.slice(0, splitIndex), leaves.slice(splitIndex)];
  return oldSize <= splitIndex
    ? [...proveConsistency(oldSize, left, isOldRoot), hashTree(right)]
    : [...proveConsistency(oldSize - splitIndex, right, false), hashTree(left)];
}

test("accepts the consistency path of every pair of sizes, and no altered one", () => {
  const leaves = Array.from({ length: 20 }, (_, index) => String(index).padStart(2, "0"));
  const heads = leaves.map((_, index) => ({
    ledger_size: index + 1,
    ledger_root: hashTree(leaves.slice(0, index + 1)),
  }));
  const otherHash = hashLeaf("ff");
  for (const newer of heads) {
    for (const older of heads.slice(0, newer.ledger_size)) {
      const path = proveConsistency(older.ledger_size, leaves.slice(0, newer.ledger_size), true);
      checkConsistency(older, newer, path);
      for (const altered of [[...path, otherHash], ...path.map((_, index) => path.with(index, otherHash))]) {
        assert.throws(() => checkConsistency(older, newer, altered), VerificationError);
      }
      assert.throws(() => checkConsistency({ ...older, ledger_root: otherHash }, newer, path), VerificationError);
    }
  }
});

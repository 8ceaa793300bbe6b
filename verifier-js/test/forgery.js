// What nodes can sign with their own keys.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { createHash, hkdfSync } from "node:crypto";
import { encodeUtf8, fromHex, toHex } from "../src/bytes.js";
import { hashHeader } from "../src/epoch.js";
import { encodeTag, hashHex, HEAD, I64, STATEMENT } from "../src/formats.js";
import { hashKeyLeaf } from "../src/value-formats.js";

const SIGNATURE_DOMAIN = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/** @param {string} seed in hex */
function deriveBlsKey(seed) {
  const salt = createHash("sha256").update("BLS-SIG-KEYGEN-SALT-").digest();
  return BigInt(`0x${toHex(new Uint8Array(hkdfSync("sha256", fromHex(`${seed}00`), salt, Uint8Array.of(0, 48), 48)))}`);
}

/**
 * Returns the aggregate of the first nodes of the snapshot that `head` names.
 *
 * @param {string} ledgerId
 * @param {{epoch: number, snapshot_hash: string, node_count: number}} head of an epoch with at most 8 nodes
 * @param {import("../src/formats.js").Statement} statement
 * @param {string[]} blsSeeds
 */
export function signStatement(ledgerId, { epoch, snapshot_hash, node_count }, statement, blsSeeds) {
  const message = encodeTag("vote") + ledgerId + I64.encode(epoch) + snapshot_hash + STATEMENT.encode(statement);
  const keySum = blsSeeds.reduce((sum, seed) => sum + deriveBlsKey(seed), 0n) % bls12_381.fields.Fr.ORDER;
  const signature = bls12_381.shortSignatures.hash(fromHex(message), SIGNATURE_DOMAIN).multiply(keySum).toHex();
  return { node_count, signers: toHex(Uint8Array.of(2 ** blsSeeds.length - 1)), signature };
}

/**
 * Returns `head` with a finalization of the first nodes of its snapshot.
 *
 * @param {string} ledgerId
 * @param {any} head
 * @param {string[]} blsSeeds
 */
export function signHead(ledgerId, head, blsSeeds) {
  const block_hash = hashHeader(HEAD.parse(head, "head"));
  return { ...head, ...signStatement(ledgerId, head, { kind: "finalize", view: head.view, block_hash }, blsSeeds) };
}

/**
 * Returns a proof of a map that holds only `key`, with `value`. Its head needs a new finalization.
 *
 * @param {any} proof that has `key` with its value
 * @param {string} key
 * @param {string} value
 */
export function replaceValue(proof, key, value) {
  const original = proof.leaves.find((/** @type {{key: string}} */ leaf) => leaf.key === key);
  const leaf = { ...original, value, value_hash: hashHex(toHex(encodeUtf8(value))) };
  const head = { ...proof.head, value_root: hashKeyLeaf(leaf) };
  return { ...proof, shape: ".", before: [], leaves: [leaf], after: [], head };
}

// Signs a proposal, submits it over HTTP and prints its receipt. Needs only Node.js 20.
//
//   node examples/propose.mjs NODE_URL MEMBER_KEY_FILE TYPE KEY VALUE_JSON > receipt.json
//
// The receipt is a node's claim until `cirrane verify` or verifier-js has checked it.
import { createHash, createPrivateKey, createPublicKey, randomBytes, sign } from "node:crypto";
import { readFileSync } from "node:fs";

const FORMAT_VERSION = Buffer.of(1);
const PKCS8_ED25519_PREFIX = "302e020100300506032b657004220420";
const ANY_VERSION = -1;

/** @param {Buffer[]} parts */
function hashParts(...parts) {
  return createHash("sha256").update(Buffer.concat(parts)).digest();
}

/**
 * Returns the UTF-8 bytes of `text` after their length in LEB128.
 * @param {string} text
 */
function encodeString(text) {
  const bytes = Buffer.from(text);
  const groups = [];
  let length = bytes.length;
  for (; length >= 0x80; length >>= 7) groups.push((length & 0x7f) | 0x80);
  return Buffer.concat([Buffer.of(...groups, length), bytes]);
}

/** @param {number} number */
function encodeLong(number) {
  const bytes = Buffer.alloc(8);
  bytes.writeBigInt64BE(BigInt(number));
  return bytes;
}

if (process.argv.length !== 7) {
  console.error("usage: propose.mjs NODE_URL MEMBER_KEY_FILE TYPE KEY VALUE_JSON");
  process.exit(2);
}
const [nodeUrl, keyFile, type, key, value] = process.argv.slice(2);
const member = JSON.parse(readFileSync(keyFile, "utf8"));
const privateKey = createPrivateKey({
  key: Buffer.from(PKCS8_ED25519_PREFIX + member.ed25519_seed, "hex"),
  format: "der",
  type: "pkcs8",
});
const publicKey = createPublicKey(privateKey).export({ format: "der", type: "spki" }).subarray(-32);
const baseUrl = nodeUrl.replace(/\/+$/, "");
const health = JSON.parse(await (await fetch(`${baseUrl}/v1/health`, { signal: AbortSignal.timeout(30_000) })).text());
const deadlineMs = Date.now() + 3_600_000;
const nonce = randomBytes(8);

const proposalId = hashParts(
  encodeString("cirrane/proposal_id"),
  FORMAT_VERSION,
  encodeString(member.member_id),
  publicKey,
  encodeString(type),
  encodeString(key),
  encodeString(value),
  encodeLong(deadlineMs),
  encodeLong(ANY_VERSION),
  nonce,
);
// A member signs the size and the Merkle root of a set of proposal IDs. This set has one leaf.
const signedBytes = Buffer.concat([
  encodeString("cirrane/proposal_set"),
  FORMAT_VERSION,
  Buffer.from(health.ledger_id, "hex"),
  Buffer.of(0, 0, 0, 1),
  hashParts(Buffer.of(0), proposalId),
]);

// After any failure below, the proposal can still be decided.
console.error(`submitting proposal ${proposalId.toString("hex")}`);
const response = await fetch(`${baseUrl}/v1/proposals?wait_ms=30000`, {
  method: "POST",
  signal: AbortSignal.timeout(60_000),
  body: JSON.stringify({
    member_id: member.member_id,
    member_key: publicKey.toString("hex"),
    type,
    key,
    value,
    deadline_ms: deadlineMs,
    nonce: nonce.toString("hex"),
    set_index: 0,
    set_size: 1,
    set_path: [],
    signature: sign(null, signedBytes, privateKey).toString("hex"),
  }),
});
const text = await response.text();
// Status 202 means only that the proposal is open.
if (response.status !== 200) {
  console.error(`no receipt; ${baseUrl} reports status ${response.status}: ${JSON.stringify(text)}`);
  process.exitCode = 1;
} else if (JSON.parse(text).entry?.proposal_id !== proposalId.toString("hex")) {
  // A verifier would accept the receipt of another proposal.
  console.error(`no receipt; the answer of ${baseUrl} is not about this proposal`);
  process.exitCode = 1;
} else {
  console.log(text);
  console.error(`this receipt is only reported by ${baseUrl}; check it with \`cirrane verify\``);
}

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { FormatError, parseGenesis, parseHead, VerificationError, verifyProof } from "../src/index.js";
import { VALUE_PROOF } from "../src/value-formats.js";
import { verifyValueProof } from "../src/values.js";
import { readVector } from "./vectors.js";

const genesis = parseGenesis(readVector("values/genesis.json"));
const cases = readVector("values/cases.jsonl")
  .toString()
  .trimEnd()
  .split("\n")
  .map((line) => JSON.parse(line));

/** @param {unknown} proof */
const verifyDocument = (proof) => verifyProof(genesis, Buffer.from(JSON.stringify(proof)));

/** @param {unknown} proof one page, which need not hold a whole answer */
const verifyPage = (proof) => verifyValueProof(VALUE_PROOF.parse(proof, "proof"));

/** @param {any} result */
function describeAnswer({ keys = [], next_key, versions = [], next_version }) {
  /** @param {any} item */
  const describeValue = ({ version, value }) => `${version} ${value}`;
  /** @param {any} item */
  const describeKey = ({ type, key, status, in_force }) =>
    `${type} ${key} ${in_force ? describeValue(in_force) : status}`;
  return [
    ...keys.map(describeKey),
    ...(next_key ? [`next ${next_key.type} ${next_key.key}`] : []),
    ...versions.map(describeValue),
    ...(next_version ? [`next ${next_version}`] : []),
  ];
}

/**
 * Yields each copy of `value` with one field or element changed, removed or repeated.
 *
 * @param {any} value
 * @returns {Generator<any>}
 */
function* generateEdits(value) {
  if (typeof value === "number") yield* [value + 1, value - 1];
  else if (typeof value === "boolean") yield !value;
  else if (typeof value === "string") yield* [`${value}.`, (value[0] === "a" ? "b" : "a") + value.slice(1)];
  else if (Array.isArray(value)) {
    for (const [index, element] of value.entries()) {
      /** @param {any[]} elements */
      const replace = (...elements) => [...value.slice(0, index), ...elements, ...value.slice(index + 1)];
      yield* [replace(), replace(element, element)];
      for (const edited of generateEdits(element)) yield replace(edited);
    }
  } else {
    for (const [name, field] of Object.entries(value)) {
      yield { ...value, [name]: undefined };
      for (const edited of generateEdits(field)) yield { ...value, [name]: edited };
    }
  }
}

for (const { description, answer, error, proof } of cases) {
  test(`values: ${description}`, () => {
    if (answer) assert.deepEqual(describeAnswer(verifyPage(proof)), answer);
    else {
      assert.throws(
        () => verifyPage(proof),
        (cause) =>
          (cause instanceof VerificationError || cause instanceof FormatError) && cause.message.includes(error),
      );
      assert.throws(() => verifyDocument(proof), VerificationError);
    }
  });
}

test("refuses every single edit of a witness", () => {
  for (const { description, proof } of cases.filter(({ answer }) => answer)) {
    const { query, head, ...witness } = proof;
    for (const edited of generateEdits(witness)) {
      assert.throws(
        () => verifyValueProof(VALUE_PROOF.parse({ ...edited, query, head }, "proof")),
        (cause) => cause instanceof VerificationError || cause instanceof FormatError,
        `${description}: ${JSON.stringify(edited)}`,
      );
    }
  }
});

test("refuses another root under the same finalization", () => {
  const { proof } = cases[0];
  const altered = JSON.parse(JSON.stringify(proof).replace(/"value_root":"\w+"/, `"value_root":"${"1".repeat(64)}"`));
  assert.throws(() => verifyDocument(altered), /head.signature/);
});

/** @param {string} name */
const findProof = (name) => cases.find(({ description }) => description === name).proof;

test("accepts a file only if it holds the whole answer", () => {
  for (const name of ["a value", "an empty list", "a complete list", "a whole history"]) {
    assert.equal(verifyDocument(findProof(name)).kind, findProof(name).query.kind, name);
  }
  for (const name of ["the first page of a list", "the first of all keys", "a key with unknown versions"]) {
    assert.throws(() => verifyDocument(findProof(name)), /needs a further page/, name);
  }
  for (const name of ["the last page of all keys", "a later page of a history"]) {
    assert.throws(() => verifyDocument(findProof(name)), /answers another query/, name);
  }
});

test("refuses a saved read with another request or a surplus proof", () => {
  const proof = findProof("a value");
  const request = { kind: "value", type: proof.query.type, key: proof.query.key };
  const saved = { version: 1, request, proofs: [proof], transitions: [] };
  assert.deepEqual(verifyDocument(saved), verifyDocument(proof));
  assert.throws(() => verifyDocument({ ...saved, proofs: [proof, proof] }), /does not need/);
  for (const change of [{ key: "other" }, { type: "other" }, { kind: "history" }, { at_ms: 2 ** 50 }]) {
    assert.throws(() => verifyDocument({ ...saved, request: { ...request, ...change } }), /answers another query/);
  }
});

test("names the read's own head, also with a required head", () => {
  const { proof } = cases[0];
  const head = parseHead(Buffer.from(JSON.stringify(proof.head)));
  assert.deepEqual(verifyProof(genesis, Buffer.from(JSON.stringify(proof)), head), verifyDocument(proof));
});

// Saved from a ledger of rules version 3 after its upgrade. The key p got 1, 2, and then 3, 9 and 4 for 2130, in the
// order January, June, March.
test("takes the versions that an upgraded map lacks from the history", () => {
  /** @param {string} name */
  const readFile = (name) => readFileSync(new URL(`upgraded/${name}.json`, import.meta.url));
  /** @type {(bytes: Uint8Array) => any} */
  const verifyFile = (bytes) => verifyProof(parseGenesis(readFile("genesis")), bytes);
  const [{ key, value, scheduled, may_have_others }] = verifyFile(readFile("keys")).keys;
  assert.deepEqual(
    [key, value, scheduled.map((/** @type {any} */ item) => item.value), may_have_others],
    ["p", "2", ["3", "4"], undefined],
  );
  assert.equal(verifyFile(readFile("past-value")).value, "1");
  const saved = JSON.parse(readFile("keys").toString());
  for (const index of saved.proofs.keys()) {
    const proofs = saved.proofs.filter((/** @type {unknown} */ _, /** @type {number} */ other) => other !== index);
    assert.throws(() => verifyFile(Buffer.from(JSON.stringify({ ...saved, proofs }))), VerificationError);
  }
});

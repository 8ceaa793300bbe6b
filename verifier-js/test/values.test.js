import assert from "node:assert/strict";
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
    if (answer) assert.deepEqual(describeAnswer(verifyDocument(proof)), answer);
    else {
      assert.throws(
        () => verifyDocument(proof),
        (cause) => cause instanceof VerificationError && cause.message.includes(error),
      );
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

test("gives no verdict on a proved read with a required head", () => {
  const bytes = Buffer.from(JSON.stringify(cases[0].proof));
  const head = parseHead(Buffer.from(JSON.stringify(cases[0].proof.head)));
  assert.throws(
    () => verifyProof(genesis, bytes, head),
    (cause) => cause instanceof FormatError && cause.message.includes("its own head"),
  );
});

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import {
  FormatError,
  MissingProofError,
  parseGenesis,
  parseHead,
  parseSnapshot,
  trustHead,
  VerificationError,
  verifyProof,
  verifyResponse,
} from "../src/index.js";
import { getChoice, RANGE_CHOICES } from "../src/range-choices.js";
import { alterEachScalar, getVectorPath, readJsonVector, readVector } from "./vectors.js";

const COMMAND_PATH = fileURLToPath(new URL("../bin/verify.js", import.meta.url));
const genesis = parseGenesis(readVector("version-4/genesis.json"));
const trusted = trustHead(
  genesis,
  parseHead(readVector("version-4/trusted/head-3.json")),
  parseSnapshot(readVector("version-4/trusted/snapshot-3.json")),
);

/** @param {unknown} document */
const encodeJson = (document) => Buffer.from(JSON.stringify(document));

for (const { exit_code, arguments: words, description, output = {} } of readJsonVector("version-4/commands.json")) {
  test(`${words[0]} exits with ${exit_code}: ${description}`, () => {
    if (words.length === 1 && exit_code === 1) {
      return assert.throws(() => verifyProof(genesis, readVector(`version-4/${words[0]}`)), VerificationError);
    }
    const { status, stdout } = spawnSync(
      process.execPath,
      [COMMAND_PATH, "--json", "--genesis", "genesis.json", ...words],
      {
        cwd: getVectorPath("version-4"),
        encoding: "utf8",
      },
    );
    assert.equal(status, exit_code, stdout);
    for (const [pointer, expected] of Object.entries(output)) {
      const names = pointer.split("/").slice(1);
      assert.deepEqual(
        names.reduce((value, name) => value[name], JSON.parse(stdout)),
        expected,
        pointer,
      );
    }
  });
}

for (const file of ["trusted/receipt-from-2.json", "valid/offense-contradiction.json"]) {
  test(`refuses ${file} with any one field altered`, () => {
    const document = readJsonVector(`version-4/${file}`);
    // Without the transitions, each check verifies one head in place of four.
    document.transitions = [];
    if (document.snapshots) document.snapshots = readJsonVector("version-4/trusted/receipt-pinned.json").snapshots;
    verifyProof(trusted, encodeJson(document));
    for (const path of alterEachScalar(document, "")) {
      assert.throws(
        () => verifyProof(trusted, encodeJson(document)),
        (error) => error instanceof VerificationError || error instanceof MissingProofError,
        path,
      );
    }
  });
}

test("verifies a response from the trusted epoch, and refuses an earlier head", () => {
  const head = readJsonVector("version-4/trusted/head-3.json");
  assert.equal(verifyResponse(trusted, encodeJson({ head, transitions: [] })).epoch.snapshot.epoch, 3);
  assert.throws(() => verifyResponse(trusted, readVector("version-4/trusted/head-2.json")), VerificationError);
});

test("names a head before the trusted epoch as the cause of no verdict", () => {
  for (const name of ["trusted/receipt-old-head.json", "valid/receipt-version-3.json"]) {
    assert.throws(
      () => verifyProof(trusted, readVector(`version-4/${name}`)),
      /no verdict: the head rests on the keys/,
    );
  }
});

test("a trusted head vouches for nothing that rests on earlier keys", () => {
  const first = parseGenesis(readVector("genesis.json"));
  const start = trustHead(first, parseHead(readVector("valid/receipt-epoch-2.json")));
  assert.throws(() => verifyProof(start, readVector("valid/evidence-double-notarize.json")), MissingProofError);

  const upgraded = parseGenesis(readVector("upgrade/genesis.json"));
  const carried = readVector("upgrade/valid/receipt-carried.json");
  assert.throws(() => verifyProof(trustHead(upgraded, parseHead(carried)), carried), /carried proposal/);
  const late = readVector("upgrade/reused-node-id.json");
  const result = verifyProof(trustHead(upgraded, parseHead(late)), late);
  assert.deepEqual("votes" in result && result.votes.map((vote) => vote.late_choice), [null, null, null, null]);
});

test("a receipt of version 2 needs no transitions from before a trusted head", () => {
  const bytes = readVector("valid/receipt-epoch-2.json");
  const first = parseGenesis(readVector("genesis.json"));
  const shortened = encodeJson({ ...readJsonVector("valid/receipt-epoch-2.json"), transitions: [] });
  assert.deepEqual(verifyProof(trustHead(first, parseHead(bytes)), shortened), verifyProof(first, bytes));
});

test("accepts only the canonical encoding of choices", () => {
  const start = "0000000000000002";
  assert.equal(getChoice(RANGE_CHOICES.parse(`${start}01010e`, "choices"), 67), "n");
  for (const hex of [
    `${start}00`,
    `${start}01010c`,
    `${start}01110e`,
    `${start}01020e05`,
    `${start}010180`,
    `${start}010905`,
    `${start}01000100000000000000`,
    `${start}01000000000000000000`,
    `${start}01010e00`,
    `${start}0101`,
    "000100000000000001010e",
    "800000000000000001010e",
  ]) {
    assert.throws(() => RANGE_CHOICES.parse(hex, "choices"), FormatError, hex);
  }
});

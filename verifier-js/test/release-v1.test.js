import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { parseGenesis, verifyProof } from "../src/index.js";

const FIXTURE = fileURLToPath(new URL("../../testbed/src/test/fixtures/release-v1.tar.gz", import.meta.url));

/** @param {string} name */
const readFixture = (name) => execFileSync("tar", ["-xzOf", FIXTURE, name]);

for (const name of ["passed", "rejected", "superseded", "expired", "weight-change", "submitted", "evidence"]) {
  test(`accepts the ${name} proof that the release of rules version 1 wrote`, () => {
    const proof = verifyProof(parseGenesis(readFixture("net/genesis.json")), readFixture(`proofs/${name}.json`));
    assert.equal(proof.kind, name === "evidence" ? "evidence" : "receipt");
  });
}

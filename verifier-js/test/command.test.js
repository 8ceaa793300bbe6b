import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { getVectorPath, readJsonVector } from "./vectors.js";

const COMMAND_PATH = fileURLToPath(new URL("../bin/verify.js", import.meta.url));

/** @param {string[]} commandArguments */
function runVerify(...commandArguments) {
  const allArguments = [COMMAND_PATH, "--json", "--genesis", "genesis.json", ...commandArguments];
  const { status, stdout } = spawnSync(process.execPath, allArguments, { cwd: getVectorPath(""), encoding: "utf8" });
  return { status, result: JSON.parse(stdout) };
}

test("exits with 0 for an authentic receipt of a rejected proposal", () => {
  const { status, result } = runVerify("valid/receipt-rejected.json");
  assert.deepEqual([status, result.valid, result.outcome, result.total_weight], [0, true, "rejected", 101]);
});

test("exits with 0 for the receipt's head and with 1 for another head", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "verifier-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const headPath = join(directory, "head.json");
  writeFileSync(headPath, JSON.stringify(readJsonVector("valid/receipt-later-head.json").head));
  assert.equal(runVerify("valid/receipt-later-head.json", "--head", headPath).status, 0);
  const { status, result } = runVerify("valid/receipt-unanimous.json", "--head", headPath);
  assert.deepEqual([status, result.valid], [1, false]);
});

test("exits with 2 for bad usage and malformed input", () => {
  for (const commandArguments of [[], ["absent.json"], ["README.md"], ["--unknown"]]) {
    assert.equal(runVerify(...commandArguments).status, 2, commandArguments.join(" "));
  }
});

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { closeSync, cpSync, mkdtempSync, openSync, rmSync, writeFileSync } from "node:fs";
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

test("exits with 0 for the receipt's head, with 2 for an unlinked head and with 1 for an altered one", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "verifier-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const headPath = join(directory, "head.json");
  writeFileSync(headPath, JSON.stringify(readJsonVector("valid/receipt-later-head.json").head));
  assert.equal(runVerify("valid/receipt-later-head.json", "--head", headPath).status, 0);
  assert.equal(runVerify(headPath).status, 2, "the file lacks the transitions to its epoch");
  const { head, transitions } = readJsonVector("valid/receipt-later-head.json");
  writeFileSync(headPath, JSON.stringify({ ...head, transitions }));
  assert.equal(runVerify(headPath).status, 0);
  assert.equal(runVerify("valid/receipt-unanimous.json", "--head", headPath).status, 2);
  writeFileSync(headPath, JSON.stringify({ ...head, ledger_size: head.ledger_size + 1, transitions }));
  const { status, result } = runVerify("valid/receipt-unanimous.json", "--head", headPath);
  assert.deepEqual([status, result.valid], [1, false]);
});

test("names the offenders of an exported page, and none for other entries", () => {
  const { result } = runVerify("upgrade/choice-offenses.json", "--genesis", "upgrade/genesis.json");
  assert.deepEqual(result.offenders, ["node-0000", "node-0001"]);
  assert.deepEqual([result.offenses[1].offense_kind, result.offenses[1].offense_epoch], ["conflicting_ballots", 6]);
  assert.deepEqual(runVerify("commands/page.json").result.offenders, []);
});

for (const { exit_code, arguments: commandArguments, description, late_choices } of readJsonVector("commands.json")) {
  test(`exits with ${exit_code}: ${description}`, () => {
    const { status, result } = runVerify(...commandArguments);
    assert.equal(status, exit_code);
    assert.deepEqual(
      result.votes?.map((/** @type {{late_choice: string}} */ vote) => vote.late_choice),
      late_choices,
    );
  });
}

test("exits with 3 if its output cannot be written", (context) => {
  const device = openSync("/dev/full", "w");
  context.after(() => closeSync(device));
  assert.equal(
    spawnSync(process.execPath, [COMMAND_PATH, "--help"], { stdio: ["ignore", device, "ignore"] }).status,
    3,
  );
});

test("exits with 3 without its libraries", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "verifier-"));
  context.after(() => rmSync(directory, { recursive: true }));
  for (const name of ["bin", "src", "package.json"]) {
    cpSync(join(COMMAND_PATH, "../..", name), join(directory, name), { recursive: true });
  }
  assert.equal(spawnSync(process.execPath, [join(directory, "bin/verify.js"), "--help"]).status, 3);
});

test("exits with 2 for bad usage and malformed input", () => {
  for (const commandArguments of [[], ["absent.json"], ["README.md"], ["--unknown"]]) {
    assert.equal(runVerify(...commandArguments).status, 2, commandArguments.join(" "));
  }
});

test("states what was decided, and on request who voted how", () => {
  const single = runVerify("valid/receipt-rationale.json").result;
  assert.deepEqual(
    [
      single.type,
      single.key,
      single.value,
      single.member_id,
      single.rationale,
      single.time,
      single.threshold_percent,
      single.votes,
    ],
    ["dispatch_rule", "key-0", "1", "member-0", "why", "2027-01-15T08:01:00Z", 67, undefined],
  );
  const several = runVerify("valid/receipt-several-changes.json", "--votes").result;
  assert.deepEqual([several.type, several.threshold_percent, several.effective], [null, 75, "1970-01-01T00:00:00Z"]);
  assert.deepEqual(several.changes[1], { type: "tariff_parameter", key: "key-1", version: 1, value: "1" });
  assert.deepEqual(
    several.votes.map((/** @type {{choice: string}} */ vote) => vote.choice).join(" "),
    "yes yes yes yes yes blank blank",
  );
});

test("escapes bidirectional and invisible characters in JSON, and keeps their value", () => {
  const fileName = "absent\u202e\u{e0041}.json";
  const commandArguments = [COMMAND_PATH, "--json", "--genesis", getVectorPath("genesis.json"), fileName];
  const { stdout } = spawnSync(process.execPath, commandArguments, { encoding: "utf8" });
  assert.doesNotMatch(stdout, /\P{ASCII}/u);
  assert.ok(JSON.parse(stdout).error.startsWith(fileName));
});

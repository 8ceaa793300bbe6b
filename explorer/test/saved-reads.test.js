// Compares verifier-js with `cirrane verify` on the files that the commands save from a devnet.
import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { COMMAND_PATH, FOUR_EQUAL_WEIGHTS, runProgram, startDevnet } from "./devnet.js";

const VERIFIER_PATH = fileURLToPath(new URL("../../verifier-js/bin/verify.js", import.meta.url));
const TYPE = "tariff_parameter";

const devnet = await startDevnet(`${FOUR_EQUAL_WEIGHTS}node-e,elm,1,south\n`);
after(() => devnet.stop());
const genesisOption = `--genesis=${join(devnet.directory, "genesis.json")}`;
let fileCount = 0;

/** @param {string[]} commandArguments */
async function saveFile(...commandArguments) {
  const path = join(devnet.directory, `file-${fileCount++}.json`);
  const options = [`--node=${devnet.url}`, genesisOption, `--output=${path}`];
  const { exitCode, stderr } = await runProgram(COMMAND_PATH, ...commandArguments, ...options);
  assert.ok(exitCode <= 1, stderr);
  return path;
}

/**
 * Returns the exit code and the output that both verifiers give.
 *
 * @param {string[]} commandArguments
 */
async function compareVerifiers(...commandArguments) {
  const [expected, actual] = await Promise.all([
    runProgram(COMMAND_PATH, "verify", ...commandArguments, genesisOption, "--json"),
    runProgram(process.execPath, VERIFIER_PATH, ...commandArguments, genesisOption, "--json"),
  ]);
  assert.equal(actual.exitCode, expected.exitCode, `${commandArguments}: ${actual.stdout} ${expected.stdout}`);
  if (expected.exitCode === 0) assert.deepEqual(JSON.parse(actual.stdout), JSON.parse(expected.stdout));
  return { exitCode: actual.exitCode, result: JSON.parse(actual.stdout) };
}

await devnet.submitProposal(TYPE, "price", "1", "--rationale=first");
await devnet.submitProposal("weight_change", "node-e", "2");
await devnet.submitProposal("weight_change", "node-d", "11");
await devnet.submitProposal("charter_change", TYPE, '{"threshold_percent":70}');
const pastOption = `--at=${new Date().toISOString()}`;
await devnet.submitChanges(["price", "other"].map((key) => ({ type: TYPE, key, value: 2 })));
for (const [value, date] of [
  ["3", "2130-04-01"],
  ["4", "2130-07-01"],
  ["5", "2130-06-01"],
]) {
  await devnet.submitProposal(TYPE, "price", value, `--effective=${date}`);
}
await devnet.submitProposal(TYPE, "later", "1", "--effective=2130-01-01");
await devnet.submitProposal("node_ban", "node-e", '"signed twice"');
// Their values exceed one page of keys, and one page of a history.
await devnet.submitRows(
  Array.from({ length: 40 }, (_, index) => ({
    type: "dispatch_rule",
    key: index < 20 ? `large/${index}` : "repeated",
    value: String(index).padEnd(16_000, "x"),
  })),
);
const trustedHeadPath = await saveFile("head");

/** @type {[string[], (result: any) => unknown, unknown][]} */
const READS = [
  [["value", `--type=${TYPE}`, "--key=price"], ({ value }) => value, "2"],
  [["value", `--type=${TYPE}`, "--key=price", pastOption], ({ value }) => value, "1"],
  [
    ["value", `--type=${TYPE}`, "--key=price", "--at=2130-05-01"],
    ({ value, condition }) => [value, condition],
    ["3", "no decision after head_time changes this answer"],
  ],
  [["value", `--type=${TYPE}`, "--key=absent"], ({ status }) => status, "absent"],
  [["value", `--type=${TYPE}`, "--key=later"], ({ status }) => status, "not_yet_in_force"],
  [["value", "--type=weight_change", "--key=node-e"], ({ status }) => status, "overridden"],
  [["value", "--type=weight_change", "--key=node-e", pastOption], ({ value }) => value, "2"],
  [["keys"], ({ keys }) => keys.length, 28],
  [
    ["keys", "--prefix=node-"],
    ({ keys }) => keys.map((/** @type {any} */ { value }) => value),
    ['"signed twice"', "11", null],
  ],
  [["keys", `--type=${TYPE}`, "--allow-stale"], ({ keys }) => keys[2].scheduled.length, 2],
  [
    ["history", `--type=${TYPE}`, "--key=price"],
    ({ entries }) => entries.map((/** @type {any} */ { status }) => status),
    ["replaced", "in_force", "scheduled", "cancelled", "scheduled"],
  ],
  [["history", "--type=dispatch_rule", "--key=repeated"], ({ entries }) => entries.length, 20],
  [["history", "--type=weight_change", "--key=node-e"], ({ entries }) => entries[0].status, "replaced"],
];

for (const [commandArguments, select, expected] of READS) {
  test(`agrees on ${commandArguments.join(" ")}`, async () => {
    const path = await saveFile(...commandArguments);
    assert.deepEqual(select((await compareVerifiers(path)).result), expected);
    await compareVerifiers(path, `--trusted-head=${trustedHeadPath}`);
    await compareVerifiers(path, `--head=${trustedHeadPath}`);

    const saved = JSON.parse(readFileSync(path, "utf8"));
    const { proofs, transitions } = saved;
    const edits = [
      { transitions: [] },
      { transitions: transitions.slice(1) },
      ...(proofs
        ? [
            { proofs: proofs.slice(0, -1) },
            { proofs: [...proofs, proofs[0]] },
            { request: { ...saved.request, key: "other" } },
            ...(saved.request.at_ms
              ? [
                  { version: "1" },
                  { proofs: [] },
                  ...[
                    { kind: "VALUE" },
                    { kind: 0 },
                    { at_ms: String(saved.request.at_ms) },
                    { at_ms: -5 },
                    { type: `${TYPE} ` },
                  ].map((fields) => ({ request: { ...saved.request, ...fields } })),
                ]
              : []),
            ...(proofs.length > 1 ? [{ proofs: proofs.toReversed() }] : []),
          ]
        : [{ leaves: saved.leaves.slice(1) }, { query: undefined }]),
    ];
    for (const edit of edits) {
      writeFileSync(path, JSON.stringify({ ...saved, ...edit }));
      assert.notEqual((await compareVerifiers(path)).exitCode, 0, Object.keys(edit)[0]);
    }
  });
}

import assert from "node:assert/strict";
import { test } from "node:test";
import { BASIC_PROPOSAL, DECISION_ENTRY, EVIDENCE, HEADER } from "../src/formats.js";
import { MissingProofError } from "../src/errors.js";
import {
  FormatError,
  parseGenesis,
  parseHead,
  parseSnapshot,
  trustHead,
  UnsupportedRulesError,
  VerificationError,
  verifyProof,
} from "../src/index.js";
import { applyChanges, encodeSnapshot } from "../src/snapshot.js";
import { alterEachScalar, readJsonVector, readVector } from "./vectors.js";

const genesis = parseGenesis(readVector("genesis.json"));

/** @param {unknown} error */
const isRefusal = (error) => error instanceof VerificationError || error instanceof FormatError;
/** @param {unknown} document */
const encodeJson = (document) => Buffer.from(JSON.stringify(document));

for (const directory of ["", "version-1/", "upgrade/"]) {
  const caseGenesis = parseGenesis(readVector(`${directory}genesis.json`));
  for (const { file, kind, valid, description } of readJsonVector(`${directory}cases.json`)) {
    test(`${directory}${file}: ${description}`, () => {
      const bytes = readVector(directory + file);
      if (valid) assert.equal(verifyProof(caseGenesis, bytes).kind, kind);
      else if (file.includes("missing-transition")) assert.throws(() => verifyProof(caseGenesis, bytes), /no verdict/);
      else assert.throws(() => verifyProof(caseGenesis, bytes), isRefusal);
    });
  }
}

test("gives no verdict on a later rules version", () => {
  const upgradeGenesis = parseGenesis(readVector("upgrade/genesis.json"));
  assert.throws(() => verifyProof(upgradeGenesis, readVector("upgrade/later-version.json")), UnsupportedRulesError);
});

test("does not show a late ballot for the previous holder of a node ID", () => {
  const upgradeGenesis = parseGenesis(readVector("upgrade/genesis.json"));
  const result = verifyProof(upgradeGenesis, readVector("upgrade/reused-node-id.json"));
  assert.deepEqual("votes" in result && result.votes.map((vote) => vote.late_choice), [null, null, "yes", null]);
});

test("accepts two choices of different epochs or forms only with their offense entry", () => {
  const upgradeGenesis = parseGenesis(readVector("upgrade/genesis.json"));
  const page = readJsonVector("upgrade/choice-offenses.json");
  assert.equal(verifyProof(upgradeGenesis, encodeJson(page)).kind, "entries");
  page.entries[1].evidence.conflict.second.record.items[0].choice = "abstain";
  assert.throws(() => verifyProof(upgradeGenesis, encodeJson(page)), isRefusal);
  assert.throws(() => verifyProof(upgradeGenesis, readVector("upgrade/choice-evidence.json")), MissingProofError);
});

test("reproduces the intermediate encodings", () => {
  const expected = readJsonVector("encodings.json");
  const receipt = readJsonVector("valid/receipt-unanimous.json");
  assert.equal(encodeSnapshot(genesis.snapshot), expected.snapshot);
  assert.equal(genesis.ledgerId, expected.ledger_id);
  assert.equal(BASIC_PROPOSAL.encode(receipt.proposal), expected.proposal);
  assert.equal(HEADER.encode(receipt.opening_header), expected.opening_header);
  assert.equal(DECISION_ENTRY.encode(receipt.entry), expected.entry);
  assert.equal(
    EVIDENCE.encode(readJsonVector("valid/evidence-double-notarize.json").evidence),
    expected.evidence_double_notarize,
  );
});

for (const file of [
  "valid/receipt-epoch-2.json",
  "valid/receipt-several-changes.json",
  "valid/evidence-conflicting-ballots.json",
]) {
  test(`refuses ${file} with any one field altered`, () => {
    const document = readJsonVector(file);
    for (const path of alterEachScalar(document, "")) {
      // A node sends such a head without transitions to a client that knows its epoch.
      const isUnknownEpoch = path === ".head.epoch" && document.transitions.length === 0;
      assert.throws(() => verifyProof(genesis, encodeJson(document)), isUnknownEpoch ? /no verdict/ : isRefusal, path);
    }
  });
}

test("verifies a page of entries, and refuses it with an altered entry or proposal", () => {
  const { entry, proposal, inclusion_path, head, transitions } = readJsonVector("valid/receipt-epoch-2.json");
  const page = { entries: [{ entry, proposal, inclusion_path }], next_index: null, proof: { head, transitions } };
  assert.equal(verifyProof(genesis, encodeJson(page)).kind, "entries");
  for (const item of [
    { entry, proposal },
    { entry, inclusion_path },
    { entry: { ...entry, outcome: "rejected" }, proposal, inclusion_path },
    { entry, proposal: { ...proposal, key: "other" }, inclusion_path },
  ]) {
    assert.throws(() => verifyProof(genesis, encodeJson({ ...page, entries: [item] })), VerificationError);
  }
});

test("checks the counted ballots of a page against the entry", () => {
  const { entry, proposal, inclusion_path, head, transitions } = readJsonVector("valid/receipt-passed-68.json");
  /** @param {string} counted @param {string} late */
  const verifyPage = (counted, late) => {
    const entries = [{ entry, proposal, inclusion_path, ballots: { counted, late } }];
    return verifyProof(genesis, encodeJson({ entries, next_index: null, proof: { head, transitions } }));
  };
  assert.equal(verifyPage("yyyy---", "----n--").kind, "entries");
  assert.throws(() => verifyPage("yyyyn--", "-------"), /ballots_hash/);
  assert.throws(() => verifyPage("yyyy---", "n------"), /one ballot per node/);
});

test("refuses JSON that is not strict", () => {
  const text = JSON.stringify(readJsonVector("valid/receipt-unanimous.json"));
  /** @type {[string, RegExp][]} */
  const replacements = [
    ['"version":1,"\\u0076ersion":1', /duplicate field/],
    ['"version":1.0', /receipt.version must be an integer/],
    ['"version":1e0', /receipt.version must be an integer/],
    ['"version":null', /receipt.version must be/],
    ['"version":1,"__proto__":1', /unknown field/],
    [`"version":${"[".repeat(100)}${"]".repeat(100)}`, /nesting/],
  ];
  for (const [replacement, message] of replacements) {
    assert.throws(() => verifyProof(genesis, Buffer.from(text.replace('"version":1', replacement))), message);
  }
  assert.throws(() => verifyProof(genesis, Buffer.from(text.replace('"key":"', '"key":"\\ud800'))), /well-formed/);
  assert.throws(() => verifyProof(genesis, Buffer.from(text + "{}")), FormatError);
  assert.throws(() => verifyProof(genesis, Buffer.from([0x22, 0xff, 0x22])), /UTF-8/);
});

test("the ledger ID does not depend on the order of the genesis lists", () => {
  const document = readJsonVector("genesis.json");
  for (const list of [document.types, document.members, document.nodes]) list.reverse();
  assert.equal(parseGenesis(encodeJson(document)).ledgerId, genesis.ledgerId);
});

test("accepts only the difference of two snapshots as their changes", () => {
  const [first, second] = genesis.snapshot.nodes;
  /** @param {{node_id: string}} node @param {number} weight */
  const setWeight = ({ node_id }, weight) => ({ kind: /** @type {const} */ ("set_weight"), node_id, weight });
  assert.equal(applyChanges(genesis.snapshot, [setWeight(first, 1), setWeight(second, 2)]).nodes[1].weight, 2);
  /** @type {import("../src/formats.js").Change[][]} */
  const invalidLists = [
    [setWeight(second, 2), setWeight(first, 1)],
    [setWeight(first, 2), setWeight(first, 1)],
    [setWeight(first, first.weight)],
    [{ ...first, kind: "put_node", weight: 1 }],
    [{ ...genesis.snapshot.members[0], kind: "put_member" }],
    [{ kind: "remove_node", node_id: "absent" }],
  ];
  for (const changes of invalidLists) assert.throws(() => applyChanges(genesis.snapshot, changes), VerificationError);
});

test("verifies a receipt from a trusted snapshot without any transition", () => {
  const laterGenesis = parseGenesis(readVector("version-4/genesis.json"));
  const head = parseHead(readVector("version-4/trusted/head-3.json"));
  const start = trustHead(laterGenesis, head, parseSnapshot(readVector("version-4/trusted/snapshot-3.json")));
  const receipt = readJsonVector("version-4/trusted/receipt-pinned.json");
  assert.deepEqual([receipt.head.epoch, receipt.transitions, head.transitions], [3, [], []]);
  assert.equal(verifyProof(start, encodeJson(receipt)).kind, "receipt");
  assert.throws(() => verifyProof(laterGenesis, encodeJson(receipt)), MissingProofError);
});

test("refuses a file above 256 MiB", () => {
  const receipt = readVector("valid/receipt-at-threshold.json");
  assert.equal(verifyProof(genesis, Buffer.concat([receipt, Buffer.from("  ")])).kind, "receipt");
  const paddedReceipt = Buffer.alloc((256 << 20) + 1, " ");
  receipt.copy(paddedReceipt);
  assert.throws(() => verifyProof(genesis, paddedReceipt), /exceeds 268435456 bytes/);
});

test("refuses a file with over 8 million values before its transitions are read", () => {
  const receipt = Buffer.from(`{"transitions":[{"changes":[${"{},".repeat(4_000_000)}{}]}]}`);
  assert.throws(() => verifyProof(genesis, receipt), /exceeds 8000000 values/);
});

test("gives no verdict on a page that starts after the genesis", () => {
  const pageGenesis = parseGenesis(readVector("version-4/genesis.json"));
  const page = readJsonVector("version-4/page.json");
  page.proof.transitions.shift();
  assert.throws(() => verifyProof(pageGenesis, encodeJson(page)), /no verdict: the proof starts in epoch 1/);
});

// Runs dispatcher.mjs against a mock node that serves the test vectors, one entry per page.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const VECTOR_DIRECTORY = fileURLToPath(new URL("../test-vectors", import.meta.url));
const PROGRAM_PATH = fileURLToPath(new URL("dispatcher.mjs", import.meta.url));

/** @param {string} name */
const readReceipt = (name) => JSON.parse(readFileSync(join(VECTOR_DIRECTORY, "valid", name), "utf8"));

/** The first decisions of the vectors' ledger, in order. */
const receipts = ["unanimous", "at-threshold", "rejected", "later-sheet"].map((name) =>
  readReceipt(`receipt-${name}.json`),
);

/** @param {any} receipt undefined at the end of the ledger */
function createPage(receipt) {
  if (!receipt) return { entries: [], next_index: null, proof: null };
  const { entry, proposal, inclusion_path, head, transitions } = receipt;
  return { entries: [{ entry, proposal, inclusion_path }], next_index: entry.index + 1, proof: { head, transitions } };
}

/**
 * @param {import("node:test").TestContext} context
 * @param {(fromIndex: number, path: string) => object | undefined} getPage undefined kills the dispatcher
 * @param {(path: string) => any} getHeadReceipt gives a receipt with the newest head; undefined for an empty ledger
 */
async function createFixture(context, getPage, getHeadReceipt = () => receipts.at(-1)) {
  const directory = mkdtempSync(join(tmpdir(), "dispatcher-"));
  const journalFile = join(directory, "journal.jsonl");
  /** @type {import("node:child_process").ChildProcess} */
  let child;
  let transitionCount = 0;
  const server = createServer((request, response) => {
    const url = new URL(`http://localhost${request.url}`);
    /** @type {(name: string, value: any) => unknown} */
    const omitKnownTransitions = (name, value) => {
      if (name !== "transitions") return value;
      const transitions = value.slice(Number(url.searchParams.get("known_epoch")));
      transitionCount += transitions.length;
      return transitions;
    };
    if (url.pathname.endsWith("/v1/head")) {
      const { head = null, transitions = [] } = getHeadReceipt(url.pathname) ?? {};
      response.end(JSON.stringify({ head, transitions }, omitKnownTransitions));
      return;
    }
    const page = getPage(Number(url.searchParams.get("from")), url.pathname);
    if (page) response.end(JSON.stringify(page, omitKnownTransitions));
    else child.kill("SIGKILL");
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => {
    server.close();
    rmSync(directory, { recursive: true });
  });
  const nodeUrl = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  return {
    journalFile,
    countSentTransitions: () => transitionCount,
    /** @param {string[]} prefixes the path of each node's URL */
    async runDispatcher(prefixes = [""], { options = ["--once"], preloadCode = "", nowMs = (getHeadReceipt("/honest/v1/head") ?? receipts[0]).head.timestamp_ms } = {}) {
      const urls = prefixes.map((prefix) => nodeUrl + prefix).join();
      const genesisFile = join(VECTOR_DIRECTORY, "genesis.json");
      const preload = `--import=data:text/javascript,${encodeURIComponent(`Date.now = () => ${nowMs}; ${preloadCode}`)}`;
      const parameters = [preload, PROGRAM_PATH, genesisFile, journalFile, urls, ...options];
      child = spawn(process.execPath, parameters, { stdio: "ignore" });
      return (await once(child, "exit"))[0];
    },
    /** @returns {{ledger_index: number, key: string, effective_ms: number, cancels: number[]}[]} */
    readChanges: () =>
      readFileSync(journalFile, "utf8")
        .split("\n")
        .slice(0, -1)
        .flatMap((line) => JSON.parse(line).changes),
  };
}

test("applies each passed decision once, although it is killed after every page", async (context) => {
  assert.deepEqual(
    receipts.map(({ entry }) => entry.index),
    [0, 1, 2, 3],
  );
  let requestCount = 0;
  const fixture = await createFixture(context, (index) =>
    requestCount++ % 2 ? undefined : createPage(receipts[index]),
  );
  for (const { entry } of receipts) {
    assert.equal(await fixture.runDispatcher([""], { options: [] }), null);
    // What a crash during the next append leaves.
    appendFileSync(fixture.journalFile, `{"next_index":${entry.index + 2},"changes":[]}`);
  }
  assert.equal(await fixture.runDispatcher(), 0);
  assert.match(readFileSync(fixture.journalFile, "utf8"), /^\{"ledger_id":"[0-9a-f]{64}"/);
  const passed = receipts.filter(({ entry }) => entry.outcome === "passed");
  assert.ok(passed.length > 1 && passed.length < receipts.length);
  assert.deepEqual(
    fixture.readChanges().map((change) => [change.ledger_index, change.key]),
    passed.map(({ entry, proposal }) => [entry.index, proposal.key]),
  );
});

for (const [name, record] of Object.entries({
  "another ledger's ID": { ledger_id: "00".repeat(32), next_index: 1 },
  "no ID and an index past the ledger": { next_index: 1000 },
})) {
  test(`refuses a journal with ${name}`, async (context) => {
    const fixture = await createFixture(context, (index) => createPage(receipts[index]));
    appendFileSync(fixture.journalFile, `${JSON.stringify({ ...record, changes: [] })}\n`);
    assert.equal(await fixture.runDispatcher(), 2);
    assert.deepEqual(fixture.readChanges(), []);
  });
}

test("applies all changes of one decision, with its effective time", async (context) => {
  const ledger = [readReceipt("receipt-several-changes.json")];
  const fixture = await createFixture(context, (index) => createPage(ledger[index]), () => ledger[0]);
  assert.equal(await fixture.runDispatcher(), 0);
  assert.deepEqual(
    fixture.readChanges().map((change) => `${change.key} ${change.effective_ms}`),
    ["key-0 0", "key-1 0", "key-2 0"],
  );
});

test("names the scheduled change that a decision cancels, after a restart", async (context) => {
  const { entry, proposal } = receipts[1];
  const fixture = await createFixture(context, (index) => createPage(receipts[index]));
  const scheduled = { ledger_index: 0, type: proposal.type, key: proposal.key, effective_ms: entry.timestamp_ms + 1 };
  appendFileSync(fixture.journalFile, `${JSON.stringify({ next_index: 1, changes: [scheduled] })}\n`);
  assert.equal(await fixture.runDispatcher(), 0);
  assert.deepEqual(fixture.readChanges()[1].cancels, [0]);
});

test("refuses a journal that another process has locked", async (context) => {
  const fixture = await createFixture(context, (index) => createPage(receipts[index]));
  const holder = spawn("flock", [fixture.journalFile, "-c", "echo locked; cat"]);
  context.after(() => holder.stdin.end());
  await once(holder.stdout, "data");
  assert.equal(await fixture.runDispatcher(), 3);
  assert.deepEqual(fixture.readChanges(), []);
});

test("asks the next node after an empty page", async (context) => {
  const fixture = await createFixture(
    context,
    (index, path) => createPage(path === "/honest/v1/entries" ? receipts[index] : undefined),
    (path) => (path === "/honest/v1/head" ? receipts.at(-1) : undefined),
  );
  assert.equal(await fixture.runDispatcher(["/faulty", "/honest/"]), 0);
  assert.equal(fixture.readChanges().at(-1)?.ledger_index, 3);
});

test("refuses an end of the ledger that a verified head contradicts", async (context) => {
  const fixture = await createFixture(context, (index) => createPage(receipts.slice(0, 2)[index]));
  assert.equal(await fixture.runDispatcher(), 3);
});

test("ends with --once at the ledger size of its start, although the ledger grows", async (context) => {
  const fixture = await createFixture(
    context,
    (index) => receipts[index] && createPage(receipts[index]),
    () => receipts[0],
  );
  assert.equal(await fixture.runDispatcher(), 0);
});

test("keeps its timeout after rounds in which each node fails at once", async (context) => {
  let requestCount = 0;
  const fixture = await createFixture(context, () => (requestCount++ < 2 ? {} : undefined));
  const preloadCode = `const createSignal = AbortSignal.timeout;
    AbortSignal.timeout = (timeoutMs) => timeoutMs > 30000 ? process.exit(9) : createSignal(timeoutMs);`;
  assert.equal(await fixture.runDispatcher([""], { options: [], preloadCode }), null);
});

test("waits for entries at one node while the ledger is idle", async (context) => {
  /** @type {string[]} */
  const paths = [];
  const fixture = await createFixture(
    context,
    (_, path) => (paths.push(path) < 3 ? createPage(undefined) : undefined),
  );
  appendFileSync(fixture.journalFile, `{"next_index":${receipts[3].head.ledger_size},"changes":[]}\n`);
  await fixture.runDispatcher(["/a", "/b", "/c"], { options: [] });
  assert.deepEqual(paths, Array(3).fill("/a/v1/entries"));
});

for (const [name, { getReceipt, options }] of Object.entries({
  "hides the entries": { getReceipt: () => undefined, options: [] },
  // With --once, the heads are verified before the first page.
  "shortens its pages": { getReceipt: (/** @type {number} */ index) => receipts[index], options: ["--once"] },
})) {
  test(`stops following a node that ${name}`, async (context) => {
    let lastPath = "";
    const fixture = await createFixture(
      context,
      (index, path) => {
        lastPath = path;
        return path.startsWith("/faulty") && index < receipts.length ? createPage(getReceipt(index)) : undefined;
      },
      (path) => receipts.at(path.startsWith("/faulty") ? 0 : -1),
    );
    await fixture.runDispatcher(["/faulty", "/honest"], { options });
    assert.equal(lastPath, "/honest/v1/entries");
  });
}

test("stops following a node that shortens its pages, without --once", async (context) => {
  /** @type {string[]} */
  const requests = [];
  const fixture = await createFixture(
    context,
    (index, path) => {
      requests.push(`${path} ${index}`);
      return index < 2 ? createPage(receipts[index]) : undefined;
    },
    (path) => receipts.at(path.startsWith("/faulty") ? 0 : -1),
  );
  // The first page arrives once the second round of heads starts, and so after the first has been verified.
  const preloadCode = `const realFetch = fetch;
    let headCount = 0;
    let releasePages;
    const secondRound = new Promise((resolve) => (releasePages = resolve));
    globalThis.fetch = async (url, { headers }) => {
      if (url.includes("/v1/entries")) await secondRound;
      else if (++headCount === 3) releasePages();
      return realFetch(url, { headers });
    };`;
  await fixture.runDispatcher(["/faulty", "/honest"], { options: [], preloadCode });
  assert.deepEqual(requests, ["/faulty/v1/entries 0", "/faulty/v1/entries 1", "/honest/v1/entries 2"]);
});

const laterHeadReceipt = readReceipt("receipt-later-head.json");

test("fetches each transition once", async (context) => {
  const fixture = await createFixture(
    context,
    (index) => (index === 0 ? createPage(laterHeadReceipt) : undefined),
    () => laterHeadReceipt,
  );
  await fixture.runDispatcher(["/a", "/b"]);
  assert.equal(fixture.readChanges().length, 1);
  assert.equal(fixture.countSentTransitions(), 2);
});

test("refuses an altered head of an epoch that it knows", async (context) => {
  const head = { ...laterHeadReceipt.head, timestamp_ms: laterHeadReceipt.head.timestamp_ms + 1 };
  const fixture = await createFixture(
    context,
    () => createPage({ ...laterHeadReceipt, head }),
    () => laterHeadReceipt,
  );
  assert.equal(await fixture.runDispatcher(), 3);
  assert.deepEqual(fixture.readChanges(), []);
});

test("reads to the newest head, although the first two nodes give an old one", async (context) => {
  const fixture = await createFixture(
    context,
    (index) => createPage(receipts[index]),
    (path) => receipts.at(path.startsWith("/faulty") ? 0 : -1),
  );
  assert.equal(await fixture.runDispatcher(["/faulty1", "/faulty2", "/honest"]), 0);
  assert.equal(fixture.readChanges().at(-1)?.ledger_index, 3);
});

for (const [name, offsetMs] of Object.entries({ old: 30_001, "in the future": -30_001 })) {
  test(`does not end with --once at a head that is ${name}`, async (context) => {
    const fixture = await createFixture(context, (index) => createPage(receipts[index]));
    const nowMs = receipts[3].head.timestamp_ms + offsetMs;
    assert.equal(await fixture.runDispatcher(["/faulty1", "/faulty2"], { nowMs }), 3);
    assert.equal(await fixture.runDispatcher([""], { nowMs, options: ["--once", "--max-age-seconds", "31"] }), 0);
  });
}

test("does not believe nodes that report no block", async (context) => {
  const fixture = await createFixture(context, () => createPage(undefined), () => undefined);
  assert.equal(await fixture.runDispatcher(["/faulty1", "/faulty2"]), 3);
});

test("exits with 2 for a bad option", async (context) => {
  const fixture = await createFixture(context, (index) => createPage(receipts[index]));
  for (const options of [["--max-age-seconds", "0"], ["--snapshot", "a"], ["--trusted-head", "absent"], ["--other"]]) {
    assert.equal(await fixture.runDispatcher([""], { options }), 2, options.join(" "));
  }
});

const [first, second] = receipts;
const altered = createPage({ ...first, proposal: { ...first.proposal, value: "0" } });
for (const [name, page] of Object.entries({
  "skips an entry": createPage(second),
  "alters a value": altered,
  "adds entries to another kind of proof": { ...first, ...altered },
})) {
  test(`applies nothing from a node that ${name}`, async (context) => {
    const fixture = await createFixture(context, () => page);
    assert.equal(await fixture.runDispatcher(), 3);
    assert.deepEqual(fixture.readChanges(), []);
  });
}

for (const [name, body] of Object.entries({
  "more elements than an array can hold": `"[" + "0,".repeat(15e7) + "0]"`,
  "more objects than the heap can hold": `"[" + "{},".repeat(85e6) + "0]"`,
})) {
  test(`survives a response with ${name}`, async (context) => {
    const fixture = await createFixture(context, (index) => createPage(receipts[index]));
    const preloadCode = `const realFetch = fetch;
      globalThis.fetch = (url, options) => url.includes("/faulty") ? new Response(${body}) : realFetch(url, options);`;
    assert.equal(await fixture.runDispatcher(["/faulty", "/a", "/b"], { preloadCode }), 0);
    assert.equal(fixture.readChanges().at(-1)?.ledger_index, 3);
  });
}

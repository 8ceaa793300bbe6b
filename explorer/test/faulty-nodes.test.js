// Puts faulty nodes in front of each page and each example. The tests share one devnet, and run in order.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";
import { replaceValue, signHead, signStatement } from "../../verifier-js/test/forgery.js";
import { COMMAND_PATH, FOUR_EQUAL_WEIGHTS, runProgram, startDevnet } from "./devnet.js";
import { startProxy } from "./proxy.js";

/** @import { ApiRequest, Fault } from "./proxy.js" */
/** @import { Page } from "playwright-core" */
/** @import { TestContext } from "node:test" */

const ROOT = fileURLToPath(new URL("../..", import.meta.url));
const MAX_AGE_MS = 30_000;
const MARKUP = "<img src=x><script>1</script>";
const TYPE = "tariff_parameter";
const KEY_ROUTE = `key?type=${TYPE}&key=price/b`;

const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
});
after(() => browser.close());
const devnet = await startDevnet(FOUR_EQUAL_WEIGHTS);
after(() => devnet.stop());
const genesisPath = join(devnet.directory, "genesis.json");
const { ledger_id: ledgerId } = await (await fetch(`${devnet.url}/v1/health`)).json();
const blsSeeds = devnet.nodes.map(
  ({ node_id }) => JSON.parse(readFileSync(join(devnet.directory, "nodes", node_id, "signing.key"), "utf8")).bls_seed,
);

const otherProposal = await devnet.submitProposal(TYPE, "price/a", "1");
await devnet.submitProposal(TYPE, "price/b", "2");
const { proposal_id } = await devnet.submitProposal(TYPE, "price/b", "3");
const openProposal = await devnet.submitProposal(TYPE, "manual/price", "1", "--no-wait", "--deadline=1h");
const PROVED_ROUTES = [KEY_ROUTE, `key?type=${TYPE}&key=price/c`, "keys", "keys?part=price", "lookup?text=price"];
const REPORTED_ROUTES = [
  "live",
  "open",
  "awaiting?member_id=elm",
  `sign?id=${openProposal.proposal_id}&member_id=elm`,
  "search",
  "members",
  "weights",
  "epochs",
  "evidence",
  `proposal?id=${proposal_id}`,
];

/** @param {ApiRequest} request */
const describeRequest = ({ path, query, body }) =>
  JSON.stringify([path, [...query].filter(([name]) => !/^(known_epoch|max_age_ms|wait_ms)$/.test(name)), body]);
/** @type {Map<string, any>} the answers from before the last decisions */
const oldAnswers = new Map();
/** @type {Fault} */
const forwardUnchanged = (request, forward) => forward(request);

/**
 * @param {TestContext} context
 * @param {Fault} fault
 */
async function startFaultyNode(context, fault) {
  const proxy = await startProxy(devnet.url, fault);
  context.after(proxy.stop);
  return proxy.url;
}

/**
 * Returns a tab at the Trust page of `url`, on which `hash` is saved.
 *
 * @param {TestContext} context
 * @param {string} url
 * @param {string} hash
 * @param {string} [trustedHeadPath]
 */
async function openTab(context, url, hash = ledgerId, trustedHeadPath) {
  const page = await browser.newPage();
  context.after(() => page.close());
  page.setDefaultTimeout(60_000);
  await page.goto(`${url}/explorer/#/trust`);
  await page.getByLabel("Genesis hash").fill(hash);
  if (trustedHeadPath) await page.getByLabel("Trusted head").setInputFiles(trustedHeadPath);
  await page.getByRole("button", { name: "Save" }).click();
  if (hash) await page.getByText("Saved.").waitFor();
  return page;
}

/**
 * Returns the text of a page, and the rows of each section that is marked as proved.
 *
 * @param {Page} page
 * @param {string} route
 */
async function readPage(page, route) {
  const url = page.url().split("#")[0];
  await page.goto("about:blank");
  await page.goto(`${url}#/${route}`);
  await page.locator(".freshness, .alert.invalid, .alert.valid").first().waitFor();
  return page.locator("main").evaluate((/** @type {HTMLElement} */ main) => ({
    text: main.innerText,
    hasContent: main.querySelector("tbody, dl") !== null,
    hasMarkup: main.querySelector("img, script") !== null,
    provedSections: [...main.querySelectorAll("section:has(.proof .badge)")].map((section) => ({
      title: section.querySelector("h2")?.textContent,
      isPartial: /only reported/.test(section.querySelector(".proof")?.textContent ?? ""),
      rows: [...section.querySelectorAll("tbody tr, dd, .controls .note")].map((row) => row.textContent),
    })),
  }));
}

/**
 * @param {Page} page
 * @param {string} name
 */
async function saveScreenshot(page, name) {
  const directory = process.env.CIRRANE_SCREENSHOTS;
  if (directory)
    await page.screenshot({ path: join(directory, `anchored-${name.slice(0, 45).replace(/\W+/g, "-")}.png`) });
}

let journalCount = 0;

/**
 * Runs both dispatchers with --once, and returns the exit code and the applied changes of each.
 *
 * @param {string[]} urls
 * @param {string[]} options
 */
function runDispatchers(urls, ...options) {
  const library = join(ROOT, "build/cirrane/lib");
  const javaCommand = [
    process.env.JAVA_HOME ? join(process.env.JAVA_HOME, "bin/java") : "java",
    "--enable-native-access=ALL-UNNAMED",
    "-XX:TieredStopAtLevel=1",
    `-Djava.library.path=${library}/native`,
    "-Dcom.amazon.corretto.crypto.provider.useExternalLib=true",
    `--class-path=${library}/cirrane.jar`,
    join(ROOT, "examples/Dispatcher.java"),
  ];
  return Promise.all(
    [[process.execPath, join(ROOT, "examples/dispatcher.mjs")], javaCommand].map(async ([program, ...parameters]) => {
      const path = join(devnet.directory, `journal-${journalCount++}`);
      const { exitCode, stderr } = await runProgram(
        program,
        ...parameters,
        genesisPath,
        path,
        urls.join(),
        "--once",
        ...options,
      );
      const lines = existsSync(path) ? readFileSync(path, "utf8").split("\n").slice(0, -1) : [];
      const changes = lines.flatMap((line) => JSON.parse(line).changes).map(({ key, value }) => `${key}=${value}`);
      return { exitCode, stderr, changes };
    }),
  );
}

/** @type {Map<string, Awaited<ReturnType<typeof readPage>>>} */
const honestPages = new Map();
const ALL_CHANGES = ["price/a=1", "price/b=2", "price/b=3", "price/b=4", "price/c=5"];
let changeTimeMs = 0;

test("proves an honest node's values, and marks everything else as reported", async (context) => {
  const recordingUrl = await startFaultyNode(context, async (request, forward) => {
    const answer = await forward(request);
    oldAnswers.set(describeRequest(request), answer);
    return answer;
  });
  const recordingPage = await openTab(context, recordingUrl);
  for (const route of [...PROVED_ROUTES, ...REPORTED_ROUTES]) await readPage(recordingPage, route);
  await runDispatchers([recordingUrl]);
  await recordingPage.close();
  await devnet.submitProposal(TYPE, "price/b", "4");
  await devnet.submitProposal(TYPE, "price/c", "5");
  changeTimeMs = Date.now();

  const url = await startFaultyNode(context, forwardUnchanged);
  const page = await openTab(context, url);
  for (const route of [...PROVED_ROUTES, ...REPORTED_ROUTES]) {
    const result = await readPage(page, route);
    assert.ok(result.text.includes(`Only reported by ${new URL(url).host}, unless marked as proved`), result.text);
    assert.equal(result.provedSections.length > 0, PROVED_ROUTES.includes(route), route);
    honestPages.set(route, result);
    await saveScreenshot(page, route);
  }
  const [now, history] = honestPages.get(KEY_ROUTE)?.provedSections ?? [];
  assert.deepEqual([now.rows, history.rows.length], [[TYPE, "4", "3"], 4]);
  assert.match((await readPage(page, `verify?id=${proposal_id}`)).text, /Valid receipt/);
  for (const { exitCode, changes, stderr } of await runDispatchers([url])) {
    assert.deepEqual([exitCode, changes], [0, ALL_CHANGES], stderr);
  }
});

// Expected: the value 4, or no mark. A page cannot check its own code.
test("knownIssue: a node that alters the explorer's code shows any value as proved", async (context) => {
  const proxy = await startProxy(
    devnet.url,
    forwardUnchanged,
    `new MutationObserver(() => {
      for (const field of document.querySelectorAll("dd")) if (field.textContent === "4") field.textContent = "999";
    }).observe(document.body, { childList: true, subtree: true });`,
  );
  context.after(proxy.stop);
  const { provedSections } = await readPage(await openTab(context, proxy.url), KEY_ROUTE);
  assert.deepEqual(provedSections[0].rows, [TYPE, "999", "3"]);
});

test("calls nothing proved without the genesis hash, and refuses another genesis", async (context) => {
  const unanchored = await readPage(await openTab(context, devnet.url, ""), KEY_ROUTE);
  assert.deepEqual(unanchored.provedSections, []);
  assert.match(unanchored.text, /Enter the genesis hash to have it proved[^]*Value in force\s+4/);
  const other = await readPage(await openTab(context, devnet.url, "0".repeat(64)), KEY_ROUTE);
  assert.deepEqual([other.hasContent, /does not have the hash/.test(other.text)], [false, true]);
});

/**
 * @param {(list: any[]) => any[]} editList
 * @returns {Fault}
 */
const editLists = (editList) => async (request, forward) =>
  JSON.stringify(await forward(request), (name, value) =>
    /^(leaves|history|entries|keys|proposals|votes)$/.test(name) && Array.isArray(value) ? editList(value) : value,
  );

/**
 * Replaces the value of price/b, and hides all entries, under heads that the first nodes sign.
 *
 * @param {number} signerCount
 * @param {(head: any) => any} editHead
 * @returns {Fault}
 */
const forgeHeads =
  (signerCount, editHead = (head) => head) =>
  async (request, forward) => {
    const answer = await forward(request);
    /** @param {any} document */
    const sign = (document) => ({
      ...document,
      head: signHead(ledgerId, editHead(document.head), blsSeeds.slice(0, signerCount)),
      transitions: [],
    });
    /** @param {any} proof */
    const forge = (proof) =>
      proof.leaves.some((/** @type {any} */ { key, value }) => key === "price/b" && value)
        ? sign(replaceValue(proof, "price/b", "666"))
        : proof;
    if (request.path === "/v1/head") {
      const forged = sign({ ...answer, ledger_size: 0, head: { ...answer.head, ledger_size: 0 } });
      return { ...forged, epoch: forged.head.epoch };
    }
    return answer.proofs ? { proofs: answer.proofs.map(forge) } : answer.leaves ? forge(answer) : answer;
  };

/** @type {Record<string, Fault>} */
const FAULTS = {
  "splice old answers under the newest head": async (request, forward) => {
    const [answer, old] = [await forward(request), oldAnswers.get(describeRequest(request))];
    const { head } = answer.proofs?.[0] ?? answer.proof ?? answer;
    return JSON.stringify(old ?? answer, (name, value) => (name === "head" ? head : value));
  },
  "answer another question": ({ path, query, body }, forward) => {
    if (path === "/v1/entries") query.set("from", String(Number(query.get("from")) + 1));
    if (path === "/v1/proofs/keys") query.set("from", `${TYPE} price/b`);
    const otherPath = path.replace(proposal_id, otherProposal.proposal_id);
    return forward({ path: otherPath, query, body: body.replace("price/b", "price/a").replace("price/c", "price/d") });
  },
  "give the history of another key": (request, forward) => {
    if (request.path === "/v1/proofs/history") request.query.set("key", "price/a");
    return forward(request);
  },
  "omit an item": editLists((list) => list.filter((_, index) => index !== 1)),
  "truncate lists": editLists((list) => list.slice(0, -1)),
  "truncate bodies": async (request, forward) =>
    JSON.stringify(await forward(request)).slice(0, request.path === "/v1/genesis" ? undefined : -40),
  "send markup": async (request, forward) =>
    JSON.stringify(await forward(request), (name, value) =>
      /^(key|value|rationale|member_id|node_id|explanation)$/.test(name) && request.path !== "/v1/genesis"
        ? MARKUP
        : value,
    ),
  "sign a false head together": forgeHeads(2),
  "replay old answers": async (request, forward) => oldAnswers.get(describeRequest(request)) ?? forward(request),
};

// Dispatcher.java fails only at its timeout of 30 s, so these tests overlap.
describe("faults", { concurrency: 3 }, () => {
  for (const [name, fault] of Object.entries(FAULTS)) {
    test(`nodes that ${name} get no wrong answer accepted`, async (context) => {
      // An answer within the maximum age can be replayed.
      if (name.startsWith("replay")) await sleep(Math.max(0, changeTimeMs + MAX_AGE_MS - Date.now()));
      const urls = [await startFaultyNode(context, fault), await startFaultyNode(context, fault)];
      const page = await openTab(context, urls[0]);
      let changedCount = 0;
      for (const [route, honest] of honestPages) {
        const { text, hasContent, hasMarkup, provedSections } = await readPage(page, route);
        assert.ok(
          !hasMarkup && (!hasContent || text.includes(`reported by ${new URL(urls[0]).host}`)),
          `${route}: ${text}`,
        );
        for (const { title, isPartial, rows } of provedSections) {
          const expected = honest.provedSections.find((section) => section.title === title)?.rows ?? [];
          const provedRows = isPartial ? rows.filter((row) => !row?.startsWith("Page ")) : rows;
          assert.deepEqual(
            provedRows,
            isPartial ? expected.filter((row) => provedRows.includes(row)) : expected,
            route,
          );
        }
        changedCount += Number(provedSections.length < honest.provedSections.length);
      }
      assert.ok(changedCount > 0, "the fault reaches a proved section");
      const { text } = await readPage(page, `verify?id=${proposal_id}`);
      assert.ok(!text.includes("Valid") || text.includes(proposal_id), text);
      await page.close();

      const results = await Promise.all([runDispatchers(urls.slice(0, 1)), runDispatchers(urls)]);
      for (const { exitCode, changes, stderr } of results.flat()) {
        assert.deepEqual(changes, exitCode === 0 ? ALL_CHANGES : ALL_CHANGES.slice(0, changes.length), stderr);
      }
      const [withHonestNode] = await runDispatchers([...urls, devnet.url]);
      assert.deepEqual([withHonestNode.exitCode, withHonestNode.changes], [0, ALL_CHANGES], withHonestNode.stderr);
    });
  }
});

test("refuses a head below one that the tab has verified", async (context) => {
  /** @type {unknown} */
  let firstAnswer;
  let isReplaying = false;
  const url = await startFaultyNode(context, async (request, forward) => {
    const answer = await forward(request);
    if (request.path !== "/v1/proofs/keys") return answer;
    firstAnswer ??= answer;
    return isReplaying ? firstAnswer : answer;
  });
  const page = await openTab(context, url);
  await page.getByLabel("Maximum age").fill("3600");
  await page.getByRole("button", { name: "Save" }).click();
  await readPage(page, "keys");
  await devnet.submitProposal(TYPE, "price/d", "6");
  await page.getByText("price/d").waitFor();
  isReplaying = true;
  await page.getByText(/Not current.*is below the verified height/).waitFor();
});

test("propose.mjs says that its receipt is only reported, and refuses that of another proposal", async (context) => {
  /** @param {Fault} fault */
  const propose = async (fault) => {
    const parameters = [
      await startFaultyNode(context, fault),
      join(devnet.directory, "members/birch.key"),
      TYPE,
      "other",
      "1",
    ];
    return runProgram(process.execPath, join(ROOT, "examples/propose.mjs"), ...parameters);
  };
  for (const fault of [forwardUnchanged, FAULTS["send markup"]]) {
    assert.match((await propose(fault)).stderr, /only reported by http/);
  }
  const receiptPath = `/v1/proposals/${proposal_id}/receipt`;
  const replayed = await propose((request, forward) =>
    forward(request.body ? { path: receiptPath, query: new URLSearchParams(), body: "" } : request),
  );
  assert.deepEqual([replayed.exitCode, replayed.stdout], [1, ""]);
});

test("only a trusted head refuses what all keys of a past epoch sign", async (context) => {
  const { head: oldHead } = await (await fetch(`${devnet.url}/v1/head`)).json();
  await devnet.submitProposal("weight_change", "node-d", "11");
  await devnet.submitProposal(TYPE, "price/e", "7");
  const [headPath, snapshotPath] = ["head.json", "snapshot.json"].map((name) => join(devnet.directory, name));
  await runProgram(COMMAND_PATH, "head", `--node=${devnet.url}`, `--genesis=${genesisPath}`, `--output=${headPath}`);
  await runProgram(COMMAND_PATH, "verify", headPath, `--genesis=${genesisPath}`, `--save-snapshot=${snapshotPath}`);
  const url = await startFaultyNode(
    context,
    forgeHeads(4, (head) => ({ ...head, epoch: 0, snapshot_hash: oldHead.snapshot_hash })),
  );

  assert.match((await readPage(await openTab(context, url), "keys")).text, /proved At the head[^]*666/);
  const refused = await readPage(await openTab(context, url, ledgerId, headPath), "keys");
  assert.deepEqual([refused.hasContent, /not proved: head.epoch is 0, expected 1/.test(refused.text)], [false, true]);
  assert.equal(
    (await readPage(await openTab(context, devnet.url, ledgerId, headPath), KEY_ROUTE)).provedSections.length,
    2,
  );

  for (const { exitCode, changes, stderr } of await runDispatchers([url]))
    assert.deepEqual([exitCode, changes], [0, []], stderr);
  for (const { exitCode } of await runDispatchers([url], "--trusted-head", headPath)) assert.notEqual(exitCode, 0);
  for (const options of [[], ["--snapshot", snapshotPath]]) {
    for (const { exitCode, changes, stderr } of await runDispatchers(
      [devnet.url],
      "--trusted-head",
      headPath,
      ...options,
    )) {
      assert.deepEqual([exitCode, changes[0], changes.at(-1)], [0, "price/a=1", "price/e=7"], stderr);
    }
  }
});

test("lists a node that signed twice, and downloads a proof that verifies", async (context) => {
  const { head } = await (await fetch(`${devnet.url}/v1/head`)).json();
  const [first, second] = ["1", "2"].map((digit) => {
    const statement = { kind: /** @type {const} */ ("notarize"), view: head.view, block_hash: digit.repeat(64) };
    return { ...statement, ...signStatement(ledgerId, head, statement, blsSeeds.slice(0, 1)) };
  });
  const body = JSON.stringify({ version: 1, epoch: head.epoch, first, second });
  const response = await fetch(`${devnet.url}/v1/evidence`, { method: "POST", body });
  assert.equal(response.status, 202, await response.text());
  const page = await openTab(context, devnet.url);
  await saveScreenshot(page, "trust");
  await readPage(page, "evidence");
  const row = page.locator("tbody tr", { hasText: /node-a.*double notarize/ });
  const [download] = await Promise.all([page.waitForEvent("download"), row.getByRole("button").click()]);
  await saveScreenshot(page, "offense");
  await page.getByRole("link", { name: "Verify", exact: true }).click();
  await page.getByLabel("Drop a receipt").setInputFiles(await download.path());
  await page.getByText("node-a (double_notarize in epoch 1)").waitFor();
});

// No page shows an old answer as current, or a genuine file as altered. The tests share one devnet, and run in order.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import { COMMAND_PATH, FOUR_EQUAL_WEIGHTS, runProgram, startDevnet } from "./devnet.js";

/** @import { Page } from "playwright-core" */
/** @import { TestContext } from "node:test" */

const TYPE = "tariff_parameter";
const HEX_KEY = "ab".repeat(32);

const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
});
after(() => browser.close());
const devnet = await startDevnet(FOUR_EQUAL_WEIGHTS);
after(() => devnet.stop());
const genesisOption = `--genesis=${join(devnet.directory, "genesis.json")}`;
const { ledger_id: ledgerId } = await (await fetch(`${devnet.url}/v1/health`)).json();
const [receiptPath, valuePath, headPath] = ["receipt", "value", "head"].map((name) => join(devnet.directory, name));

/** @param {string[]} commandArguments */
async function runCommand(...commandArguments) {
  const { exitCode, stderr } = await runProgram(
    COMMAND_PATH,
    ...commandArguments,
    `--node=${devnet.url}`,
    genesisOption,
  );
  assert.equal(exitCode, 0, stderr);
}

const early = await devnet.submitProposal(TYPE, "price", "1", `--receipt=${receiptPath}`, "--effective=1970-01-01");
await runCommand("value", `--type=${TYPE}`, "--key=price", `--output=${valuePath}`);
await devnet.submitProposal("weight_change", "node-d", "11");
await devnet.submitProposal(TYPE, HEX_KEY, `"a${"\u0301".repeat(60)}"`);
await runCommand("head", `--output=${headPath}`);
const open = await devnet.submitProposal(TYPE, "manual/price", "1", "--no-wait", "--deadline=1h");
const SIGN_ROUTE = `sign?id=${open.proposal_id}&member_id=elm`;
const LIVE_ROUTES = [
  ...["live", "open", "awaiting?member_id=elm", "search", "members", "weights", "epochs", "evidence"],
  `proposal?id=${open.proposal_id}`,
  SIGN_ROUTE,
];

/**
 * @param {TestContext} context
 * @param {string} route
 */
async function openTab(context, route, url = devnet.url) {
  const page = await browser.newPage();
  context.after(() => page.close());
  page.setDefaultTimeout(60_000);
  await page.goto(`${url}/explorer/#/${route}`);
  return page;
}

/** @type {(page: Page, route: string) => Promise<unknown>} keeps the tab's scripts running */
const navigateTo = (page, route) => page.evaluate((hash) => (location.hash = hash), `#/${route}`);

/** @type {(page: Page, hash: string, trustedHeadPath?: string) => Promise<void>} */
async function saveTrust(page, hash, trustedHeadPath) {
  await navigateTo(page, "trust");
  await page.getByLabel("Maximum age").waitFor();
  await page.getByLabel("Genesis hash").fill(hash);
  if (trustedHeadPath) await page.getByLabel("Trusted head").setInputFiles(trustedHeadPath);
  await page.getByRole("button", { name: "Save" }).click();
  await page.waitForFunction(
    (text) => JSON.stringify(localStorage).includes(text) || document.querySelector(".alert.invalid"),
    hash,
  );
}

/** @param {Page} page */
const readVerdict = (page) => page.locator("[aria-live] section .alert").innerText();

/** @param {Page} page */
async function assertNoPageIsCurrent(page) {
  for (const route of LIVE_ROUTES) {
    const url = page.url().split("#")[0];
    await page.goto("about:blank");
    await page.goto(`${url}#/${route}`);
    assert.match(await page.locator(".freshness, .alert.invalid").first().innerText(), /^Not current/, route);
  }
}

test("from a trusted head, an earlier decision is valid, and an earlier receipt gets no verdict", async (context) => {
  const page = await openTab(context, "trust");
  await saveTrust(page, ledgerId, headPath);
  await navigateTo(page, `verify?id=${early.proposal_id}`);
  assert.match(await readVerdict(page), /^Valid receipt/);
  await page.getByLabel("Drop a receipt").setInputFiles(receiptPath);
  assert.match(await readVerdict(page), /^Not verified: this file rests on keys from before/);
});

test("a value for a time after its proof's head is conditional, and Back keeps the file", async (context) => {
  const page = await openTab(context, "verify");
  await page.getByLabel("Genesis hash").fill(ledgerId);
  const proof = JSON.parse(readFileSync(valuePath, "utf8"));
  const buffer = Buffer.from(JSON.stringify({ ...proof, query: { ...proof.query, time_ms: Date.now() } }));
  await page.getByLabel("Drop a receipt").setInputFiles({ name: "value.json", mimeType: "application/json", buffer });
  assert.match(await readVerdict(page), /only if no decision after/);
  assert.equal(await page.locator(".alert.valid").count(), 0);

  await navigateTo(page, "trust");
  await page.getByLabel("Maximum age").waitFor();
  await page.goBack();
  assert.match(await readVerdict(page), /^Valid proof of a value/);
});

test("Verify follows the hash that Trust has saved, and Trust saves only a head", async (context) => {
  const page = await openTab(context, "trust");
  for (const hash of ["0".repeat(64), ledgerId]) {
    await saveTrust(page, hash);
    await navigateTo(page, "verify");
    await page.getByLabel("Drop a receipt").waitFor({ state: "attached" });
    assert.equal(await page.getByLabel("Genesis hash").inputValue(), hash);
  }
  const otherPage = await openTab(context, "trust");
  await saveTrust(otherPage, ledgerId, join(devnet.directory, "nodes.json"));
  assert.match(await otherPage.locator(".alert").innerText(), /^Not saved: nodes.json is no usable head/);
});

test("shows the effective time 0, finds a key of 64 hex digits, and clips stacked accents", async (context) => {
  const page = await openTab(context, `proposal?id=${early.proposal_id}`);
  assert.equal(await page.locator("dt:text('Effective') + dd").innerText(), "1970-01-01 00:00:00 UTC");
  await page.getByLabel("Look up").fill(HEX_KEY);
  await page.getByLabel("Look up").press("Enter");
  const cell = page.locator("section[data-key=Keys] td", { hasText: "\u0301" });
  assert.notEqual(await cell.evaluate((element) => getComputedStyle(element).overflowY), "visible");
});

test("no page is current at a node that replays an old head", async (context) => {
  const page = await openTab(context, "live");
  assert.match(await page.locator(".freshness").innerText(), /Updated .*, at a head at most \d+ s old/);
  const json = await (await fetch(`${devnet.url}/v1/head`)).json();
  await page.route("**/v1/head?*", (route) => route.fulfill({ json }));
  await page.clock.setFixedTime(json.head.timestamp_ms + 31_000);
  await assertNoPageIsCurrent(page);
});

test("a mirror points officers to their nodes, and no page is current once it is cut off", async (context) => {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const address = `127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
  await once(server.close(), "close");
  const options = [`--node=${devnet.nodes[3].api_url}`, `--data-dir=${join(devnet.directory, "mirror")}`];
  const mirror = spawn(COMMAND_PATH, ["mirror", genesisOption, `--listen=${address}`, ...options], { stdio: "ignore" });
  const exited = once(mirror, "exit");
  context.after(() => (mirror.kill(), exited));
  /** @param {number} expectedStatus */
  async function waitForReadiness(expectedStatus) {
    const deadlineMs = Date.now() + 120_000;
    while ((await fetch(`http://${address}/v1/ready`).catch(() => undefined))?.status !== expectedStatus) {
      assert.ok(Date.now() < deadlineMs, `the mirror's /v1/ready is not ${expectedStatus}`);
      await sleep(100);
    }
  }

  await waitForReadiness(200);
  const page = await openTab(context, SIGN_ROUTE, `http://${address}`);
  await page.getByText("Sign at a node of elm").waitFor();
  assert.equal(await page.getByLabel("Choice").count(), 0);

  await devnet.killNodes("node-d");
  await waitForReadiness(503);
  await assertNoPageIsCurrent(page);
});

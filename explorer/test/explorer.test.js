// The tests share one devnet and one tab, and run in order. CIRRANE_SCREENSHOTS names a directory for a picture of each.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { chromium } from "playwright-core";
import { getVectorPath, readJsonVector } from "../../verifier-js/test/vectors.js";
import { startDevnet } from "./devnet.js";

const MARKUP_KEY = '<img src=x onerror="document.title=1">&\u202eevil';
const ESCAPED_MARKUP_KEY = MARKUP_KEY.replace("\u202e", "\\u{202e}");

const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
});
after(() => browser.close());
const devnet = await startDevnet();
after(() => devnet.stop());
const { ledger_id: ledgerId } = await (await fetch(`${devnet.url}/v1/health`)).json();
const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
page.setDefaultTimeout(60_000);

/** @type {string[]} */
const problems = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("request", (request) => request.url().includes(devnet.url) || problems.push(`request to ${request.url()}`));
page.on("console", (message) => message.text().includes("Content Security Policy") && problems.push(message.text()));
afterEach(async (context) => {
  const directory = process.env.CIRRANE_SCREENSHOTS;
  if (directory)
    await page.screenshot({ path: join(directory, `${context.name.replace(/\W+/g, "-")}.png`), fullPage: true });
  assert.deepEqual(problems.splice(0), []);
});

/** @param {string} route */
const openPage = (route) => page.goto(`${devnet.url}/explorer/#/${route}`);
/** @param {string | RegExp} text */
const waitForText = (text) => page.locator("main").getByText(text).first().waitFor();
/** @param {string} text */
const findRow = (text) => page.locator("tbody tr", { hasText: text });

/** @param {string} text */
async function lookUpText(text) {
  await page.getByLabel("Look up").fill(text);
  await page.keyboard.press("Enter");
}

/** @param {string} buttonName */
async function downloadFile(buttonName) {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: buttonName }).click(),
  ]);
  return readFileSync(await download.path(), "utf8");
}

/** @param {string[]} contents */
async function dropFile(...contents) {
  await page.locator(".drop-target").evaluate((target, texts) => {
    const dataTransfer = new DataTransfer();
    texts.forEach((text, index) => dataTransfer.items.add(new File([text], `proof-${index}.json`)));
    target.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
  }, contents);
}

async function openVerifyPageWithVectorGenesis() {
  await openPage("verify");
  await page.getByLabel("Genesis file").setInputFiles(getVectorPath("genesis.json"));
  await page.getByLabel("Genesis hash").fill(readJsonVector("encodings.json").ledger_id);
}

test("serves only its own files, with a content security policy", async () => {
  const response = await page.goto(devnet.url);
  assert.match(response?.headers()["content-security-policy"] ?? "", /^default-src 'none'; script-src 'self';/);
  await waitForText("The ledger is empty.");
  for (const path of ["explorer/package.json", "explorer/src/absent.js", "explorer/src/..%2Findex.html"]) {
    assert.equal((await fetch(`${devnet.url}/${path}`)).status, 404, path);
  }
});

test("shows new decisions without a reload, and markup as text", async () => {
  await devnet.submitProposal("dispatch_rule", "north/reserve", '{"mw":40}');
  await devnet.submitProposal("tariff_parameter", "reject/peak-price", "900");
  await devnet.submitProposal("dispatch_rule", MARKUP_KEY, '"<script>document.title=2</script>"');
  await waitForText(ESCAPED_MARKUP_KEY);
  assert.deepEqual(await page.locator("tbody .badge").allTextContents(), ["passed", "rejected", "passed"]);
  assert.equal(await page.locator("main img, main script").count(), 0);
});

test("searches by key, member, outcome and index", async () => {
  await lookUpText(MARKUP_KEY);
  await waitForText("Results, oldest first");
  assert.deepEqual(await page.locator("tbody td:first-child").allTextContents(), ["2"]);
  await lookUpText("1");
  await findRow("reject/peak-price").waitFor();
  assert.deepEqual(await page.locator("tbody td:first-child").allTextContents(), ["1", "2"]);
  await lookUpText("birch");
  await findRow("north/reserve").waitFor();
  await page.getByLabel("Outcome").selectOption("rejected");
  await page.getByRole("button", { name: "Search" }).click();
  await findRow("north/reserve").waitFor({ state: "detached" });
  await findRow("reject/peak-price").waitFor();
  assert.equal(await page.locator("tbody tr").count(), 1);
});

test("draws a live tally against its threshold", async () => {
  const { proposal_id } = await devnet.submitProposal(
    "dispatch_rule",
    "manual/ramp",
    "5",
    "--no-wait",
    "--deadline=1h",
  );
  await lookUpText(proposal_id);
  await waitForText("blank 100 (100.00%)");
  await devnet.castBallot(0, proposal_id, "yes");
  await devnet.castBallot(3, proposal_id, "no");
  await waitForText("blank 50 (50.00%)");
  const styles = await page
    .locator(".tally .bar > div")
    .evaluateAll((elements) => elements.map((element) => element.style.cssText));
  assert.deepEqual(styles, ["width: 30%;", "width: 50%;", "width: 0%;", "width: 20%;", "left: 67%;"]);
  await devnet.castBallot(1, proposal_id, "yes");
  await devnet.castBallot(2, proposal_id, "yes");
  await waitForText("Download receipt");
  assert.equal(await page.locator("h1").textContent(), "passed manual/ramp");
});

test("verifies a dropped receipt only against the entered genesis hash", async () => {
  const receiptText = await downloadFile("Download receipt");
  await openPage("verify");
  await page.getByLabel("Genesis hash").fill("0".repeat(64));
  await dropFile(receiptText);
  await waitForText("the genesis does not have the hash that you entered");
  await page.getByLabel("Genesis hash").fill(ledgerId);
  await waitForText("Valid receipt");
  const receipt = JSON.parse(receiptText);
  await dropFile(JSON.stringify({ ...receipt, proposal: { ...receipt.proposal, value: "6" } }));
  await waitForText("Invalid: this file was altered");
  await waitForText("Failed check: the ID of proposal");
  await dropFile("not JSON");
  await waitForText("not a complete proof");
  await dropFile(receiptText);
  await waitForText("yes 80 (80.00%)");
});

test("lists an epoch change, and verifies a receipt across it", async () => {
  await devnet.submitProposal("weight_change", "node-d", "24");
  const { proposal_id } = await devnet.submitProposal("dispatch_rule", "south/reserve", "1");
  await openPage(`proposal?id=${proposal_id}`);
  await page.getByRole("link", { name: "Verify in this browser" }).click();
  await waitForText("Valid receipt");
  await waitForText("70 of 104 to pass");
  await openPage("epochs");
  assert.equal(await page.locator("tbody li").textContent(), "node-d: weight set to 24");
});

test("agrees with every test vector in the browser", async () => {
  await openVerifyPageWithVectorGenesis();
  for (const { file, valid } of readJsonVector("cases.json")) {
    await page.getByLabel("Drop a receipt").setInputFiles(getVectorPath(file));
    assert.match(
      (await page.locator(".alert:not(.open)").textContent()) ?? "",
      valid ? /^Valid/ : /^(Invalid|Not verified: this file is not a complete proof)/,
      file,
    );
  }
});

test("judges a file again when it is chosen again, and every dropped file", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "explorer-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const path = join(directory, "receipt.json");
  const [validText, alteredText] = ["valid/receipt-unanimous.json", "invalid/receipt-other-value.json"].map((name) =>
    readFileSync(getVectorPath(name), "utf8"),
  );
  await openVerifyPageWithVectorGenesis();
  // The node is not needed while both files are local.
  await page.route("**", () => {});
  context.after(() => page.unroute("**"));
  for (const [text, verdict] of [
    [validText, "Valid receipt"],
    [alteredText, "Invalid: this file was altered"],
  ]) {
    writeFileSync(path, text);
    await page.getByLabel("Drop a receipt").setInputFiles(path);
    await waitForText(verdict);
    assert.equal(await page.getByLabel("Drop a receipt").inputValue(), "");
  }
  await dropFile(validText, alteredText, alteredText);
  await waitForText("2 of 3 files are invalid");
  assert.equal(await page.locator(".alert.valid").count(), 1);
});

test("lists evidence, and downloads a proof that verifies", async () => {
  await openPage("evidence");
  await waitForText("No offense is recorded.");
  // The distributed node cannot be made to sign twice, so the list is answered with a test vector.
  const { evidence } = readJsonVector("valid/evidence-double-notarize.json");
  const entry = {
    index: 7,
    epoch: 0,
    timestamp_ms: 1,
    kind: "offense",
    node_id: "node-0003",
    offense_epoch: 0,
    offense_kind: "double_notarize",
  };
  await page.route("**/v1/entries?kind=offense*", (route) =>
    route.fulfill({ json: { entries: [{ entry, evidence }], next_index: null } }),
  );
  await page.reload();
  await findRow("double notarize").waitFor();
  const proofText = await downloadFile("Download");
  await openVerifyPageWithVectorGenesis();
  await dropFile(proofText);
  await waitForText("node-0003, node-0004");
});

test("shows weights, participation and a missing node", async () => {
  await devnet.killNodes("node-d");
  await openPage("weights");
  await waitForText(/^\d+ of \d+$/);
  assert.match(
    (await page.locator("tbody tr", { has: page.getByRole("cell", { name: "node-d" }) }).innerText()) ?? "",
    /24\s+23\.08%\s+missing/,
  );
  assert.match(await findRow("cedar").last().innerText(), /cedar\s+2\s+49\s+47\.12%/);
});

test("reports a stall instead of showing old data as current", async () => {
  await openPage("live");
  await waitForText("south/reserve");
  await devnet.killNodes("node-c");
  await waitForText(/answered 503.*may be out of date/);
  await openPage("weights");
  await waitForText("Nothing can commit");
});

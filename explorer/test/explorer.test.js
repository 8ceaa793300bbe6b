// The tests share one devnet and one tab, and run in order. CIRRANE_SCREENSHOTS names a directory for a picture of each.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer, request as sendRequest } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, test } from "node:test";
import { chromium } from "playwright-core";
import { parseGenesis, verifyProof } from "../../verifier-js/src/index.js";
import { getVectorPath, readJsonVector, readVector } from "../../verifier-js/test/vectors.js";
import { startDevnet } from "./devnet.js";

const MARKUP_KEY = '<img src=x onerror="document.title=1">&\u202eevil';
const ESCAPED_MARKUP_KEY = MARKUP_KEY.replace("\u202e", "\\u{202e}");

const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--host-resolver-rules=MAP proxy.test 127.0.0.1", "--no-proxy-server"],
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

async function openVerifyPageOfVersion4() {
  await openPage("verify");
  await page.getByLabel("Genesis file").setInputFiles(getVectorPath("version-4/genesis.json"));
  await page.getByLabel("Genesis hash").fill(parseGenesis(readVector("version-4/genesis.json")).ledgerId);
}

let screenshotCount = 0;

/** @param {() => Promise<void>} check runs at the widths of a desktop and of a phone */
async function checkAtBothWidths(check) {
  try {
    for (const width of [1280, 390]) {
      await page.setViewportSize({ width, height: 600 });
      await check();
      const directory = process.env.CIRRANE_SCREENSHOTS;
      if (directory) await page.screenshot({ path: join(directory, `width-${width}-${++screenshotCount}.png`) });
    }
  } finally {
    await page.setViewportSize({ width: 1280, height: 800 });
  }
}

/**
 * Waits until the previous page is replaced, so that no locator matches its content.
 *
 * @param {string} route
 */
async function loadPage(route) {
  await page.goto("about:blank");
  await openPage(route);
}

/**
 * Returns the box of each character of the first occurrence of `text` within one text node.
 *
 * @param {import("playwright-core").Locator} locator
 * @param {string} text
 */
function measureCharacters(locator, text) {
  return locator.evaluate((element, text) => {
    const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
    for (let node; (node = walker.nextNode());) {
      const [textNode, offset] = [node, node.nodeValue?.indexOf(text) ?? -1];
      if (offset < 0) continue;
      return text.split("").map((_, index) => {
        const range = new Range();
        range.setStart(textNode, offset + index);
        range.setEnd(textNode, offset + index + 1);
        const { x, width, top, bottom } = range.getBoundingClientRect();
        return { x, width, top, bottom };
      });
    }
    throw new Error(`no text node contains ${text}`);
  }, text);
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
  // The key also appears among the open proposals, whose rows have no badge.
  await findRow(ESCAPED_MARKUP_KEY).locator(".badge").waitFor();
  assert.deepEqual(await page.locator("tbody .badge").allTextContents(), ["passed", "rejected", "passed"]);
  assert.equal(await page.locator("main img, main script").count(), 0);
});

test("looks up part of a key, a member and an index, and searches newest first", async () => {
  await lookUpText("RESERVE");
  await findRow('{"mw":40}').waitFor();
  await lookUpText("1");
  await findRow("reject/peak-price").waitFor();
  await lookUpText("birch");
  await page.getByRole("link", { name: "Member birch" }).click();
  await findRow("north/reserve").waitFor();
  assert.deepEqual(await page.locator("tbody td:first-child").allTextContents(), ["2", "1", "0"]);
  await page.getByLabel("Outcome").selectOption("rejected");
  await page.getByRole("button", { name: "Search" }).click();
  await waitForText("1 shown, and no more");
  await findRow("reject/peak-price").getByRole("link", { name: "1" }).click();
  await waitForText("Download receipt");
  assert.equal(await page.getByText("Key version").count(), 0);
  assert.equal(await page.title(), "rejected reject/peak-price · Cirrane");
});

test("keeps focus and selection while new decisions arrive", async () => {
  await openPage("live");
  await page.getByRole("link", { name: "north/reserve" }).focus();
  await findRow("north/reserve")
    .locator("code")
    .evaluate((code) => getSelection()?.selectAllChildren(code));
  await devnet.submitProposal("tariff_parameter", "peak", "100");
  await findRow("peak").first().getByText("100").waitFor();
  assert.deepEqual(await page.evaluate(() => [document.activeElement?.textContent, String(getSelection())]), [
    "north/reserve",
    '{"mw":40}',
  ]);
});

test("shows a key's value, its coming value and a chart of its history", async () => {
  await devnet.submitProposal("tariff_parameter", "peak", "104", "--rationale=Fuel costs");
  await devnet.submitProposal(
    "tariff_parameter",
    "peak",
    "110",
    `--effective=${new Date().getUTCFullYear() + 2}-01-01`,
  );
  await openPage("keys");
  await page.getByRole("link", { name: "peak" }).click();
  await waitForText("Fuel costs");
  assert.match(await page.locator(".fields").innerText(), /Value in force\s+104\s+Version\s+2\s+Scheduled\s+110/);
  assert.match((await page.locator(".chart path").getAttribute("d")) ?? "", /^M0 100 H[\d.e-]+ V60 H97 V0 H100$/);
});

test("fits a phone, and keeps numbers in order beside right-to-left text", async (context) => {
  await devnet.submitProposal("dispatch_rule", `\u05d0\u05d1 10 20 ${"long".repeat(40)}`, '{\n  "mw": 1\n}');
  await page.setViewportSize({ width: 390, height: 800 });
  context.after(() => page.setViewportSize({ width: 1280, height: 800 }));
  await openPage("live");
  const link = page.getByRole("link", { name: "10 20 long" });
  const [firstX, secondX] = await link.evaluate((element) =>
    [1, 4].map((offset) => {
      const range = new Range();
      range.setStart(element.firstChild?.lastChild ?? element, offset);
      return range.getBoundingClientRect().x;
    }),
  );
  assert.ok(firstX < secondX);
  assert.ok(
    await page.locator("html, .scroll").evaluateAll((all) => all.every((each) => each.scrollWidth <= each.clientWidth)),
  );
  await waitForText('{ "mw": 1 }');
});

test("shows who has yet to vote, and draws a live tally against its threshold", async () => {
  const { proposal_id } = await devnet.submitProposal(
    "dispatch_rule",
    "manual/ramp",
    "5",
    "--no-wait",
    "--deadline=1h",
  );
  await openPage("open");
  await waitForText("cedar (43.70%), alder (30.00%), birch (25.00%) and 1 more");
  for (const text of ["ramp", proposal_id.slice(0, 12)]) {
    await lookUpText(text);
    await waitForText(`Look up: ${text}`);
    await findRow("manual/ramp").waitFor();
  }
  await lookUpText(proposal_id);
  await waitForText("not counted 1,000 (100.00%)");
  await devnet.castBallot(0, proposal_id, "yes");
  await devnet.castBallot(1, proposal_id, "yes");
  await waitForText("not counted 450 (45.00%)");
  const styles = await page
    .locator(".tally .bar > div")
    .evaluateAll((elements) => elements.map((element) => element.style.cssText));
  assert.deepEqual(styles, ["width: 55%;", "width: 45%;", "width: 0%;", "width: 0%;", "left: 67%;"]);
  await devnet.castBallot(2, proposal_id, "yes");
  await waitForText("Download receipt");
  assert.equal(await page.locator("h1").textContent(), "passed manual/ramp");
  await devnet.castBallot(3, proposal_id, "no");
  await findRow("node-d").getByText("no, after the outcome").waitFor();
  await findRow("small-0").getByText("not voted").waitFor();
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
  await waitForText("yes 800 (80.00%)");
});

test("lists an epoch change, and verifies a receipt across it", async () => {
  await devnet.submitProposal("weight_change", "node-d", "227");
  const { proposal_id } = await devnet.submitProposal("dispatch_rule", "south/reserve", "1");
  await openPage(`proposal?id=${proposal_id}`);
  await page.getByRole("link", { name: "Verify in this browser" }).click();
  await waitForText("Valid receipt");
  await waitForText("67%: 697 of 1,040 to pass");
  await openPage("epochs");
  await waitForText("node-d: weight from 187 to 227");
  await page.getByRole("link", { name: "node-d, proposed by birch" }).click();
  await waitForText("Download receipt");
});

test("shows the answer of each proved read", async () => {
  await openPage("verify");
  await page.getByLabel("Genesis file").setInputFiles(getVectorPath("values/genesis.json"));
  const genesis = parseGenesis(readVector("values/genesis.json"));
  await page.getByLabel("Genesis hash").fill(genesis.ledgerId);
  for (const line of readVector("values/cases.jsonl").toString().trimEnd().split("\n")) {
    const { description, proof } = JSON.parse(line);
    const file = { name: "proof.json", mimeType: "application/json", buffer: Buffer.from(JSON.stringify(proof)) };
    /** @type {any} */
    const result = await Promise.resolve(genesis)
      .then((start) => verifyProof(start, file.buffer))
      .catch(() => undefined);
    await page.getByLabel("Drop a receipt").setInputFiles(file);
    const verdict = (await page.locator(".alert:not(.open)").textContent()) ?? "";
    assert.match(verdict, result ? /^Valid proof of/ : /^Invalid/, description);
    assert.equal(
      await page.locator("main tbody tr").count(),
      (result?.keys ?? result?.entries ?? []).length,
      description,
    );
    if (result?.kind === "value")
      assert.ok((await page.locator(".fields").innerText()).includes(result.value ?? "None"));
  }
});

test("agrees with the vectors of rules version 4, and calls no conflict an offense", async () => {
  await openVerifyPageOfVersion4();
  for (const directory of ["valid", "invalid"]) {
    for (const name of readdirSync(getVectorPath(`version-4/${directory}`))) {
      await page.getByLabel("Drop a receipt").setInputFiles(getVectorPath(`version-4/${directory}/${name}`));
      const verdict = (await page.locator(".alert:not(.open)").textContent()) ?? "";
      assert.match(verdict, directory === "valid" ? /^Valid/ : /^Invalid/, name);
      if (name.startsWith("conflict"))
        assert.match(await page.locator(".fields").innerText(), /Offenders\s+None\s+Conflicts without blame\s+node/);
    }
  }
});

test("verifies a receipt from a trusted head, and gives no verdict on one that rests on retired keys", async (context) => {
  context.after(() => page.evaluate(() => localStorage.clear()));
  await openPage("trust");
  await page.getByLabel("Genesis hash").fill(parseGenesis(readVector("version-4/genesis.json")).ledgerId);
  await page.getByLabel("Trusted head").setInputFiles(getVectorPath("version-4/trusted/head-3.json"));
  await page.getByLabel("Its snapshot").setInputFiles(getVectorPath("version-4/trusted/snapshot-3.json"));
  await page.getByRole("button", { name: "Save" }).click();
  await waitForText("Proofs start at the trusted head head-3.json");
  await openVerifyPageOfVersion4();
  for (const [name, verdict] of [
    ["receipt-pinned", "Valid receipt"],
    ["receipt-whole", "rests on keys from before your trusted head"],
    ["receipt-old-head", "rests on keys from before your trusted head"],
  ]) {
    await page.getByLabel("Drop a receipt").setInputFiles(getVectorPath(`version-4/trusted/${name}.json`));
    await page.locator(".alert", { hasText: verdict }).waitFor();
  }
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

test("says that a genesis is no proof, and verifies a head with the transitions of another file", async () => {
  await openVerifyPageWithVectorGenesis();
  await page.getByLabel("Drop a receipt").setInputFiles(getVectorPath("genesis.json"));
  await waitForText("this file is not a proof");
  const receipt = readJsonVector("valid/receipt-epoch-2.json");
  await dropFile(JSON.stringify(receipt.head));
  await waitForText("drop this head together with");
  await dropFile(JSON.stringify(receipt.head), JSON.stringify(receipt));
  await waitForText("All 2 files are valid");
});

test("names the offenders of a page of entries, and does not call bare evidence a head", async () => {
  const genesisPath = getVectorPath("upgrade/genesis.json");
  await openPage("verify");
  await page.getByLabel("Genesis file").setInputFiles(genesisPath);
  await page.getByLabel("Genesis hash").fill(parseGenesis(readFileSync(genesisPath)).ledgerId);
  await page.getByLabel("Drop a receipt").setInputFiles(getVectorPath("upgrade/choice-offenses.json"));
  await waitForText("node-0001 (conflicting_ballots in epoch 6)");
  await page.getByLabel("Drop a receipt").setInputFiles(getVectorPath("upgrade/choice-evidence.json"));
  await waitForText("only their offense entry is a proof");
});

test("lists evidence of earlier rules, and downloads a proof that verifies", async (context) => {
  context.after(() => page.unrouteAll());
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
  await page.route("**/v1/epochs/0?known_epoch=0", (route) =>
    route.fulfill({ json: { snapshot: { rules_version: 3 }, transitions: [] } }),
  );
  await page.reload();
  await findRow("double notarize").waitFor();
  const proofText = await downloadFile("Download");
  await openVerifyPageWithVectorGenesis();
  await dropFile(proofText);
  await waitForText("node-0003, node-0004");
});

for (const [kind, name, text] of [
  ["offense", "offense-contradiction", /Offenders\s+node-\w+ \(conflicting_ballots/],
  ["conflict", "conflict-fence", /Offenders\s+None\s+Conflicts without blame\s+node-\w+ .*fence/],
]) {
  test(`lists the ${kind} entries of rules version 4, and downloads a proof that verifies`, async (context) => {
    context.after(() => page.unrouteAll());
    await loadPage(`evidence?kind=${kind}`);
    await waitForText(`No ${kind} is recorded.`);
    const proof = readJsonVector(`version-4/valid/${name}.json`);
    const entries = ["offense-contradiction", "conflict-fence"].map((each) =>
      readJsonVector(`version-4/valid/${each}.json`),
    );
    await page.route("**/v1/entries?kind=*", (route) => route.fulfill({ json: { entries, next_index: null } }));
    await page.route("**/v1/epochs/*", (route) => route.fulfill({ json: { snapshot: { rules_version: 4 } } }));
    await page.route(`**/v1/evidence/${proof.entry.index}/proof*`, (route) => route.fulfill({ json: proof }));
    await page.reload();
    await findRow("conflicting ballots").locator(`.badge.${kind}`).waitFor();
    if (kind === "conflict") assert.doesNotMatch(await page.locator("main section").innerText(), /offen/i);
    await checkAtBothWidths(async () => assert.equal(await page.locator("tbody tr").count(), 1));
    const proofText = await downloadFile("Download");
    await openVerifyPageOfVersion4();
    await dropFile(proofText);
    assert.match(await page.locator(".fields").innerText(), /** @type {RegExp} */ (text));
  });
}

test("shows the phases upgrading and fencing", async (context) => {
  context.after(() => page.unrouteAll());
  const status = await (await fetch(`${devnet.url}/v1/status`)).json();
  const upgrade = { consenting_weight: 550, required_weight: 800, missing_node_ids: ["node-c", "node-d"] };
  await page.route("**/v1/status*", (route) => route.fulfill({ json: { ...status, phase: "fencing" } }));
  await loadPage("weights");
  await waitForText(/is fencing.*until a final block holds the fence/);
  await page.route("**/v1/status*", (route) => route.fulfill({ json: { ...status, phase: "upgrading", upgrade } }));
  await waitForText(/is upgrading.*rules version 4/);
  assert.match(
    await page.locator(".fields").innerText(),
    /550\s+Required weight\s+800\s+Without consent\s+node-c, node-d/,
  );
});

test("counts participation and dissent by member", async () => {
  await openPage("members");
  assert.match(await findRow("alder").innerText(), /alder\s+100\.00%\s+9\s+1\s+0\s+0\s+0/);
  assert.match(await findRow("elm").innerText(), /elm\s+90\.00%\s+8\s+1\s+0\s+1\s+0/);
  // The heavier of cedar's nodes voted yes on manual/ramp, and the other no.
  assert.match(await findRow("cedar").innerText(), /cedar\s+100\.00%\s+9\s+1\s+0\s+0\s+1/);
});

test("shows each change of an atomic proposal, and what it did to the next epoch", async () => {
  const { proposal_id } = await devnet.submitChanges([
    { type: "node_ban", key: "small-0", value: "signed twice" },
    { type: "weight_change", key: "small-1", value: 2 },
    { type: "membership_change", key: "small-2", value: { action: "update_node", node: { region: "east" } } },
    { type: "charter_change", key: "dispatch_rule", value: { threshold_percent: 70 } },
  ]);
  await openPage("epochs");
  for (const text of [
    'small-0: banned for "signed twice"; its weight was 1',
    "small-1: weight from 1 to 2",
    "small-2: region from west to east",
    "dispatch_rule: threshold from 67% to 70%",
  ])
    await waitForText(text);
  const subjects = await page.locator("tbody tr").first().locator("ul").first().locator("li").allTextContents();
  assert.deepEqual(
    subjects.map((text) => text.split(":")[0]),
    ["small-0", "small-1", "small-2", "dispatch_rule"],
  );
  assert.equal(await page.getByText("Decided by").count(), 0);
  await page
    .getByRole("link", { name: /^Entry \d+, on small-0, small-1, small-2 and 1 more, proposed by birch$/ })
    .click();
  await waitForText(proposal_id);
  await waitForText("80%: 832 of 1,040 to pass");
  await findRow("charter_change").waitFor();
});

test("pages forward and back, and shows one error for repeated failed downloads", async (context) => {
  const { proposal_id } = await devnet.submitChanges(
    Array.from({ length: 51 }, (_, index) => ({ type: "dispatch_rule", key: `zone/${100 + index}`, value: index })),
  );
  await openPage("keys?part=zone");
  await page.getByRole("link", { name: "Next page" }).click();
  await findRow("zone/150").waitFor();
  await page.getByRole("link", { name: "Previous page" }).click();
  await waitForText("Page 1: 50 shown");
  await loadPage("keys?type=dispatch_rule");
  await page.getByRole("link", { name: "Next page" }).click();
  await findRow("zone/150").waitFor();

  await openPage(`proposal?id=${proposal_id}`);
  await page.route("**/receipt?*", (route) => route.abort());
  context.after(() => page.unroute("**/receipt?*"));
  for (let attempt = 0; attempt < 2; attempt++) {
    await page.getByRole("button", { name: "Download receipt" }).click();
    await page.getByText("The download failed.").waitFor();
  }
  assert.equal(await page.getByText("The download failed.").count(), 1);
});

test("explains a malformed hash and another ledger's receipt, and removes a genesis file", async () => {
  await openPage("verify");
  await page.getByLabel("Genesis hash").fill("abc");
  await waitForText("has 3 digits, and needs 64");
  await page.getByLabel("Genesis hash").fill(ledgerId);
  await page.getByLabel("Genesis file").setInputFiles(getVectorPath("genesis.json"));
  await dropFile(readFileSync(getVectorPath("valid/receipt-unanimous.json"), "utf8"));
  await waitForText("the genesis does not have the hash that you entered");
  await page.getByRole("button", { name: "Remove genesis.json" }).click();
  await waitForText(/^Invalid.*another ledger/);
});

test("lists every scheduled value, and names a cancelled one before and after the vote", async () => {
  /** @type {(value: string, date: string, ...options: string[]) => Promise<{proposal_id: string}>} */
  const propose = (value, date, ...options) =>
    devnet.submitProposal("tariff_parameter", "season", value, `--effective=${date}`, ...options);
  await propose("0.22", "2130-04-01");
  const july = await propose("0.24", "2130-07-01");
  await openPage("keys?part=season");
  await findRow("season")
    .getByText(/0\.22 from 2130-04-01.*0\.24 from 2130-07-01/)
    .first()
    .waitFor();
  const changes = ["season", "manual/season"].map((key) => ({ type: "tariff_parameter", key, value: 0.23 }));
  const { proposal_id } = await devnet.submitChanges(changes, "--effective=2130-06-01", "--no-wait");
  await openPage(`proposal?id=${proposal_id}`);
  await page.locator("section", { hasText: "never come into force" }).getByText("0.24 from 2130-07-01").waitFor();
  for (const nodeIndex of [0, 1, 2, 3]) await devnet.castBallot(nodeIndex, proposal_id, "yes");
  await openPage(`proposal?id=${july.proposal_id}`);
  await waitForText("This value is never in force");
  await openPage("key?type=tariff_parameter&key=season");
  await findRow("0.24").waitFor();
  assert.deepEqual(await page.locator("tbody .badge").allTextContents(), ["scheduled", "cancelled", "scheduled"]);
});

test("takes a key's schedule from the proof of its value", async (context) => {
  context.after(() => page.unrouteAll());
  await page.route(/v1\/(schedules|history|proofs\/history)/, (route) => route.abort());
  await loadPage("keys?part=season");
  const row = findRow("0.22 from 2130-04-01");
  await row.getByText("0.23 from 2130-06-01").waitFor();
  assert.doesNotMatch(await row.innerText(), /0\.24/);
});

test("reads no history for a corrected schedule", async (context) => {
  for (const value of ["0.31", "0.32"]) {
    await devnet.submitProposal("tariff_parameter", "corrected", value, "--effective=2130-04-01");
  }
  let historyRequestCount = 0;
  context.after(() => page.unrouteAll());
  await page.route("**/history*", (route) => {
    historyRequestCount += Number(route.request().url().includes("key=corrected"));
    return route.continue();
  });
  await loadPage("keys?part=corrected");
  await findRow("0.32 from 2130-04-01").waitFor();
  assert.equal(historyRequestCount, 0);
});

test("shows a key's value and history of one time", async (context) => {
  await devnet.submitProposal("tariff_parameter", "racing", "1");
  await devnet.submitProposal("tariff_parameter", "racing", "2");
  await devnet.submitProposal("tariff_parameter", "racing", "3", "--effective=2130-04-01");
  context.after(() => page.unrouteAll());
  let isFirstRequest = true;
  // The key changes before the first request for its history, and no later one is answered.
  await page.route("**/v1/proofs/history*", async (route) => {
    if (!isFirstRequest) return;
    isFirstRequest = false;
    await devnet.submitProposal("tariff_parameter", "racing", "4");
    await route.continue();
  });
  await loadPage("key?type=tariff_parameter&key=racing");
  await waitForText("History, newest first");
  assert.deepEqual(await page.locator("tbody .badge").allTextContents(), ["scheduled", "in force", "replaced"]);
  assert.match(await page.locator(".fields").innerText(), /Value in force\s+2\s+Version\s+2\s+Scheduled\s+3 from 2130/);
});

test("gives a later page of a history the statuses that the versions above it cause", async () => {
  await loadPage("key?type=tariff_parameter&key=racing&pages=[4]");
  await waitForText("History, newest first");
  assert.deepEqual(await page.locator("tbody .badge").allTextContents(), ["cancelled", "replaced", "replaced"]);
  assert.match(await page.locator(".fields").innerText(), /Value in force\s+4/);
});

test("shows the value in force although the node lacks the history", async (context) => {
  context.after(() => page.unrouteAll());
  await page.route("**/v1/proofs/history*", (route) => route.fulfill({ status: 503, json: { message: "pruned" } }));
  await loadPage("key?type=tariff_parameter&key=racing");
  await waitForText("It answered 503: pruned");
  assert.match(await page.locator(".fields").innerText(), /Value in force\s+4/);
});

test("shows schedules behind a plain HTTP proxy that replaces Host", async (context) => {
  const proxy = createServer((request, response) => {
    const options = { method: request.method, headers: { ...request.headers, host: new URL(devnet.url).host } };
    request.pipe(
      sendRequest(devnet.url + request.url, options, (answer) =>
        answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers)),
      ).on("error", () => response.destroy()),
    );
  }).listen(0, "127.0.0.1");
  await once(proxy, "listening");
  const proxyPage = await browser.newPage();
  context.after(async () => {
    await proxyPage.close();
    proxy.close().closeAllConnections();
  });
  const { port } = /** @type {import("node:net").AddressInfo} */ (proxy.address());
  await proxyPage.goto(`http://proxy.test:${port}/explorer/#/keys?part=season`);
  await proxyPage.getByText("0.22 from 2130-04-01").first().waitFor({ timeout: 60_000 });
});

test("shows right-to-left writing in its order, with its lines, joiners and emoji", async () => {
  // "From 10 to 20 dinars" in Arabic, and "from 10 to 20" in Hebrew.
  const [arabic, hebrew] = [
    "\u0645\u0646 10 \u0625\u0644\u0649 20 \u062f\u064a\u0646\u0627\u0631",
    "\u05de 10 \u05e2\u05d3 20",
  ];
  const otherLine = "5\u00a0% \u0645\u06cc\u200c\u0634\u0648\u062f \u26a0\ufe0f \u{1f469}\u200d\u{1f527}";
  const rationale = `--rationale=${arabic}\n${hebrew}\n${otherLine}\u202e`;
  const { proposal_id } = await devnet.submitProposal("dispatch_rule", hebrew, `["${arabic}"]`, rationale);
  await openPage(`proposal?id=${proposal_id}`);
  await waitForText("Download receipt");
  const orders = await page.locator("main").evaluate((main) => {
    const walker = document.createTreeWalker(main, NodeFilter.SHOW_TEXT);
    const results = [];
    for (let node; (node = walker.nextNode());) {
      const text = node.nodeValue ?? "";
      if (!/[\u05de\u0646] 10 .* 20/.test(text)) continue;
      const [firstX, secondX] = ["10", "20"].map((number) => {
        const range = new Range();
        range.setStart(node, text.indexOf(number));
        return range.getBoundingClientRect().x;
      });
      results.push(firstX > secondX);
    }
    return results;
  });
  // The heading, the key, the value and two lines of the rationale.
  assert.deepEqual(orders, [true, true, true, true, true]);
  assert.equal(await page.locator(".prose > div").last().textContent(), `${otherLine}\\u{202e}`);
});

test("keeps the focus while paging, and restores scroll and focus on going back", async () => {
  await openPage("keys?part=zone");
  await page.getByRole("link", { name: "Next page" }).click();
  await page.locator("a:focus", { hasText: "Previous page" }).waitFor();
  await page.keyboard.press("Enter");
  await page.locator("a:focus", { hasText: "Next page" }).waitFor();
  const link = page.getByRole("link", { name: "zone/140" });
  await link.focus();
  const offset = await page.evaluate(() => scrollY);
  await page.keyboard.press("Enter");
  await waitForText("History, newest first");
  await page.goBack();
  await page.locator("a:focus", { hasText: "zone/140" }).waitFor();
  assert.ok(offset > 0);
  assert.equal(await page.evaluate(() => scrollY), offset);
});

test("explains an empty result, and finds a rejected proposal by part of its key", async () => {
  for (const [route, text] of /** @type {[string, string | RegExp][]} */ ([
    ["open?key_contains=absent", "No open proposal matches."],
    ["open?type=tarif", /type must be one of .*tariff_parameter.*, got "tarif"/],
    ["search?member_id=brich", 'no current or former member has the member_id "brich"'],
    ["search?part=K-PRICE", "reject/peak-price"],
    ["lookup?text=k-price", "Proposals that did not pass"],
    ["weights?epoch=0", "Total weight"],
  ])) {
    await openPage(route);
    await waitForText(text);
  }
  assert.equal(await page.getByText("Updated").count(), 0, "a past epoch is not updated");
});

test("keeps each value of an atomic proposal beside its key", async () => {
  const keys = [`manual/${"k".repeat(53)}`, "pair/b", "pair/c"];
  const changes = keys.map((key, index) => ({ type: "dispatch_rule", key, value: 71001 + index }));
  const { proposal_id } = await devnet.submitChanges(changes, "--no-wait", "--deadline=1h");
  /** @param {string} route */
  const checkPairs = (route) =>
    checkAtBothWidths(async () => {
      await loadPage(route);
      const row = findRow("pair/b").first();
      const keyTops = [];
      for (const key of keys) keyTops.push((await measureCharacters(row, key))[0].top);
      for (const [index, { value }] of changes.entries()) {
        const [{ top, bottom }] = await measureCharacters(row, String(value));
        const precedingKeyIndex = keyTops.findLastIndex((keyTop) => keyTop < (top + bottom) / 2);
        assert.equal(precedingKeyIndex, index, `${route}: ${value}`);
      }
    });
  await checkPairs("open?key_contains=pair");
  for (const nodeIndex of [0, 1, 2, 3]) await devnet.castBallot(nodeIndex, proposal_id, "yes");
  await checkPairs("search?key=pair/b");
});

test("labels and scales a chart with the signed digits", async () => {
  for (const value of ["9007199254740993", "9007199254740995", "9007199254740992.50"])
    await devnet.submitProposal("tariff_parameter", "large", value);
  await checkAtBothWidths(async () => {
    await loadPage("key?type=tariff_parameter&key=large");
    await page.locator(".chart").waitFor();
    assert.deepEqual(await page.locator(".vertical > span").allTextContents(), [
      "9007199254740995",
      "9007199254740992.50",
    ]);
    assert.match((await page.locator(".chart path").getAttribute("d")) ?? "", /^M0 80 H\S+ V0 H\S+ V100 H100$/);
  });
});

test("names the cancelled values of an atomic proposal", async () => {
  const changes = ["atomic/a", "atomic/b"].map((key) => ({ type: "tariff_parameter", key, value: 1 }));
  const { proposal_id } = await devnet.submitChanges(changes, "--effective=2130-07-01");
  for (const [index, { type, key }] of changes.entries()) {
    await devnet.submitProposal(type, key, "2", "--effective=2130-06-01");
    await checkAtBothWidths(async () => {
      await loadPage(`proposal?id=${proposal_id}`);
      const keys = changes.slice(0, index + 1).map(({ key }) => key);
      await page
        .locator(".alert.cancelled", { hasText: new RegExp(`never in force.*: ${keys.join(", ")}$`) })
        .waitFor();
    });
  }
});

test("does not show the weight of a banned node as in force", async () => {
  await devnet.submitChanges(["small-3", "small-4"].map((key) => ({ type: "weight_change", key, value: 2 })));
  await devnet.submitProposal("node_ban", "small-3", '"signed twice"');
  await checkAtBothWidths(async () => {
    await loadPage("keys?type=weight_change");
    await findRow("small-3").filter({ hasText: "Last decided: 2The current epoch has no such node" }).waitFor();
    await findRow("small-4").filter({ hasText: "Last decided: 2The node's current weight is 2" }).waitFor();
    await loadPage("key?type=weight_change&key=small-3");
    await findRow("birch").waitFor();
    assert.doesNotMatch(await page.locator("main").innerText(), /in force/i);
    await waitForText("The current epoch has no such node");
  });
});

test("clips neither a long schedule nor a long value", async () => {
  const [type, key] = ["tariff_parameter", "monthly"];
  await devnet.submitProposal(type, key, JSON.stringify(Array(40).fill(1), null, 1));
  await devnet.submitRows(
    Array.from({ length: 24 }, (_, index) => ({ type, key, value: index, effective: `${2130 + index}-01-01` })),
  );
  await checkAtBothWidths(async () => {
    await loadPage(`key?type=${type}&key=${key}`);
    await page.locator(".fields").getByText("23 from 2153-01-01").waitFor();
    const clippedNames = await page
      .locator(".fields dd, .fields .value")
      .evaluateAll((all) =>
        all.filter((each) => each.scrollHeight > each.clientHeight + 1).map((each) => each.tagName),
      );
    assert.deepEqual(clippedNames, []);
  });
});

test("keeps the notice of stale data on the screen", async (context) => {
  context.after(() => page.unroute("**/v1/**"));
  await checkAtBothWidths(async () => {
    for (const route of ["live", "weights", "weights?node=small"]) {
      await loadPage(route);
      await page.locator(".freshness").waitFor();
      await page.route("**/v1/**", (route) => route.abort());
      const notice = page.locator(".alert", { hasText: "Not current" });
      for (const scrollTop of [0, 100_000]) {
        const isOnScreen = await notice.evaluate((element, scrollTop) => {
          scrollTo(0, scrollTop);
          const { x, y, width, height } = element.getBoundingClientRect();
          return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
        }, scrollTop);
        assert.ok(isOnScreen, `${route} at ${scrollTop}`);
      }
      await page.unroute("**/v1/**");
    }
  });
});

test("verifies a proposal's receipt once the node answers again", async (context) => {
  const { proposal_id } = await devnet.submitProposal("dispatch_rule", "retry", "1");
  context.after(() => page.unrouteAll());
  await checkAtBothWidths(async () => {
    for (const pattern of ["**/receipt?*", "**/genesis?*", "**/verify-worker.js"]) {
      await page.route(pattern, (route) => route.abort());
      await loadPage(`verify?id=${proposal_id}`);
      await page.getByLabel("Genesis hash").fill(ledgerId);
      await page.locator(".alert.invalid").waitFor();
      await page.unroute(pattern);
      await waitForText("Valid receipt");
    }
  });
});

test("keeps spaces, and the order of an escape in right-to-left text", async () => {
  const persian = "\u0633\u0644\u0627\u0645\u200f\u062f\u0646\u06cc\u0627";
  const rationale = `--rationale=\u6771\u3000\u897f\n${persian}`;
  const spaced = await devnet.submitProposal("dispatch_rule", "space/a   b", '"c   d"', rationale);
  const marked = await devnet.submitProposal("dispatch_rule", persian, '"\u0633\\n\u0644"');
  /** @type {(selector: string, text: string) => Promise<void>} */
  async function assertLeftToRight(selector, text) {
    const boxes = await measureCharacters(page.locator(selector).first(), text);
    assert.ok(
      boxes.every(({ x, width }, index) => width > 0 && (index === 0 || x > boxes[index - 1].x)),
      `${text} in ${selector}`,
    );
  }
  await checkAtBothWidths(async () => {
    await loadPage("keys?part=space/");
    await assertLeftToRight("tbody tr", "a   b");
    await assertLeftToRight("tbody tr", "c   d");
    await loadPage(`proposal?id=${spaced.proposal_id}`);
    assert.equal(await page.locator(".prose > div").first().textContent(), "\u6771\u3000\u897f");
    await assertLeftToRight(".prose", "\\u{200f}");
    await loadPage(`proposal?id=${marked.proposal_id}`);
    await assertLeftToRight(".value", "\\n");
    await assertLeftToRight("h1", "\\u{200f}");
    const [[first], [second]] = await Promise.all(
      ["\u0633", "\u062f"].map((letter) => measureCharacters(page.locator("h1"), letter)),
    );
    assert.ok(first.x > second.x, "the first word of the key is on the right");
  });
});

test("says that an unrelated file with a proof's field name is not a proof", async () => {
  await checkAtBothWidths(async () => {
    for (const name of ["unrelated-head", "unrelated-entry"]) {
      await loadPage("verify");
      await openVerifyPageWithVectorGenesis();
      await page.getByLabel("Drop a receipt").setInputFiles(getVectorPath(`commands/${name}.json`));
      assert.equal(await page.locator(".alert:not(.open)").textContent(), "Not verified: this file is not a proof.");
    }
  });
});

test("shows the searched key of an atomic proposal, whatever its position and accents", async () => {
  for (const prefix of ["table", "manual/table", "reject/table"]) {
    const keys = ["a", "b", "c", "d", "Gen\u00e8ve"].map((name) => `${prefix}/${name}`);
    const options = prefix.startsWith("manual") ? ["--no-wait"] : [];
    await devnet.submitChanges(
      keys.map((key, value) => ({ type: "dispatch_rule", key, value })),
      ...options,
    );
  }
  for (const [route, prefix] of [
    ["search?key=table/Gen%C3%A8ve", "table"],
    ["search?part=GENEVE", "table"],
    ["keys?part=geneve", "table"],
    ["open?key_contains=gene%CC%80ve", "manual/table"],
    ["key?type=dispatch_rule&key=manual/table/Gen%C3%A8ve", "manual/table"],
    ["lookup?text=geneve", "manual/table"],
    ["lookup?text=geneve", "reject/table"],
  ]) {
    await loadPage(route);
    await page
      .locator("tbody")
      .getByRole("link", { name: `${prefix}/Gen\u00e8ve`, exact: true })
      .waitFor();
  }
});

test("marks scheduled and cancelled values in a list of decisions", async () => {
  for (const [value, date] of [
    ["1", "2020-01-01"],
    ["2", "2130-07-01"],
    ["3", "2130-06-01"],
  ])
    await devnet.submitProposal("tariff_parameter", "listed", value, `--effective=${date}`);
  for (const route of ["search?key=listed", "live"]) {
    await loadPage(route);
    await findRow("Effective 2130-06-01").filter({ hasText: "listed" }).waitFor();
    assert.deepEqual(await findRow("listed").locator(".badge").allTextContents(), [
      "passed",
      "scheduled",
      "passed",
      "cancelled",
      "passed",
    ]);
  }
});

test("draws a number before a right-to-left word unlike a number after it", async () => {
  const word = "\u05e6\u05e4\u05d5\u05df";
  const isNumberLeftByKey = {
    [`zone/${word}/12`]: false,
    [`zone/12/${word}`]: true,
    [`${word}/12`]: true,
    [`12/${word}`]: false,
  };
  await devnet.submitChanges(Object.keys(isNumberLeftByKey).map((key) => ({ type: "dispatch_rule", key, value: 1 })));
  await loadPage(`keys?part=${encodeURIComponent(word)}`);
  for (const [key, isNumberLeft] of Object.entries(isNumberLeftByKey)) {
    const link = page.locator("tbody a").filter({ hasText: new RegExp(`^${key}$`) });
    const [[digit], [letter]] = await Promise.all(["12", word].map((text) => measureCharacters(link, text)));
    assert.equal(digit.x < letter.x, isNumberLeft, key);
  }
});

test("opens a search on its first match, also behind pages without one", async () => {
  await devnet.submitRows(
    Array.from({ length: 600 }, (_, value) => ({ type: "dispatch_rule", key: `filler/${value}`, value })),
  );
  await loadPage("search?part=peak-price");
  await waitForText("Page 1:");
  assert.equal(await findRow("reject/peak-price").count(), 1);
});

test("interrupts a chart at a value that is no number", async () => {
  for (const value of ["1", "2", '"suspended"']) await devnet.submitProposal("tariff_parameter", "gap", value);
  await openPage("key?type=tariff_parameter&key=gap");
  await findRow("suspended").waitFor();
  assert.match((await page.locator(".chart path").getAttribute("d")) ?? "", /^M0 100 H[\d.]+ V0 H\d\d?(\.\d+)?$/);
});

test("shows a rejected proposal's verdict and voters on a phone, with a long file name", async (context) => {
  await page.setViewportSize({ width: 390, height: 600 });
  context.after(() => page.setViewportSize({ width: 1280, height: 800 }));
  await openVerifyPageWithVectorGenesis();
  const buffer = readFileSync(getVectorPath("valid/receipt-rejected.json"));
  await page
    .getByLabel("Drop a receipt")
    .setInputFiles({ name: `${"f".repeat(64)}.json`, mimeType: "application/json", buffer });
  await findRow("node-0000").waitFor();
  const verdict = page.locator(".alert:not(.valid)", { hasText: "did not pass" });
  assert.ok(await verdict.evaluate((element) => element.getBoundingClientRect().bottom <= innerHeight));
  assert.ok(await page.locator("html").evaluate((root) => root.scrollWidth <= root.clientWidth));
});

test("shows a light node as missing without a reload", async () => {
  await openPage("weights");
  await waitForText("This node reaches 100.00%");
  await devnet.killNodes("small-9", "node-d");
  await waitForText("Missing nodes: 2");
  await page.locator(".badge.missing", { hasText: "small-9" }).waitFor();
  assert.match(await findRow("cedar").last().innerText(), /cedar\s+2\s+477\s+45\.87%/);
});

test("reports a stall or a hung node instead of showing old data as current", async () => {
  await openPage("live");
  await waitForText("suspended");
  await devnet.killNodes("node-c");
  await waitForText(/Not current.*cannot confirm/);
  await openPage("search");
  await waitForText("cannot confirm");
  await page.getByLabel("Outcome").waitFor();
  await openPage("weights");
  await waitForText("Missing nodes: 3");
  await waitForText("Nothing can commit");
  await findRow("birch").first().waitFor();
  await devnet.pauseFirstNode();
  await waitForText(/Not current.*does not answer/);
});

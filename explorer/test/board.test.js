// Two officers vote for the member elm, each in a browser profile of their own.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createHash } from "node:crypto";
import { chromium } from "playwright-core";
import { COMMAND_PATH, startDevnet } from "./devnet.js";

/** @import { Page } from "playwright-core" */

const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
});
after(() => browser.close());
const devnet = await startDevnet(`node_id,member_id,weight,region
node-a,elm,10,north
node-b,elm,10,north
node-c,birch,27,south
node-d,cedar,27,south
node-e,alder,26,south
`);
after(() => devnet.stop());

/** @type {string[]} the URLs and bodies of all requests */
const sentTexts = [];
/** @type {string[]} */
const problems = [];

async function openProfile() {
  const page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  page.on("dialog", (dialog) => dialog.accept());
  page.on("request", (request) => sentTexts.push(request.url() + (request.postData() ?? "")));
  page.on("pageerror", (error) => problems.push(error.message));
  await page.goto(`${devnet.url}/explorer/#/awaiting?member_id=elm`);
  return page;
}

/** @param {Page} page */
const readPublicKey = (page) => page.locator("dt:text('Public key') + dd").innerText();

/** @type {(page: Page, choice: string, reason: string) => Promise<void>} */
async function submitChoice(page, choice, reason) {
  await page.getByLabel("Choice").selectOption(choice);
  await page.getByLabel("Reason").fill(reason);
  await page.getByRole("button", { name: "Sign and submit" }).click();
}

/** @param {Record<string, string>} officers */
async function addBoard(officers) {
  const path = join(devnet.directory, "..", "policy.yaml");
  writeFileSync(path, readFileSync(path, "utf8").replace("vote: manual", "vote: board"));
  appendFileSync(path, `board: ${JSON.stringify({ required_count: 2, officers })}\n`);
  const hash = createHash("sha256").update(readFileSync(path)).digest("hex");
  for (const { api_url } of devnet.nodes) {
    while (!(await (await fetch(`${api_url}/metrics`)).text()).includes(hash)) await setTimeout(100);
  }
}

const [ann, bob] = [await openProfile(), await openProfile()];
const late = await devnet.submitProposal("dispatch_rule", "manual/late", "1", "--no-wait", "--deadline=9d");
const soon = await devnet.submitProposal(
  "dispatch_rule",
  "manual/soon",
  "2",
  "--no-wait",
  "--deadline=1d",
  "--rationale=<b>Urgent</b>",
);

test("officers sign what awaits their member, and no request holds a private key", async () => {
  await ann.getByLabel("Officer ID").fill("ann");
  await ann.getByRole("button", { name: "Create a key" }).click();
  const keyPath = join(devnet.directory, "bob.key");
  const bobKey = JSON.parse(
    execFileSync(COMMAND_PATH, ["ceremony", "officer", "--officer-id=bob", `--output=${keyPath}`, "--json"], {
      encoding: "utf8",
    }),
  );
  await bob.getByLabel("import a key file").setInputFiles(join(devnet.directory, "members", "elm.key"));
  await bob.getByText("is not a key file of").waitFor();
  await bob.getByLabel("import a key file").setInputFiles(keyPath);
  assert.equal(await readPublicKey(bob), bobKey.public_key);

  await ann.locator("tbody tr", { hasText: "manual/soon" }).waitFor();
  assert.deepEqual(await ann.locator("tbody tr").evaluateAll((rows) => rows.map((row) => row.dataset.key)), [
    soon.proposal_id,
    late.proposal_id,
  ]);
  await ann.getByRole("link", { name: "Review and sign" }).first().click();
  await ann.getByText("<b>Urgent</b>").waitFor();
  await submitChoice(ann, "yes", "Genehmigt für 2027");
  await ann.getByText("has no valid policy with a board").waitFor();

  await addBoard({ ann: await readPublicKey(ann), bob: bobKey.public_key });
  await ann.reload();
  await submitChoice(ann, "yes", "Genehmigt für 2027");
  await ann.getByText("Submitted: ann signed yes").waitFor();
  await submitChoice(ann, "no", "Reconsidered");
  await ann.getByText("has already signed yes").waitFor();

  await bob.goto(ann.url());
  await submitChoice(bob, "yes", "Agreed");
  await bob.getByText("The board has decided").waitFor();
  await bob.getByText("2 yes", { exact: true }).waitFor();
  if (process.env.CIRRANE_SCREENSHOTS)
    await bob.screenshot({ path: join(process.env.CIRRANE_SCREENSHOTS, "sign.png"), fullPage: true });
  await bob.goto(`${devnet.url}/explorer/#/awaiting?member_id=elm`);
  await bob.locator("tbody tr", { hasText: "manual/late" }).waitFor();
  assert.equal(await bob.locator("tbody tr").count(), 1);
  if (process.env.CIRRANE_SCREENSHOTS)
    await bob.screenshot({ path: join(process.env.CIRRANE_SCREENSHOTS, "awaiting.png"), fullPage: true });

  const { ed25519_seed } = JSON.parse(readFileSync(keyPath, "utf8"));
  assert.deepEqual(
    sentTexts.filter((text) => text.includes(ed25519_seed) || !text.startsWith(devnet.url)),
    [],
  );
  for (const page of [ann, bob]) {
    const isExportable = await page.evaluate(
      async (url) => (await (await import(url)).loadKey()).privateKey.extractable,
      `${devnet.url}/explorer/src/officer-key.js`,
    );
    assert.equal(isExportable, false);
  }
  assert.deepEqual(problems, []);
});

/**
 * @param {Page} page
 * @param {string} proposalId
 */
async function openSignPage(page, proposalId) {
  await page.goto("about:blank");
  await page.goto(`${devnet.url}/explorer/#/sign?id=${proposalId}&member_id=elm`);
  await page.getByLabel("Choice").waitFor();
}

test("a long reason is refused whole, and a corrected one is said to be discarded", async () => {
  await openSignPage(ann, late.proposal_id);
  await ann.getByLabel("Choice").selectOption("yes");
  await ann.getByLabel("Reason").focus();
  await ann.keyboard.insertText("x".repeat(1128));
  await ann.getByRole("button", { name: "Sign and submit" }).click();
  assert.match(await ann.locator("[aria-live] .alert").innerText(), /must have 1 to 1024 bytes, and has 1128/);

  await submitChoice(ann, "yes", "Frist");
  await ann.getByText("Submitted: ann signed yes").waitFor();
  await submitChoice(ann, "yes", "First");
  await ann.getByText("the first reason of ann stands").waitFor();
});

test("shows the cancelled values, the officer's earlier signature, and the nodes' differing ballots", async () => {
  await devnet.submitProposal("dispatch_rule", "scheduled", "1", "--effective=2130-01-01");
  const changes = ["manual/split", "scheduled"].map((key) => ({ type: "dispatch_rule", key, value: 2 }));
  const { proposal_id } = await devnet.submitChanges(changes, "--no-wait", "--deadline=1d");
  await openSignPage(ann, proposal_id);
  await ann.getByText("these scheduled values never come into force").waitFor();
  await submitChoice(ann, "yes", "Agreed");
  await ann.getByText("Submitted: ann signed yes").waitFor();
  await openSignPage(ann, proposal_id);
  await ann.getByText("yes, by ann").waitFor();

  await submitChoice(ann, "yes", "Agreed");
  const message = ann.getByText("Submitted: ann signed yes");
  await message.waitFor();
  await ann.route("**/tally?*", async (route) => {
    const json = await (await route.fetch()).json();
    Object.assign(json.tally.votes[0], { choice: "no" });
    Object.assign(json.tally.votes[1], { choice: "yes" });
    await route.fulfill({ json });
  });
  await ann.getByText("The nodes of elm have voted differently: 1 no, 1 yes").waitFor();
  assert.equal(await message.count(), 0);
  await ann.unrouteAll({ behavior: "ignoreErrors" });
});

test("a form with input outlasts the deadline, and shows the node's refusal", async () => {
  const { proposal_id } = await devnet.submitProposal(
    "dispatch_rule",
    "manual/last",
    "1",
    "--no-wait",
    "--deadline=15s",
  );
  await openSignPage(ann, proposal_id);
  await ann.getByLabel("Reason").fill("Just in time");
  await ann.getByText("expired; no further ballot is recorded").waitFor();
  await submitChoice(ann, "yes", "Just in time");
  await ann.getByText("the proposal's deadline has passed").waitFor();
});

test("signs with no other key than the one that the page shows", async (context) => {
  const profile = await browser.newContext();
  context.after(() => profile.close());
  profile.setDefaultTimeout(60_000);
  profile.on("dialog", (dialog) => dialog.accept());
  const [first, second] = [await profile.newPage(), await profile.newPage()];
  await openSignPage(first, late.proposal_id);
  await first.getByLabel("Officer ID").fill("cy");
  // A double click submits twice before the key is stored.
  await first.getByRole("button", { name: "Create a key" }).evaluate((/** @type {HTMLElement} */ button) => {
    button.click();
    button.click();
  });
  await readPublicKey(first);
  await openSignPage(second, late.proposal_id);
  await second.getByRole("button", { name: "Remove the key" }).click();
  await second.getByLabel("import a key file").setInputFiles(join(devnet.directory, "bob.key"));
  await readPublicKey(second);
  assert.equal(await first.locator(".alert").count(), 0);

  await submitChoice(first, "no", "Signed as cy");
  assert.match(await first.locator("[aria-live] .alert").innerText(), /Another tab has changed the officer's key/);
  assert.equal(await readPublicKey(first), await readPublicKey(second));
});

test("no form is offered for content that does not hash to the proposal's ID", async () => {
  const page = await openProfile();
  await page.route("**/tally?*", async (route) => {
    const json = await (await route.fetch()).json();
    json.open_ballots.proposal.value = "0";
    await route.fulfill({ json });
  });
  await page.goto(`${devnet.url}/explorer/#/sign?id=${late.proposal_id}&member_id=elm`);
  await page.getByText("is not that of this proposal ID").waitFor();
  assert.equal(await page.getByLabel("Choice").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("an expired proposal has no form, and promises no further ballot", async () => {
  const expired = await devnet.submitProposal("dispatch_rule", "manual/expired", "3", "--deadline=10s");
  const page = await openProfile();
  await page.goto(`${devnet.url}/explorer/#/sign?id=${expired.proposal_id}&member_id=elm`);
  assert.equal(await page.locator("dt:text('Outcome') + dd").innerText(), "expired; no further ballot is recorded");
  assert.equal(await page.getByLabel("Choice").count(), 0);

  await page.route("**/tally?*", async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({ json: { ...json, tally: { ...json.tally, outcome: "rejected" } } });
  });
  await page.getByText("rejected; no further ballot is recorded").waitFor();
  assert.equal(await page.getByLabel("Choice").count(), 0);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

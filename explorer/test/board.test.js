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
});

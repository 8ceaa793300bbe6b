import { createErrorAlert, createGroup, createNote, getPageUrl } from "./dom.js";
import { createEpochsPage } from "./epochs-page.js";
import { createEvidencePage } from "./evidence-page.js";
import { createLivePage } from "./live-page.js";
import { createProposalPage } from "./proposal-page.js";
import { createLookupPage, createSearchPage } from "./search-page.js";
import { createVerifyPage } from "./verify-page.js";
import { createWeightsPage } from "./weights-page.js";

/**
 * Returns a page's content. `signal` aborts when the user leaves the page.
 *
 * @typedef {(query: URLSearchParams, signal: AbortSignal) => Promise<import("./dom.js").Content[]>} Page
 */

/** @type {Map<string, Page>} */
const PAGES = new Map([
  ["live", createLivePage],
  ["proposal", createProposalPage],
  ["lookup", createLookupPage],
  ["search", createSearchPage],
  ["weights", createWeightsPage],
  ["epochs", createEpochsPage],
  ["evidence", createEvidencePage],
  ["verify", createVerifyPage],
]);

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const lookupForm = /** @type {HTMLFormElement} */ (document.querySelector("#lookup"));
let currentNavigation = new AbortController();

async function renderPage() {
  currentNavigation.abort();
  currentNavigation = new AbortController();
  const { signal } = currentNavigation;
  const [, pageName = "live", queryText] = /^#\/([^?]+)(.*)/.exec(location.hash) ?? [];
  for (const link of document.querySelectorAll("nav a"))
    link.ariaCurrent = String(link.getAttribute("href") === `#/${pageName}`);
  main.replaceChildren(createNote("Loading…"));
  const createPage = PAGES.get(pageName);
  const content = createPage
    ? await createPage(new URLSearchParams(queryText), signal).catch((error) => [createErrorAlert(error)])
    : [createErrorAlert("The explorer has no such page.")];
  if (!signal.aborted) main.replaceChildren(createGroup(...content));
}

lookupForm.addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = getPageUrl("lookup", { text: String(new FormData(lookupForm).get("text")).trim() });
  lookupForm.reset();
});
addEventListener("hashchange", renderPage);
renderPage();

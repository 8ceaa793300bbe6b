import { fetchTally } from "./api.js";
import { createAwaitingPage } from "./awaiting-page.js";
import { createErrorAlert, createGroup, getPageUrl } from "./dom.js";
import { createEpochsPage } from "./epochs-page.js";
import { createEvidencePage } from "./evidence-page.js";
import { createKeyPage } from "./key-page.js";
import { createKeysPage } from "./keys-page.js";
import { createLivePage } from "./live-page.js";
import { createMembersPage } from "./members-page.js";
import { createOpenPage } from "./open-page.js";
import { switchPosition } from "./position.js";
import { createProposalPage } from "./proposal-page.js";
import { createLookupPage, createSearchPage } from "./search-page.js";
import { createSignPage } from "./sign-page.js";
import { createTrustPage } from "./trust-page.js";
import { createVerifyPage } from "./verify-page.js";
import { createWeightsPage } from "./weights-page.js";

/**
 * Returns a page's content. `signal` aborts when the user leaves the page.
 *
 * @typedef {(query: URLSearchParams, signal: AbortSignal) => import("./dom.js").Content[]} Page
 */

/** @type {Map<string, Page>} */
const PAGES = new Map([
  ["live", createLivePage],
  ["open", createOpenPage],
  ["awaiting", createAwaitingPage],
  ["sign", createSignPage],
  ["keys", createKeysPage],
  ["key", createKeyPage],
  ["members", createMembersPage],
  ["proposal", createProposalPage],
  ["lookup", createLookupPage],
  ["search", createSearchPage],
  ["weights", createWeightsPage],
  ["epochs", createEpochsPage],
  ["evidence", createEvidencePage],
  ["verify", createVerifyPage],
  ["trust", createTrustPage],
]);

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const lookupForm = /** @type {HTMLFormElement} */ (document.querySelector("#lookup"));
let currentNavigation = new AbortController();

function renderPage() {
  currentNavigation.abort();
  currentNavigation = new AbortController();
  const { signal } = currentNavigation;
  switchPosition(main, signal);
  const [, pageName = "live", queryText] = /^#\/([^?]+)(.*)/.exec(location.hash) ?? [];
  for (const link of document.querySelectorAll("nav a"))
    link.ariaCurrent = String(link.getAttribute("href") === `#/${pageName}`);
  document.querySelector("#notice")?.replaceChildren();
  // A form's new parameters replace the page, and the user continues in the same field.
  const focusedName = main.querySelector(":focus")?.getAttribute("name");
  try {
    const content = PAGES.get(pageName)?.(new URLSearchParams(queryText), signal);
    main.replaceChildren(createGroup(...(content ?? [createErrorAlert("The explorer has no such page.")])));
  } catch (error) {
    main.replaceChildren(createErrorAlert(`This page's address is malformed. ${error}`));
  }
  if (focusedName) /** @type {HTMLElement | null} */ (main.querySelector(`[name="${focusedName}"]`))?.focus();
}

new MutationObserver(() => {
  document.title = [main.querySelector("h1")?.textContent, "Cirrane"].filter(Boolean).join(" · ");
}).observe(main, { childList: true, characterData: true, subtree: true });

lookupForm.addEventListener("submit", async (event) => {
  event.preventDefault();
  const text = String(new FormData(lookupForm).get("text")).trim();
  lookupForm.reset();
  // A key can have 64 hex digits too.
  const id = text.toLowerCase();
  const isProposal = /^[0-9a-f]{64}$/.test(id) && (await fetchTally(id).catch(() => undefined));
  const url = isProposal ? getPageUrl("proposal", { id }) : getPageUrl("lookup", { text });
  if (url === location.hash) renderPage();
  else location.hash = url;
});
addEventListener("hashchange", renderPage);
renderPage();

import { fetchEntries, fetchHead, fetchOpenProposals } from "./api.js";
import { createElement, createFields, createGroup, createHeading, createLink, createSection } from "./dom.js";
import { formatInteger } from "./format.js";
import { createEntryTable, createOpenProposalTable } from "./listings.js";
import { startPolling } from "./polling.js";

const ENTRY_COUNT = 20;
const OPEN_PROPOSAL_COUNT = 10;
const RATE_SAMPLE_COUNT = 4;

/**
 * Reads only the end of the ledger, so that its cost does not depend on the rate of decisions.
 *
 * @type {import("./main.js").Page}
 */
export async function createLivePage(_, signal) {
  const statistics = createGroup();
  const tables = createGroup();
  const pauseButton = createElement("button", {}, "Pause");
  /** @type {{timeMs: number, ledgerSize: number}[]} */
  let samples = [];
  let isPaused = false;
  pauseButton.onclick = () => {
    isPaused = !isPaused;
    pauseButton.textContent = isPaused ? "Resume" : "Pause";
  };

  const errorContainer = await startPolling(signal, async () => {
    if (isPaused) return true;
    const [{ ledger_size, epoch, head }, openList] = await Promise.all([
      fetchHead(),
      fetchOpenProposals({ limit: OPEN_PROPOSAL_COUNT }),
    ]);
    const sample = { timeMs: performance.now(), ledgerSize: ledger_size };
    samples = [...samples, sample].slice(-RATE_SAMPLE_COUNT);
    const { entries } = await fetchEntries({ from: Math.max(0, ledger_size - ENTRY_COUNT), limit: ENTRY_COUNT });
    if (isPaused) return true;
    const rate = (1000 * (ledger_size - samples[0].ledgerSize)) / (sample.timeMs - samples[0].timeMs);
    const values = {
      "Ledger entries": ledger_size,
      "Entries per second": samples.length < 2 ? "…" : rate < 10 ? rate.toFixed(1) : formatInteger(rate),
      "Block height": head?.height ?? 0,
      Epoch: createLink("epochs", {}, epoch),
    };
    statistics.replaceChildren(createFields(values, "statistics"));
    // Replacing a link that the user is about to follow would open another proposal.
    if (tables.querySelector("a:hover, a:focus")) return true;
    tables.replaceChildren(
      createSection("Latest entries", createEntryTable(entries.reverse(), "The ledger is empty.")),
      createSection(
        "Open proposals",
        createOpenProposalTable(openList),
        openList.next_cursor !== null &&
          createElement("p", {}, createLink("search", { outcome: "open" }, "All open proposals")),
      ),
    );
    return true;
  });
  return [
    createElement("div", { className: "title" }, createHeading("Live decisions"), pauseButton),
    errorContainer,
    statistics,
    tables,
  ];
}

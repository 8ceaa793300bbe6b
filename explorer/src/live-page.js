import { fetchEntries, fetchHead, fetchOpenProposals } from "./api.js";
import { createControls, createElement, createFields, createHeading, createLink, createSection } from "./dom.js";
import { formatInteger } from "./format.js";
import { createEntryTable, createOpenProposalTable } from "./listings.js";
import { createLiveRegion } from "./view.js";

const ENTRY_COUNT = 20;
const OPEN_PROPOSAL_COUNT = 10;
const RATE_SAMPLE_COUNT = 4;

/**
 * Reads only the end of the ledger, so that its cost does not depend on the rate of decisions.
 *
 * @type {import("./main.js").Page}
 */
export function createLivePage(_, signal) {
  /** @type {{timeMs: number, ledgerSize: number}[]} */
  let samples = [];
  let isPaused = false;

  async function render() {
    const [{ ledger_size, epoch, head }, openList] = await Promise.all([
      fetchHead(),
      fetchOpenProposals({ limit: OPEN_PROPOSAL_COUNT }),
    ]);
    const sample = { timeMs: performance.now(), ledgerSize: ledger_size };
    samples = [...samples, sample].slice(-RATE_SAMPLE_COUNT);
    const { entries } = await fetchEntries({ before: ledger_size, limit: ENTRY_COUNT });
    const rate = (1000 * (ledger_size - samples[0].ledgerSize)) / (sample.timeMs - samples[0].timeMs);
    const statistics = {
      "Ledger entries": ledger_size,
      "Entries per second": samples.length < 2 ? "…" : rate < 10 ? rate.toFixed(1) : formatInteger(rate),
      "Block height": head?.height ?? 0,
      Epoch: createLink("epochs", {}, epoch),
    };
    return [
      createFields(statistics, "statistics"),
      createSection(
        "Newest open proposals",
        createOpenProposalTable(openList.proposals),
        openList.proposals.length > 0 &&
          createControls(createLink("open", {}, "All open proposals, and who has yet to vote")),
      ),
      createSection("Latest entries", await createEntryTable(entries, "The ledger is empty.")),
    ];
  }

  const region = createLiveRegion(signal, render, { isPaused: () => isPaused });
  const pauseButton = createElement("button", {}, "Pause");
  pauseButton.onclick = () => {
    isPaused = !isPaused;
    pauseButton.textContent = isPaused ? "Resume" : "Pause";
    region.refresh();
  };
  return [createElement("div", { className: "title" }, createHeading("Live decisions"), pauseButton), region.element];
}

import { fetchBlob, fetchEntries, fetchEpoch } from "./api.js";
import { createBadge, createDownloadButton, createHeading, createLink, createNote, createSection } from "./dom.js";
import { createPager } from "./form.js";
import { formatTime } from "./format.js";
import { createTable } from "./table.js";
import { createLiveRegion } from "./view.js";

const PAGE_SIZE = 50;

/** @type {import("./main.js").Page} */
export function createEvidencePage(query, signal) {
  const pager = createPager("evidence", query);

  async function render() {
    const { entries, next_index } = await fetchEntries({ kind: "offense", before: pager.cursor, limit: PAGE_SIZE });
    const offenses = entries.flatMap(({ entry, evidence }) =>
      entry.kind === "offense" && evidence ? [{ ...entry, evidence }] : [],
    );
    const table = createTable(
      offenses,
      [
        ["Index", ({ index }) => index],
        [
          "Node",
          ({ node_id, offense_epoch }) => createLink("weights", { epoch: offense_epoch, node: node_id }, node_id),
        ],
        ["Offense", ({ offense_kind }) => createBadge("offense", offense_kind.replaceAll("_", " "))],
        ["Recorded", ({ timestamp_ms }) => formatTime(timestamp_ms)],
        ["Epoch", ({ offense_epoch }) => offense_epoch, "numeric"],
        [
          "Proof",
          ({ index, evidence }) =>
            createDownloadButton("Download", `evidence-${index}.json`, () => fetchProof(index, evidence)),
        ],
      ],
      ({ index }) => index,
      next_index === null ? "No offense is recorded." : `No offense is recorded from index ${next_index} on.`,
    );
    const note = createNote(
      "Evidence is two conflicting messages that one node signed. The Verify page checks a downloaded proof.",
    );
    return [
      createSection("Recorded offenses, newest first", note, table, pager.createControls(offenses.length, next_index)),
    ];
  }

  return [createHeading("Evidence"), createLiveRegion(signal, render, { intervalMs: 5000 }).element];
}

/**
 * @param {number} index
 * @param {{epoch: number}} evidence
 */
async function fetchProof(index, evidence) {
  // Only the entry shows that no rejoin excuses two choices of different epochs or forms.
  if ("conflict" in evidence) return fetchBlob("entries", { from: index, limit: 1, known_epoch: 0 });
  const { transitions } = await fetchEpoch(evidence.epoch, 0);
  return new Blob([JSON.stringify({ evidence, transitions })], { type: "application/json" });
}

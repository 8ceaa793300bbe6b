import { fetchEntries, fetchEpoch } from "./api.js";
import {
  createBadge,
  createControls,
  createDownloadButton,
  createHeading,
  createLink,
  createNote,
  createSection,
} from "./dom.js";
import { formatTime } from "./format.js";
import { createTable } from "./table.js";

const PAGE_SIZE = 50;

/** @type {import("./main.js").Page} */
export async function createEvidencePage(query) {
  const { entries, next_index } = await fetchEntries({
    kind: "offense",
    from: query.get("from") ?? "",
    limit: PAGE_SIZE,
  });
  const offenses = entries.flatMap(({ entry, evidence }) =>
    entry.kind === "offense" && evidence ? [{ ...entry, evidence }] : [],
  );
  const table = createTable(
    offenses,
    [
      ["Index", ({ index }) => index],
      ["Recorded", ({ timestamp_ms }) => formatTime(timestamp_ms)],
      ["Node", ({ node_id, offense_epoch }) => createLink("weights", { epoch: offense_epoch, node: node_id }, node_id)],
      ["Offense", ({ offense_kind }) => createBadge("offense", offense_kind.replaceAll("_", " "))],
      ["Epoch", ({ offense_epoch }) => offense_epoch, "numeric"],
      [
        "Proof",
        ({ index, evidence }) => createDownloadButton("Download", `evidence-${index}.json`, () => fetchProof(evidence)),
      ],
    ],
    next_index === null ? "No offense is recorded." : `No offense is recorded before index ${next_index}.`,
  );
  return [
    createHeading("Evidence"),
    createSection(
      "Recorded offenses",
      createNote(
        "Evidence is two conflicting messages that one node signed. The Verify page checks a downloaded proof.",
      ),
      table,
      createControls(next_index !== null && createLink("evidence", { from: next_index }, "Next page")),
    ),
  ];
}

/** @param {{epoch: number}} evidence */
async function fetchProof(evidence) {
  const { transitions } = await fetchEpoch(evidence.epoch, 0);
  return new Blob([JSON.stringify({ evidence, transitions })], { type: "application/json" });
}

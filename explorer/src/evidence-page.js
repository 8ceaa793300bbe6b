import { fetchBlob, fetchEntries, fetchEpoch } from "./api.js";
import {
  createBadge,
  createControls,
  createDownloadButton,
  createGroup,
  createHeading,
  createLink,
  createNote,
  createSection,
} from "./dom.js";
import { createPager } from "./form.js";
import { formatTime } from "./format.js";
import { createTable } from "./table.js";
import { createLiveRegion } from "./view.js";

const PAGE_SIZE = 50;
const TEXTS_BY_KIND = {
  offense: {
    title: "Recorded offenses, newest first",
    column: "Offense",
    note: "An offense is two conflicting messages that one node signed. The Verify page checks a downloaded proof.",
  },
  conflict: {
    title: "Conflicts without blame, newest first",
    column: "Conflict",
    note: "A restart or a retired key explains these differing messages. No node is accused.",
  },
};

/** @type {import("./main.js").Page} */
export function createEvidencePage(query, signal) {
  const pager = createPager("evidence", query);

  const kind = query.get("kind") === "conflict" ? "conflict" : "offense";
  const texts = TEXTS_BY_KIND[kind];

  async function render() {
    const { entries, next_index } = await fetchEntries({ kind, before: pager.cursor, limit: PAGE_SIZE });
    const rows = entries.filter(({ entry }) => entry.kind === kind).flatMap(toRows);
    const table = createTable(
      rows,
      [
        ["Index", ({ index }) => index],
        ["Node", ({ node_id, epoch }) => createLink("weights", { epoch, node: node_id }, node_id)],
        [texts.column, ({ name, cause }) => createGroup(createBadge(kind, name.replaceAll("_", " ")), cause)],
        ["Recorded", ({ timestamp_ms }) => formatTime(timestamp_ms)],
        ["Epoch", ({ epoch }) => epoch, "numeric"],
        ["Proof", (row) => createDownloadButton("Download", `${kind}-${row.index}.json`, () => fetchProof(row))],
      ],
      ({ index }) => index,
      `No ${kind} is recorded${next_index === null ? "" : ` from index ${next_index} on`}.`,
    );
    return [createSection(texts.title, createNote(texts.note), table, pager.createControls(rows.length, next_index))];
  }

  return [
    createHeading("Evidence"),
    createControls(createLink("evidence", {}, "Offenses"), createLink("evidence", { kind: "conflict" }, "Conflicts")),
    createLiveRegion(signal, render, { intervalMs: 5000 }).element,
  ];
}

/** @param {import("./api.js").ListedEntry} item */
function toRows({ entry, evidence }) {
  if (!evidence || (entry.kind !== "offense" && entry.kind !== "conflict")) return [];
  const { index, node_id, timestamp_ms } = entry;
  const fields = { index, node_id, timestamp_ms, evidence };
  if (entry.kind === "offense") return [{ ...fields, epoch: entry.offense_epoch, name: entry.offense_kind, cause: "" }];
  const cause = entry.cause === "fence" ? ` across the fence at height ${entry.cause_height}` : " under a retired key";
  return [{ ...fields, epoch: entry.conflict_epoch, name: entry.conflict_kind, cause }];
}

/** @param {ReturnType<typeof toRows>[number]} row */
async function fetchProof({ index, evidence }) {
  // Only the entry shows that no rejoin excuses two choices of rules version 3.
  if ("conflict" in evidence) return fetchBlob("entries", { from: index, limit: 1, known_epoch: 0 });
  const { snapshot, transitions } = await fetchEpoch(evidence.epoch, 0);
  if ((snapshot.rules_version ?? 1) >= 4) return fetchBlob(`evidence/${index}/proof`);
  return new Blob([JSON.stringify({ evidence, transitions })], { type: "application/json" });
}

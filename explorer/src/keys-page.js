import { fetchEpoch } from "./api.js";
import {
  createGovernanceNote,
  createKeyLink,
  createProvedScheduleList,
  createValueSummary,
  getShownVersion,
  GOVERNANCE_TYPES,
} from "./changes.js";
import { createGroup, createHeading, createNote, createSection } from "./dom.js";
import { createPager, createQueryForm } from "./form.js";
import { formatTime } from "./format.js";
import { readKeyPage } from "./proved.js";
import { createTable } from "./table.js";
import { createLiveRegion } from "./view.js";

/** @import { KeyState } from "../../verifier-js/src/values.js" */

const PAGE_SIZE = 50;

/** @type {import("./main.js").Page} */
export function createKeysPage(query, signal) {
  const pager = createPager("keys", query);

  async function render() {
    const filter = { part: query.get("part") ?? "", type: query.get("type") ?? "" };
    const { keys, nextCursor, note } = await readKeyPage({ ...filter, cursor: pager.cursor, limit: PAGE_SIZE });
    const table =
      keys.length === 0 && nextCursor !== null
        ? createNote("No match yet. The next page searches further.")
        : await createKeyTable(keys);
    return [createSection("Values", note, table, pager.createControls(keys.length, nextCursor))];
  }

  const region = createLiveRegion(signal, render);
  const fields = [
    // A field named "contains" would hide the form element's method of that name.
    { name: "part", label: "Part of the key" },
    { name: "type", label: "Type" },
  ];
  return [createHeading("Keys"), createQueryForm("keys", query, fields, region.refresh), region.element];
}

/** @param {KeyState[]} keys */
export async function createKeyTable(keys) {
  const currentEpoch = keys.some(({ type }) => GOVERNANCE_TYPES.includes(type)) && (await fetchEpoch("current"));

  /** @param {KeyState} item */
  function describeValue(item) {
    const shown = getShownVersion(item);
    if (!shown) return "Not in force yet";
    const summary = createValueSummary(shown.value ?? "");
    return currentEpoch && GOVERNANCE_TYPES.includes(item.type)
      ? createGroup("Last decided: ", summary, createGovernanceNote(item, currentEpoch))
      : summary;
  }

  return createTable(
    keys,
    [
      ["Key", createKeyLink, "wrapped"],
      ["Value", describeValue, "wrapped"],
      ["Scheduled", createProvedScheduleList, "wrapped"],
      ["Type", ({ type }) => type],
      ["Version", (item) => getShownVersion(item)?.version, "numeric"],
      [
        "Decided",
        (item) => {
          const changedMs = getShownVersion(item)?.changed_ms;
          return changedMs ? formatTime(changedMs) : undefined;
        },
      ],
    ],
    ({ type, key }) => `${type} ${key}`,
    "No passed proposal has set such a key.",
  );
}

import { fetchAwaiting } from "./api.js";
import { createChangeMatcher } from "./changes.js";
import { createHeading, createLink, createNote, createSection } from "./dom.js";
import { createQueryForm } from "./form.js";
import { formatInteger } from "./format.js";
import { createOpenProposalTable } from "./listings.js";
import { createOfficerSection } from "./officer-section.js";
import { createLiveRegion } from "./view.js";

const ROW_COUNT = 50;
/** Each update visits all open proposals. */
const POLL_INTERVAL_MS = 5000;
const FIELDS = [
  { name: "member_id", label: "Member" },
  { name: "type", label: "Type" },
  { name: "key_prefix", label: "Start of the key" },
];

/** @type {import("./main.js").Page} */
export function createAwaitingPage(query, signal) {
  const [member_id, type, key_prefix] = FIELDS.map(({ name }) => query.get(name) ?? "");

  async function render() {
    const { proposals, total_count } = await fetchAwaiting(member_id, { type, key_prefix, limit: ROW_COUNT });
    const table = createOpenProposalTable(
      proposals,
      createChangeMatcher({ type, part: key_prefix }),
      [
        ["Nodes yet to vote", ({ missing_node_count }) => missing_node_count, "numeric"],
        ["Officer", ({ proposal_id }) => createLink("sign", { id: proposal_id, member_id }, "Review and sign")],
      ],
      `No ${type || key_prefix ? "matching" : "open"} proposal awaits ${member_id}.`,
    );
    const rest =
      total_count > proposals.length &&
      createNote(
        `These are the first ${proposals.length} of ${formatInteger(total_count)}. Enter a type or the start of a key to find others.`,
      );
    return [createSection("Earliest deadline first", table, rest)];
  }

  const region = member_id ? createLiveRegion(signal, render, { intervalMs: POLL_INTERVAL_MS }) : undefined;
  return [
    createHeading(member_id ? `Awaiting ${member_id}` : "Awaiting a vote"),
    createQueryForm("awaiting", query, FIELDS, () => region?.refresh()),
    region?.element ?? createNote("Enter a member's ID to list the open proposals that lack its ballots."),
    createOfficerSection().element,
  ];
}

import { fetchReceipt, fetchTally, fetchTypes } from "./api.js";
import { createTallyChart } from "./bars.js";
import { createChangeTable, getTitle, listChanges } from "./changes.js";
import {
  createBadge,
  createCode,
  createControls,
  createDownloadButton,
  createFields,
  createHeading,
  createLink,
  createNote,
  createSection,
} from "./dom.js";
import { formatPercent, formatTime } from "./format.js";
import { createFilteredTable } from "./table.js";
import { createLiveRegion } from "./view.js";

/** @import { TallyResponse, Vote } from "./api.js" */

/** @type {import("./main.js").Page} */
export function createProposalPage(query, signal) {
  const proposalId = query.get("id") ?? "";
  const voteTable = createFilteredTable(
    /** @type {import("./table.js").Column<Vote & {share: string}>[]} */ ([
      ["Node", (vote) => vote.node_id],
      ["Ballot", (vote) => createBadge(getChoice(vote), describeBallot(vote))],
      ["Member", (vote) => vote.member_id],
      ["Weight", (vote) => vote.weight, "numeric"],
      ["Share", (vote) => vote.share, "numeric"],
    ]),
    (vote) => [vote.node_id, vote.member_id, getChoice(vote), describeBallot(vote)],
  );
  const voteSection = createSection(
    "Ballots",
    createNote(
      "A proposal is decided as soon as enough weight has voted. A later ballot is recorded, and changes nothing.",
    ),
    voteTable.element,
  );
  voteSection.hidden = true;

  async function render() {
    const response = await fetchTally(proposalId);
    const { votes, total_weight } = response.tally;
    voteTable.setRows(
      votes
        .toSorted((a, b) => b.weight - a.weight)
        .map((vote) => ({ ...vote, share: formatPercent(vote.weight, total_weight) })),
    );
    voteSection.hidden = false;
    return createSummary(proposalId, response, await fetchTypes(response.tally.epoch));
  }

  return [createLiveRegion(signal, render).element, voteSection];
}

/** @param {Vote} vote */
function getChoice({ choice, late_choice }) {
  return choice === "blank" ? (late_choice ?? choice) : choice;
}

/** @param {Vote} vote */
function describeBallot(vote) {
  if (getChoice(vote) === "blank") return "not voted";
  return vote.choice === "blank" ? `${getChoice(vote)}, after the outcome` : vote.choice;
}

/**
 * @param {string} proposalId
 * @param {TallyResponse} response
 * @param {import("./api.js").Type[]} types
 */
function createSummary(proposalId, { tally, receipt, open_ballots }, types) {
  const proposal = (receipt ?? open_ballots)?.proposal;
  if (!proposal) throw new Error("The node's tally has neither a receipt nor open ballots.");
  const ownTypes = types.filter(({ name }) => listChanges(proposal).some(({ type }) => type === name));
  return [
    createHeading(createBadge(tally.outcome ?? "open"), " ", getTitle(proposal)),
    createSection("Tally", createTallyChart(tally, Math.max(...ownTypes.map((type) => type.threshold_percent)))),
    createSection("Changes", createChangeTable(listChanges(proposal))),
    createSection(
      "Proposal",
      createFields({
        Reason: receipt?.entry.reason,
        Rationale: proposal.rationale,
        Member: createLink("search", { member_id: proposal.member_id }, proposal.member_id),
        Effective: proposal.effective_ms && formatTime(proposal.effective_ms),
        Deadline: formatTime(proposal.deadline_ms),
        Decided: receipt && formatTime(receipt.entry.timestamp_ms),
        Epoch: createLink("weights", { epoch: tally.epoch }, tally.epoch),
        "Ledger index": receipt?.entry.index,
        "Key version": tally.outcome === "passed" && "key" in proposal && receipt?.entry.key_version,
        ID: createCode(proposalId),
      }),
      receipt &&
        createControls(
          createDownloadButton("Download receipt", `receipt-${proposalId.slice(0, 12)}.json`, () =>
            fetchReceipt(proposalId),
          ),
          createLink("verify", { id: proposalId }, "Verify in this browser"),
        ),
    ),
  ];
}

import { fetchReceipt, fetchTally } from "./api.js";
import { createTallyChart } from "./bars.js";
import { createChangeTable, listChanges } from "./changes.js";
import {
  createBadge,
  createCode,
  createControls,
  createDownloadButton,
  createFields,
  createGroup,
  createHeading,
  createLink,
  createNote,
  createSection,
} from "./dom.js";
import { formatPercent, formatTime } from "./format.js";
import { startPolling } from "./polling.js";
import { createFilteredTable } from "./table.js";

/** @import { TallyResponse, Vote } from "./api.js" */

/** @type {import("./main.js").Page} */
export async function createProposalPage(query, signal) {
  const proposalId = query.get("id") ?? "";
  const summary = createGroup();
  let totalWeight = 0;
  const voteTable = createFilteredTable(
    /** @type {Vote[]} */ ([]),
    [
      ["Node", (vote) => vote.node_id],
      ["Counted ballot", (vote) => createBadge(vote.choice)],
      ["After the outcome", (vote) => vote.late_choice && createBadge(vote.late_choice)],
      ["Member", (vote) => vote.member_id],
      ["Weight", (vote) => vote.weight, "numeric"],
      ["Share", (vote) => formatPercent(vote.weight, totalWeight), "numeric"],
    ],
    (vote) => [vote.node_id, vote.member_id, vote.choice],
  );
  const voteSection = createSection(
    "Ballots",
    createNote(
      "A proposal is decided as soon as enough weight has voted, so a blank does not mean that a node is absent.",
    ),
    voteTable.element,
  );
  voteSection.hidden = true;

  let previousTallyText = "";
  const errorContainer = await startPolling(signal, async () => {
    const response = await fetchTally(proposalId);
    const { tally } = response;
    const tallyText = JSON.stringify(tally);
    if (tallyText !== previousTallyText) {
      previousTallyText = tallyText;
      totalWeight = tally.total_weight;
      summary.replaceChildren(...createSummary(proposalId, response));
      voteTable.setRows(tally.votes.toSorted((a, b) => b.weight - a.weight));
      voteSection.hidden = false;
    }
    return tally.outcome === null;
  });
  return [errorContainer, summary, voteSection];
}

/**
 * @param {string} proposalId
 * @param {TallyResponse} response
 */
function createSummary(proposalId, { tally, receipt, open_ballots }) {
  const proposal = (receipt ?? open_ballots)?.proposal;
  if (!proposal) throw new Error("The node's tally has neither a receipt nor open ballots");
  return [
    createHeading(
      createBadge(tally.outcome ?? "open"),
      " ",
      "key" in proposal ? proposal.key : `${proposal.changes.length} changes`,
    ),
    createSection("Changes", createChangeTable(listChanges(proposal))),
    createSection("Tally", createTallyChart(tally)),
    createSection(
      "Proposal",
      createFields({
        ID: createCode(proposalId),
        Member: createLink("search", { member_id: proposal.member_id }, proposal.member_id),
        Rationale: proposal.rationale,
        Effective: proposal.effective_ms && formatTime(proposal.effective_ms),
        Deadline: formatTime(proposal.deadline_ms),
        Epoch: createLink("weights", { epoch: tally.epoch }, tally.epoch),
        Decided: receipt && formatTime(receipt.entry.timestamp_ms),
        "Ledger index": receipt?.entry.index,
        "Key version": receipt?.entry.key_version,
        Reason: receipt?.entry.reason,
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

import { createBadge } from "./dom.js";
import { formatPercent } from "./format.js";
import { createFilteredTable } from "./table.js";

/** @import { Vote } from "./api.js" */

/**
 * Each node's ballot, heaviest first.
 *
 * @param {string} blankText for a node without a ballot
 */
export function createVoteTable(blankText) {
  /** @param {Vote} vote */
  const getChoice = ({ choice, late_choice }) => (choice === "blank" ? (late_choice ?? choice) : choice);

  /** @param {Vote} vote */
  function describeBallot(vote) {
    if (getChoice(vote) === "blank") return blankText;
    return vote.choice === "blank" ? `${getChoice(vote)}, after the outcome` : vote.choice;
  }

  const table = createFilteredTable(
    /** @type {import("./table.js").Column<Vote & {share: string}>[]} */ ([
      ["Node", (vote) => vote.node_id],
      ["Ballot", (vote) => createBadge(getChoice(vote), describeBallot(vote))],
      ["Member", (vote) => vote.member_id],
      ["Weight", (vote) => vote.weight, "numeric"],
      ["Share", (vote) => vote.share, "numeric"],
    ]),
    (vote) => [vote.node_id, vote.member_id, getChoice(vote), describeBallot(vote)],
  );
  return {
    element: table.element,
    /** @type {(votes: Vote[], totalWeight: number) => void} */
    setVotes: (votes, totalWeight) =>
      table.setRows(
        votes
          .toSorted((a, b) => b.weight - a.weight)
          .map((vote) => ({ ...vote, share: formatPercent(vote.weight, totalWeight) })),
      ),
  };
}

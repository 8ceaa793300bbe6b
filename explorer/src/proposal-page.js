import { addScheduledVersion } from "../../verifier-js/src/schedule.js";
import { fetchReceipt, fetchSchedules, fetchTally, fetchTypes } from "./api.js";
import { createTallyChart } from "./bars.js";
import {
  createChangeTable,
  createKeyLink,
  createScheduleList,
  getTitle,
  GOVERNANCE_TYPES,
  listChanges,
} from "./changes.js";
import {
  createAlert,
  createBadge,
  createCode,
  createControls,
  createDownloadButton,
  createElement,
  createFields,
  createGroup,
  createHeading,
  createLink,
  createNote,
  createProse,
  createSection,
} from "./dom.js";
import { formatTime } from "./format.js";
import { createTable } from "./table.js";
import { fetchValueStatuses } from "./value-status.js";
import { createLiveRegion } from "./view.js";
import { createVoteTable } from "./votes.js";

/** @import { TallyResponse } from "./api.js" */

/** @type {import("./main.js").Page} */
export function createProposalPage(query, signal) {
  const proposalId = query.get("id") ?? "";
  const voteTable = createVoteTable("not voted");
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
    voteTable.setVotes(response.tally.votes, response.tally.total_weight);
    voteSection.hidden = false;
    const [heading, ...sections] = createSummary(proposalId, response, await fetchTypes(response.tally.epoch));
    return [heading, await createCancellationNotice(response), ...sections];
  }

  return [createLiveRegion(signal, render).element, voteSection];
}

/**
 * Names the scheduled values that an open proposal would cancel, or says that a passed value has been cancelled.
 *
 * @param {TallyResponse} response
 */
export async function createCancellationNotice({ receipt, open_ballots }) {
  if (open_ballots) {
    const changes = listChanges(open_ballots.proposal);
    const version = { value: "", version: 0, ledger_index: 0, effective_ms: open_ballots.proposal.effective_ms ?? 0 };
    const rows = (await fetchSchedules(changes))
      .map((schedule, index) => ({
        ...changes[index],
        ...schedule,
        versions: addScheduledVersion(schedule.versions, version, 0).cancelled,
      }))
      .filter(({ versions }) => versions.length > 0);
    const table = createTable(
      rows,
      [
        ["Key", createKeyLink, "wrapped"],
        ["Cancelled", createScheduleList, "wrapped"],
      ],
      ({ type, key }) => `${type} ${key}`,
    );
    return rows.length > 0 && createSection("If it passes, these scheduled values never come into force", table);
  }
  return (
    receipt?.entry.outcome === "passed" &&
    createCancelledValueNotice(listChanges(receipt.proposal), receipt.entry.index)
  );
}

/**
 * @param {import("./changes.js").Change[]} changes of a passed proposal
 * @param {number} index of its entry
 */
async function createCancelledValueNotice(changes, index) {
  const values = changes.filter(({ type }) => !GOVERNANCE_TYPES.includes(type));
  const statuses = await fetchValueStatuses(values.map(({ type, key }) => ({ type, key, index })));
  const cancelled = values.filter((_, position) => statuses[position] === "cancelled");
  const uncheckedCount = statuses.filter((status) => status === "unchecked").length;
  const alert =
    changes.length === 1
      ? createAlert(
          "cancelled",
          "This value is never in force: a later decision set the key for the same or an earlier time.",
        )
      : createElement(
          "p",
          { className: "alert cancelled", role: "alert" },
          "The values of these keys are never in force, because later decisions set them for the same or an earlier time: ",
          ...cancelled.flatMap((change, position) => [position > 0 && ", ", createKeyLink(change)]),
        );
  return createGroup(
    cancelled.length > 0 && alert,
    uncheckedCount > 0 &&
      createNote(
        `Values not checked for cancellation by a later decision: ${uncheckedCount} of ${values.length}. Each key's page has the status.`,
      ),
  );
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
        Rationale: createProse(proposal.rationale),
        Member: createLink("search", { member_id: proposal.member_id }, proposal.member_id),
        Effective: proposal.effective_ms !== undefined && formatTime(proposal.effective_ms),
        Deadline: formatTime(proposal.deadline_ms),
        Decided: receipt && formatTime(receipt.entry.timestamp_ms),
        "Weights of epoch": createLink("weights", { epoch: tally.epoch }, tally.epoch),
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

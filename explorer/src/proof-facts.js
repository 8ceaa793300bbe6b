import { createTallyChart } from "./bars.js";
import { createBadge, createCode, createFields, createNote, createProse } from "./dom.js";
import { createChangeTable } from "./changes.js";
import { formatInteger, formatTime } from "./format.js";
import { describeRead } from "./read-facts.js";
import { createVoteTable } from "./votes.js";

/** @typedef {ReturnType<typeof import("../../verifier-js/src/index.js").verifyProof>} Result */

/**
 * Returns one sentence on what a valid proof shows, and its facts.
 *
 * @param {Result} result
 * @returns {[summary: string, ...facts: HTMLElement[]]}
 */
export function describeProof(result) {
  if (result.kind === "receipt") {
    const fields = {
      Outcome: createBadge(result.outcome),
      Decided: formatTime(Date.parse(result.time)),
      Reason: result.reason,
      "Proposal ID": createCode(result.proposal_id),
      Member: result.member_id,
      Rationale: createProse(result.rationale),
      Effective: result.effective && formatTime(Date.parse(result.effective)),
      "Ledger index": result.ledger_index,
      Epoch: result.epoch,
      "Weights of epoch": result.weight_epoch !== result.epoch && result.weight_epoch,
      "Proved against": `The head of ${formatTime(Date.parse(result.head_time))}, with ${formatInteger(result.head_ledger_size)} entries`,
    };
    const voteTable = createVoteTable("not in this file");
    voteTable.setVotes(result.votes, result.total_weight);
    return [
      `Valid receipt. ${result.outcome === "passed" ? "The outcome" : "The proposal did not pass. Its outcome"} is: ${result.outcome}.`,
      createChangeTable(
        result.changes ?? [{ type: result.type ?? "", key: result.key ?? "", value: result.value ?? "" }],
      ),
      createTallyChart(result, result.threshold_percent),
      createFields(fields),
      createNote("The ballots that this file proves. Others can have been recorded after the outcome."),
      voteTable.element,
    ];
  }
  if (result.kind === "value" || result.kind === "keys" || result.kind === "history") return describeRead(result);
  if (result.kind === "evidence") {
    const fields = {
      Offense: result.offense_kind,
      Offenders: result.offenders.join(", "),
      Epoch: result.epoch,
      "Evidence hash": createCode(result.evidence_hash),
    };
    return ["Valid evidence.", createFields(fields)];
  }
  const fields = {
    Epoch: result.epoch,
    "Ledger size": result.ledger_size,
    "Ledger root": createCode(result.ledger_root),
    "Extends ledger size": result.kind === "consistency" && result.old_ledger_size,
    Entries: result.kind === "entries" && result.entry_count,
    Offenders:
      result.kind === "entries" &&
      (result.offenses
        .map((each) => `${each.node_id} (${each.offense_kind} in epoch ${each.offense_epoch})`)
        .join(", ") ||
        "None"),
    "Conflicts without blame":
      result.kind === "entries" &&
      result.conflicts
        ?.map((each) => `${each.node_id} (${each.conflict_kind} in epoch ${each.conflict_epoch}, ${each.cause})`)
        .join(", "),
  };
  const name = { epoch_chain: "head", consistency: "consistency proof", entries: "proof of entries" }[result.kind];
  return [`Valid ${name}.`, createFields(fields)];
}

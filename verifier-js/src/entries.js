import { CHOICES } from "./codec.js";
import { checkProof } from "./errors.js";
import { ENTRY, EVIDENCE, hashTagged } from "./formats.js";
import { computeRoot, hashLeaf } from "./merkle.js";
import { computeProposalId } from "./proposal.js";

/**
 * Verifies a response of /v1/entries. An entry without a path is proved by the next one's previous_hash.
 *
 * @param {{ledger_size: number, ledger_root: string, epoch: number}} head the verified head of `page`
 * @param {import("./codec.js").ValueOf<typeof import("./formats.js").ENTRY_PAGE>} page
 */
export function verifyEntries(head, { entries, proof }) {
  entries.forEach(({ entry, proposal, evidence, inclusion_path, ballots }, position) => {
    const needsExtension =
      "proposal_number" in entry || entry.kind === "conflict" || (evidence && "proposal_number" in evidence);
    checkProof(
      !needsExtension || "header_root" in proof.head,
      `entry ${entry.index} needs a head of rules version 4 or later`,
    );
    const proposalId = proposal && computeProposalId(proposal);
    const evidenceHash = evidence && hashTagged("evidence", EVIDENCE.encode(evidence));
    checkProof(
      proposalId === (entry.kind === "decision" ? entry.proposal_id : undefined) &&
        evidenceHash === ("evidence_hash" in entry ? entry.evidence_hash : undefined),
      `entry ${entry.index} does not name its proposal or evidence`,
    );
    checkProof(
      !proposal || proposal.set_index < proposal.set_size,
      `the proposal of entry ${entry.index} must have a set_index below its set_size`,
    );
    checkProof(
      !ballots ||
        (entry.kind === "decision" && hashTagged("ballots", CHOICES.encode(ballots.counted)) === entry.ballots_hash),
      `the counted ballots do not give the ballots_hash of entry ${entry.index}`,
    );
    checkProof(
      !ballots ||
        (ballots.late.length === ballots.counted.length &&
          [...ballots.late].every((choice, index) => choice === "-" || ballots.counted[index] === "-")),
      `entry ${entry.index} does not have at most one ballot per node`,
    );
    const leaf = ENTRY.encode(entry);
    checkProof(
      inclusion_path
        ? computeRoot("inclusion_path", leaf, entry.index, head.ledger_size, inclusion_path) === head.ledger_root
        : entries.at(position + 1)?.entry.previous_hash === hashLeaf(leaf),
      `entry ${entry.index} is not in the ledger of the head`,
    );
  });
  return { ...head, ...describeEntries(entries.map(({ entry }) => entry)) };
}

/**
 * The field `conflicts` is absent if there is none. A conflict names no offender.
 *
 * @param {import("./formats.js").Entry[]} entries
 */
export function describeEntries(entries) {
  const conflicts = entries.flatMap((entry) => {
    if (entry.kind !== "conflict") return [];
    const { index, node_id, conflict_kind, conflict_epoch, cause, cause_height, evidence_hash } = entry;
    return [{ ledger_index: index, node_id, conflict_kind, conflict_epoch, cause, cause_height, evidence_hash }];
  });
  const offenses = entries.flatMap((entry) => {
    if (entry.kind !== "offense") return [];
    const { index, node_id, offense_kind, offense_epoch, evidence_hash } = entry;
    return [{ ledger_index: index, node_id, offense_kind, offense_epoch, evidence_hash }];
  });
  const offenders = [...new Set(offenses.map(({ node_id }) => node_id))];
  return { entry_count: entries.length, offenders, offenses, ...(conflicts.length > 0 ? { conflicts } : {}) };
}

// The proof of an offense entry or a conflict entry of rules version 4.
import { verifyInclusion } from "./decision.js";
import { describeEntries } from "./entries.js";
import { hashHeader } from "./epoch.js";
import { checkEqual, checkProof } from "./errors.js";
import { verifyClaims } from "./evidence.js";
import { EVIDENCE, hashTagged } from "./formats.js";
import { checkLogPath, verifyBase } from "./proof-base.js";
import { BLANK, findConflict, getChoice } from "./range-choices.js";

/** @import { ConflictProof, EpochRecord } from "./formats.js" */

/**
 * Shows that the entry's node signed two conflicting messages. Whether a fence excuses them is the entry's word.
 *
 * @param {import("./genesis.js").Genesis} genesis
 * @param {ConflictProof} proof
 */
export function verifyConflict(genesis, proof) {
  const { entry, evidence, head } = proof;
  checkProof(entry.kind === "offense" || entry.kind === "conflict", `entry ${entry.index} is no offense or conflict`);
  checkProof(!("conflict" in evidence), "evidence of rules version 3 is proved by a page of entries");
  const records = listRecords(proof);
  const getEpoch = verifyBase(genesis, proof, new Set([evidence.epoch, ...records.map(({ epoch }) => epoch)]));
  verifyInclusion(proof);
  const [epochNumber, kind] =
    entry.kind === "offense" ? [entry.offense_epoch, entry.offense_kind] : [entry.conflict_epoch, entry.conflict_kind];
  checkEqual("the hash of evidence", hashTagged("evidence", EVIDENCE.encode(evidence)), entry.evidence_hash);
  checkEqual("evidence.epoch", evidence.epoch, epochNumber);
  const epoch = getEpoch(epochNumber);

  const { offenders, offense_kind } =
    "offender_index" in evidence
      ? { offenders: [epoch.snapshot.nodes[evidence.offender_index]?.node_id], offense_kind: "conflicting_ballots" }
      : verifyClaims(epoch, evidence);
  checkProof(
    offenders.includes(entry.node_id) && offense_kind === kind,
    `evidence shows no ${kind} of node ${entry.node_id}`,
  );
  const nodeIndex = epoch.snapshot.nodes.findIndex(({ node_id }) => node_id === entry.node_id);
  for (const record of records) {
    const path = `the record of anchor ${record.anchor_height}`;
    const recording = getEpoch(record.epoch);
    const signer = recording
      .verifyRangeRecord(path, record)
      .find((node) => epoch.findVoter(recording, node) === nodeIndex);
    checkProof(
      signer && record.epoch <= epochNumber,
      `node ${entry.node_id} has not signed ${path} by epoch ${epochNumber}`,
    );
    checkProof(
      entry.kind === "conflict" || epoch.findVoterWithSameKeys(recording, signer) >= 0,
      `a record under the retired keys of epoch ${record.epoch} is no offense`,
    );
  }
  return {
    ledger_size: head.ledger_size,
    ledger_root: head.ledger_root,
    epoch: head.epoch,
    ...describeEntries([entry]),
  };
}

/**
 * Returns the two records, once they are shown to differ on one proposal, or none for the evidence of two claims.
 *
 * @param {ConflictProof} proof
 * @returns {EpochRecord[]}
 */
function listRecords({ evidence, recorded, ancestry }) {
  if ("record" in evidence) {
    checkProof(recorded, "proof.recorded is missing");
    const records = [recorded, { ...evidence.record, epoch: evidence.epoch }];
    const choices = records.map((record) => getChoice(record.choices, evidence.proposal_number));
    checkProof(!choices.includes(BLANK) && choices[0] !== choices[1], "the records do not differ on proposal_number");
    records.sort((a, b) => a.anchor_height - b.anchor_height);
    checkAncestry(records[0], records[1], ancestry);
    return records;
  }
  checkProof(!recorded && !ancestry, "only evidence of one record has proof.recorded and proof.ancestry");
  if (!("proposal_number" in evidence)) return [];
  const { first, second, proposal_number } = evidence;
  checkProof(
    findConflict(first.choices, second.choices) === proposal_number,
    "proposal_number is not the first on which the records differ",
  );
  checkAncestry(first, second, evidence.ancestry);
  return [first, second];
}

/**
 * @param {EpochRecord} earlier
 * @param {EpochRecord} later
 * @param {ConflictProof["ancestry"]} ancestry
 */
function checkAncestry(earlier, later, ancestry) {
  if (!ancestry) {
    const isSame = earlier.anchor_height === later.anchor_height && earlier.anchor_hash === later.anchor_hash;
    return checkProof(isSame, "two anchors need an ancestry");
  }
  const header = ancestry.later_header;
  checkProof(
    "header_root" in header && header.height === later.anchor_height && hashHeader(header) === later.anchor_hash,
    "ancestry.later_header is not the later anchor",
  );
  const index = header.header_count - (later.anchor_height - earlier.anchor_height);
  const leaf = { firstProposalNumber: ancestry.first_proposal_number, headerHash: earlier.anchor_hash, index };
  checkLogPath("ancestry.path", header, leaf, ancestry.path);
}

import { requireTrusted, verifyTransitions, WINDOW_SIZE } from "./epoch.js";
import { checkProof, MissingProofError } from "./errors.js";
import { CLAIM, EVIDENCE, expandChoices, hashTagged } from "./formats.js";

/** @import { Claim, EvidenceProof, Sheet, Statement } from "./formats.js" */

/**
 * @param {import("./genesis.js").Genesis} genesis
 * @param {EvidenceProof} proof
 */
export function verifyEvidence(genesis, { evidence, transitions }) {
  requireTrusted(genesis, evidence.epoch, "the evidence");
  if ("offender_index" in evidence) {
    throw new MissingProofError(
      `${"conflict" in evidence ? "a rejoin" : "a fence"} can excuse these two choices, so only their offense entry is a proof; save it with \`cirrane evidence export\``,
    );
  }
  return verifyClaims(verifyTransitions(genesis, transitions, evidence.epoch)(evidence.epoch), evidence);
}

/**
 * @param {import("./epoch.js").Epoch} epoch
 * @param {Exclude<EvidenceProof["evidence"], {offender_index: number}>} evidence
 */
export function verifyClaims(epoch, evidence) {
  checkProof(
    CLAIM.encode(evidence.first) < CLAIM.encode(evidence.second),
    "evidence.first must sort before evidence.second",
  );
  const [firstSigners, secondSigners] = /** @type {const} */ (["first", "second"]).map((field) => {
    const claim = evidence[field];
    const path = `evidence.${field}`;
    return new Set(
      "opening_hash" in claim
        ? epoch.verifyBallot(path, claim.opening_hash, claim)
        : epoch.verifyVote(path, claim, claim),
    );
  });
  const offenders = [...firstSigners].filter((node) => secondSigners.has(node));
  checkProof(offenders.length > 0, "no node signed both claims");
  const offenseKind = findOffenseKind(evidence.first, evidence.second);
  checkProof(offenseKind, "the claims do not conflict");
  return {
    kind: /** @type {const} */ ("evidence"),
    epoch: evidence.epoch,
    offense_kind: offenseKind,
    evidence_hash: hashTagged("evidence", EVIDENCE.encode(evidence)),
    offenders: offenders.map((node) => node.node_id),
  };
}

/**
 * @param {Claim} first
 * @param {Claim} second sorts after `first`, so a nullify statement follows a finalize statement
 */
function findOffenseKind(first, second) {
  if ("opening_hash" in first) {
    return "opening_hash" in second && haveConflictingChoice(first, second) ? "conflicting_ballots" : undefined;
  }
  return "opening_hash" in second ? undefined : findStatementOffenseKind(first, second);
}

/**
 * @param {Statement} first
 * @param {Statement} second
 */
function findStatementOffenseKind(first, second) {
  if (first.kind === second.kind) {
    return first.view === second.view && first.block_hash !== second.block_hash ? `double_${first.kind}` : undefined;
  }
  const isSameWindow = Math.floor(first.view / WINDOW_SIZE) === Math.floor(second.view / WINDOW_SIZE);
  const isConflict =
    first.kind === "finalize" && second.kind === "nullify" && isSameWindow && second.view <= first.view;
  return isConflict ? "finalize_and_nullify" : undefined;
}

/**
 * @param {Sheet} first
 * @param {Sheet} second
 */
function haveConflictingChoice(first, second) {
  const otherChoices = expandChoices(second);
  return (
    first.opening_hash === second.opening_hash &&
    [...expandChoices(first)].some((choice, position) => {
      const otherChoice = otherChoices[position] ?? "-";
      return choice !== "-" && otherChoice !== "-" && choice !== otherChoice;
    })
  );
}

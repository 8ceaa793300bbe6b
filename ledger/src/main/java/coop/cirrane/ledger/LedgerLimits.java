package coop.cirrane.ledger;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;

/** Limits of the state machine. They decide which blocks are valid, so all nodes must agree. */
public final class LedgerLimits {
  /** The encoded size of a batch's proposals. */
  public static final int MAX_BATCH_BYTES = 2 << 20;

  /** The changes of a batch's new proposals, without the first of each. */
  public static final int MAX_FURTHER_CHANGES_PER_BATCH = 4_096;

  public static final int MAX_GOVERNANCE_PROPOSALS_PER_BLOCK = 64;
  public static final int MAX_JSON_DEPTH = 32;

  /** The encoded size of a block's ballot records. */
  public static final int MAX_BALLOT_BYTES = 7 << 18;

  /** The cost of verifying a block's ballot records, in Ed25519 verifications. */
  public static final int MAX_BALLOT_COST = 4_096;

  /** Batches for which one block records ballots. */
  public static final int MAX_VOTED_BATCHES_PER_BLOCK = 128;

  /** Open proposals in those batches, which bounds the outcomes of one block. */
  public static final int MAX_VOTED_PROPOSALS_PER_BLOCK = 16_384;

  /** Records per signer and block that are not the signer's first in their batch. */
  public static final int MAX_LATER_SHEETS_PER_SIGNER = 16;

  /** Batches that one block expires. */
  public static final int MAX_LOADED_BATCHES_PER_BLOCK = 64;

  /** Fully decided batches that one block removes from the state. */
  public static final int MAX_CLOSED_BATCHES_PER_BLOCK = 1_024;

  /** How long, in block time, a batch accepts sheets after its last outcome. */
  public static final long LATE_SHEET_INTERVAL_MS = 10_000;

  private static final int PAIRING_COST = 32;
  private static final int KEYS_PER_COST_UNIT = 20;

  /** The encoded conflicts of a block's evidence across epochs or with late records. */
  public static final int MAX_CONFLICT_BYTES_PER_BLOCK = 96 << 10;

  private LedgerLimits() {}

  /** Returns the cost of verifying {@code record}, in Ed25519 verifications. */
  public static int getVerificationCost(BallotRecord record) {
    return record.attestation() instanceof Attestation.Aggregate aggregate
        ? PAIRING_COST + aggregate.signers().size() / KEYS_PER_COST_UNIT
        : 1;
  }

  /** Returns an upper bound on the encoded size, without encoding. */
  public static int getByteCount(BallotRecord record) {
    int bitmapByteCount =
        record.attestation() instanceof Attestation.Aggregate aggregate
            ? Math.ceilDiv(aggregate.signers().nodeCount(), 8)
            : 0;
    return 72 + bitmapByteCount + Math.ceilDiv(record.choices().size(), 4);
  }

  /** Returns an upper bound on the encoded size. */
  public static int getByteCount(SignedProposal signed) {
    Proposal proposal = signed.proposal();
    return 132
        + proposal.memberId().length()
        + proposal.firstType().length()
        + proposal.keyByteCount()
        + proposal.valueByteCount()
        + Digest.LENGTH * signed.getSignaturePathLength();
  }
}

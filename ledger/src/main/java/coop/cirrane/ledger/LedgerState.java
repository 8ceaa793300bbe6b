package coop.cirrane.ledger;

import coop.cirrane.core.api.QuotaStatus;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.table.KeyValue;
import java.util.List;
import java.util.Optional;

/**
 * The state after one block, which need not be final. It is valid on the replica thread while the
 * block is the finalized tip or a descendant of it.
 */
public interface LedgerState extends BatchState {
  /** Returns the epoch of the next block: after a boundary block, the next epoch. */
  Epoch epoch();

  long height();

  /** Returns the block's hash, or the ledger ID at height 0. */
  Digest blockHash();

  /** Returns the block's view, or {@link Views#BASE_VIEW} if {@link #epoch} has no block yet. */
  long view();

  long timestampMs();

  long ledgerSize();

  /** Returns the height of the oldest block that a batch still reads, or else {@link #height}. */
  long getOldestReferencedHeight();

  /** Returns the number of proposals without an outcome. */
  int getOpenProposalCount();

  /** Returns what the quotas allow in a block with time {@code timestampMs}. */
  QuotaStatus getQuotaStatus(long timestampMs);

  /** Reads no block. */
  Optional<OpenPosition> findOpenPosition(Digest proposalId);

  /**
   * Returns the batches with open proposals from the opening height {@code firstHeight} on, upward
   * or downward. Requires the finalized state.
   */
  List<OpenBatch> listOpenBatches(long firstHeight, boolean isBackward, int maxCount);

  /** Returns a copy of the passed changes that the next boundary applies, for any one thread. */
  PendingChanges copyPendingChanges();

  /**
   * Returns why a block with time {@code timestampMs} cannot open the proposal. Checks no
   * signature.
   */
  Optional<Rejection> checkProposal(SignedProposal proposal, long timestampMs);

  /** Returns why the next block cannot hold the withdrawal. Checks no signature. */
  Optional<Rejection> checkWithdrawal(Withdrawal withdrawal);

  /** Returns whether the chain holds the proposal, provided that its deadline has not passed. */
  boolean containsProposal(SignedProposal proposal);

  /** Returns whether the evidence names an offender, epoch and kind that the ledger lacks. */
  boolean isNewEvidence(Evidence evidence);

  /**
   * Returns whether the ledger holds evidence, of any epoch and kind, against the node that has or
   * last had this ID. Evidence against a removed node does not count for a successor with other
   * keys.
   */
  boolean hasOffense(String nodeId);

  Optional<KeyValue> findValue(String type, String key);

  /**
   * Returns whether {@link #epoch} has rules version 1. A node then builds only the boundary block
   * that upgrades it, and votes for no block whose own state still needs the upgrade.
   */
  boolean needsUpgrade();

  /** Returns whether this software implements the rules version of {@link #epoch}. */
  boolean isSupported();

  /** Returns whether the next block is due without any input, as an epoch boundary is. */
  boolean hasQueuedWork();

  /** Returns whether an open proposal's deadline is before {@code timestampMs}. */
  boolean hasDueExpiry(long timestampMs);
}

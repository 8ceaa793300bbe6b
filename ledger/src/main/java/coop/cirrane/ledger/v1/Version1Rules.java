package coop.cirrane.ledger.v1;

import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.Charter;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.LedgerLimits;
import java.util.Optional;

/** The limits of rules version 1 that later versions replace, and the upgrade that ends it. */
public final class Version1Rules {
  private static final int MAX_OPEN_PROPOSALS = 1_000_000;
  private static final int MAX_OPEN_PROPOSALS_PER_MEMBER = 200_000;
  private static final int MAX_BATCHES = 32_768;
  private static final int MAX_OPEN_BATCHES_PER_MEMBER = 8_192;

  private Version1Rules() {}

  /**
   * Returns whether a member may open another proposal.
   *
   * @param batchCount includes the decided batches that accept late sheets
   */
  public static boolean hasCapacity(
      int memberProposalCount, int memberBatchCount, int proposalCount, int batchCount) {
    return memberProposalCount < MAX_OPEN_PROPOSALS_PER_MEMBER
        && memberBatchCount < MAX_OPEN_BATCHES_PER_MEMBER
        && proposalCount < MAX_OPEN_PROPOSALS
        && batchCount < MAX_BATCHES;
  }

  /** Returns what an upgrade boundary names instead of the version 1 snapshot {@code next}. */
  public static Snapshot upgradeSnapshot(Genesis genesis, Snapshot next) {
    return new Snapshot(
        RulesVersion.SECOND,
        next.epoch(),
        next.members(),
        next.nodes(),
        Optional.of(Charter.create(genesis.types(), Quotas.DEFAULT)));
  }

  /** Limits the batches of earlier epochs whose open proposals one block copies into its own. */
  public static final class CarryOver {
    private int batchCount;
    private int loadedBatchCount;
    private int proposalCount;
    private int byteCount;

    /** Returns whether the block also takes the next batch, which has these open proposals. */
    public boolean tryAddBatch(int openCount, int openByteCount) {
      if (batchCount == LedgerLimits.MAX_CLOSED_BATCHES_PER_BLOCK
          || loadedBatchCount == LedgerLimits.MAX_LOADED_BATCHES_PER_BLOCK
          || proposalCount + openCount > Limits.MAX_BATCH_SIZE
          || byteCount + openByteCount > LedgerLimits.MAX_BATCH_BYTES) {
        return false;
      }
      batchCount++;
      loadedBatchCount += openCount > 0 ? 1 : 0;
      proposalCount += openCount;
      byteCount += openByteCount;
      return true;
    }
  }
}

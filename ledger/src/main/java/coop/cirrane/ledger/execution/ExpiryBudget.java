package coop.cirrane.ledger.execution;

import coop.cirrane.core.Limits;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.state.BatchSummary;

/** Bounds what one block decides without ballots. The last charge may exceed a limit. */
final class ExpiryBudget {
  private final int maxByteCount;
  private int batchCount;
  private int proposalCount;
  private long byteCount;

  ExpiryBudget(boolean isVersion1) {
    maxByteCount = isVersion1 ? Integer.MAX_VALUE : LedgerLimits.MAX_BATCH_BYTES;
  }

  boolean isExhausted() {
    return batchCount >= LedgerLimits.MAX_LOADED_BATCHES_PER_BLOCK
        || proposalCount >= Limits.MAX_BATCH_SIZE
        || byteCount >= maxByteCount;
  }

  void chargeBytes(int addedByteCount) {
    byteCount += addedByteCount;
  }

  void chargeBatch(BatchSummary batch) {
    batchCount++;
    proposalCount += batch.open().count();
    byteCount += batch.open().byteCount();
  }
}

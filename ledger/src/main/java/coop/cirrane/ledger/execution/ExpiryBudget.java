package coop.cirrane.ledger.execution;

import coop.cirrane.core.Limits;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.state.BatchSummary;

/** Bounds the overdue batches that one block evaluates. The last batch may exceed a limit. */
final class ExpiryBudget {
  private final int maxByteCount;
  private int batchCount;
  private int proposalCount;
  private int byteCount;

  ExpiryBudget(boolean isVersion1) {
    maxByteCount = isVersion1 ? Integer.MAX_VALUE : LedgerLimits.MAX_BATCH_BYTES;
  }

  boolean isExhausted() {
    return batchCount >= LedgerLimits.MAX_LOADED_BATCHES_PER_BLOCK
        || proposalCount >= Limits.MAX_BATCH_SIZE
        || byteCount >= maxByteCount;
  }

  void chargeBatch(BatchSummary batch) {
    batchCount++;
    proposalCount += batch.open().count();
    byteCount += batch.open().byteCount();
  }
}

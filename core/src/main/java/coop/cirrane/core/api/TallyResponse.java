package coop.cirrane.core.api;

import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.receipt.LateBallot;
import coop.cirrane.core.receipt.OpenBallots;
import coop.cirrane.core.receipt.RangeReceipt;
import coop.cirrane.core.receipt.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tally at one height with its signed ballots: the receipt of a decided proposal, or else the
 * ballots so far.
 *
 * @param receipt from rules version 4 on, it holds the late records
 * @param lateBallots those of a decision of rules versions 1 to 3
 * @param recordHeights the block of each record of {@code openBallots}, or of each late record
 */
public record TallyResponse(
    Tally tally,
    @Nullable Receipt receipt,
    @Nullable OpenBallots openBallots,
    List<LateBallot> lateBallots,
    List<Long> recordHeights,
    long height) {

  /** Returns the records that no entry commits to, in the order of {@link #recordHeights}. */
  public List<EpochRecord> listUncountedRecords() {
    if (receipt instanceof RangeReceipt range) {
      return range.lateRecords();
    }
    return receipt != null || openBallots == null ? List.of() : openBallots.records();
  }
}

package coop.cirrane.ledger.execution;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.tally.Tally;
import coop.cirrane.ledger.tally.TallyRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One block's inputs for one existing batch. */
final class BatchUpdate {
  final BatchSummary batch;
  final int size;

  private final boolean isVersion1;
  private Map<Integer, Withdrawal> withdrawalsByPosition = Map.of();
  private final List<BallotRecord> version1Records = new ArrayList<>();
  private Tally tally;
  private boolean hasBallots;

  BatchUpdate(BatchSummary batch, Tally recordedTally, boolean isVersion1) {
    this.batch = batch;
    this.isVersion1 = isVersion1;
    size = batch.header().batchSize();
    tally = recordedTally;
  }

  /** Returns the tally with this block's ballots counted. */
  Tally getTally() {
    return tally;
  }

  boolean hasBallots() {
    return hasBallots;
  }

  boolean hasWithdrawals() {
    return !withdrawalsByPosition.isEmpty();
  }

  /** Returns false if the block already withdraws the position. */
  boolean addWithdrawal(int position, Withdrawal withdrawal) {
    if (withdrawalsByPosition.isEmpty()) {
      withdrawalsByPosition = new HashMap<>();
    }
    return withdrawalsByPosition.putIfAbsent(position, withdrawal) == null;
  }

  @Nullable Withdrawal findWithdrawal(int position) {
    return withdrawalsByPosition.isEmpty() ? null : withdrawalsByPosition.get(position);
  }

  /** Requires a record that adds a ballot. */
  void addRecord(BallotRecord record) {
    getOwnTally().addRecord(record);
    if (isVersion1) {
      version1Records.add(record);
    } else {
      TallyRows.writeRecord(tally.getRowWriter(), record);
    }
  }

  /** Requires that the node has none of these ballots yet. */
  void addBallots(int nodeIndex, SparseChoices newChoices) {
    getOwnTally().addNewBallots(nodeIndex, newChoices);
    TallyRows.writeBallots(tally.getRowWriter(), nodeIndex, newChoices);
  }

  private Tally getOwnTally() {
    if (!hasBallots) {
      tally = tally.createChild();
      hasBallots = true;
    }
    return tally;
  }

  /** Writes this block's ballots to the state, and returns the batch with its new row count. */
  BatchSummary writeRows(Overlay overlay) {
    int rowCount = batch.recordRowCount();
    if (isVersion1 || rowCount < TallyRows.MAX_ROW_COUNT) {
      overlay.insertRow(
          StateKeys.forBallotRecords(batch.height(), rowCount),
          isVersion1
              ? new ByteWriter().writeList(version1Records).toBytes()
              : tally.getRowWriter().copyBytes());
      return batch.withTally(tally, rowCount + 1);
    }
    overlay.updateRow(StateKeys.forBallotRecords(batch.height(), 0), TallyRows.encodeTally(tally));
    for (int rowIndex = 1; rowIndex < rowCount; rowIndex++) {
      overlay.deleteRow(StateKeys.forBallotRecords(batch.height(), rowIndex));
    }
    return batch.withTally(tally, 1);
  }
}

package coop.cirrane.ledger.execution;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.tally.Tally;
import coop.cirrane.ledger.tally.TallyRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One block's inputs for one existing batch. */
final class BatchUpdate {
  final BatchSummary batch;
  final Map<Integer, Withdrawal> withdrawalsByPosition = new HashMap<>();

  /** Where the block adds ballots. */
  final AddedBallots added;

  private final boolean isVersion1;
  private final List<BallotRecord> version1Records = new ArrayList<>();
  private final ByteWriter row = new ByteWriter();
  private Tally tally;

  BatchUpdate(BatchSummary batch, Tally recordedTally, boolean isVersion1) {
    this.batch = batch;
    this.isVersion1 = isVersion1;
    added = new AddedBallots(batch.hash(), new BitSet(), new BitSet());
    tally = recordedTally;
  }

  /** Returns the tally with this block's ballots counted. */
  Tally getTally() {
    return tally;
  }

  boolean hasBallots() {
    return !added.signers().isEmpty();
  }

  /** Requires a record that adds a ballot. */
  void addRecord(BallotRecord record) {
    copyTally();
    ChoiceVector previous = null;
    for (int nodeIndex : Tally.listSigners(record)) {
      ChoiceVector recorded = tally.getChoices(nodeIndex);
      if (record.choices().fillsBlankOf(recorded)) {
        added.signers().set(nodeIndex);
        if (!recorded.equals(previous)
            && added.positions().cardinality() < record.choices().size()) {
          added
              .positions()
              .or(SparseChoices.of(record.choices().subtract(recorded)).listPositions());
        }
        previous = recorded;
      }
    }
    tally.addRecord(record);
    if (isVersion1) {
      version1Records.add(record);
    } else {
      TallyRows.writeRecord(row, record);
    }
  }

  /** Requires that the node has none of these ballots yet. */
  void addBallots(int nodeIndex, SparseChoices newChoices) {
    copyTally();
    added.signers().set(nodeIndex);
    tally.addBallots(nodeIndex, newChoices, added.positions());
    TallyRows.writeBallots(row, nodeIndex, newChoices);
  }

  private void copyTally() {
    if (!hasBallots()) {
      tally = new Tally(tally);
    }
  }

  /** Writes this block's ballots to the state, and returns the batch with its new row count. */
  BatchSummary writeRows(Overlay overlay) {
    int rowCount = batch.recordRowCount();
    if (isVersion1 || rowCount < TallyRows.MAX_ROW_COUNT) {
      overlay.insertRow(
          StateKeys.forBallotRecords(batch.height(), rowCount),
          isVersion1 ? new ByteWriter().writeList(version1Records).toBytes() : row.toBytes());
      return batch.withRecordRowCount(rowCount + 1);
    }
    overlay.updateRow(StateKeys.forBallotRecords(batch.height(), 0), TallyRows.encodeTally(tally));
    for (int rowIndex = 1; rowIndex < rowCount; rowIndex++) {
      overlay.deleteRow(StateKeys.forBallotRecords(batch.height(), rowIndex));
    }
    return batch.withRecordRowCount(1);
  }
}

package coop.cirrane.ledger.execution;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.tally.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One block's inputs for one existing batch. */
final class BatchUpdate {
  final BatchSummary batch;
  final List<BallotRecord> records = new ArrayList<>();
  final Map<Integer, Withdrawal> withdrawalsByPosition = new HashMap<>();
  private Tally tally;

  BatchUpdate(BatchSummary batch, Tally recordedTally) {
    this.batch = batch;
    tally = recordedTally;
  }

  /** Returns the tally with {@link #records} counted. */
  Tally getTally() {
    return tally;
  }

  void addRecord(BallotRecord record) {
    if (records.isEmpty()) {
      tally = new Tally(tally);
    }
    records.add(record);
    tally.addRecord(record);
  }
}

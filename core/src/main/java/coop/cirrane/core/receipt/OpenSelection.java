package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.evidence.EpochRecord;
import java.util.List;

/** The records on a proposal without an outcome, as {@link RecordSelector} returns them. */
public final class OpenSelection {
  private final ChoiceVector column;
  private final List<EncodedRecord> records;

  OpenSelection(ChoiceVector column, List<EncodedRecord> records) {
    this.column = column;
    this.records = records;
  }

  /** Returns the choice of each node index of the epoch that weighs the ballots. */
  public ChoiceVector column() {
    return column;
  }

  /** Returns the records in chain order. */
  public List<EpochRecord> listRecords() {
    return records.stream().map(EncodedRecord::decode).toList();
  }

  /** Returns the height of the block of each of {@link #listRecords}. */
  public List<Long> listHeights() {
    return records.stream().map(record -> record.height).toList();
  }
}

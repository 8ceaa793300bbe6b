package coop.cirrane.core.receipt;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;

/** A decision with the records that prove its ballots, as {@link RecordSelector} returns it. */
public final class RecordSelection {
  final SignedProposal proposal;
  final Entry entry;
  final BlockHeader opening;
  final ChoiceVector column;
  final ChoiceVector lateColumn;
  final List<EncodedRecord> records;
  final List<EncodedRecord> lateRecords;

  RecordSelection(
      SignedProposal proposal,
      Entry entry,
      BlockHeader opening,
      ChoiceVector column,
      ChoiceVector lateColumn,
      List<EncodedRecord> records,
      List<EncodedRecord> lateRecords) {
    this.proposal = proposal;
    this.entry = entry;
    this.opening = opening;
    this.column = column;
    this.lateColumn = lateColumn;
    this.records = records;
    this.lateRecords = lateRecords;
  }

  public Entry.Decision decision() {
    return (Entry.Decision) entry.content();
  }

  long getWeightEpoch() {
    return decision().count().orElseThrow().weightEpoch();
  }

  /** Returns the counted choice of each node index of the entry's {@code weight_epoch}. */
  public ChoiceVector column() {
    return column;
  }

  /** Like {@link #column}, for the late records, if they were selected. */
  public ChoiceVector lateColumn() {
    return lateColumn;
  }

  /** Returns the height of the block of each late record. */
  public List<Long> listLateHeights() {
    return lateRecords.stream().map(record -> record.height).toList();
  }
}

package coop.cirrane.ledger.tally;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.NodeSet;

/**
 * The state rows from which a tally is rebuilt. A version 1 row lists signed records. A later row
 * lists only signers and choices, so it grows with the new ballots.
 */
public final class TallyRows {
  /** The block that would exceed this count replaces a batch's rows by one, which bounds a load. */
  public static final int MAX_ROW_COUNT = 256;

  private TallyRows() {}

  public static void writeBallots(ByteWriter row, int nodeIndex, SparseChoices choices) {
    row.writeCount(nodeIndex + 1).write(choices);
  }

  public static void writeRecord(ByteWriter row, BallotRecord record) {
    SparseChoices choices = SparseChoices.of(record.choices());
    switch (record.attestation()) {
      case Attestation.Single single -> writeBallots(row, single.signerIndex(), choices);
      case Attestation.Aggregate aggregate ->
          row.writeCount(0).write(aggregate.signers()).write(choices);
    }
  }

  /** Returns one row with all ballots of {@code tally}. */
  public static byte[] encodeTally(Tally tally) {
    ByteWriter row = new ByteWriter();
    for (int nodeIndex = 0; nodeIndex < tally.snapshot.nodeCount(); nodeIndex++) {
      if (tally.hasSheet(nodeIndex)) {
        writeBallots(row, nodeIndex, SparseChoices.of(tally.getChoices(nodeIndex)));
      }
    }
    return row.toBytes();
  }

  /** Requires a child tally. */
  public static void applyRow(Tally tally, byte[] row, boolean isVersion1) {
    ByteReader reader = new ByteReader(row);
    if (isVersion1) {
      reader
          .readList(Limits.MAX_BALLOT_RECORDS_PER_BLOCK, BallotRecord::read)
          .forEach(tally::addRecord);
    }
    while (reader.hasRemaining()) {
      int nodeIndex = reader.readCount(Limits.MAX_NODE_COUNT) - 1;
      int[] signers =
          nodeIndex >= 0 ? new int[] {nodeIndex} : NodeSet.read(reader).stream().toArray();
      SparseChoices choices = SparseChoices.read(reader);
      if (nodeIndex >= 0 && tally.countNewBallots(nodeIndex, choices) == choices.countBallots()) {
        tally.addNewBallots(nodeIndex, choices);
      } else {
        tally.addSheet(signers, choices.toVector(tally.size));
      }
    }
  }
}

package coop.cirrane.ledger;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.List;

/**
 * The row that lists the deadline and ID of each proposal that one block opened for the first time.
 * It stays until the last of these deadlines, and a checkpoint's index of opened IDs is built from
 * it.
 */
final class OpenedList {
  private static final int ITEM_BYTES = Long.BYTES + Digest.LENGTH;
  private static final byte[] NO_VALUE = {};

  private OpenedList() {}

  static void writeRow(Overlay overlay, long height, List<SignedProposal> proposals) {
    ByteWriter row = new ByteWriter(ITEM_BYTES * proposals.size());
    long lastDeadlineMs = 0;
    for (SignedProposal signed : proposals) {
      row.writeLong(signed.proposal().deadlineMs()).write(signed.id());
      lastDeadlineMs = Math.max(lastDeadlineMs, signed.proposal().deadlineMs());
    }
    overlay.insertRow(StateKeys.forOpenedList(lastDeadlineMs, height), row.toBytes());
  }

  /** Adds to {@code changes} the index rows of the IDs with a deadline from {@code floorMs} on. */
  static void indexRow(byte[] row, long floorMs, StateTable table, List<StateChange> changes) {
    ByteReader reader = new ByteReader(row);
    while (reader.hasRemaining()) {
      long deadlineMs = reader.readLong();
      Digest proposalId = Digest.read(reader);
      if (deadlineMs >= floorMs) {
        changes.add(table.createPut(StateKeys.forOpenedId(deadlineMs, proposalId), NO_VALUE));
      }
    }
  }
}

package coop.cirrane.ledger.state;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateReader;

/** The row per node that counts its late-ballot records in the current epoch. */
public final class LateBallotCounts {
  private LateBallotCounts() {}

  public static int read(StateReader state, Snapshot snapshot, int nodeIndex) {
    byte[] row = state.getState(StateKeys.forLateBallotCount(snapshot.getNode(nodeIndex).nodeId()));
    ByteReader reader = row == null ? null : new ByteReader(row);
    return reader != null && reader.readLong() == snapshot.epoch() ? reader.readInt() : 0;
  }

  public static void write(Overlay overlay, Snapshot snapshot, int nodeIndex, int count) {
    overlay.insertRow(
        StateKeys.forLateBallotCount(snapshot.getNode(nodeIndex).nodeId()),
        new ByteWriter().writeLong(snapshot.epoch()).writeInt(count).toBytes());
  }
}

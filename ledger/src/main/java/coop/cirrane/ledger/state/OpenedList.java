package coop.cirrane.ledger.state;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.ledger.table.OpenedId;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.table.StateTable;
import java.util.function.Consumer;

/**
 * The rows that list the proposals that one block opened for the first time: one row for those with
 * a near deadline and one for the others. Each stays until its last deadline, and {@link
 * OpenedIndex} is built from them.
 */
public final class OpenedList {
  /** A deadline is near if it is at most this long after the opening block. */
  static final long NEAR_INTERVAL_MS = 120_000;

  private static final byte[] NO_VALUE = {};

  private OpenedList() {}

  public static void writeRows(Overlay overlay, long height, long timestampMs) {
    for (boolean isNear : new boolean[] {true, false}) {
      ByteWriter row =
          new ByteWriter(isNear ? OpenedId.BYTE_COUNT * overlay.getOpenedIds().size() : 0);
      long lastDeadlineMs = 0;
      for (OpenedId id : overlay.getOpenedIds()) {
        if (isNear(id.deadlineMs(), timestampMs) == isNear) {
          row.write(id);
          lastDeadlineMs = Math.max(lastDeadlineMs, id.deadlineMs());
        }
      }
      if (row.size() > 0) {
        overlay.insertRow(StateKeys.forOpenedList(isNear, lastDeadlineMs, height), row.toBytes());
      }
    }
  }

  public static boolean isNear(long deadlineMs, long timestampMs) {
    return deadlineMs - timestampMs <= NEAR_INTERVAL_MS;
  }

  /** Visits the near or the other IDs whose deadline is not before {@code timestampMs}. */
  public static void scanIds(
      StateReader table, boolean isNear, long timestampMs, Consumer<OpenedId> visitor) {
    table.scanState(
        StateKeys.forOpenedList(isNear, timestampMs, 0),
        StateKeys.forOpenedList(isNear, Long.MAX_VALUE, Long.MAX_VALUE),
        (_, row) -> {
          for (ByteReader reader = new ByteReader(row); reader.hasRemaining(); ) {
            OpenedId id = OpenedId.read(reader);
            if (id.deadlineMs() >= timestampMs) {
              visitor.accept(id);
            }
          }
          return true;
        });
  }

  /** Returns the index row of an ID whose deadline is not near. */
  public static StateChange createIndexRow(StateTable table, OpenedId id) {
    return table.createPut(StateKeys.forOpenedId(id), NO_VALUE);
  }
}

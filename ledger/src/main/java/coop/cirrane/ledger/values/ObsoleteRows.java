package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.values.ValueKey;
import java.util.List;

/**
 * Deletes the rows of the versions that leave their records, a bounded number per block. One block
 * can cancel millions of versions, so the excess waits in a stored queue, one row per key. Nothing
 * reads or rewrites an obsolete row, so its deletion can come at any later block.
 */
final class ObsoleteRows {
  /** Above the 13,300 such rows that one block can create, so the queue drains under any load. */
  static final int MAX_DELETION_COUNT = 16_384;

  /** A stall adds empty blocks without a limit, and each holds its deletions until it is final. */
  private static final int MAX_UNCOMMITTED_COUNT = 8;

  private final RowSource rows;
  private final RowChanges changes;
  private final long storedHead;
  private final long storedTail;
  private long tail;
  private int deletionCount;

  ObsoleteRows(RowSource rows, RowChanges changes) {
    this.rows = rows;
    this.changes = changes;
    byte[] row = rows.findRow(RowKeys.forDeletionCursors());
    ByteReader reader = row == null ? null : new ByteReader(row);
    storedHead = reader == null ? 0 : reader.readLong();
    storedTail = reader == null ? 0 : reader.readLong();
    tail = storedTail;
  }

  /** Deletes a key's values of {@code versions} and its segments, now or later. Both ascend. */
  void addRows(byte[] mapKey, List<Long> versions, List<Long> segmentIds) {
    if (deletionCount < MAX_DELETION_COUNT) {
      deleteRows(mapKey, versions, segmentIds);
    } else if (!versions.isEmpty() || !segmentIds.isEmpty()) {
      ByteWriter writer = new ByteWriter().writeBytes(mapKey);
      VarLongs.writeAscending(writer, versions);
      VarLongs.writeAscending(writer, segmentIds);
      changes.putRow(RowKeys.forDeletion(tail++), writer.toBytes());
    }
  }

  private void deleteRows(byte[] mapKey, List<Long> versions, List<Long> segmentIds) {
    versions.forEach(version -> changes.deleteRow(RowKeys.forEarlierValue(mapKey, version)));
    segmentIds.forEach(segmentId -> changes.deleteRow(RowKeys.forSegment(mapKey, segmentId)));
    deletionCount += versions.size() + segmentIds.size();
  }

  /** Spends the rest of the block's deletions on the queue. Must follow the last addition. */
  void drainQueue(int uncommittedCount) {
    long head = storedHead;
    long end = uncommittedCount < MAX_UNCOMMITTED_COUNT ? storedTail : storedHead;
    for (; head < end && deletionCount < MAX_DELETION_COUNT; head++) {
      ByteReader reader = new ByteReader(rows.getRow(RowKeys.forDeletion(head)));
      deleteRows(
          reader.readBytes(ValueKey.MAX_BYTES),
          VarLongs.readAscending(reader),
          VarLongs.readAscending(reader));
      changes.deleteRow(RowKeys.forDeletion(head));
    }
    if (head != storedHead || tail != storedTail) {
      changes.putRow(
          RowKeys.forDeletionCursors(), new ByteWriter().writeLong(head).writeLong(tail).toBytes());
    }
  }
}

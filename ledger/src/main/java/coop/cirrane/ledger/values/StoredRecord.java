package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.values.ValueVersion;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored form of a {@link KeyRecord}. A long schedule is split into segments, which are rows
 * that never change, so that a write stores at most two segments' bytes and not the whole schedule.
 * A segment's ID is its last version. A version never returns to a record, so no ID is reused.
 *
 * @param segmentIds ascending; empty for a short schedule, and in the rows of release 0.4.0
 * @param firstVersion the record's first version, below which the first segment is obsolete
 * @param head the record without the versions that its segments hold
 */
record StoredRecord(List<Long> segmentIds, long firstVersion, KeyRecord head) {
  static final int SEGMENT_VERSION_COUNT = 32;

  /** Starts a row with segments. Any other row starts with a lower count. */
  private static final byte[] SEGMENTS_PREFIX =
      new ByteWriter().writeCount(ValueMap.MAX_SCHEDULED_VERSIONS + 1).toBytes();

  static StoredRecord readRow(ByteReader reader, LeafSummary leaf) {
    boolean hasSegments = reader.skipIfEqual(SEGMENTS_PREFIX);
    List<Long> segmentIds = hasSegments ? VarLongs.readAscending(reader) : List.of();
    long firstVersion = hasSegments ? VarLongs.read(reader) : 0;
    return new StoredRecord(
        segmentIds, firstVersion, KeyRecord.readRow(reader, leaf.version(), leaf.ledgerIndex()));
  }

  void writeRow(ByteWriter writer) {
    if (!segmentIds.isEmpty()) {
      VarLongs.writeAscending(writer.writeFixed(SEGMENTS_PREFIX), segmentIds);
      VarLongs.write(writer, firstVersion);
    }
    head.writeRow(writer);
  }

  /**
   * Adds the rows of the new segments of {@code record} to {@code changes}.
   *
   * @param retainedIds the stored segments that hold the first versions of {@code record}
   */
  static StoredRecord writeSegments(
      byte[] mapKey, KeyRecord record, List<Long> retainedIds, RowChanges changes) {
    List<ValueVersion> earlier = record.earlier();
    if (retainedIds.isEmpty() && earlier.size() < SEGMENT_VERSION_COUNT) {
      return new StoredRecord(List.of(), 0, record);
    }
    List<Long> segmentIds = new ArrayList<>(retainedIds);
    int index = retainedIds.isEmpty() ? 0 : record.findEarlierIndex(retainedIds.getLast()) + 1;
    for (; index + SEGMENT_VERSION_COUNT <= earlier.size(); index += SEGMENT_VERSION_COUNT) {
      List<ValueVersion> segment = earlier.subList(index, index + SEGMENT_VERSION_COUNT);
      segmentIds.add(segment.getLast().version());
      changes.putRow(
          RowKeys.forSegment(mapKey, segmentIds.getLast()),
          new ByteWriter().writeList(segment).toBytes());
    }
    return new StoredRecord(
        segmentIds,
        earlier.getFirst().version(),
        record.withEarlier(earlier.subList(index, earlier.size())));
  }

  int countEarlierAtMost() {
    return SEGMENT_VERSION_COUNT * segmentIds.size() + head.earlier().size();
  }

  /** Returns the whole record. */
  KeyRecord readSegments(RowSource rows, byte[] mapKey) {
    if (segmentIds.isEmpty()) {
      return head;
    }
    List<ValueVersion> earlier = new ArrayList<>();
    for (long segmentId : segmentIds) {
      earlier.addAll(
          ByteReader.decode(
              rows.getRow(RowKeys.forSegment(mapKey, segmentId)),
              reader -> reader.readList(SEGMENT_VERSION_COUNT, ValueVersion::read)));
    }
    earlier.removeIf(version -> version.version() < firstVersion);
    earlier.addAll(head.earlier());
    return head.withEarlier(earlier);
  }
}

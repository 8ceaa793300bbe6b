package coop.cirrane.ledger.values;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.values.ValueHashes;
import coop.cirrane.core.values.ValuePeriod;
import coop.cirrane.core.values.ValueVersion;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link KeyRecord}. A long schedule is split into segments, which are rows
 * that never change, so that a write stores at most two segments' bytes and not the whole schedule.
 * A segment's ID is its last version. A version never returns to a record, so no ID is reused.
 *
 * @param segmentIds ascending; empty for a short schedule, and in the rows of release 0.4.0
 * @param firstVersion the record's first version, below which the first segment is obsolete
 * @param summary null for a short schedule, and in rows from before summaries were stored
 * @param head the record without the versions that its segments hold
 */
record StoredRecord(
    List<Long> segmentIds, long firstVersion, @Nullable ScheduleSummary summary, KeyRecord head) {
  static final int SEGMENT_VERSION_COUNT = 32;

  /** Each precedes an optional part of a row. The head starts with a lower count. */
  private static final byte[] SEGMENTS_PREFIX =
      new ByteWriter().writeCount(ValueMap.MAX_SCHEDULED_VERSIONS + 1).toBytes();

  private static final byte[] SUMMARY_PREFIX =
      new ByteWriter().writeCount(ValueMap.MAX_SCHEDULED_VERSIONS + 2).toBytes();

  static StoredRecord readRow(ByteReader reader, LeafSummary leaf) {
    ScheduleSummary summary =
        reader.skipIfEqual(SUMMARY_PREFIX) ? ScheduleSummary.read(reader) : null;
    boolean hasSegments = reader.skipIfEqual(SEGMENTS_PREFIX);
    List<Long> segmentIds = hasSegments ? VarLongs.readAscending(reader) : List.of();
    long firstVersion = hasSegments ? VarLongs.read(reader) : 0;
    return new StoredRecord(
        segmentIds,
        firstVersion,
        summary,
        KeyRecord.readRow(reader, leaf.version(), leaf.ledgerIndex()));
  }

  void writeRow(ByteWriter writer) {
    if (summary != null) {
      writer.writeFixed(SUMMARY_PREFIX).write(summary);
    }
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
      return new StoredRecord(List.of(), 0, null, record);
    }
    int index = retainedIds.isEmpty() ? 0 : record.findEarlierIndex(retainedIds.getLast()) + 1;
    return new StoredRecord(
            retainedIds,
            earlier.getFirst().version(),
            ScheduleSummary.create(record),
            record.withEarlier(earlier.subList(index, earlier.size())))
        .writeFullSegments(mapKey, changes);
  }

  private StoredRecord writeFullSegments(byte[] mapKey, RowChanges changes) {
    List<ValueVersion> earlier = head.earlier();
    List<Long> ids = new ArrayList<>(segmentIds);
    int index = 0;
    for (; index + SEGMENT_VERSION_COUNT <= earlier.size(); index += SEGMENT_VERSION_COUNT) {
      List<ValueVersion> segment = earlier.subList(index, index + SEGMENT_VERSION_COUNT);
      ids.add(segment.getLast().version());
      changes.putRow(
          RowKeys.forSegment(mapKey, ids.getLast()), new ByteWriter().writeList(segment).toBytes());
    }
    return new StoredRecord(
        ids, firstVersion, summary, head.withEarlier(earlier.subList(index, earlier.size())));
  }

  /**
   * Returns the record after {@code writes}, and adds its other new rows to {@code changes}.
   * Requires a summary, and that the writes remove no version.
   */
  StoredRecord appendVersions(byte[] mapKey, List<KeyRecord> writes, RowChanges changes) {
    ScheduleSummary next = requireNonNull(summary);
    List<ValueVersion> earlier = new ArrayList<>(head.earlier());
    KeyRecord last = head;
    for (KeyRecord write : writes) {
      changes.putRow(RowKeys.forEarlierValue(mapKey, last.latest().version()), last.value());
      earlier.add(last.latest());
      next = next.appendPeriod(new ValuePeriod(last.latest(), write.latest().getStartMs()));
      last = write;
    }
    boolean hasUnknownVersions =
        head.hasUnknownVersions() && next.firstStartMs() > last.latest().changedMs();
    return new StoredRecord(
            segmentIds,
            firstVersion,
            next,
            new KeyRecord(earlier, hasUnknownVersions, last.latest(), last.value()))
        .writeFullSegments(mapKey, changes);
  }

  /** Requires a summary, or else no segments. */
  Digest hashLeaf(byte[] mapKey, ValueHashes hasher) {
    return summary == null
        ? head.hashLeaf(mapKey, hasher)
        : hasher.hashLeaf(
            mapKey,
            head.latest(),
            head.hasUnknownVersions(),
            summary.earlierCount(),
            summary.periods().computeRoot());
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

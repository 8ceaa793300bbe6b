package coop.cirrane.ledger.values;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.proposal.ValueSchedule;
import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.ledger.table.KeyVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One block's writes to one key. It reads the key's rows only if scheduled versions need it. A
 * block can write thousands of keys with 400 versions each, so it keeps at most their start times.
 */
final class KeyEdit {
  /** The size of a stored schedule, and the starts of its first two versions and its latest. */
  private record Bounds(
      int earlierCount, long firstStartMs, long secondStartMs, long lastStartMs) {}

  final byte[] mapKey;
  private final @Nullable LeafSummary storedLeaf;
  private final RowSource rows;

  /** The result of the last write that replaced all versions, if there was one. */
  private @Nullable KeyRecord replacement;

  /** The scheduled writes since then, each as a record of one version. Null if there is none. */
  private @Nullable List<KeyRecord> scheduledWrites;

  /** Null until the stored record is read. */
  private @Nullable Bounds bounds;

  /** Whether the whole stored schedule must be read and hashed again. */
  private boolean needsRewrite;

  private boolean isRewriteCounted;

  /** The starts after the block's time, ascending. Null until the key may be at its limit. */
  private long @Nullable [] scheduledStartsMs;

  KeyEdit(byte[] mapKey, @Nullable LeafSummary storedLeaf, RowSource rows) {
    this.mapKey = mapKey;
    this.storedLeaf = storedLeaf;
    this.rows = rows;
  }

  KeyVersion getVersion() {
    KeyRecord last = scheduledWrites != null ? scheduledWrites.getLast() : replacement;
    if (last != null) {
      return new KeyVersion(last.latest().version(), last.latest().ledgerIndex());
    }
    return storedLeaf == null
        ? KeyVersion.UNSET
        : new KeyVersion(storedLeaf.version(), storedLeaf.ledgerIndex());
  }

  /**
   * Returns whether the limit of versions start after {@code timestampMs} and before {@code
   * startMs}.
   */
  boolean isScheduleFull(long startMs, long timestampMs) {
    int count = 1 + (scheduledWrites == null ? 0 : scheduledWrites.size());
    if (replacement == null && hasStoredSchedule()) {
      count += getBounds().earlierCount();
      if (checkAppend(startMs, timestampMs)) {
        return count - (getBounds().firstStartMs() > timestampMs ? 0 : 1)
            >= ValueMap.MAX_SCHEDULED_VERSIONS;
      }
    }
    return count >= ValueMap.MAX_SCHEDULED_VERSIONS
        && countRetained(getScheduledStarts(timestampMs), startMs)
            >= ValueMap.MAX_SCHEDULED_VERSIONS;
  }

  private boolean hasStoredSchedule() {
    return storedLeaf != null && storedLeaf.hasEarlierVersions();
  }

  private Bounds getBounds() {
    if (bounds == null) {
      StoredRecord stored = RecordWriter.readHead(rows, mapKey, requireNonNull(storedLeaf));
      ScheduleSummary summary = stored.summary();
      long lastStartMs = stored.head().latest().getStartMs();
      if (summary != null) {
        bounds =
            new Bounds(
                summary.earlierCount(),
                summary.firstStartMs(),
                summary.secondStartMs(),
                lastStartMs);
      } else {
        KeyRecord record = stored.readSegments(rows, mapKey);
        bounds =
            new Bounds(
                record.earlier().size(),
                record.getVersion(0).getStartMs(),
                record.getVersion(1).getStartMs(),
                lastStartMs);
      }
    }
    return bounds;
  }

  /**
   * Returns whether neither a version that starts at {@code startMs} nor one of an earlier call
   * removes a version. Requires a stored schedule.
   */
  @CanIgnoreReturnValue
  private boolean checkAppend(long startMs, long timestampMs) {
    long lastStartMs =
        scheduledWrites == null
            ? getBounds().lastStartMs()
            : scheduledWrites.getLast().latest().getStartMs();
    needsRewrite |=
        ValueSchedule.isCancelled(lastStartMs, startMs)
            || getBounds().secondStartMs() <= timestampMs;
    return !needsRewrite;
  }

  /** Returns the stored earlier versions at the first call after they need a rewrite, or else 0. */
  int takeRewrittenVersionCount() {
    if (!needsRewrite || isRewriteCounted) {
      return 0;
    }
    isRewriteCounted = true;
    return getBounds().earlierCount();
  }

  private static int countRetained(long[] startsMs, long startMs) {
    int count = startsMs.length;
    while (count > 0 && ValueSchedule.isCancelled(startsMs[count - 1], startMs)) {
      count--;
    }
    return count;
  }

  private long[] getScheduledStarts(long timestampMs) {
    if (scheduledStartsMs == null) {
      KeyRecord current =
          replacement != null || storedLeaf == null
              ? requireNonNull(replacement)
              : RecordWriter.readRecord(rows, mapKey, storedLeaf);
      long[] startsMs =
          IntStream.rangeClosed(0, current.earlier().size())
              .mapToLong(index -> current.getVersion(index).getStartMs())
              .filter(startMs -> startMs > timestampMs)
              .toArray();
      for (KeyRecord write : requireNonNullElse(scheduledWrites, List.<KeyRecord>of())) {
        startsMs = addStart(startsMs, write.latest().getStartMs());
      }
      scheduledStartsMs = startsMs;
    }
    return scheduledStartsMs;
  }

  private static long[] addStart(long[] startsMs, long startMs) {
    long[] result = Arrays.copyOf(startsMs, countRetained(startsMs, startMs) + 1);
    result[result.length - 1] = startMs;
    return result;
  }

  void addVersion(ValueVersion version, byte[] value) {
    long timestampMs = version.changedMs();
    if (hasStoredSchedule()) {
      checkAppend(version.getStartMs(), timestampMs);
    }
    KeyRecord write = new KeyRecord(List.of(), false, version, value);
    if (version.getStartMs() <= timestampMs || getVersion().equals(KeyVersion.UNSET)) {
      replaceVersions(write);
      return;
    }
    if (scheduledStartsMs != null) {
      scheduledStartsMs = addStart(scheduledStartsMs, version.getStartMs());
    }
    scheduledWrites = scheduledWrites != null ? scheduledWrites : new ArrayList<>(1);
    scheduledWrites.add(write);
  }

  void importVersion(ValueVersion version, byte[] value, long timestampMs) {
    boolean hasUnknownVersions = version.version() > 1 && version.getStartMs() > timestampMs;
    replaceVersions(new KeyRecord(List.of(), hasUnknownVersions, version, value));
  }

  private void replaceVersions(KeyRecord record) {
    replacement = record;
    scheduledWrites = null;
    scheduledStartsMs = null;
  }

  /** Adds the key's rows to {@code changes}, and returns its leaf, if this block wrote it. */
  @Nullable LeafSummary writeRows(RowChanges changes, RecordWriter records, ObsoleteRows obsolete) {
    if (replacement == null && scheduledWrites == null) {
      return null;
    }
    if (storedLeaf == null || (replacement != null && !storedLeaf.hasEarlierVersions())) {
      KeyRecord record = applyScheduledWrites(requireNonNull(replacement), changes);
      return records.writeRecord(mapKey, record, List.of(), storedLeaf == null);
    }

    StoredRecord stored = RecordWriter.readHead(rows, mapKey, storedLeaf);
    if (!needsRewrite && stored.summary() != null) {
      return records.writeHead(
          mapKey, stored.appendVersions(mapKey, requireNonNull(scheduledWrites), changes), false);
    }
    KeyRecord previous = stored.readSegments(rows, mapKey);
    KeyRecord record = applyScheduledWrites(replacement != null ? replacement : previous, changes);
    obsolete.addRows(
        mapKey,
        previous.listEarlierVersionsNotIn(record),
        stored.segmentIds().stream().filter(id -> !record.hasEarlier(id)).toList());
    return records.writeRecord(
        mapKey, record, stored.segmentIds().stream().filter(record::hasEarlier).toList(), false);
  }

  /** Returns the record after the writes, and stores the values that they take from it. */
  private KeyRecord applyScheduledWrites(KeyRecord base, RowChanges changes) {
    if (scheduledWrites == null) {
      return base;
    }
    Map<Long, byte[]> displacedValues = new HashMap<>();
    KeyRecord record = base;
    for (KeyRecord write : scheduledWrites) {
      displacedValues.put(record.latest().version(), record.value());
      record = record.addScheduledVersion(write.latest(), write.value());
    }
    for (Map.Entry<Long, byte[]> displaced : displacedValues.entrySet()) {
      if (record.hasEarlier(displaced.getKey())) {
        changes.putRow(RowKeys.forEarlierValue(mapKey, displaced.getKey()), displaced.getValue());
      }
    }
    return record;
  }
}

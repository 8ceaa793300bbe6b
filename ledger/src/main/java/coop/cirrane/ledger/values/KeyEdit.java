package coop.cirrane.ledger.values;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.ledger.table.KeyVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One block's writes to one key. It reads the key's row only if scheduled versions need it. */
final class KeyEdit {
  final byte[] mapKey;
  private final @Nullable LeafSummary storedLeaf;
  private final RowSource rows;
  private @Nullable KeyRecord storedRecord;

  /** Null until the first write. */
  private @Nullable KeyRecord record;

  /** The values that this block took from the record and may have to store apart, by version. */
  private @Nullable Map<Long, byte[]> displacedValues;

  KeyEdit(byte[] mapKey, @Nullable LeafSummary storedLeaf, RowSource rows) {
    this.mapKey = mapKey;
    this.storedLeaf = storedLeaf;
    this.rows = rows;
  }

  KeyVersion getVersion() {
    if (record != null) {
      return new KeyVersion(record.latest().version(), record.latest().ledgerIndex());
    }
    return storedLeaf == null
        ? KeyVersion.UNSET
        : new KeyVersion(storedLeaf.version(), storedLeaf.ledgerIndex());
  }

  /** Counts the versions that start after {@code timestampMs} and before {@code startMs}. */
  int countScheduledBefore(long startMs, long timestampMs) {
    KeyRecord current = findCurrentRecord();
    return current == null
        ? 0
        : (int)
            current.listRetainedVersions(startMs, timestampMs).stream()
                .filter(version -> version.getStartMs() > timestampMs)
                .count();
  }

  void addVersion(ValueVersion version, byte[] value) {
    long timestampMs = version.changedMs();
    KeyRecord current = version.getStartMs() > timestampMs ? findCurrentRecord() : null;
    if (current == null) {
      record = new KeyRecord(List.of(), false, version, value);
      return;
    }
    if (displacedValues == null) {
      displacedValues = new HashMap<>();
    }
    displacedValues.put(current.latest().version(), current.value());
    record =
        new KeyRecord(
            current.listRetainedVersions(version.getStartMs(), timestampMs),
            current.hasUnknownVersions() && current.getVersion(0).getStartMs() > timestampMs,
            version,
            value);
  }

  void importVersion(ValueVersion version, byte[] value, long timestampMs) {
    boolean hasUnknownVersions = version.version() > 1 && version.getStartMs() > timestampMs;
    record = new KeyRecord(List.of(), hasUnknownVersions, version, value);
  }

  /** Adds the key's rows to {@code changes}, and returns its leaf, if this block wrote it. */
  @Nullable LeafSummary writeRows(RowChanges changes, RecordWriter records) {
    if (record == null) {
      return null;
    }

    boolean hadEarlierVersions = storedLeaf != null && storedLeaf.hasEarlierVersions();
    if (hadEarlierVersions || displacedValues != null) {
      Set<Long> retainedVersions =
          record.earlier().stream().map(ValueVersion::version).collect(Collectors.toSet());
      if (hadEarlierVersions) {
        for (ValueVersion version : requireNonNull(findStoredRecord()).earlier()) {
          if (!retainedVersions.contains(version.version())) {
            changes.deleteRow(RowKeys.forEarlierValue(mapKey, version.version()));
          }
        }
      }
      if (displacedValues != null) {
        displacedValues.forEach(
            (version, value) -> {
              if (retainedVersions.contains(version)) {
                changes.putRow(RowKeys.forEarlierValue(mapKey, version), value);
              }
            });
      }
    }
    return records.writeRecord(mapKey, record, storedLeaf == null);
  }

  private @Nullable KeyRecord findCurrentRecord() {
    return record != null ? record : findStoredRecord();
  }

  private @Nullable KeyRecord findStoredRecord() {
    if (storedRecord == null && storedLeaf != null) {
      storedRecord = RecordWriter.readRecord(rows, mapKey, storedLeaf);
    }
    return storedRecord;
  }
}

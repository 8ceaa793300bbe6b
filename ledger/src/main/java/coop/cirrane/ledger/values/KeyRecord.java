package coop.cirrane.ledger.values;

import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.ValueSchedule;
import coop.cirrane.core.values.ValueHashes;
import coop.cirrane.core.values.ValuePeriod;
import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.ledger.table.KeyValue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The versions of one key that were in force or scheduled at its last write.
 *
 * @param earlier the versions below {@code latest}, by ascending version and start; each value has
 *     its own row
 * @param hasUnknownVersions whether versions of earlier rules, which the map lacks, may be in force
 *     before the first of these
 * @param value the UTF-8 of the value of {@code latest}
 */
record KeyRecord(
    List<ValueVersion> earlier, boolean hasUnknownVersions, ValueVersion latest, byte[] value) {
  /** Reads a stored record, which omits the hash of its value and the two numbers. */
  static KeyRecord readRow(ByteReader reader, long version, long ledgerIndex) {
    List<ValueVersion> earlier =
        reader.readList(ValueMap.MAX_SCHEDULED_VERSIONS, ValueVersion::read);
    boolean hasUnknownVersions = reader.readBoolean();
    long changedMs = VarLongs.read(reader);
    long effectiveMs = VarLongs.read(reader) - 1;
    byte[] value = reader.readBytes(Limits.MAX_VALUE_BYTES);
    return new KeyRecord(
        earlier,
        hasUnknownVersions,
        new ValueVersion(
            version,
            ledgerIndex,
            changedMs,
            effectiveMs == -1 ? OptionalLong.empty() : OptionalLong.of(effectiveMs),
            Digest.hash(value)),
        value);
  }

  void writeRow(ByteWriter writer) {
    writer.writeList(earlier).writeBoolean(hasUnknownVersions);
    VarLongs.write(writer, latest.changedMs());
    VarLongs.write(writer, latest.effectiveMs().orElse(-1) + 1);
    writer.writeBytes(value);
  }

  KeyRecord withEarlier(List<ValueVersion> versions) {
    return new KeyRecord(versions, hasUnknownVersions, latest, value);
  }

  /** Returns the index of {@code version} in {@link #earlier}, or a negative number. */
  int findEarlierIndex(long version) {
    return Collections.binarySearch(Lists.transform(earlier, ValueVersion::version), version);
  }

  boolean hasEarlier(long version) {
    return findEarlierIndex(version) >= 0;
  }

  /** Returns the numbers of the earlier versions that {@code next} lacks, ascending. */
  List<Long> listEarlierVersionsNotIn(KeyRecord next) {
    List<Long> versions = new ArrayList<>();
    int nextIndex = 0;
    for (ValueVersion version : earlier) {
      if (nextIndex < next.earlier.size()
          && next.earlier.get(nextIndex).version() == version.version()) {
        nextIndex++;
      } else {
        versions.add(version.version());
      }
    }
    return versions;
  }

  /** Returns the record after the write of a version that starts after its block's time. */
  KeyRecord addScheduledVersion(ValueVersion version, byte[] newValue) {
    long timestampMs = version.changedMs();
    return new KeyRecord(
        listRetainedVersions(version.getStartMs(), timestampMs),
        hasUnknownVersions && getVersion(0).getStartMs() > timestampMs,
        version,
        newValue);
  }

  /** Returns the versions that stay if one that starts after {@code timestampMs} is added. */
  private List<ValueVersion> listRetainedVersions(long startMs, long timestampMs) {
    List<ValueVersion> retained = new ArrayList<>(earlier.size() + 1);
    for (int index = 0; index <= earlier.size(); index++) {
      ValueVersion version = getVersion(index);
      if (version.getStartMs() <= timestampMs) {
        retained.clear();
      }
      if (!ValueSchedule.isCancelled(version.getStartMs(), startMs)) {
        retained.add(version);
      }
    }
    return retained;
  }

  /** The index {@code earlier.size()} is that of {@code latest}. */
  ValueVersion getVersion(int index) {
    return index < earlier.size() ? earlier.get(index) : latest;
  }

  ValuePeriod getPeriod(int index) {
    return new ValuePeriod(earlier.get(index), getVersion(index + 1).getStartMs());
  }

  MerkleTree buildEarlierTree() {
    return new MerkleTree(IntStream.range(0, earlier.size()).mapToObj(this::getPeriod).toList());
  }

  Digest hashLeaf(byte[] mapKey, ValueHashes hasher) {
    Digest earlierRoot = earlier.isEmpty() ? Digest.ZERO : buildEarlierTree().computeRoot();
    return hasher.hashLeaf(mapKey, latest, hasUnknownVersions, earlier.size(), earlierRoot);
  }

  KeyValue toKeyValue() {
    return new KeyValue(
        new String(value, StandardCharsets.UTF_8),
        latest.version(),
        latest.ledgerIndex(),
        latest.changedMs(),
        latest.effectiveMs());
  }
}

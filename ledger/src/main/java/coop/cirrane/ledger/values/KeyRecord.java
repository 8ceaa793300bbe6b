package coop.cirrane.ledger.values;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.proposal.ValueSchedule;
import coop.cirrane.core.values.ValueHashes;
import coop.cirrane.core.values.ValuePeriod;
import coop.cirrane.core.values.ValueVersion;
import coop.cirrane.ledger.table.KeyValue;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The row of one key: the versions that were in force or scheduled at its last write.
 *
 * @param earlier the versions below {@code latest}, by ascending version and start; each value has
 *     its own row
 * @param hasUnknownVersions whether versions of earlier rules, which the map lacks, may be in force
 *     before the first of these
 * @param value the UTF-8 of the value of {@code latest}
 */
record KeyRecord(
    List<ValueVersion> earlier, boolean hasUnknownVersions, ValueVersion latest, byte[] value)
    implements Encodable {
  static KeyRecord read(ByteReader reader) {
    return new KeyRecord(
        reader.readList(ValueMap.MAX_SCHEDULED_VERSIONS, ValueVersion::read),
        reader.readBoolean(),
        ValueVersion.read(reader),
        reader.readBytes(Limits.MAX_VALUE_BYTES));
  }

  static KeyRecord decode(byte[] row) {
    return ByteReader.decode(row, KeyRecord::read);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeList(earlier).writeBoolean(hasUnknownVersions).write(latest).writeBytes(value);
  }

  @Override
  public byte[] encode() {
    return new ByteWriter(
            ByteWriter.getCountLength(earlier.size())
                + 1
                + (earlier.size() + 1) * ValueVersion.BYTE_COUNT
                + ByteWriter.getCountLength(value.length)
                + value.length)
        .write(this)
        .toBytes();
  }

  /** Returns the versions that stay if one that starts after {@code timestampMs} is added. */
  List<ValueVersion> listRetainedVersions(long startMs, long timestampMs) {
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

  LeafSummary createSummary(byte[] mapKey, ValueHashes hashes) {
    Digest earlierRoot = earlier.isEmpty() ? Digest.ZERO : buildEarlierTree().computeRoot();
    return new LeafSummary(
        hashes.hashLeaf(mapKey, latest, hasUnknownVersions, earlier.size(), earlierRoot),
        latest.version(),
        latest.ledgerIndex(),
        !earlier.isEmpty());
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

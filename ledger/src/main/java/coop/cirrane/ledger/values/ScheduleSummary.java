package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.merkle.MerkleFrontier;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.values.ValuePeriod;
import java.util.ArrayList;
import java.util.List;

/**
 * What the append of a version needs from a key's earlier versions, so that it reads and hashes
 * none of them.
 *
 * @param periods the frontier of the tree of the earlier versions
 * @param secondStartMs from this time on, a write removes the first version, which shifts the tree
 */
record ScheduleSummary(MerkleFrontier periods, long firstStartMs, long secondStartMs)
    implements Encodable {
  /** Requires that {@code record} has earlier versions. */
  static ScheduleSummary create(KeyRecord record) {
    MerkleTree tree = record.buildEarlierTree();
    List<Digest> peaks = new ArrayList<>();
    for (int rest = tree.size(); rest != 0; rest &= rest - 1) {
      int level = Integer.numberOfTrailingZeros(rest);
      peaks.add(tree.getNode(level, (tree.size() >> level) - 1));
    }
    return new ScheduleSummary(
        new MerkleFrontier(tree.size(), peaks.reversed()),
        record.getVersion(0).getStartMs(),
        record.getVersion(1).getStartMs());
  }

  static ScheduleSummary read(ByteReader reader) {
    return new ScheduleSummary(
        new MerkleFrontier(
            reader.readCount(ValueMap.MAX_SCHEDULED_VERSIONS),
            reader.readList(Integer.SIZE, Digest::read)),
        reader.readLong(),
        reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeCount(earlierCount())
        .writeList(periods.peaks())
        .writeLong(firstStartMs)
        .writeLong(secondStartMs);
  }

  int earlierCount() {
    return (int) periods.size();
  }

  ScheduleSummary appendPeriod(ValuePeriod period) {
    return new ScheduleSummary(
        periods.append(MerkleHashes.hashLeaf(period)), firstStartMs, secondStartMs);
  }
}

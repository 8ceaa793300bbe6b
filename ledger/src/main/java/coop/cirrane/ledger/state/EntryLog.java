package coop.cirrane.ledger.state;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.merkle.MerkleFrontier;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.ledger.table.MerkleNode;
import java.util.ArrayList;
import java.util.List;

/**
 * What appending to the ledger needs of its past.
 *
 * @param peaks the roots of the complete subtrees that cover the entries, largest first
 */
public record EntryLog(long size, Digest lastHash, List<Digest> peaks) implements Encodable {
  public static EntryLog read(ByteReader reader) {
    return new EntryLog(
        reader.readLong(), Digest.read(reader), reader.readList(Long.SIZE, Digest::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeLong(size).write(lastHash).writeList(peaks);
  }

  private MerkleFrontier toFrontier() {
    return new MerkleFrontier(size, peaks);
  }

  public Digest computeRoot() {
    return toFrontier().computeRoot();
  }

  public List<MerkleNode> getFrontier() {
    List<MerkleNode> frontier = new ArrayList<>();
    toFrontier().visitPeaks(createCollector(frontier));
    return frontier;
  }

  private static MerkleFrontier.SubtreeVisitor createCollector(List<MerkleNode> nodes) {
    return (level, index, hash) -> nodes.add(new MerkleNode(level, index, hash));
  }

  /** Appends the entries of one block. */
  public static final class Appender {
    public final List<Entry> entries = new ArrayList<>();
    public final List<MerkleNode> nodes = new ArrayList<>();
    private final long epoch;
    private final long timestampMs;
    private final MerkleFrontier.Builder frontier;
    private final MerkleFrontier.SubtreeVisitor collector = createCollector(nodes);
    private final ByteWriter leafWriter = new ByteWriter();
    private Digest lastHash;

    public Appender(EntryLog log, long epoch, long timestampMs) {
      this.epoch = epoch;
      this.timestampMs = timestampMs;
      frontier = new MerkleFrontier.Builder(log.toFrontier());
      lastHash = log.lastHash;
    }

    public long getNextIndex() {
      return frontier.size();
    }

    public Entry appendEntry(Entry.Content content) {
      Entry entry = new Entry(frontier.size(), lastHash, epoch, timestampMs, content);
      entries.add(entry);
      appendLeaf(entry);
      return entry;
    }

    /** Appends any leaf, for a log of other things than entries. */
    public void appendLeaf(Encodable leaf) {
      lastHash = MerkleHashes.hashLeaf(leaf, leafWriter);
      frontier.appendLeaf(lastHash, collector);
    }

    public EntryLog toLog() {
      MerkleFrontier built = frontier.build();
      return new EntryLog(built.size(), lastHash, built.peaks());
    }
  }
}

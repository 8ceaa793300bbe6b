package coop.cirrane.ledger.state;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleNodeSource;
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

  public Digest computeRoot() {
    MerkleNodeSource source = (level, _) -> peaks.get(Long.bitCount(size >>> (level + 1)));
    return source.computeRoot(size);
  }

  public List<MerkleNode> getFrontier() {
    List<MerkleNode> frontier = new ArrayList<>();
    for (int level = Long.SIZE - 1; level >= 0; level--) {
      if ((size >>> level & 1) == 1) {
        frontier.add(new MerkleNode(level, (size >>> level) - 1, peaks.get(frontier.size())));
      }
    }
    return frontier;
  }

  /** Appends the entries of one block. */
  public static final class Appender {
    public final List<Entry> entries = new ArrayList<>();
    public final List<MerkleNode> nodes = new ArrayList<>();
    private final long epoch;
    private final long timestampMs;
    private final List<Digest> peaks;
    private final ByteWriter leafWriter = new ByteWriter();
    private long size;
    private Digest lastHash;

    public Appender(EntryLog log, long epoch, long timestampMs) {
      this.epoch = epoch;
      this.timestampMs = timestampMs;
      peaks = new ArrayList<>(log.peaks);
      size = log.size;
      lastHash = log.lastHash;
    }

    public long getNextIndex() {
      return size;
    }

    public Entry appendEntry(Entry.Content content) {
      Entry entry = new Entry(size, lastHash, epoch, timestampMs, content);
      entries.add(entry);
      appendLeaf(entry);
      return entry;
    }

    /** Appends any leaf, for a log of other things than entries. */
    public void appendLeaf(Encodable leaf) {
      lastHash = MerkleHashes.hashLeaf(leaf, leafWriter);
      Digest hash = lastHash;
      int level = 0;
      nodes.add(new MerkleNode(level, size, hash));
      while ((size >>> level & 1) == 1) {
        hash = MerkleHashes.hashChildren(peaks.removeLast(), hash);
        level++;
        nodes.add(new MerkleNode(level, size >>> level, hash));
      }
      peaks.add(hash);
      size++;
    }

    public EntryLog toLog() {
      return new EntryLog(size, lastHash, List.copyOf(peaks));
    }
  }
}

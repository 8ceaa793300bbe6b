package coop.cirrane.core.merkle;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.Digest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An append-only tree in memory. */
public final class GrowingMerkleTree implements MerkleNodeSource {
  private final List<Map<Long, Digest>> levels = new ArrayList<>();
  private long size;

  /**
   * Starts with {@code size} leaves, of which it holds only arbitrary peaks, as an old ledger
   * would.
   */
  public GrowingMerkleTree(long size) {
    this.size = size;
    for (int level = 0; level < Long.SIZE; level++) {
      levels.add(new HashMap<>());
      if ((size >> level & 1) == 1) {
        levels.getLast().put((size >> level) - 1, Digest.hash(new byte[] {(byte) level}));
      }
    }
  }

  public void appendLeaf(Digest leafHash) {
    Digest hash = leafHash;
    long index = size++;
    for (int level = 0; ; level++, index >>= 1) {
      levels.get(level).put(index, hash);
      if (index % 2 == 0) {
        return;
      }
      hash = MerkleHashes.hashChildren(getNode(level, index - 1), hash);
    }
  }

  public long size() {
    return size;
  }

  @Override
  public Digest getNode(int level, long index) {
    return requireNonNull(levels.get(level).get(index));
  }
}

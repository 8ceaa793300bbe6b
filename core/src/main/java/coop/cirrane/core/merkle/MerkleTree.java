package coop.cirrane.core.merkle;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An RFC 9162 tree in memory, for a batch or a proposal set. */
public final class MerkleTree implements MerkleNodeSource {
  private final List<Digest[]> levels = new ArrayList<>();

  public MerkleTree(List<? extends Encodable> leaves) {
    this(leaves.stream().map(MerkleHashes::hashLeaf).toArray(Digest[]::new));
  }

  /** Takes ownership of {@code leafHashes}. */
  public MerkleTree(Digest[] leafHashes) {
    Digest[] level = leafHashes;
    levels.add(level);
    while (level.length > 1) {
      Digest[] children = level;
      level = new Digest[children.length / 2];
      Arrays.setAll(level, i -> MerkleHashes.hashChildren(children[2 * i], children[2 * i + 1]));
      levels.add(level);
    }
  }

  public int size() {
    return levels.getFirst().length;
  }

  public Digest computeRoot() {
    return computeRoot(size());
  }

  public List<Digest> proveInclusion(int index) {
    return proveInclusion(index, size());
  }

  @Override
  public Digest getNode(int level, long index) {
    return levels.get(level)[Math.toIntExact(index)];
  }
}

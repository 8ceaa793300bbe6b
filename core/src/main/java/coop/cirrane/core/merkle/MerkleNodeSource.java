package coop.cirrane.core.merkle;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.Digest;
import java.util.ArrayList;
import java.util.List;

/** Supplies the complete subtrees of an RFC 9162 tree, and derives roots and proofs from them. */
@FunctionalInterface
public interface MerkleNodeSource {
  /** Returns the root of the 2^{@code level} leaves that start at {@code index} * 2^level. */
  Digest getNode(int level, long index);

  /** Returns the root of the first {@code size} leaves. */
  default Digest computeRoot(long size) {
    return size == 0 ? MerkleHashes.EMPTY_ROOT : computeRangeRoot(0, size);
  }

  /**
   * Returns the siblings from leaf {@code index} up to the root of the first {@code size} leaves.
   */
  default List<Digest> proveInclusion(long index, long size) {
    checkArgument(index >= 0 && index < size, "index must be in [0, %s), got %s", size, index);
    List<Digest> path = new ArrayList<>();
    long start = 0;
    long end = size;
    while (end - start > 1) {
      long split = start + MerkleHashes.getLeftSize(end - start);
      if (index < split) {
        path.add(computeRangeRoot(split, end));
        end = split;
      } else {
        path.add(computeRangeRoot(start, split));
        start = split;
      }
    }
    return List.copyOf(path.reversed());
  }

  /**
   * Returns the hashes that {@link PartialMerkleTree} needs for the leaves at the ascending {@code
   * indexes}. For one leaf they are its path.
   */
  default List<Digest> proveInclusion(long[] indexes, long size) {
    checkArgument(
        PartialMerkleTree.areValidIndexes(indexes, size), "indexes must ascend in [0, %s)", size);
    List<Digest> hashes = new ArrayList<>();
    long[] known = indexes.clone();
    int knownCount = known.length;
    for (int level = 0; (size - 1) >> level > 0; level++) {
      int parentCount = 0;
      for (int offset = 0; offset < knownCount; offset++) {
        long sibling = known[offset] ^ 1;
        if (offset + 1 < knownCount && known[offset + 1] == sibling) {
          offset++;
        } else if (sibling << level < size) {
          hashes.add(computeRangeRoot(sibling << level, Math.min(size, (sibling + 1) << level)));
        }
        known[parentCount++] = sibling >> 1;
      }
      knownCount = parentCount;
    }
    return hashes;
  }

  /** Returns the proof that the tree of {@code oldSize} leaves is a prefix of the newer tree. */
  default List<Digest> proveConsistency(long oldSize, long newSize) {
    checkArgument(
        oldSize > 0 && oldSize <= newSize, "oldSize must be in [1, %s], got %s", newSize, oldSize);
    List<Digest> path = new ArrayList<>();
    long start = 0;
    long end = newSize;
    while (end != oldSize) {
      long split = start + MerkleHashes.getLeftSize(end - start);
      if (oldSize <= split) {
        path.add(computeRangeRoot(split, end));
        end = split;
      } else {
        path.add(computeRangeRoot(start, split));
        start = split;
      }
    }
    if (start > 0) {
      path.add(computeRangeRoot(start, end));
    }
    return List.copyOf(path.reversed());
  }

  private Digest computeRangeRoot(long start, long end) {
    long size = end - start;
    if (Long.bitCount(size) == 1) {
      int level = Long.numberOfTrailingZeros(size);
      return getNode(level, start >>> level);
    }
    long split = start + MerkleHashes.getLeftSize(size);
    return MerkleHashes.hashChildren(computeRangeRoot(start, split), computeRangeRoot(split, end));
  }
}

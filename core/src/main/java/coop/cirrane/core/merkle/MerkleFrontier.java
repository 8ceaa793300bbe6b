package coop.cirrane.core.merkle;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.Digest;
import java.util.ArrayList;
import java.util.List;

/**
 * What appending to an RFC 9162 tree needs of its leaves.
 *
 * @param peaks the roots of the complete subtrees that cover the leaves, largest first
 */
public record MerkleFrontier(long size, List<Digest> peaks) {
  public static final MerkleFrontier EMPTY = new MerkleFrontier(0, List.of());

  public MerkleFrontier {
    checkArgument(
        size >= 0 && peaks.size() == Long.bitCount(size),
        "size must be >= 0 and have one set bit per peak, got %s and %s peaks",
        size,
        peaks.size());
    peaks = List.copyOf(peaks);
  }

  public Digest computeRoot() {
    MerkleNodeSource source = (level, _) -> peaks.get(Long.bitCount(size >>> (level + 1)));
    return source.computeRoot(size);
  }

  public MerkleFrontier append(Digest leafHash) {
    List<Digest> nextPeaks = new ArrayList<>(peaks);
    Digest hash = leafHash;
    for (long bits = size; (bits & 1) == 1; bits >>>= 1) {
      hash = MerkleHashes.hashChildren(nextPeaks.removeLast(), hash);
    }
    nextPeaks.add(hash);
    return new MerkleFrontier(size + 1, nextPeaks);
  }
}

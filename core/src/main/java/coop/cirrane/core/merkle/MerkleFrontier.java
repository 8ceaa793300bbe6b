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
    Builder builder = new Builder(this);
    builder.appendLeaf(leafHash, (_, _, _) -> {});
    return builder.build();
  }

  /** Visits the peaks, largest first. */
  public void visitPeaks(SubtreeVisitor visitor) {
    long remaining = size;
    for (Digest peak : peaks) {
      int level = Long.SIZE - 1 - Long.numberOfLeadingZeros(remaining);
      visitor.visitSubtree(level, (size >>> level) - 1, peak);
      remaining -= 1L << level;
    }
  }

  /** Receives a complete subtree of {@code 1 << level} leaves. */
  @FunctionalInterface
  public interface SubtreeVisitor {
    void visitSubtree(int level, long index, Digest hash);
  }

  /** Appends many leaves without a copy of the peaks for each. */
  public static final class Builder {
    private final List<Digest> peaks;
    private long size;

    public Builder(MerkleFrontier base) {
      peaks = new ArrayList<>(base.peaks);
      size = base.size;
    }

    public long size() {
      return size;
    }

    /** Passes the subtrees that the leaf completes to {@code visitor}, from the leaf upward. */
    public void appendLeaf(Digest leafHash, SubtreeVisitor visitor) {
      Digest hash = leafHash;
      visitor.visitSubtree(0, size, hash);
      for (int level = 0; (size >>> level & 1) == 1; level++) {
        hash = MerkleHashes.hashChildren(peaks.removeLast(), hash);
        visitor.visitSubtree(level + 1, size >>> (level + 1), hash);
      }
      peaks.add(hash);
      size++;
    }

    public MerkleFrontier build() {
      return new MerkleFrontier(size, peaks);
    }
  }
}

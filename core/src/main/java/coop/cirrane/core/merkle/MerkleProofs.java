package coop.cirrane.core.merkle;

import coop.cirrane.core.codec.Digest;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Verifies the proofs of RFC 9162, sections 2.1.3 and 2.1.4. */
public final class MerkleProofs {
  public static final int MAX_PATH_LENGTH = 64;

  private MerkleProofs() {}

  /** Returns the root that {@code path} implies, or empty if its length does not fit the index. */
  public static Optional<Digest> computeRoot(
      Digest leafHash, long index, long size, List<Digest> path) {
    if (index < 0 || index >= size) {
      return Optional.empty();
    }
    return foldPath(leafHash, index, size - 1, path, false).map(Roots::full);
  }

  /** Returns the length of the path of leaf {@code index}, which is in [0, {@code size}). */
  public static int getPathLength(long index, long size) {
    int innerLength = Long.SIZE - Long.numberOfLeadingZeros(index ^ (size - 1));
    return innerLength + Long.bitCount(index >>> innerLength);
  }

  public static boolean verifyInclusion(
      Digest leafHash, long index, long size, List<Digest> path, Digest root) {
    return computeRoot(leafHash, index, size, path).filter(root::equals).isPresent();
  }

  public static boolean verifyConsistency(
      long oldSize, Digest oldRoot, long newSize, Digest newRoot, List<Digest> path) {
    if (oldSize <= 0 || oldSize > newSize) {
      return false;
    }
    if (oldSize == newSize) {
      return path.isEmpty() && oldRoot.equals(newRoot);
    }
    if (path.isEmpty()) {
      return false;
    }
    // The fold starts at the old tree's last complete subtree. The path omits it if it is the root.
    int level = Long.numberOfTrailingZeros(oldSize);
    boolean isComplete = Long.bitCount(oldSize) == 1;
    return foldPath(
            isComplete ? oldRoot : path.getFirst(),
            (oldSize - 1) >>> level,
            (newSize - 1) >>> level,
            isComplete ? path : path.subList(1, path.size()),
            true)
        .equals(Optional.of(new Roots(oldRoot, newRoot)));
  }

  /** The root of the leaves up to the starting node, and the root of all leaves. */
  private record Roots(Digest prefix, Digest full) {}

  /** The prefix of the result is {@code node} unless {@code foldsPrefix}. */
  private static Optional<Roots> foldPath(
      Digest node, long nodeIndex, long lastNodeIndex, List<Digest> path, boolean foldsPrefix) {
    Digest prefix = node;
    Digest full = node;
    Iterator<Digest> siblings = path.iterator();
    for (long index = nodeIndex, last = lastNodeIndex; last > 0; index >>>= 1, last >>>= 1) {
      boolean isRightChild = (index & 1) == 1;
      if (!isRightChild && index == last) {
        continue; // The last node of a level has no right sibling.
      }
      if (!siblings.hasNext()) {
        return Optional.empty();
      }
      Digest sibling = siblings.next();
      if (isRightChild) {
        prefix = foldsPrefix ? MerkleHashes.hashChildren(sibling, prefix) : prefix;
        full = MerkleHashes.hashChildren(sibling, full);
      } else {
        full = MerkleHashes.hashChildren(full, sibling);
      }
    }
    return siblings.hasNext() ? Optional.empty() : Optional.of(new Roots(prefix, full));
  }
}

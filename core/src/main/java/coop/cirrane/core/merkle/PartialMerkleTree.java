package coop.cirrane.core.merkle;

import coop.cirrane.core.codec.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * The nodes of an RFC 9162 tree on and beside the paths of some leaves. It is built from the leaves
 * and from the siblings that they do not determine, level by level upward and from left to right,
 * so a node that several paths share is sent and hashed once. Immutable.
 */
public final class PartialMerkleTree {
  private record Node(long index, Digest hash) {}

  private static final Comparator<Node> BY_INDEX = Comparator.comparingLong(Node::index);

  /** From the leaves to the children of the root, each in the order of the indexes. */
  private final List<List<Node>> levels;

  private final Digest root;

  private PartialMerkleTree(List<List<Node>> levels, Digest root) {
    this.levels = levels;
    this.root = root;
  }

  /** Returns empty unless the indexes ascend below {@code size}, and the siblings fit them. */
  public static Optional<PartialMerkleTree> create(
      long[] indexes, List<Digest> leafHashes, long size, List<Digest> siblingHashes) {
    if (!areValidIndexes(indexes, size)) {
      return Optional.empty();
    }
    List<Node> known = new ArrayList<>(indexes.length);
    for (long index : indexes) {
      known.add(new Node(index, leafHashes.get(known.size())));
    }
    Iterator<Digest> siblings = siblingHashes.iterator();
    List<List<Node>> levels = new ArrayList<>();
    for (long lastIndex = size - 1; lastIndex > 0; lastIndex >>= 1) {
      List<Node> level = new ArrayList<>(known.size() + 1);
      List<Node> parents = new ArrayList<>(known.size());
      for (int offset = 0; offset < known.size(); offset++) {
        Node node = known.get(offset);
        long siblingIndex = node.index ^ 1;
        if (siblingIndex > lastIndex) {
          parents.add(new Node(node.index >> 1, node.hash));
          continue;
        }
        Node sibling;
        if (offset + 1 < known.size() && known.get(offset + 1).index == siblingIndex) {
          sibling = known.get(++offset);
        } else if (siblings.hasNext()) {
          sibling = new Node(siblingIndex, siblings.next());
        } else {
          return Optional.empty();
        }
        Node left = node.index < siblingIndex ? node : sibling;
        Node right = node.index < siblingIndex ? sibling : node;
        level.add(left);
        level.add(right);
        parents.add(new Node(left.index >> 1, MerkleHashes.hashChildren(left.hash, right.hash)));
      }
      levels.add(level);
      known = parents;
    }
    return siblings.hasNext()
        ? Optional.empty()
        : Optional.of(new PartialMerkleTree(levels, known.getFirst().hash));
  }

  static boolean areValidIndexes(long[] indexes, long size) {
    long previous = -1;
    for (long index : indexes) {
      if (index <= previous) {
        return false;
      }
      previous = index;
    }
    return previous >= 0 && previous < size;
  }

  public Digest root() {
    return root;
  }

  /** Returns the path of one of the leaves that this tree was created from. */
  public List<Digest> getPath(long leafIndex) {
    List<Digest> path = new ArrayList<>();
    long index = leafIndex;
    for (List<Node> level : levels) {
      int offset = Collections.binarySearch(level, new Node(index ^ 1, root), BY_INDEX);
      if (offset >= 0) {
        path.add(level.get(offset).hash);
      }
      index >>= 1;
    }
    return path;
  }
}

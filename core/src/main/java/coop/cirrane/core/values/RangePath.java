package coop.cirrane.core.values;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;

import com.google.common.collect.Iterables;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.merkle.MerkleHashes;
import coop.cirrane.core.merkle.MerkleProofs;
import java.util.Iterator;
import java.util.List;

/**
 * Links adjacent leaves of the map of values to its root.
 *
 * @param shape the tree in order: parentheses enclose the children of a node, and each dot is the
 *     next hash of {@code before}, the leaves and {@code after}; empty for an empty map
 * @param before the subtrees that hold all lower keys
 * @param after the subtrees that hold all higher keys
 */
public record RangePath(String shape, List<Digest> before, List<Digest> after)
    implements Encodable {
  public static final int MAX_SHAPE_LENGTH = 65_536;

  private static final int MAX_DEPTH = 32;

  public RangePath {
    checkArgument(
        shape.length() <= MAX_SHAPE_LENGTH
            && shape.chars().allMatch(symbol -> "(.)".indexOf(symbol) >= 0),
        "shape must have at most %s parentheses and dots",
        MAX_SHAPE_LENGTH);
    before = List.copyOf(before);
    after = List.copyOf(after);
  }

  public static RangePath read(ByteReader reader) {
    return new RangePath(
        reader.readString(MAX_SHAPE_LENGTH),
        reader.readList(MerkleProofs.MAX_PATH_LENGTH, Digest::read),
        reader.readList(MerkleProofs.MAX_PATH_LENGTH, Digest::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeString(shape).writeList(before).writeList(after);
  }

  /** Checks that {@code leafHashes} are adjacent under {@code root}, or that the map is empty. */
  public void checkRoot(List<Digest> leafHashes, Digest root) {
    if (leafHashes.isEmpty()) {
      check(
          shape.isEmpty()
              && before.isEmpty()
              && after.isEmpty()
              && root.equals(MerkleHashes.EMPTY_ROOT),
          "only an empty map has a proof without leaves");
    } else {
      check(computeRoot(leafHashes).equals(root), "the leaves do not lead to the value_root");
    }
  }

  private Digest computeRoot(List<Digest> leafHashes) {
    Iterator<Digest> hashes = Iterables.concat(before, leafHashes, after).iterator();
    ValueHashes hasher = new ValueHashes();
    // One frame per open node, above that of the root, which must be the only child of its frame.
    int frameBytes = ValueHashes.MAX_CHILD_COUNT * Digest.LENGTH;
    byte[] frames = new byte[(MAX_DEPTH + 1) * frameBytes];
    int[] childCounts = new int[MAX_DEPTH + 1];
    int depth = 0;
    for (int index = 0; index < shape.length(); index++) {
      char symbol = shape.charAt(index);
      if (symbol == ')') {
        checkShape(depth > 0 && childCounts[depth] > 0);
        int childCount = childCounts[depth--];
        int offset = depth * frameBytes + childCounts[depth]++ * Digest.LENGTH;
        hasher.hashNode(frames, (depth + 1) * frameBytes, childCount, frames, offset);
        continue;
      }
      checkShape(childCounts[depth] < (depth == 0 ? 1 : ValueHashes.MAX_CHILD_COUNT));
      if (symbol == '(') {
        checkShape(depth < MAX_DEPTH);
        childCounts[++depth] = 0;
      } else {
        checkShape(hashes.hasNext());
        int offset = depth * frameBytes + childCounts[depth]++ * Digest.LENGTH;
        System.arraycopy(hashes.next().toBytes(), 0, frames, offset, Digest.LENGTH);
      }
    }
    checkShape(depth == 0 && !hashes.hasNext());
    return Digest.fromBytes(frames, 0);
  }

  private static void checkShape(boolean condition) {
    check(condition, "shape is not one tree over the hashes and leaves of the proof");
  }
}

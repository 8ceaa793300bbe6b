package coop.cirrane.core.ballot;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleTree;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of one {@link BallotSet} in three arrays, since a follower gets over 100,000 leaves a
 * second. Immutable.
 */
final class PackedLeaves extends AbstractList<BallotLeaf> implements RandomAccess {
  private final Digest[] openingHashes;

  /** Holds the encoded choices, possibly with other bytes between them. */
  private final byte[] bytes;

  /** Per leaf: the summary of its choices in 32 bits, then their start and end in 16 bits each. */
  private final long[] descriptors;

  private final int choiceByteCount;

  /** Built on first use. A race builds it twice; all of its fields are final. */
  private @Nullable MerkleTree tree;

  private PackedLeaves(
      Digest[] openingHashes, byte[] bytes, long[] descriptors, int choiceByteCount) {
    checkArgument(
        choiceByteCount <= BallotSet.MAX_CHOICE_BYTES,
        "the choices of a set must have at most %s bytes, got %s",
        BallotSet.MAX_CHOICE_BYTES,
        choiceByteCount);
    this.openingHashes = openingHashes;
    this.bytes = bytes;
    this.descriptors = descriptors;
    this.choiceByteCount = choiceByteCount;
  }

  static PackedLeaves copyOf(List<BallotLeaf> leaves) {
    if (leaves instanceof PackedLeaves packed) {
      return packed;
    }
    Digest[] openingHashes = new Digest[checkLeafCount(leaves.size())];
    long[] descriptors = new long[openingHashes.length];
    ByteWriter writer = new ByteWriter();
    int index = 0;
    for (BallotLeaf leaf : leaves) {
      checkArgument(
          index == 0 || openingHashes[index - 1].compareTo(leaf.openingHash()) < 0,
          "the leaves must have distinct opening hashes in ascending order");
      openingHashes[index] = leaf.openingHash();
      int startOffset = writer.size();
      descriptors[index++] =
          describe(leaf.choices().getSummary(), startOffset, writer.write(leaf.choices()).size());
    }
    return new PackedLeaves(openingHashes, writer.toBytes(), descriptors, writer.size());
  }

  /** Reads leaves that refer to the sorted {@code table}, and marks its used elements. */
  static PackedLeaves read(ByteReader reader, Digest[] table, boolean[] isUsed) {
    Digest[] openingHashes = new Digest[checkLeafCount(reader.readCount(BallotSet.MAX_LEAF_COUNT))];
    long[] descriptors = new long[openingHashes.length];
    int baseOffset = reader.getOffset();
    int choiceByteCount = 0;
    for (int index = 0, tableIndex = -1; index < openingHashes.length; index++) {
      tableIndex += 1 + reader.readCount(table.length - tableIndex - 2);
      isUsed[tableIndex] = true;
      openingHashes[index] = table[tableIndex];
      int startOffset = reader.getOffset() - baseOffset;
      int summary = SparseChoices.skip(reader);
      int endOffset = reader.getOffset() - baseOffset;
      descriptors[index] = describe(summary, startOffset, endOffset);
      choiceByteCount += endOffset - startOffset;
    }
    return new PackedLeaves(
        openingHashes, reader.copySince(baseOffset), descriptors, choiceByteCount);
  }

  private static int checkLeafCount(int leafCount) {
    checkArgument(
        leafCount >= 1 && leafCount <= BallotSet.MAX_LEAF_COUNT,
        "the leaf count must be in 1..%s, got %s",
        BallotSet.MAX_LEAF_COUNT,
        leafCount);
    return leafCount;
  }

  /** The offsets fit if the constructor accepts the size of the choices. */
  private static long describe(int summary, int startOffset, int endOffset) {
    return (long) summary << Integer.SIZE | (long) startOffset << Character.SIZE | endOffset;
  }

  @Override
  public int size() {
    return openingHashes.length;
  }

  @Override
  public BallotLeaf get(int index) {
    return new BallotLeaf(openingHashes[index], getChoices(index));
  }

  Digest getOpeningHash(int index) {
    return openingHashes[index];
  }

  SparseChoices getChoices(int index) {
    long descriptor = descriptors[index];
    return new SparseChoices(
        bytes,
        (char) (descriptor >>> Character.SIZE),
        (char) descriptor,
        (int) (descriptor >>> Integer.SIZE));
  }

  void writeChoices(int index, ByteWriter writer) {
    int startOffset = (char) (descriptors[index] >>> Character.SIZE);
    writer.writeFixed(bytes, startOffset, (char) descriptors[index] - startOffset);
  }

  int countBallots() {
    int count = 0;
    for (int index = 0; index < descriptors.length; index++) {
      count += SparseChoices.countBallots((int) (descriptors[index] >>> Integer.SIZE));
    }
    return count;
  }

  int getChoiceByteCount() {
    return choiceByteCount;
  }

  int findIndex(Digest openingHash) {
    return Math.max(-1, Arrays.binarySearch(openingHashes, openingHash));
  }

  MerkleTree getTree() {
    MerkleTree result = tree;
    if (result == null) {
      result =
          MerkleTree.createCompact(
              size(),
              (index, writer) -> writeChoices(index, writer.writeDigest(openingHashes[index])));
      tree = result;
    }
    return result;
  }
}

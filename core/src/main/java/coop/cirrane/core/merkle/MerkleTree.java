package coop.cirrane.core.merkle;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.codec.Sha256;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An RFC 9162 tree in one array, for a batch, a proposal set or a ballot set. Immutable. */
public final class MerkleTree implements MerkleNodeSource {
  /** Storing the nodes from this level on takes 16 bytes per leaf, and a path then 4 hashes. */
  static final int COMPACT_LEVEL = 2;

  private final int size;
  private final int firstStoredLevel;

  /** Null if all levels are stored. */
  private final @Nullable LeafSource leaves;

  /** The hashes of the complete subtrees, level by level. */
  private final byte[] nodes;

  private final Digest root;

  /** Supplies the encodings of the leaves. */
  @FunctionalInterface
  public interface LeafSource {
    void writeLeaf(int index, ByteWriter writer);
  }

  public MerkleTree(List<? extends Encodable> leaves) {
    this(leaves.size(), 0, (index, writer) -> writer.write(leaves.get(index)));
  }

  private MerkleTree(int size, int firstStoredLevel, LeafSource leaves) {
    this.size = size;
    this.firstStoredLevel = firstStoredLevel;
    this.leaves = firstStoredLevel == 0 ? null : leaves;
    nodes = new byte[getOffset(Integer.SIZE - 1, 0)];
    Hasher hasher = new Hasher(leaves);
    int offset = 0;
    for (int index = 0; index < size >> firstStoredLevel; index++, offset += Digest.LENGTH) {
      hasher.hashSubtree(firstStoredLevel, index, nodes, offset);
    }
    for (int level = firstStoredLevel; size >> level > 1; level++) {
      int childOffset = getOffset(level, 0);
      for (int index = 0; index < size >> (level + 1); index++, offset += Digest.LENGTH) {
        hasher.hashChildren(nodes, childOffset + 2 * index * Digest.LENGTH, nodes, offset);
      }
    }
    root = size == 0 ? MerkleHashes.EMPTY_ROOT : hashPeaks(hasher);
  }

  /** Joins the complete subtrees that cover the leaves, the smallest first. */
  private Digest hashPeaks(Hasher hasher) {
    byte[] pair = new byte[2 * Digest.LENGTH];
    for (int rest = size; rest != 0; rest &= rest - 1) {
      int level = Integer.numberOfTrailingZeros(rest);
      int offset = rest == size ? Digest.LENGTH : 0;
      if (level < firstStoredLevel) {
        hasher.hashSubtree(level, (size >> level) - 1, pair, offset);
      } else {
        System.arraycopy(nodes, getOffset(level, (size >> level) - 1), pair, offset, Digest.LENGTH);
      }
      if (rest != size) {
        hasher.hashChildren(pair, 0, pair, Digest.LENGTH);
      }
    }
    return Digest.fromBytes(pair, Digest.LENGTH);
  }

  /**
   * Returns a tree that keeps {@code leaves}, which must not change, to derive its lowest nodes.
   */
  public static MerkleTree createCompact(int size, LeafSource leaves) {
    return new MerkleTree(size, COMPACT_LEVEL, leaves);
  }

  public int size() {
    return size;
  }

  public Digest computeRoot() {
    return root;
  }

  public List<Digest> proveInclusion(int index) {
    return proveInclusion(index, size);
  }

  @Override
  public Digest getNode(int level, long index) {
    int checkedIndex = (int) Objects.checkIndex(index, (long) size >> level);
    if (level >= firstStoredLevel) {
      return Digest.fromBytes(nodes, getOffset(level, checkedIndex));
    }
    byte[] hash = new byte[Digest.LENGTH];
    new Hasher(Objects.requireNonNull(leaves)).hashSubtree(level, checkedIndex, hash, 0);
    return Digest.fromBytes(hash);
  }

  private int getOffset(int level, int index) {
    return getOffset(size, firstStoredLevel, level, index);
  }

  static int getOffset(int size, int firstStoredLevel, int level, int index) {
    int nodeCount = index;
    for (int lower = firstStoredLevel; lower < level && size >> lower > 0; lower++) {
      nodeCount += size >> lower;
    }
    return nodeCount * Digest.LENGTH;
  }

  /** Hashes from array to array, without an object per node. */
  private static final class Hasher {
    private static final int INPUT_BYTES = 1 + 2 * Digest.LENGTH;

    private final LeafSource leaves;
    private final Sha256 sha256 = Sha256.getInstance();
    private final ByteWriter leaf = new ByteWriter(INPUT_BYTES);

    /** The input of one inner node for each level up to {@link #COMPACT_LEVEL}. */
    private final byte[] inputs = new byte[COMPACT_LEVEL * INPUT_BYTES];

    Hasher(LeafSource leaves) {
      this.leaves = leaves;
      for (int offset = 0; offset < inputs.length; offset += INPUT_BYTES) {
        inputs[offset] = MerkleHashes.NODE_TAG;
      }
    }

    void hashSubtree(int level, int index, byte[] output, int outputOffset) {
      if (level == 0) {
        leaves.writeLeaf(index, leaf.clear().writeByte(MerkleHashes.LEAF_TAG));
        leaf.hashInto(sha256, output, outputOffset);
        return;
      }
      int offset = (level - 1) * INPUT_BYTES;
      hashSubtree(level - 1, 2 * index, inputs, offset + 1);
      hashSubtree(level - 1, 2 * index + 1, inputs, offset + 1 + Digest.LENGTH);
      sha256.hashInto(inputs, offset, INPUT_BYTES, output, outputOffset);
    }

    void hashChildren(byte[] children, int offset, byte[] output, int outputOffset) {
      System.arraycopy(children, offset, inputs, 1, 2 * Digest.LENGTH);
      sha256.hashInto(inputs, 0, INPUT_BYTES, output, outputOffset);
    }
  }
}

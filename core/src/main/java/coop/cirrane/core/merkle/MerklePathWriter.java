package coop.cirrane.core.merkle;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Sha256;

/**
 * Writes inclusion paths of small trees from bytes to bytes. A node writes tens of thousands a
 * second, so it creates no object per path. Use an instance on the thread that created it.
 */
public final class MerklePathWriter {

  private static final int INPUT_BYTES = 1 + 2 * Digest.LENGTH;

  private final Sha256 sha256 = Sha256.getInstance();
  private final ByteWriter leaf = new ByteWriter();

  /** The input of one inner node for each level above 0. The first holds a finished sibling. */
  private final byte[] inputs;

  private MerkleTree.LeafSource leaves = (_, _) -> {};
  private int size;

  public MerklePathWriter(int maxSize) {
    inputs = new byte[(1 + Integer.SIZE - Integer.numberOfLeadingZeros(maxSize)) * INPUT_BYTES];
    for (int offset = 0; offset < inputs.length; offset += INPUT_BYTES) {
      inputs[offset] = MerkleHashes.NODE_TAG;
    }
  }

  public void setTree(MerkleTree.LeafSource leaves, int size) {
    this.leaves = leaves;
    this.size = size;
  }

  /** Writes {@link MerkleTree#proveInclusion} as a list. */
  public void writePath(int leafIndex, ByteWriter writer) {
    writer.writeCount(MerkleProofs.getPathLength(leafIndex, size));
    for (int level = 0; (size - 1) >> level > 0; level++) {
      int siblingIndex = (leafIndex >> level) ^ 1;
      if (siblingIndex << level < size) {
        hashNode(level, siblingIndex, 1);
        writer.writeFixed(inputs, 1, Digest.LENGTH);
      }
    }
  }

  /** The last node of a level can have fewer leaves than the others. */
  private void hashNode(int level, int index, int outputOffset) {
    if (level == 0) {
      leaves.writeLeaf(index, leaf.clear().writeByte(MerkleHashes.LEAF_TAG));
      leaf.hashInto(sha256, inputs, outputOffset);
    } else if ((2 * index + 1) << (level - 1) >= size) {
      hashNode(level - 1, 2 * index, outputOffset);
    } else {
      int offset = level * INPUT_BYTES;
      hashNode(level - 1, 2 * index, offset + 1);
      hashNode(level - 1, 2 * index + 1, offset + 1 + Digest.LENGTH);
      sha256.hashInto(inputs, offset, INPUT_BYTES, inputs, outputOffset);
    }
  }
}

package coop.cirrane.core.merkle;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;

/** The hash functions of RFC 9162, section 2.1.1. */
public final class MerkleHashes {
  public static final Digest EMPTY_ROOT = Digest.hash(new byte[0]);

  static final byte LEAF_TAG = 0;
  static final byte NODE_TAG = 1;
  private static final byte[] LEAF_PREFIX = {LEAF_TAG};
  private static final byte[] NODE_PREFIX = {NODE_TAG};

  private MerkleHashes() {}

  public static Digest hashLeaf(Encodable leaf) {
    return leaf instanceof Digest digest
        ? Digest.hash(LEAF_PREFIX, digest)
        : new ByteWriter().writeFixed(LEAF_PREFIX).write(leaf).toDigest();
  }

  /** Like {@link #hashLeaf(Encodable)}, with a buffer for {@code byteCount} encoded bytes. */
  public static Digest hashLeaf(Encodable leaf, int byteCount) {
    return new ByteWriter(1 + byteCount).writeFixed(LEAF_PREFIX).write(leaf).toDigest();
  }

  /** Like {@link #hashLeaf(Encodable)}, with a buffer that it clears. */
  public static Digest hashLeaf(Encodable leaf, ByteWriter buffer) {
    return buffer.clear().writeByte(LEAF_TAG).write(leaf).toDigest();
  }

  public static Digest hashChildren(Digest left, Digest right) {
    return Digest.hash(NODE_PREFIX, left, right);
  }

  /** Returns the leaf count of the left subtree of a tree with {@code size} >= 2 leaves. */
  static long getLeftSize(long size) {
    return Long.highestOneBit(size - 1);
  }
}

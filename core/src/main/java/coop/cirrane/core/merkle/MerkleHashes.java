package coop.cirrane.core.merkle;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;

/** The hash functions of RFC 9162, section 2.1.1. */
public final class MerkleHashes {
  public static final Digest EMPTY_ROOT = Digest.hash(new byte[0]);

  private MerkleHashes() {}

  public static Digest hashLeaf(Encodable leaf) {
    return new ByteWriter().writeByte(0).write(leaf).toDigest();
  }

  public static Digest hashChildren(Digest left, Digest right) {
    return new ByteWriter(1 + 2 * Digest.LENGTH).writeByte(1).write(left).write(right).toDigest();
  }

  /** Returns the leaf count of the left subtree of a tree with {@code size} >= 2 leaves. */
  static long getLeftSize(long size) {
    return Long.highestOneBit(size - 1);
  }
}

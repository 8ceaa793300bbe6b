package coop.cirrane.core.values;

import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Sha256;
import java.nio.charset.StandardCharsets;

/** The hash functions of the map of values, from array to array. Not thread-safe. */
public final class ValueHashes {
  /** Three hashes are the most that fit in two blocks of SHA-256. */
  public static final int MAX_CHILD_COUNT = 3;

  private static final int LEAF_TAG = 0;
  private static final int NODE_TAG = 1;

  private final Sha256 sha256 = Sha256.getInstance();
  private final ByteWriter input = new ByteWriter();

  public static Digest hashValue(String value) {
    return Digest.hash(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Hashes the leaf of one key. {@code earlierRoot} is ignored if {@code earlierCount} is 0. */
  public Digest hashLeaf(
      byte[] mapKey,
      ValueVersion latest,
      boolean hasUnknownVersions,
      int earlierCount,
      Digest earlierRoot) {
    input.clear().writeByte(LEAF_TAG).writeBytes(mapKey);
    latest.write(input);
    input.writeBoolean(hasUnknownVersions).writeCount(earlierCount);
    if (earlierCount > 0) {
      input.writeDigest(earlierRoot);
    }
    return input.toDigest();
  }

  /** Hashes {@code childCount} adjacent hashes of {@code children} into their parent's. */
  public void hashNode(
      byte[] children, int offset, int childCount, byte[] output, int outputOffset) {
    input.clear().writeByte(NODE_TAG).writeFixed(children, offset, childCount * Digest.LENGTH);
    input.hashInto(sha256, output, outputOffset);
  }
}

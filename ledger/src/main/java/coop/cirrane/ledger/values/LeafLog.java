package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.values.ValueKey;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** The leaves that one block wrote, by ascending key. A key omits what it shares with the last. */
final class LeafLog {
  private static final int EXPECTED_LEAF_BYTES = 2 * Digest.LENGTH;

  private final ByteWriter writer;
  private final long[] words = new long[LeafSummary.WORD_COUNT];
  private byte[] lastKey = Page.LEAST_KEY;
  private int size;

  LeafLog(int expectedSize) {
    writer = new ByteWriter(expectedSize * EXPECTED_LEAF_BYTES);
  }

  void addLeaf(byte[] key, LeafSummary leaf) {
    int sharedLength = Arrays.mismatch(lastKey, key);
    writer
        .writeCount(sharedLength)
        .writeCount(key.length - sharedLength)
        .writeFixed(key, sharedLength, key.length - sharedLength)
        .writeDigest(leaf.hash());
    leaf.copyWords(words, 0);
    for (long word : words) {
      VarLongs.write(writer, word);
    }
    lastKey = key;
    size++;
  }

  int size() {
    return size;
  }

  byte[] encode() {
    return writer.toBytes();
  }

  /** Passes each leaf of a row to {@code visitor}, and returns their number. */
  static int readLeaves(byte[] row, BiConsumer<byte[], LeafSummary> visitor) {
    ByteReader reader = new ByteReader(row);
    long[] words = new long[LeafSummary.WORD_COUNT];
    byte[] key = Page.LEAST_KEY;
    int size = 0;
    for (; reader.hasRemaining(); size++) {
      int sharedLength = reader.readCount(key.length);
      byte[] suffix = reader.readBytes(ValueKey.MAX_BYTES);
      key = Arrays.copyOf(key, sharedLength + suffix.length);
      System.arraycopy(suffix, 0, key, sharedLength, suffix.length);
      Digest hash = Digest.read(reader);
      for (int index = 0; index < words.length; index++) {
        words[index] = VarLongs.read(reader);
      }
      visitor.accept(key, LeafSummary.fromWords(hash, words, 0));
    }
    return size;
  }
}

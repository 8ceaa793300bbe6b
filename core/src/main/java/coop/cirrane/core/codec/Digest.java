package coop.cirrane.core.codec;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A SHA-256 hash, held as four big-endian words. */
public record Digest(long word0, long word1, long word2, long word3)
    implements Comparable<Digest>, Encodable {
  public static final int LENGTH = 32;

  /** Marks an absent hash in fixed layouts. */
  public static final Digest ZERO = new Digest(0, 0, 0, 0);

  public static Digest hash(byte[] bytes) {
    return hash(bytes, 0, bytes.length);
  }

  public static Digest hash(byte[] bytes, int offset, int length) {
    return Sha256.start(bytes, offset, length).finish();
  }

  /** Hashes the concatenation of the arguments. */
  public static Digest hash(byte[] prefix, byte[] bytes) {
    return Sha256.start(prefix, 0, prefix.length).append(bytes).finish();
  }

  /** Hashes the concatenation of the arguments. */
  public static Digest hash(byte[] prefix, Digest digest) {
    return Sha256.start(prefix, 0, prefix.length).append(digest).finish();
  }

  /** Hashes the concatenation of the arguments. */
  public static Digest hash(byte[] prefix, Digest first, Digest second) {
    return Sha256.start(prefix, 0, prefix.length).append(first, second).finish();
  }

  public static Digest fromBytes(byte[] bytes) {
    checkArgument(bytes.length == LENGTH, "a hash must have 32 bytes, got %s", bytes.length);
    return fromBytes(bytes, 0);
  }

  public static Digest fromBytes(byte[] bytes, int offset) {
    return new Digest(
        BigEndian.getLong(bytes, offset),
        BigEndian.getLong(bytes, offset + 8),
        BigEndian.getLong(bytes, offset + 16),
        BigEndian.getLong(bytes, offset + 24));
  }

  public static Digest fromHex(String hex) {
    return fromBytes(HexFormat.of().parseHex(hex));
  }

  /** Parses a user's input, and names {@code parameterName} if it is malformed. */
  public static Digest parseHex(String parameterName, String text) {
    checkArgument(
        text.length() == 2 * LENGTH && text.chars().allMatch(HexFormat::isHexDigit),
        "%s must be 64 hexadecimal digits, got \"%s\"",
        parameterName,
        text);
    return fromHex(text);
  }

  public static Digest read(ByteReader reader) {
    return new Digest(reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeDigest(this);
  }

  public byte[] toBytes() {
    byte[] bytes = new byte[LENGTH];
    copyTo(bytes, 0);
    return bytes;
  }

  void copyTo(byte[] bytes, int offset) {
    BigEndian.setLongs(bytes, offset, word0, word1, word2, word3);
  }

  public String toHex() {
    return HexFormat.of().formatHex(toBytes());
  }

  public boolean isZero() {
    return (word0 | word1 | word2 | word3) == 0;
  }

  /** Orders digests as unsigned byte strings. */
  @Override
  public int compareTo(Digest other) {
    if (word0 != other.word0) {
      return Long.compareUnsigned(word0, other.word0);
    }
    return equals(other) ? 0 : Arrays.compareUnsigned(toBytes(), other.toBytes());
  }

  /**
   * A record's own methods use method handles, which are slow until the optimizing compiler has
   * run.
   */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Digest digest
        && word0 == digest.word0
        && word1 == digest.word1
        && word2 == digest.word2
        && word3 == digest.word3;
  }

  @Override
  public int hashCode() {
    return 31 * (31 * (31 * Long.hashCode(word0) + Long.hashCode(word1)) + Long.hashCode(word2))
        + Long.hashCode(word3);
  }

  @Override
  public String toString() {
    return toHex();
  }
}

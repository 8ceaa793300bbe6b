package coop.cirrane.core.codec;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;

/** A SHA-256 hash, held as four big-endian words. */
public record Digest(long word0, long word1, long word2, long word3)
    implements Comparable<Digest>, Encodable {
  public static final int LENGTH = 32;

  /** Marks an absent hash in fixed layouts. */
  public static final Digest ZERO = new Digest(0, 0, 0, 0);

  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Digest::createSha256);

  public static Digest hash(byte[] bytes) {
    return hash(bytes, 0, bytes.length);
  }

  public static Digest hash(byte[] bytes, int offset, int length) {
    MessageDigest sha256 = SHA_256.get();
    sha256.update(bytes, offset, length);
    return fromBytes(sha256.digest());
  }

  public static Digest fromBytes(byte[] bytes) {
    checkArgument(bytes.length == LENGTH, "a hash must have 32 bytes, got %s", bytes.length);
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new Digest(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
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
    writer.writeLong(word0).writeLong(word1).writeLong(word2).writeLong(word3);
  }

  public byte[] toBytes() {
    return new ByteWriter(LENGTH).write(this).toBytes();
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
    return Arrays.compareUnsigned(toBytes(), other.toBytes());
  }

  @Override
  public String toString() {
    return toHex();
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK provides SHA-256", e);
    }
  }
}

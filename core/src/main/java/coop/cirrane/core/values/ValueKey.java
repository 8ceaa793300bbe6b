package coop.cirrane.core.values;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.primitives.Bytes;
import coop.cirrane.core.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A position in the map of values. The order is by type, and then by the bytes of the key. */
public record ValueKey(String type, String key) implements Comparable<ValueKey> {
  public static final int MAX_BYTES = Limits.MAX_IDENTIFIER_LENGTH + 1 + Limits.MAX_KEY_BYTES;

  public ValueKey {
    Limits.checkIdentifier("type", type);
    int byteCount = Utf8.encodedLength(key);
    checkArgument(
        byteCount <= Limits.MAX_KEY_BYTES,
        "key must have at most %s bytes, got %s",
        Limits.MAX_KEY_BYTES,
        byteCount);
  }

  public static ValueKey fromBytes(byte[] bytes) {
    int typeLength = Bytes.indexOf(bytes, (byte) 0);
    checkArgument(
        typeLength >= 0 && Utf8.isWellFormed(bytes), "a map key must be UTF-8 with a zero byte");
    return new ValueKey(
        new String(bytes, 0, typeLength, US_ASCII),
        new String(bytes, typeLength + 1, bytes.length - typeLength - 1, UTF_8));
  }

  /** Returns the map key: the type, a zero byte and the UTF-8 of the key. */
  public static byte[] toBytes(String type, ByteBuffer key) {
    byte[] bytes = new byte[type.length() + 1 + key.remaining()];
    for (int index = 0; index < type.length(); index++) {
      bytes[index] = (byte) type.charAt(index);
    }
    key.get(key.position(), bytes, type.length() + 1, key.remaining());
    return bytes;
  }

  public byte[] toBytes() {
    return toBytes(type, ByteBuffer.wrap(key.getBytes(UTF_8)));
  }

  @Override
  public int compareTo(ValueKey other) {
    return Arrays.compareUnsigned(toBytes(), other.toBytes());
  }
}

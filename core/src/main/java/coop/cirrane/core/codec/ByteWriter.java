package coop.cirrane.core.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;

/**
 * Builds a canonical encoding. Fixed-width integers are big-endian; counts and lengths are minimal
 * unsigned LEB128.
 */
public final class ByteWriter {
  private ByteBuffer buffer;

  public ByteWriter() {
    this(256);
  }

  public ByteWriter(int initialCapacity) {
    buffer = ByteBuffer.allocate(initialCapacity);
  }

  @CanIgnoreReturnValue
  public ByteWriter writeByte(int value) {
    reserve(1).put((byte) value);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes the ordinal as one byte, so the order of an encoded enum is part of the format. */
  @CanIgnoreReturnValue
  @SuppressWarnings("EnumOrdinal")
  public ByteWriter writeEnum(Enum<?> value) {
    return writeByte(value.ordinal());
  }

  @CanIgnoreReturnValue
  public ByteWriter writeInt(int value) {
    reserve(Integer.BYTES).putInt(value);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteWriter writeLong(long value) {
    reserve(Long.BYTES).putLong(value);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteWriter writeCount(int count) {
    checkArgument(count >= 0, "count must be >= 0, got %s", count);
    int remainder = count;
    for (; remainder >= 0x80; remainder >>>= 7) {
      writeByte(remainder | 0x80);
    }
    return writeByte(remainder);
  }

  /** Writes {@code bytes} without a length. */
  @CanIgnoreReturnValue
  public ByteWriter writeFixed(byte[] bytes) {
    reserve(bytes.length).put(bytes);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteWriter writeBytes(byte[] bytes) {
    return writeCount(bytes.length).writeFixed(bytes);
  }

  @CanIgnoreReturnValue
  public ByteWriter writeString(String value) {
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  @CanIgnoreReturnValue
  public ByteWriter write(Encodable value) {
    value.write(this);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteWriter writeList(Collection<? extends Encodable> values) {
    writeCount(values.size());
    values.forEach(value -> value.write(this));
    return this;
  }

  @CanIgnoreReturnValue
  public ByteWriter writeOptional(Optional<? extends Encodable> value) {
    writeBoolean(value.isPresent());
    value.ifPresent(this::write);
    return this;
  }

  public int size() {
    return buffer.position();
  }

  public byte[] toBytes() {
    return Arrays.copyOf(buffer.array(), size());
  }

  public Digest toDigest() {
    return Digest.hash(buffer.array(), 0, size());
  }

  private ByteBuffer reserve(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(buffer.capacity() * 2, size() + byteCount);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}

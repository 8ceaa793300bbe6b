package coop.cirrane.core.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import java.util.function.ObjIntConsumer;

/**
 * Builds a canonical encoding. Fixed-width integers are big-endian; counts and lengths are minimal
 * unsigned LEB128.
 */
public final class ByteWriter {
  /** Lets the few fields after a large array fit without another copy of it. */
  private static final int DEFAULT_CAPACITY = 256;

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(DEFAULT_CAPACITY);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  @CanIgnoreReturnValue
  public ByteWriter writeByte(int value) {
    int offset = reserve(1);
    buffer[offset] = (byte) value;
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
    int offset = reserve(Integer.BYTES);
    BigEndian.setInt(buffer, offset, value);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteWriter writeLong(long value) {
    int offset = reserve(Long.BYTES);
    BigEndian.setLong(buffer, offset, value);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteWriter writeDigest(Digest digest) {
    int offset = reserve(Digest.LENGTH);
    digest.copyTo(buffer, offset);
    return this;
  }

  /** Writes the hash of {@code bytes}. */
  @CanIgnoreReturnValue
  public ByteWriter writeHashOf(byte[] bytes) {
    int offset = reserve(Digest.LENGTH);
    Sha256.getInstance().hashInto(bytes, 0, bytes.length, buffer, offset);
    return this;
  }

  @CanIgnoreReturnValue
  public ByteWriter writeCount(int count) {
    if (count >>> 14 != 0 || size + 2 > buffer.length) {
      return writeLongCount(count);
    }
    int hasSecondByte = (0x7f - count) >>> 31;
    buffer[size] = (byte) (count | hasSecondByte << 7);
    buffer[size + 1] = (byte) (count >>> 7);
    size += 1 + hasSecondByte;
    return this;
  }

  /** Handles every count, including what the faster path for one or two bytes leaves to it. */
  private ByteWriter writeLongCount(int count) {
    checkArgument(count >= 0, "count must be >= 0, got %s", count);
    int remainder = count;
    for (; remainder >= 0x80; remainder >>>= 7) {
      writeByte(remainder | 0x80);
    }
    return writeByte(remainder);
  }

  /** Returns the number of bytes that {@link #writeCount} writes. */
  public static int getCountLength(int count) {
    return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(count | 1), 7);
  }

  /** Writes {@code bytes} without a length. */
  @CanIgnoreReturnValue
  public ByteWriter writeFixed(byte[] bytes) {
    return writeFixed(bytes, 0, bytes.length);
  }

  @CanIgnoreReturnValue
  public ByteWriter writeFixed(byte[] bytes, int startOffset, int length) {
    int offset = reserve(length);
    System.arraycopy(bytes, startOffset, buffer, offset, length);
    return this;
  }

  /** Writes the remaining bytes of {@code source} without a length, and does not consume them. */
  @CanIgnoreReturnValue
  public ByteWriter writeFixed(ByteBuffer source) {
    int offset = reserve(source.remaining());
    source.get(source.position(), buffer, offset, source.remaining());
    return this;
  }

  @CanIgnoreReturnValue
  public ByteWriter writeFixed(ByteWriter source) {
    return writeFixed(source.buffer, 0, source.size);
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

  /** Avoids repeated growth while up to {@code byteCount} further bytes are written. */
  public void ensureCapacity(int byteCount) {
    if (byteCount > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, size + byteCount + DEFAULT_CAPACITY);
    }
  }

  public int size() {
    return size;
  }

  /** A full buffer is returned without a copy, since any further write replaces it. */
  public byte[] toBytes() {
    return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
  }

  /** Returns a copy of the bytes, after which {@link #clear} is safe. */
  public byte[] copyBytes() {
    return Arrays.copyOf(buffer, size);
  }

  /** Starts again in the same buffer. Requires that {@link #toBytes} was never called. */
  @CanIgnoreReturnValue
  public ByteWriter clear() {
    size = 0;
    return this;
  }

  /** Writes the hash of the bytes to {@code output} at {@code outputOffset}. */
  public void hashInto(Sha256 sha256, byte[] output, int outputOffset) {
    sha256.hashInto(buffer, 0, size, output, outputOffset);
  }

  /** Passes the buffer and the number of its bytes to {@code consumer}, which must not keep it. */
  public void passTo(ObjIntConsumer<byte[]> consumer) {
    consumer.accept(buffer, size);
  }

  /** Returns a view of the bytes, which is valid until the next write. */
  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(buffer, 0, size);
  }

  public Digest toDigest() {
    return Digest.hash(buffer, 0, size);
  }

  /** Appends {@code byteCount} unset bytes, and returns their offset. May replace the buffer. */
  private int reserve(int byteCount) {
    int offset = size;
    size = Math.addExact(offset, byteCount);
    if (size > buffer.length) {
      growBuffer();
    }
    return offset;
  }

  private void growBuffer() {
    buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, size + DEFAULT_CAPACITY));
  }
}

package coop.cirrane.core.codec;

import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519PublicKey;
import coop.cirrane.crypto.Ed25519Signature;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** Reads what {@link ByteWriter} writes, and throws {@link DecodingException} for anything else. */
public final class ByteReader {
  private final byte[] buffer;
  private int offset;

  public ByteReader(byte[] bytes) {
    buffer = bytes;
  }

  /** Decodes all of {@code bytes}. A value that a constructor refuses is a decoding error. */
  public static <T> T decode(byte[] bytes, Function<ByteReader, T> readValue) {
    ByteReader reader = new ByteReader(bytes);
    T value;
    try {
      value = readValue.apply(reader);
    } catch (DecodingException e) {
      throw e;
    } catch (IllegalArgumentException e) {
      throw new DecodingException(String.valueOf(e.getMessage()), e);
    }
    if (reader.hasRemaining()) {
      throw new DecodingException(
          (bytes.length - reader.offset) + " bytes follow the encoded value");
    }
    return value;
  }

  public boolean hasRemaining() {
    return offset < buffer.length;
  }

  public int getRemainingCount() {
    return buffer.length - offset;
  }

  public int getOffset() {
    return offset;
  }

  /** Returns a copy of the bytes read since {@code startOffset}. */
  public byte[] copySince(int startOffset) {
    return Arrays.copyOfRange(buffer, startOffset, offset);
  }

  /** Returns whether the bytes read since {@code startOffset} equal {@code expected}. */
  public boolean matchesSince(int startOffset, byte[] expected) {
    return Arrays.equals(buffer, startOffset, offset, expected, 0, expected.length);
  }

  /** Returns a hash code of the bytes read since {@code startOffset}. */
  public int hashSince(int startOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, startOffset, offset - startOffset);
    return (int) checksum.getValue();
  }

  /** Returns a hash code of the next {@code maxByteCount} bytes at most, and consumes none. */
  public int hashNext(int maxByteCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer, offset, Math.min(maxByteCount, getRemainingCount()));
    return (int) checksum.getValue();
  }

  /** Consumes {@code expected} if the next bytes equal it, and returns whether they do. */
  public boolean skipIfEqual(byte[] expected) {
    int endOffset = offset + Math.min(expected.length, getRemainingCount());
    boolean isEqual = Arrays.equals(buffer, offset, endOffset, expected, 0, expected.length);
    if (isEqual) {
      offset = endOffset;
    }
    return isEqual;
  }

  public int readByte() {
    return Byte.toUnsignedInt(buffer[consumeBytes(1)]);
  }

  /** Returns the next byte without consuming it. */
  public int peekByte() {
    int value = readByte();
    offset--;
    return value;
  }

  public boolean readBoolean() {
    return readTag(2) == 1;
  }

  /** Reads one byte that must be less than {@code tagCount}. */
  public int readTag(int tagCount) {
    int tag = readByte();
    if (tag >= tagCount) {
      throw new DecodingException("tag must be < " + tagCount + ", got " + tag);
    }
    return tag;
  }

  public <E extends Enum<E>> E readEnum(E[] values) {
    return values[readTag(values.length)];
  }

  public int readInt() {
    return BigEndian.getInt(buffer, consumeBytes(Integer.BYTES));
  }

  public long readLong() {
    return BigEndian.getLong(buffer, consumeBytes(Long.BYTES));
  }

  public int readCount(int maxCount) {
    if (offset + 1 < buffer.length) {
      int first = buffer[offset];
      int second = buffer[offset + 1] & (first >> 31);
      int count = (first & 0x7f) | second << 7;
      // The first test fails if a second byte belongs to the count and is 0, or is not its last.
      if (((first & (second - 1)) | second) >= 0 && count <= maxCount) {
        offset += 1 + (first >>> 31);
        return count;
      }
    }
    return readLongCount(maxCount);
  }

  /** Handles every count, including what the faster path for one or two bytes leaves to it. */
  private int readLongCount(int maxCount) {
    long count = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      int group = readByte();
      count |= (long) (group & 0x7f) << shift;
      if (count > maxCount) {
        throw new DecodingException("count must be <= " + maxCount + ", got " + count);
      }
      if (group == 0 && shift > 0) {
        break;
      }
      if (group < 0x80) {
        return (int) count;
      }
    }
    throw new DecodingException("count before offset " + getOffset() + " is not minimal LEB128");
  }

  public byte[] readFixed(int length) {
    return copySince(consumeBytes(length));
  }

  public void skipFixed(int length) {
    consumeBytes(length);
  }

  public byte[] readBytes(int maxLength) {
    return readFixed(readCount(maxLength));
  }

  public String readString(int maxByteCount) {
    int length = skipString(maxByteCount);
    return new String(buffer, offset - length, length, StandardCharsets.UTF_8);
  }

  /** Validates a string without decoding it, and returns its length in bytes. */
  @CanIgnoreReturnValue
  public int skipString(int maxByteCount) {
    int length = readCount(maxByteCount);
    if (!Utf8.isWellFormed(buffer, consumeBytes(length), length)) {
      throw new DecodingException("string before offset " + offset + " is not valid UTF-8");
    }
    return length;
  }

  public Ed25519PublicKey readEd25519PublicKey() {
    return Ed25519PublicKey.fromBytes(readFixed(Ed25519PublicKey.LENGTH));
  }

  public Ed25519Signature readEd25519Signature() {
    return Ed25519Signature.fromBytes(readFixed(Ed25519Signature.LENGTH));
  }

  public BlsSignature readCompressedBlsSignature() {
    return BlsSignature.fromBytes(readFixed(BlsSignature.COMPRESSED_LENGTH));
  }

  public BlsSignature readUncompressedBlsSignature() {
    return BlsSignature.fromBytes(readFixed(BlsSignature.UNCOMPRESSED_LENGTH));
  }

  public <T> List<T> readList(int maxCount, Function<ByteReader, T> readElement) {
    int count = readCount(maxCount);
    ImmutableList.Builder<T> elements = ImmutableList.builder();
    for (int index = 0; index < count; index++) {
      elements.add(readElement.apply(this));
    }
    return elements.build();
  }

  public <T> Optional<T> readOptional(Function<ByteReader, T> readValue) {
    return readBoolean() ? Optional.of(readValue.apply(this)) : Optional.empty();
  }

  /** Consumes {@code byteCount} bytes, and returns their offset. */
  @CanIgnoreReturnValue
  private int consumeBytes(int byteCount) {
    if (byteCount < 0 || buffer.length - offset < byteCount) {
      throw createTruncationError(byteCount);
    }
    offset += byteCount;
    return offset - byteCount;
  }

  private DecodingException createTruncationError(int byteCount) {
    return new DecodingException(
        "expected "
            + byteCount
            + " bytes at offset "
            + offset
            + ", got "
            + (buffer.length - offset));
  }
}

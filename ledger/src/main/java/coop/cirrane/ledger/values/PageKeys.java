package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.values.ValueKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The ascending keys of a page, as their common prefix and their suffixes. Immutable, so versions
 * of a page share it.
 */
final class PageKeys {
  static final PageKeys EMPTY = create(List.of());

  private static final int HEAD_BYTES = Long.BYTES - 1;

  /** The prefix, then the suffixes. */
  private final byte[] bytes;

  /** The start of each suffix, and the end of the last. */
  private final char[] offsets;

  /** The start of each suffix as a number, so that a search rarely reads the suffixes. */
  private final long[] heads;

  private final int prefixLength;

  /** 1 if the first key is {@link Page#LEAST_KEY}, which lacks the prefix, and else 0. */
  private final int firstIndex;

  private PageKeys(byte[] bytes, char[] offsets, int firstIndex) {
    this(bytes, offsets, new long[offsets.length - 1], firstIndex);
    for (int index = 0; index < heads.length; index++) {
      heads[index] = computeHead(bytes, offsets[index], offsets[index + 1]);
    }
  }

  private PageKeys(byte[] bytes, char[] offsets, long[] heads, int firstIndex) {
    this.bytes = bytes;
    this.offsets = offsets;
    this.heads = heads;
    this.firstIndex = firstIndex;
    prefixLength = offsets[0];
  }

  static PageKeys create(List<byte[]> keys) {
    int firstIndex = !keys.isEmpty() && keys.getFirst().length == 0 ? 1 : 0;
    char[] offsets = new char[keys.size() + 1];
    ByteWriter bytes = new ByteWriter();
    if (firstIndex < keys.size()) {
      int mismatch = Arrays.mismatch(keys.get(firstIndex), keys.getLast());
      bytes.writeFixed(keys.getLast(), 0, mismatch < 0 ? keys.getLast().length : mismatch);
    }
    int prefixLength = bytes.size();
    Arrays.fill(offsets, (char) prefixLength);
    for (int index = firstIndex; index < keys.size(); index++) {
      bytes.writeFixed(keys.get(index), prefixLength, keys.get(index).length - prefixLength);
      offsets[index + 1] = (char) bytes.size();
    }
    return new PageKeys(bytes.toBytes(), offsets, firstIndex);
  }

  /** Returns the first 7 bytes, padded with zeros, and then the length, or 8 if it is more. */
  private static long computeHead(byte[] bytes, int offset, int endOffset) {
    int length = endOffset - offset;
    long head = Math.min(length, HEAD_BYTES + 1);
    for (int index = 0; index < Math.min(length, HEAD_BYTES); index++) {
      head |= (bytes[offset + index] & 0xffL) << (Byte.SIZE * (HEAD_BYTES - index));
    }
    return head;
  }

  static PageKeys read(ByteReader reader) {
    int firstIndex = reader.readTag(2);
    char[] offsets = new char[reader.readCount(Page.MAX_SLOT_COUNT) + 1];
    int offset = 0;
    for (int index = 0; index < offsets.length; index++) {
      offset += reader.readCount(ValueKey.MAX_BYTES);
      offsets[index] = (char) offset;
    }
    return new PageKeys(reader.readFixed(offset), offsets, firstIndex);
  }

  void write(ByteWriter writer) {
    writer.writeByte(firstIndex).writeCount(size()).writeCount(prefixLength);
    for (int index = 0; index < size(); index++) {
      writer.writeCount(offsets[index + 1] - offsets[index]);
    }
    writer.writeFixed(bytes);
  }

  int size() {
    return heads.length;
  }

  int getMemoryByteCount() {
    return bytes.length + (Character.BYTES + Long.BYTES) * size();
  }

  byte[] getKey(int index) {
    if (index < firstIndex) {
      return Page.LEAST_KEY;
    }
    int suffixLength = offsets[index + 1] - offsets[index];
    byte[] key = Arrays.copyOf(bytes, prefixLength + suffixLength);
    System.arraycopy(bytes, offsets[index], key, prefixLength, suffixLength);
    return key;
  }

  /** Returns the index of a nonempty key, or else the complement of its insertion index. */
  int search(byte[] key) {
    int prefixOrder = comparePrefix(key);
    if (prefixOrder != 0) {
      return prefixOrder < 0 ? ~size() : ~firstIndex;
    }
    long head = computeHead(key, prefixLength, key.length);
    int index = firstIndex;
    // Counting has no branch to mispredict, and loads all cache lines at once.
    for (int other = firstIndex; other < heads.length; other++) {
      index += Long.compareUnsigned(heads[other], head) >>> 31;
    }
    for (; index < heads.length && heads[index] == head; index++) {
      int order =
          (head & 0xff) <= HEAD_BYTES
              ? 0
              : Arrays.compareUnsigned(
                  bytes, offsets[index], offsets[index + 1], key, prefixLength, key.length);
      if (order >= 0) {
        return order == 0 ? index : ~index;
      }
    }
    return ~index;
  }

  private int comparePrefix(byte[] key) {
    return Arrays.compareUnsigned(
        bytes, 0, prefixLength, key, 0, Math.min(prefixLength, key.length));
  }

  /** Returns the index of the greatest key that is at most {@code key}, or -1. */
  int searchFloor(byte[] key) {
    int index = search(key);
    return index >= 0 ? index : ~index - 1;
  }

  PageKeys insertKey(int index, byte[] key) {
    if (size() == firstIndex || comparePrefix(key) != 0) {
      List<byte[]> keys = listKeys(0, size());
      keys.add(index, key);
      return create(keys);
    }
    int offset = offsets[index];
    int length = key.length - prefixLength;
    byte[] newBytes = Arrays.copyOf(bytes, bytes.length + length);
    System.arraycopy(key, prefixLength, newBytes, offset, length);
    System.arraycopy(bytes, offset, newBytes, offset + length, bytes.length - offset);
    char[] newOffsets = Arrays.copyOf(offsets, offsets.length + 1);
    for (int later = index; later < offsets.length; later++) {
      newOffsets[later + 1] = (char) (offsets[later] + length);
    }
    long[] newHeads = Arrays.copyOf(heads, heads.length + 1);
    System.arraycopy(heads, index, newHeads, index + 1, heads.length - index);
    newHeads[index] = computeHead(key, prefixLength, key.length);
    return new PageKeys(newBytes, newOffsets, newHeads, firstIndex);
  }

  List<byte[]> listKeys(int fromIndex, int toIndex) {
    List<byte[]> keys = new ArrayList<>(toIndex - fromIndex + 1);
    for (int index = fromIndex; index < toIndex; index++) {
      keys.add(getKey(index));
    }
    return keys;
  }
}

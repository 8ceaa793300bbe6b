package coop.cirrane.ledger.values;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.values.ValueKey;
import java.util.Arrays;

/** The ascending keys of a page, in one array. Immutable, so versions of a page share it. */
final class PageKeys {
  static final PageKeys EMPTY = new PageKeys(new byte[0], new char[1]);

  private final byte[] bytes;

  /** The start of each key, and the end of the last. */
  private final char[] offsets;

  private PageKeys(byte[] bytes, char[] offsets) {
    this.bytes = bytes;
    this.offsets = offsets;
  }

  static PageKeys read(ByteReader reader) {
    char[] offsets = new char[reader.readCount(Page.MAX_SLOT_COUNT) + 1];
    for (int index = 1; index < offsets.length; index++) {
      offsets[index] = (char) (offsets[index - 1] + reader.readCount(ValueKey.MAX_BYTES));
    }
    return new PageKeys(reader.readFixed(offsets[offsets.length - 1]), offsets);
  }

  void write(ByteWriter writer) {
    writer.writeCount(size());
    for (int index = 0; index < size(); index++) {
      writer.writeCount(offsets[index + 1] - offsets[index]);
    }
    writer.writeFixed(bytes);
  }

  int size() {
    return offsets.length - 1;
  }

  int getByteCount() {
    return bytes.length;
  }

  byte[] getKey(int index) {
    return Arrays.copyOfRange(bytes, offsets[index], offsets[index + 1]);
  }

  /** Returns the index of {@code key}, or else the complement of its insertion index. */
  int search(byte[] key) {
    int low = 0;
    int high = size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order =
          Arrays.compareUnsigned(bytes, offsets[middle], offsets[middle + 1], key, 0, key.length);
      if (order == 0) {
        return middle;
      }
      if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }

  /** Returns the index of the greatest key that is at most {@code key}, or -1. */
  int searchFloor(byte[] key) {
    int index = search(key);
    return index >= 0 ? index : ~index - 1;
  }

  PageKeys insertKey(int index, byte[] key) {
    int offset = offsets[index];
    byte[] newBytes = Arrays.copyOf(bytes, bytes.length + key.length);
    System.arraycopy(key, 0, newBytes, offset, key.length);
    System.arraycopy(bytes, offset, newBytes, offset + key.length, bytes.length - offset);
    char[] newOffsets = Arrays.copyOf(offsets, offsets.length + 1);
    for (int later = index; later < offsets.length; later++) {
      newOffsets[later + 1] = (char) (offsets[later] + key.length);
    }
    return new PageKeys(newBytes, newOffsets);
  }

  PageKeys copyRange(int fromIndex, int toIndex) {
    char[] newOffsets = new char[toIndex - fromIndex + 1];
    for (int index = 0; index < newOffsets.length; index++) {
      newOffsets[index] = (char) (offsets[fromIndex + index] - offsets[fromIndex]);
    }
    return new PageKeys(
        Arrays.copyOfRange(bytes, offsets[fromIndex], offsets[toIndex]), newOffsets);
  }
}

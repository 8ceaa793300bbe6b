package coop.cirrane.ledger.state;

import java.util.Arrays;

/**
 * Consecutive rows of a {@link SummaryIndex} in one array: each key, then its {@link RowSummary}.
 */
final class SummaryPage {
  /** Either half of a split has space for a row with the longest key. */
  static final int BYTE_COUNT = 4_096;

  private final byte[] bytes = new byte[BYTE_COUNT];

  /** Where each row starts, and then where the last one ends. */
  private final char[] offsets = new char[BYTE_COUNT / RowSummary.BYTE_COUNT + 1];

  private int size;

  int size() {
    return size;
  }

  /** Returns what {@link Arrays#binarySearch} would. */
  int search(byte[] key) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order =
          Arrays.compareUnsigned(bytes, offsets[middle], getKeyEnd(middle), key, 0, key.length);
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle;
    }
    return -low - 1;
  }

  private int getKeyEnd(int index) {
    return offsets[index + 1] - RowSummary.BYTE_COUNT;
  }

  byte[] getKey(int index) {
    return Arrays.copyOfRange(bytes, offsets[index], getKeyEnd(index));
  }

  byte[] getSummary(int index) {
    return Arrays.copyOfRange(bytes, getKeyEnd(index), offsets[index + 1]);
  }

  /** Inserts or replaces a row. Returns false if it does not fit. */
  boolean put(byte[] key, byte[] summary) {
    int index = search(key);
    if (index < 0) {
      int rowByteCount = key.length + RowSummary.BYTE_COUNT;
      if (offsets[size] + rowByteCount > BYTE_COUNT) {
        return false;
      }
      index = -index - 1;
      moveRows(index, 1, rowByteCount);
      System.arraycopy(key, 0, bytes, offsets[index], key.length);
    }
    System.arraycopy(summary, 0, bytes, getKeyEnd(index), RowSummary.BYTE_COUNT);
    return true;
  }

  void remove(byte[] key) {
    int index = search(key);
    if (index >= 0) {
      moveRows(index + 1, -1, offsets[index] - offsets[index + 1]);
    }
  }

  /** Shifts the rows from {@code firstIndex} on. */
  private void moveRows(int firstIndex, int indexShift, int byteShift) {
    int offset = offsets[firstIndex];
    System.arraycopy(bytes, offset, bytes, offset + byteShift, offsets[size] - offset);
    System.arraycopy(offsets, firstIndex, offsets, firstIndex + indexShift, size + 1 - firstIndex);
    size += indexShift;
    for (int index = firstIndex + indexShift; index <= size; index++) {
      offsets[index] = (char) (offsets[index] + byteShift);
    }
  }

  /** Moves the upper half of the bytes of a full page to an empty one. */
  void splitInto(SummaryPage upper) {
    int keptCount = 1;
    while (offsets[keptCount] < BYTE_COUNT / 2) {
      keptCount++;
    }
    int offset = offsets[keptCount];
    System.arraycopy(bytes, offset, upper.bytes, 0, offsets[size] - offset);
    upper.size = size - keptCount;
    for (int index = 0; index <= upper.size; index++) {
      upper.offsets[index] = (char) (offsets[keptCount + index] - offset);
    }
    size = keptCount;
  }
}

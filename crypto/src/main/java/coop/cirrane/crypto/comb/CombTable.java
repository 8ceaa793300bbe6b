package coop.cirrane.crypto.comb;

import java.util.ArrayList;
import java.util.List;

/**
 * The multiples of one point P for a signed comb. An odd scalar is the sum of 256 digits, each 1 or
 * -1, times the powers of two. A column is the 16 digits that are 16 apart, the teeth of the comb.
 * They are split into blocks, and a block's entries are the sums of its teeth for every choice of
 * signs in which the highest is positive. Immutable.
 */
public final class CombTable {
  static final int COLUMN_COUNT = 16;
  private static final int TOOTH_COUNT = 256 / COLUMN_COUNT;

  /** Bounds the memory that building a large table takes. */
  private static final int MAX_UNSTORED_COUNT = 128;

  private final int blockToothCount;

  /** Never modified after the constructor. */
  final long[] entries;

  /** Consumes {@code point}. {@code blockToothCount} divides 16. */
  CombTable(Point point, int blockToothCount) {
    this.blockToothCount = blockToothCount;
    Point.Scratch scratch = new Point.Scratch();
    List<Point> teethAndDoubles = new ArrayList<>();
    for (int bit = 0; bit <= (TOOTH_COUNT - 1) * COLUMN_COUNT + 1; bit++) {
      if (bit % COLUMN_COUNT < 2) {
        teethAndDoubles.add(point.copy());
      }
      point.addSelf(scratch);
    }
    long[] toothTable = new long[teethAndDoubles.size() * Addend.LENGTH];
    Point.storeAll(teethAndDoubles, toothTable, 0);
    int entryCount = 1 << (blockToothCount - 1);
    entries = new long[TOOTH_COUNT / blockToothCount * entryCount * Addend.LENGTH];
    for (int block = 0; block < TOOTH_COUNT / blockToothCount; block++) {
      storeBlock(toothTable, block, entryCount);
    }
  }

  /** Entry i has the signs of the Gray code of i, so that each differs from the previous in one. */
  private void storeBlock(long[] toothTable, int block, int entryCount) {
    Point.Scratch scratch = new Point.Scratch();
    Addend addend = new Addend();
    int firstTooth = block * blockToothCount;
    Point sum = new Point();
    for (int tooth = 0; tooth < blockToothCount; tooth++) {
      addend.loadLane(
          0, toothTable, 4 * (firstTooth + tooth) + (tooth == blockToothCount - 1 ? 0 : 1));
      sum.add(addend, scratch);
    }
    List<Point> unstored = new ArrayList<>();
    for (int count = 1; count <= entryCount; count++) {
      unstored.add(sum.copy());
      if (unstored.size() == MAX_UNSTORED_COUNT || count == entryCount) {
        Point.storeAll(unstored, entries, block * entryCount + count - unstored.size());
        unstored.clear();
      }
      int tooth = Integer.numberOfTrailingZeros(count);
      int signs = count ^ count >> 1;
      addend.loadLane(0, toothTable, 4 * (firstTooth + tooth) + 3 - (signs >> tooth & 1));
      sum.add(addend, scratch);
    }
  }

  /** Requires the encoding of a point of prime order. The table takes 30 KB. */
  public static CombTable forKey(byte[] publicKey) {
    return new CombTable(Point.decode(Scalar.toInteger(publicKey)), 8);
  }

  /** Reads each cache line of the entries that a scalar selected. The result has no meaning. */
  long prefetchEntries(int[] selections, int fromIndex, int toIndex) {
    long sum = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      int offset = (selections[index] >> 1) * Addend.LENGTH;
      sum +=
          entries[offset]
              + entries[offset + Addend.LENGTH / 2]
              + entries[offset + Addend.LENGTH - 1];
    }
    return sum;
  }

  /**
   * Writes the entries that {@code scalar} selects to {@code selections}, in the form that {@link
   * Addend#loadLane} takes: from {@code firstIndex} on, the columns of each block in turn.
   */
  void selectEntries(Scalar scalar, int[] selections, int firstIndex) {
    int entryCount = 1 << (blockToothCount - 1);
    int blockCount = TOOTH_COUNT / blockToothCount;
    for (int column = 0; column < COLUMN_COUNT; column++) {
      int teeth = scalar.getTeeth(column);
      for (int block = 0; block < blockCount; block++, teeth >>= blockToothCount) {
        int negation = (teeth >> (blockToothCount - 1) & 1) - 1;
        int entryIndex = block * entryCount + decodeGrayCode((teeth ^ negation) & (entryCount - 1));
        selections[firstIndex + block * COLUMN_COUNT + column] = 2 * entryIndex - negation;
      }
    }
  }

  private static int decodeGrayCode(int code) {
    int number = code ^ code >> 1;
    number ^= number >> 2;
    number ^= number >> 4;
    return number ^ number >> 8;
  }
}

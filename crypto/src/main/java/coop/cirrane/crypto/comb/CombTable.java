package coop.cirrane.crypto.comb;

import java.math.BigInteger;
import java.nio.ByteBuffer;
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

  /** Selects the bits of column 0 from a word. */
  private static final long COLUMN_MASK = 0x0001_0001_0001_0001L;

  /** Bounds the memory that building a large table takes. */
  private static final int MAX_UNSTORED_COUNT = 128;

  private final int blockToothCount;
  private final int[] entries;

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
    int[] toothTable = new int[teethAndDoubles.size() * Addend.LENGTH];
    Point.storeAll(teethAndDoubles, toothTable, 0);
    int entryCount = 1 << (blockToothCount - 1);
    entries = new int[TOOTH_COUNT / blockToothCount * entryCount * Addend.LENGTH];
    for (int block = 0; block < TOOTH_COUNT / blockToothCount; block++) {
      storeBlock(toothTable, block, entryCount);
    }
  }

  /** Entry i has the signs of the Gray code of i, so that each differs from the previous in one. */
  private void storeBlock(int[] toothTable, int block, int entryCount) {
    Point.Scratch scratch = new Point.Scratch();
    Addend addend = new Addend();
    int firstTooth = block * blockToothCount;
    Point sum = new Point();
    for (int tooth = 0; tooth < blockToothCount; tooth++) {
      addend.loadLane(
          0, toothTable, 2 * (firstTooth + tooth), tooth == blockToothCount - 1 ? 1 : -1);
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
      addend.loadLane(0, toothTable, 2 * (firstTooth + tooth) + 1, 2 * (signs >> tooth & 1) - 1);
      sum.add(addend, scratch);
    }
  }

  /** Requires the encoding of a point of prime order. The table takes 30 KB. */
  public static CombTable forKey(byte[] publicKey) {
    return new CombTable(Point.decode(CombVerifier.readInteger(publicKey, 0, publicKey.length)), 8);
  }

  /** Sets one lane of {@code addend} to an entry that {@link #selectEntries} selected. */
  void loadLane(Addend addend, int lane, int selection) {
    addend.loadLane(lane, entries, selection >> 1, 1 - 2 * (selection & 1));
  }

  /** Reads each cache line of a selected entry. The result has no meaning. */
  int prefetchEntry(int selection) {
    int offset = (selection >> 1) * Addend.LENGTH;
    return entries[offset]
        + entries[offset + Addend.LENGTH / 2]
        + entries[offset + Addend.LENGTH - 1];
  }

  /**
   * Writes the entries that an odd scalar below 2^256 selects to {@code selections}, each as twice
   * its index, plus 1 if it is negated. A column's start at {@code firstIndex + column * stride}.
   */
  void selectEntries(BigInteger scalar, int[] selections, int firstIndex, int stride) {
    // Bit i of this number is set if digit i is 1.
    ByteBuffer bits = ByteBuffer.wrap(scalar.shiftRight(1).setBit(255).toByteArray());
    long word3 = bits.getLong(1);
    long word2 = bits.getLong(9);
    long word1 = bits.getLong(17);
    long word0 = bits.getLong(25);
    int entryCount = 1 << (blockToothCount - 1);
    int blockCount = TOOTH_COUNT / blockToothCount;
    for (int column = 0; column < COLUMN_COUNT; column++) {
      int teeth =
          getTeeth(word0, column)
              | getTeeth(word1, column) << 4
              | getTeeth(word2, column) << 8
              | getTeeth(word3, column) << 12;
      for (int block = 0; block < blockCount; block++, teeth >>= blockToothCount) {
        int negation = (teeth >> (blockToothCount - 1) & 1) - 1;
        int entryIndex = block * entryCount + decodeGrayCode((teeth ^ negation) & (entryCount - 1));
        selections[firstIndex + column * stride + block] = 2 * entryIndex - negation;
      }
    }
  }

  private static int getTeeth(long word, int column) {
    long bits = word >>> column & COLUMN_MASK;
    bits |= bits >>> 15;
    return (int) (bits | bits >>> 30) & 15;
  }

  private static int decodeGrayCode(int code) {
    int number = code ^ code >> 1;
    number ^= number >> 2;
    number ^= number >> 4;
    return number ^ number >> 8;
  }
}

package coop.cirrane.crypto.comb;

import static coop.cirrane.crypto.comb.Point.ADDEND_LENGTH;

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

  private final int blockToothCount;
  private final long[] entries;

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
    long[] addends = Point.toAddends(teethAndDoubles);
    List<Point> sums = new ArrayList<>();
    for (int firstTooth = 0; firstTooth < TOOTH_COUNT; firstTooth += blockToothCount) {
      int firstIndex = sums.size();
      Point first = new Point();
      for (int tooth = 0; tooth < blockToothCount; tooth++) {
        first.add(
            addends,
            2 * (firstTooth + tooth) * ADDEND_LENGTH,
            tooth == blockToothCount - 1 ? 1 : -1,
            scratch);
      }
      sums.add(first);
      for (int signs = 1; signs < 1 << (blockToothCount - 1); signs++) {
        Point sum = sums.get(firstIndex + (signs & (signs - 1))).copy();
        int tooth = firstTooth + Integer.numberOfTrailingZeros(signs);
        sum.add(addends, (2 * tooth + 1) * ADDEND_LENGTH, 1, scratch);
        sums.add(sum);
      }
    }
    entries = Point.toAddends(sums);
  }

  /** Requires the encoding of a point of prime order. The table takes 30 KB. */
  public static CombTable forKey(byte[] publicKey) {
    return new CombTable(Point.decode(CombVerifier.readInteger(publicKey, 0, publicKey.length)), 8);
  }

  /**
   * Copies the entries that an odd scalar below 2^256 selects to {@code addends}, and their signs
   * to {@code signs}. A column's entries start at index {@code firstIndex + column * stride}.
   * Copying them before any is used lets their cache misses overlap.
   */
  void selectEntries(BigInteger scalar, long[] addends, int[] signs, int firstIndex, int stride) {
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
        int entry = block * entryCount + ((teeth ^ negation) & (entryCount - 1));
        int index = firstIndex + column * stride + block;
        System.arraycopy(
            entries, entry * ADDEND_LENGTH, addends, index * ADDEND_LENGTH, ADDEND_LENGTH);
        signs[index] = negation | 1;
      }
    }
  }

  private static int getTeeth(long word, int column) {
    long bits = word >>> column & COLUMN_MASK;
    bits |= bits >>> 15;
    return (int) (bits | bits >>> 30) & 15;
  }
}

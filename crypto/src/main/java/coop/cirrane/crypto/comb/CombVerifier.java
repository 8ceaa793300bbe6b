package coop.cirrane.crypto.comb;

import static coop.cirrane.crypto.comb.CombTable.COLUMN_COUNT;
import static coop.cirrane.crypto.comb.FieldElement.LANE_COUNT;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Bytes;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Judges each of a list of signatures by its own equation, as docs/cryptography.md states it. The
 * signatures run in the lanes of a vector, and share only the inversion that encodes their points.
 * Not thread-safe.
 */
public final class CombVerifier {
  private static final int LENGTH = 32;
  private static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  /** One block of 16 teeth takes 4 MB, and halves the base point's additions. Its y is 4/5. */
  private static final Supplier<CombTable> BASE_TABLE =
      Suppliers.memoize(
          () ->
              new CombTable(
                  Point.decode(
                      BigInteger.valueOf(5)
                          .modInverse(FieldElement.PRIME)
                          .shiftLeft(2)
                          .mod(FieldElement.PRIME)),
                  16));

  /** One entry of the base point's table and two of the key's. */
  private static final int ADDENDS_PER_COLUMN = 3;

  private static final int ADDEND_COUNT = COLUMN_COUNT * ADDENDS_PER_COLUMN;

  private final int[][] selectionsByLane = new int[LANE_COUNT][ADDEND_COUNT];
  private final Addend addend = new Addend();
  private final Point.Scratch scratch = new Point.Scratch();
  private final MessageDigest sha512 = createSha512();

  /** Keeps the compiler from removing the reads that prefetch entries. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchedSum;

  /** One signature. {@code table} is that of {@code publicKey}. */
  public record Check(CombTable table, byte[] publicKey, byte[] message, byte[] signature) {}

  /** Returns the indexes of the invalid signatures. */
  public BitSet findInvalidIndexes(List<Check> checks) {
    BitSet invalidIndexes = new BitSet();
    List<Point> points = new ArrayList<>();
    for (int index = 0; index < checks.size(); index++) {
      invalidIndexes.set(index, !selectAddends(index % LANE_COUNT, checks.get(index)));
      if (index % LANE_COUNT == LANE_COUNT - 1 || index == checks.size() - 1) {
        points.add(sumColumns(checks.subList(index - index % LANE_COUNT, index + 1)));
      }
    }
    List<byte[]> encodings = Point.encodeAll(points);
    for (int index = 0; index < checks.size(); index++) {
      if (!Arrays.equals(encodings.get(index), 0, LENGTH, checks.get(index).signature, 0, LENGTH)) {
        invalidIndexes.set(index);
      }
    }
    return invalidIndexes;
  }

  /**
   * Does the arithmetic of one signature per lane without any table, and returns the lane count.
   */
  public int runTrial() {
    sumColumns(List.of());
    return LANE_COUNT;
  }

  /** Selects the addends of [S]B - [k]A, and returns whether S is below the group order. */
  private boolean selectAddends(int lane, Check check) {
    BigInteger response = readInteger(check.signature, LENGTH, 2 * LENGTH);
    sha512.update(check.signature, 0, LENGTH);
    sha512.update(check.publicKey);
    BigInteger challenge =
        readInteger(sha512.digest(check.message), 0, 2 * LENGTH).mod(GROUP_ORDER);
    BASE_TABLE
        .get()
        .selectEntries(
            makeOdd(response.min(GROUP_ORDER)), selectionsByLane[lane], 0, ADDENDS_PER_COLUMN);
    check.table.selectEntries(
        makeOdd(GROUP_ORDER.subtract(challenge)), selectionsByLane[lane], 1, ADDENDS_PER_COLUMN);
    // Consecutive reads wait for the memory together. Between additions they would wait in turn.
    for (int index = 0; index < ADDEND_COUNT; index++) {
      prefetchedSum += getTable(check, index).prefetchEntry(selectionsByLane[lane][index]);
    }
    return response.compareTo(GROUP_ORDER) < 0;
  }

  /** No operation mixes lanes, so what an unused lane holds does not matter. */
  private Point sumColumns(List<Check> checksByLane) {
    Point sum = new Point();
    for (int index = ADDEND_COUNT - 1; index >= 0; index--) {
      for (int lane = 0; lane < checksByLane.size(); lane++) {
        getTable(checksByLane.get(lane), index)
            .loadLane(addend, lane, selectionsByLane[lane][index]);
      }
      sum.add(addend, scratch);
      if (index > 0 && index % ADDENDS_PER_COLUMN == 0) {
        sum.addSelf(scratch);
      }
    }
    return sum;
  }

  private static CombTable getTable(Check check, int addendIndex) {
    return addendIndex % ADDENDS_PER_COLUMN == 0 ? BASE_TABLE.get() : check.table;
  }

  /** Both points have the group's order, which is odd, so adding it changes no multiple. */
  private static BigInteger makeOdd(BigInteger scalar) {
    return scalar.testBit(0) ? scalar : scalar.add(GROUP_ORDER);
  }

  static BigInteger readInteger(byte[] littleEndian, int fromIndex, int toIndex) {
    byte[] bytes = Arrays.copyOfRange(littleEndian, fromIndex, toIndex);
    Bytes.reverse(bytes);
    return new BigInteger(1, bytes);
  }

  private static MessageDigest createSha512() {
    try {
      return MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-512", e);
    }
  }
}

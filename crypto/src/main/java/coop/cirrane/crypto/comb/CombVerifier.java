package coop.cirrane.crypto.comb;

import static coop.cirrane.crypto.comb.CombTable.COLUMN_COUNT;
import static coop.cirrane.crypto.comb.FieldElement.LANE_COUNT;

import com.google.common.base.Suppliers;
import java.math.BigInteger;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Judges each of a list of signatures by its own equation, as docs/reference/cryptography.md states
 * it. The signatures run in the lanes of a vector, and share only the inversion that encodes their
 * points. Not thread-safe.
 */
public final class CombVerifier {
  private static final int LENGTH = 32;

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

  /** Per column, one entry of the base point's table and two of the key's. */
  private static final int ADDEND_COUNT = 3 * COLUMN_COUNT;

  private final int[][] selectionsByLane = new int[LANE_COUNT][ADDEND_COUNT];
  private final long[][] keyEntriesByLane = new long[LANE_COUNT][];
  private final Addend addend = new Addend();
  private final Point.Scratch scratch = new Point.Scratch();
  private final Scalar scalar = new Scalar();
  private final MessageDigest sha512 = createSha512();
  private final byte[] hash = new byte[2 * LENGTH];

  /** Keeps the compiler from removing the reads that prefetch entries. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedSum;

  /** One signature. {@code table} is that of {@code publicKey}. */
  public record Check(CombTable table, byte[] publicKey, byte[] message, byte[] signature) {}

  /** Returns the indexes of the invalid signatures. */
  public BitSet findInvalidIndexes(List<Check> checks) {
    CombTable baseTable = BASE_TABLE.get();
    BitSet invalidIndexes = new BitSet();
    List<Point> points = new ArrayList<>();
    for (int firstIndex = 0; firstIndex < checks.size(); firstIndex += LANE_COUNT) {
      int laneCount = Math.min(LANE_COUNT, checks.size() - firstIndex);
      for (int lane = 0; lane < laneCount; lane++) {
        if (!selectAddends(baseTable, lane, checks.get(firstIndex + lane))) {
          invalidIndexes.set(firstIndex + lane);
        }
      }
      // Consecutive reads wait for the memory together. Between additions they would wait in turn.
      for (int lane = 0; lane < laneCount; lane++) {
        int[] selections = selectionsByLane[lane];
        prefetchedSum +=
            baseTable.prefetchEntries(selections, 0, COLUMN_COUNT)
                + checks
                    .get(firstIndex + lane)
                    .table
                    .prefetchEntries(selections, COLUMN_COUNT, ADDEND_COUNT);
      }
      points.add(sumColumns(baseTable.entries, laneCount));
    }
    Point.normalizeAll(points);
    long[] words = new long[LENGTH / Long.BYTES];
    for (int index = 0; index < checks.size(); index++) {
      points.get(index / LANE_COUNT).encodeLane(index % LANE_COUNT, words);
      if (!startsWith(checks.get(index).signature, words)) {
        invalidIndexes.set(index);
      }
    }
    return invalidIndexes;
  }

  private static boolean startsWith(byte[] bytes, long[] words) {
    long difference = 0;
    for (int index = 0; index < words.length; index++) {
      difference |= words[index] ^ Scalar.readWord(bytes, Long.BYTES * index);
    }
    return difference == 0;
  }

  /**
   * Does the arithmetic of one signature per lane without any table, and returns the lane count.
   */
  public int runTrial() {
    sumColumns(new long[0], 0);
    return LANE_COUNT;
  }

  /** Selects the addends of [S]B - [k]A, and returns whether S is below the group order. */
  private boolean selectAddends(CombTable baseTable, int lane, Check check) {
    sha512.update(check.signature, 0, LENGTH);
    sha512.update(check.publicKey);
    sha512.update(check.message);
    try {
      sha512.digest(hash, 0, hash.length);
    } catch (DigestException e) {
      throw new AssertionError("hash has the length of a SHA-512 hash", e);
    }
    scalar.setNegatedHash(hash);
    check.table.selectEntries(scalar, selectionsByLane[lane], COLUMN_COUNT);
    keyEntriesByLane[lane] = check.table.entries;
    boolean isCanonical = scalar.setResponse(check.signature, LENGTH);
    baseTable.selectEntries(scalar, selectionsByLane[lane], 0);
    return isCanonical;
  }

  /** No operation mixes lanes, so what an unused lane holds does not matter. */
  private Point sumColumns(long[] baseEntries, int laneCount) {
    Point sum = new Point();
    for (int column = COLUMN_COUNT - 1; column >= 0; column--) {
      for (int index = column + COLUMN_COUNT; index < ADDEND_COUNT; index += COLUMN_COUNT) {
        for (int lane = 0; lane < laneCount; lane++) {
          addend.loadLane(lane, keyEntriesByLane[lane], selectionsByLane[lane][index]);
        }
        sum.add(addend, scratch);
      }
      for (int lane = 0; lane < laneCount; lane++) {
        addend.loadLane(lane, baseEntries, selectionsByLane[lane][column]);
      }
      sum.addWithoutT(addend, scratch);
      if (column > 0) {
        sum.addSelf(scratch);
      }
    }
    return sum;
  }

  private static MessageDigest createSha512() {
    try {
      return MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-512", e);
    }
  }
}

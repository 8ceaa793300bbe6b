package coop.cirrane.crypto.comb;

import static coop.cirrane.crypto.comb.CombTable.COLUMN_COUNT;
import static coop.cirrane.crypto.comb.Point.ADDEND_LENGTH;

import com.google.common.primitives.Bytes;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Judges each of a list of signatures by its own equation, as docs/cryptography.md states it. The
 * signatures share only the inversion that encodes their points. Not thread-safe.
 */
public final class CombVerifier {
  private static final int LENGTH = 32;
  private static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  /** One block of 16 teeth takes 4 MB, and halves the base point's additions. Its y is 4/5. */
  private static final CombTable BASE_TABLE =
      new CombTable(
          Point.decode(
              BigInteger.valueOf(5)
                  .modInverse(FieldElement.PRIME)
                  .shiftLeft(2)
                  .mod(FieldElement.PRIME)),
          16);

  /** One entry of the base point's table and two of the key's. */
  private static final int ADDENDS_PER_COLUMN = 3;

  private final long[] addends = new long[COLUMN_COUNT * ADDENDS_PER_COLUMN * ADDEND_LENGTH];
  private final int[] signs = new int[COLUMN_COUNT * ADDENDS_PER_COLUMN];
  private final Point.Scratch scratch = new Point.Scratch();
  private final MessageDigest sha512 = createSha512();
  private final List<Point> points = new ArrayList<>();
  private final List<byte[]> signatures = new ArrayList<>();
  private final BitSet invalidIndexes = new BitSet();

  /** Adds a signature. {@code table} must be that of {@code publicKey}. */
  public void addSignature(CombTable table, byte[] publicKey, byte[] message, byte[] signature) {
    BigInteger response = readInteger(signature, LENGTH, 2 * LENGTH);
    if (response.compareTo(GROUP_ORDER) >= 0) {
      invalidIndexes.set(points.size());
      response = BigInteger.ZERO;
    }
    sha512.update(signature, 0, LENGTH);
    sha512.update(publicKey);
    BigInteger challenge = readInteger(sha512.digest(message), 0, 2 * LENGTH).mod(GROUP_ORDER);
    BASE_TABLE.selectEntries(makeOdd(response), addends, signs, 0, ADDENDS_PER_COLUMN);
    table.selectEntries(
        makeOdd(GROUP_ORDER.subtract(challenge)), addends, signs, 1, ADDENDS_PER_COLUMN);
    points.add(sumColumns());
    signatures.add(signature);
  }

  private Point sumColumns() {
    Point sum = new Point();
    for (int index = signs.length - 1; index >= 0; index--) {
      sum.add(addends, index * ADDEND_LENGTH, signs[index], scratch);
      if (index > 0 && index % ADDENDS_PER_COLUMN == 0) {
        sum.addSelf(scratch);
      }
    }
    return sum;
  }

  /** Returns the indexes of the invalid signatures in the order of their addition. Call it once. */
  public BitSet findInvalidIndexes() {
    List<byte[]> encodings = points.isEmpty() ? List.of() : Point.encodeAll(points);
    for (int index = 0; index < encodings.size(); index++) {
      if (!Arrays.equals(encodings.get(index), 0, LENGTH, signatures.get(index), 0, LENGTH)) {
        invalidIndexes.set(index);
      }
    }
    return invalidIndexes;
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

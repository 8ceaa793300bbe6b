package coop.cirrane.crypto.comb;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.crypto.comb.FieldElement.LIMB_COUNT;
import static coop.cirrane.crypto.comb.FieldElement.PRIME;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * A mutable point of edwards25519 in extended coordinates, with the complete formulas of RFC 8032,
 * section 5.1.4. A new point is the identity.
 */
final class Point {
  /** An addend is the affine y + x, y - x and 2dxy of a point. */
  static final int ADDEND_LENGTH = 3 * LIMB_COUNT;

  private static final BigInteger CURVE_CONSTANT =
      BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(PRIME)).mod(PRIME);
  private static final BigInteger ROOT_OF_MINUS_ONE =
      BigInteger.TWO.modPow(PRIME.shiftRight(2), PRIME);
  private static final FieldElement TWICE_CURVE_CONSTANT =
      FieldElement.fromInteger(CURVE_CONSTANT.shiftLeft(1));
  private static final FieldElement ONE = FieldElement.fromInteger(BigInteger.ONE);

  private final FieldElement x = new FieldElement();
  private final FieldElement y = new FieldElement().set(ONE);
  private final FieldElement z = new FieldElement().set(ONE);
  private final FieldElement t = new FieldElement();

  /** The intermediate values of the formulas, which consecutive operations reuse. */
  static final class Scratch {
    private final FieldElement e = new FieldElement();
    private final FieldElement f = new FieldElement();
    private final FieldElement g = new FieldElement();
    private final FieldElement h = new FieldElement();
  }

  /** Requires the canonical encoding of a curve point, as an integer. */
  static Point decode(BigInteger encoding) {
    BigInteger y = encoding.clearBit(255);
    BigInteger square =
        y.pow(2)
            .subtract(BigInteger.ONE)
            .multiply(CURVE_CONSTANT.multiply(y.pow(2)).add(BigInteger.ONE).modInverse(PRIME))
            .mod(PRIME);
    BigInteger x = square.modPow(PRIME.add(BigInteger.valueOf(3)).shiftRight(3), PRIME);
    if (!x.pow(2).mod(PRIME).equals(square)) {
      x = x.multiply(ROOT_OF_MINUS_ONE).mod(PRIME);
    }
    checkArgument(x.pow(2).mod(PRIME).equals(square), "encoding is not a curve point");
    Point point = new Point();
    point.x.set(FieldElement.fromInteger(x.testBit(0) == encoding.testBit(255) ? x : x.negate()));
    point.y.set(FieldElement.fromInteger(y));
    point.t.setProduct(point.x, point.y);
    return point;
  }

  Point copy() {
    Point copy = new Point();
    copy.x.set(x);
    copy.y.set(y);
    copy.z.set(z);
    copy.t.set(t);
    return copy;
  }

  /** Adds the addend at {@code offset} times {@code sign}, which is 1 or -1. */
  void add(long[] addends, int offset, int sign, Scratch scratch) {
    // A negated point has y + x and y - x exchanged.
    int sumOffset = (1 - sign) / 2 * LIMB_COUNT;
    FieldElement factor = scratch.f;
    scratch
        .g
        .setDifference(y, x)
        .setProduct(scratch.g, factor.load(addends, offset + LIMB_COUNT - sumOffset, 1));
    scratch.h.setSum(y, x).setProduct(scratch.h, factor.load(addends, offset + sumOffset, 1));
    t.setProduct(t, factor.load(addends, offset + 2 * LIMB_COUNT, sign));
    scratch.e.setDifference(scratch.h, scratch.g);
    scratch.h.setSum(scratch.h, scratch.g);
    z.setSum(z, z);
    scratch.f.setDifference(z, t);
    scratch.g.setSum(z, t);
    setFromScratch(scratch);
  }

  void addSelf(Scratch scratch) {
    scratch.e.setSum(x, y).setSquare(scratch.e);
    x.setSquare(x);
    y.setSquare(y);
    z.setSquare(z);
    scratch.h.setSum(x, y);
    scratch.e.setDifference(scratch.h, scratch.e);
    scratch.g.setDifference(x, y);
    scratch.f.setSum(z, z).setSum(scratch.f, scratch.g);
    setFromScratch(scratch);
  }

  private void setFromScratch(Scratch scratch) {
    x.setProduct(scratch.e, scratch.f);
    y.setProduct(scratch.g, scratch.h);
    t.setProduct(scratch.e, scratch.h);
    z.setProduct(scratch.f, scratch.g);
  }

  /** Divides x and y by z, with one inversion for all points. Only they stay usable. */
  private static void normalizeAll(List<Point> points) {
    FieldElement product = new FieldElement().set(ONE);
    for (Point point : points) {
      point.t.set(product);
      product.setProduct(product, point.z);
    }
    FieldElement inverse = product.computeInverse();
    for (Point point : points.reversed()) {
      point.t.setProduct(point.t, inverse);
      inverse.setProduct(inverse, point.z);
      point.x.setProduct(point.x, point.t);
      point.y.setProduct(point.y, point.t);
    }
  }

  /** Returns the addends of {@code points}, which it consumes. */
  static long[] toAddends(List<Point> points) {
    normalizeAll(points);
    long[] addends = new long[points.size() * ADDEND_LENGTH];
    int offset = 0;
    for (Point point : points) {
      point.t.setSum(point.y, point.x).store(addends, offset);
      point.t.setDifference(point.y, point.x).store(addends, offset + LIMB_COUNT);
      point
          .t
          .setProduct(point.x, point.y)
          .setProduct(point.t, TWICE_CURVE_CONSTANT)
          .store(addends, offset + 2 * LIMB_COUNT);
      offset += ADDEND_LENGTH;
    }
    return addends;
  }

  /** Returns the canonical encodings of {@code points}, which it consumes. */
  static List<byte[]> encodeAll(List<Point> points) {
    normalizeAll(points);
    List<byte[]> encodings = new ArrayList<>(points.size());
    for (Point point : points) {
      long[] words = point.y.toWords();
      words[3] |= point.x.toWords()[0] << 63;
      ByteBuffer encoding =
          ByteBuffer.allocate(words.length * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
      for (long word : words) {
        encoding.putLong(word);
      }
      encodings.add(encoding.array());
    }
    return encodings;
  }
}

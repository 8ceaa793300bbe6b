package coop.cirrane.crypto.comb;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.crypto.comb.FieldElement.PRIME;

import java.math.BigInteger;
import java.util.List;

/**
 * One mutable point of edwards25519 in each lane, in extended coordinates, with the complete
 * formulas of RFC 8032, section 5.1.4. A new point is the identity.
 */
final class Point {
  private static final BigInteger CURVE_CONSTANT =
      BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(PRIME)).mod(PRIME);
  private static final BigInteger ROOT_OF_MINUS_ONE =
      BigInteger.TWO.modPow(PRIME.shiftRight(2), PRIME);
  private static final FieldElement CURVE_ELEMENT = FieldElement.fromInteger(CURVE_CONSTANT);
  private static final FieldElement HALF =
      FieldElement.fromInteger(BigInteger.TWO.modInverse(PRIME));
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

  void add(Addend addend, Scratch scratch) {
    addWithoutT(addend, scratch);
    t.setProduct(scratch.e, scratch.h);
  }

  /** Leaves t invalid, which only an addition reads. */
  void addWithoutT(Addend addend, Scratch scratch) {
    scratch.g.setDifference(y, x);
    scratch.h.setSum(y, x);
    scratch.g.setProduct(scratch.g, addend.difference());
    scratch.h.setProduct(scratch.h, addend.sum());
    t.setProduct(t, addend.product());
    scratch.e.setDifference(scratch.h, scratch.g);
    scratch.h.setSum(scratch.h, scratch.g);
    scratch.f.setDifference(z, t);
    scratch.g.setSum(z, t);
    setFromScratch(scratch);
  }

  void addSelf(Scratch scratch) {
    scratch.e.setSum(x, y);
    x.setProduct(x, x);
    y.setProduct(y, y);
    scratch.e.setProduct(scratch.e, scratch.e);
    z.setProduct(z, z);
    scratch.h.setSum(x, y);
    scratch.g.setDifference(x, y);
    scratch.e.setDifference(scratch.h, scratch.e);
    scratch.f.setSum(z, z).setSum(scratch.f, scratch.g);
    setFromScratch(scratch);
    t.setProduct(scratch.e, scratch.h);
  }

  private void setFromScratch(Scratch scratch) {
    y.setProduct(scratch.g, scratch.h);
    x.setProduct(scratch.e, scratch.f);
    z.setProduct(scratch.f, scratch.g);
  }

  /** Divides x and y by z, with one inversion for all points. Only x and y stay usable. */
  static void normalizeAll(List<Point> points) {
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

  /**
   * Writes the first lanes of {@code points}, which it consumes, to a table from {@code firstIndex}
   * on.
   */
  static void storeAll(List<Point> points, long[] table, int firstIndex) {
    normalizeAll(points);
    Addend addend = new Addend();
    int entryIndex = firstIndex;
    for (Point point : points) {
      addend.sum().setSum(point.y, point.x).setProduct(addend.sum(), HALF);
      addend.difference().setDifference(point.y, point.x).setProduct(addend.difference(), HALF);
      addend.product().setProduct(point.x, point.y).setProduct(addend.product(), CURVE_ELEMENT);
      addend.storeFirstLane(table, entryIndex++);
    }
  }

  /**
   * Writes the canonical encoding of one lane to four {@code words}. Requires a normalized point.
   */
  void encodeLane(int lane, long[] words) {
    x.encodeLane(lane, words);
    long signBit = words[0] << 63;
    y.encodeLane(lane, words);
    words[3] |= signBit;
  }
}

package coop.cirrane.crypto.comb;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * A mutable integer modulo 2^255 - 19, as five signed limbs of radix 2^51. An operation may name
 * this element as an operand.
 *
 * <p>A limb's absolute value is at most the element's magnitude times {@link #LIMB_BOUND}. A
 * product has magnitude 1, and a sum that of both operands. Magnitudes depend on the formula and
 * not on the values, so one run with assertions proves them for every input; FieldElementTest
 * proves that no operand within {@link #MAX_MAGNITUDE} overflows.
 */
final class FieldElement {
  static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  static final int LIMB_COUNT = 5;
  static final int LIMB_BITS = 51;
  static final long LIMB_BOUND = (1L << LIMB_BITS) + (1L << 16);
  static final int MAX_MAGNITUDE = 4;

  /** With these shifts, the high word of a product of two limbs is that product over 2^51. */
  static final int LEFT_SHIFT = 8;

  static final int RIGHT_SHIFT = Long.SIZE - LIMB_BITS - LEFT_SHIFT;

  private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

  private long limb0;
  private long limb1;
  private long limb2;
  private long limb3;
  private long limb4;

  /** Maintained only under assertions. */
  private int magnitude = 1;

  static FieldElement fromInteger(BigInteger value) {
    BigInteger reduced = value.mod(PRIME);
    long[] limbs = new long[LIMB_COUNT];
    Arrays.setAll(limbs, index -> reduced.shiftRight(index * LIMB_BITS).longValue() & LIMB_MASK);
    return new FieldElement().load(limbs, 0, 1);
  }

  /** Requires limbs of magnitude 1, and a {@code sign} of 1 or -1. */
  @CanIgnoreReturnValue
  FieldElement load(long[] limbs, int offset, long sign) {
    limb0 = sign * limbs[offset];
    limb1 = sign * limbs[offset + 1];
    limb2 = sign * limbs[offset + 2];
    limb3 = sign * limbs[offset + 3];
    limb4 = sign * limbs[offset + 4];
    assert setMagnitude(1);
    return this;
  }

  /** Writes limbs of magnitude 1. */
  void store(long[] limbs, int offset) {
    setCarried(limb0, limb1, limb2, limb3, limb4);
    limbs[offset] = limb0;
    limbs[offset + 1] = limb1;
    limbs[offset + 2] = limb2;
    limbs[offset + 3] = limb3;
    limbs[offset + 4] = limb4;
  }

  @CanIgnoreReturnValue
  FieldElement set(FieldElement other) {
    limb0 = other.limb0;
    limb1 = other.limb1;
    limb2 = other.limb2;
    limb3 = other.limb3;
    limb4 = other.limb4;
    assert setMagnitude(other.magnitude);
    return this;
  }

  @CanIgnoreReturnValue
  FieldElement setSum(FieldElement left, FieldElement right) {
    limb0 = left.limb0 + right.limb0;
    limb1 = left.limb1 + right.limb1;
    limb2 = left.limb2 + right.limb2;
    limb3 = left.limb3 + right.limb3;
    limb4 = left.limb4 + right.limb4;
    assert setMagnitude(left.magnitude + right.magnitude);
    return this;
  }

  @CanIgnoreReturnValue
  FieldElement setDifference(FieldElement left, FieldElement right) {
    limb0 = left.limb0 - right.limb0;
    limb1 = left.limb1 - right.limb1;
    limb2 = left.limb2 - right.limb2;
    limb3 = left.limb3 - right.limb3;
    limb4 = left.limb4 - right.limb4;
    assert setMagnitude(left.magnitude + right.magnitude);
    return this;
  }

  /**
   * Java has no addition with carry. Each column is therefore summed twice: its products over 2^51,
   * and its products modulo 2^64, from which the first sum leaves the exact remainder.
   */
  @CanIgnoreReturnValue
  FieldElement setProduct(FieldElement left, FieldElement right) {
    long a0 = left.limb0;
    long a1 = left.limb1;
    long a2 = left.limb2;
    long a3 = left.limb3;
    long a4 = left.limb4;
    long b0 = right.limb0;
    long b1 = right.limb1;
    long b2 = right.limb2;
    long b3 = right.limb3;
    long b4 = right.limb4;
    long wrapped1 = 19 * b1;
    long wrapped2 = 19 * b2;
    long wrapped3 = 19 * b3;
    long wrapped4 = 19 * b4;
    long high0 =
        Math.multiplyHigh(a0 << LEFT_SHIFT, b0 << RIGHT_SHIFT)
            + Math.multiplyHigh(a1 << LEFT_SHIFT, wrapped4 << RIGHT_SHIFT)
            + Math.multiplyHigh(a2 << LEFT_SHIFT, wrapped3 << RIGHT_SHIFT)
            + Math.multiplyHigh(a3 << LEFT_SHIFT, wrapped2 << RIGHT_SHIFT)
            + Math.multiplyHigh(a4 << LEFT_SHIFT, wrapped1 << RIGHT_SHIFT);
    long low0 =
        a0 * b0
            + a1 * wrapped4
            + a2 * wrapped3
            + a3 * wrapped2
            + a4 * wrapped1
            - (high0 << LIMB_BITS);
    long high1 =
        Math.multiplyHigh(a0 << LEFT_SHIFT, b1 << RIGHT_SHIFT)
            + Math.multiplyHigh(a1 << LEFT_SHIFT, b0 << RIGHT_SHIFT)
            + Math.multiplyHigh(a2 << LEFT_SHIFT, wrapped4 << RIGHT_SHIFT)
            + Math.multiplyHigh(a3 << LEFT_SHIFT, wrapped3 << RIGHT_SHIFT)
            + Math.multiplyHigh(a4 << LEFT_SHIFT, wrapped2 << RIGHT_SHIFT);
    long low1 =
        a0 * b1 + a1 * b0 + a2 * wrapped4 + a3 * wrapped3 + a4 * wrapped2 - (high1 << LIMB_BITS);
    long high2 =
        Math.multiplyHigh(a0 << LEFT_SHIFT, b2 << RIGHT_SHIFT)
            + Math.multiplyHigh(a1 << LEFT_SHIFT, b1 << RIGHT_SHIFT)
            + Math.multiplyHigh(a2 << LEFT_SHIFT, b0 << RIGHT_SHIFT)
            + Math.multiplyHigh(a3 << LEFT_SHIFT, wrapped4 << RIGHT_SHIFT)
            + Math.multiplyHigh(a4 << LEFT_SHIFT, wrapped3 << RIGHT_SHIFT);
    long low2 = a0 * b2 + a1 * b1 + a2 * b0 + a3 * wrapped4 + a4 * wrapped3 - (high2 << LIMB_BITS);
    long high3 =
        Math.multiplyHigh(a0 << LEFT_SHIFT, b3 << RIGHT_SHIFT)
            + Math.multiplyHigh(a1 << LEFT_SHIFT, b2 << RIGHT_SHIFT)
            + Math.multiplyHigh(a2 << LEFT_SHIFT, b1 << RIGHT_SHIFT)
            + Math.multiplyHigh(a3 << LEFT_SHIFT, b0 << RIGHT_SHIFT)
            + Math.multiplyHigh(a4 << LEFT_SHIFT, wrapped4 << RIGHT_SHIFT);
    long low3 = a0 * b3 + a1 * b2 + a2 * b1 + a3 * b0 + a4 * wrapped4 - (high3 << LIMB_BITS);
    long high4 =
        Math.multiplyHigh(a0 << LEFT_SHIFT, b4 << RIGHT_SHIFT)
            + Math.multiplyHigh(a1 << LEFT_SHIFT, b3 << RIGHT_SHIFT)
            + Math.multiplyHigh(a2 << LEFT_SHIFT, b2 << RIGHT_SHIFT)
            + Math.multiplyHigh(a3 << LEFT_SHIFT, b1 << RIGHT_SHIFT)
            + Math.multiplyHigh(a4 << LEFT_SHIFT, b0 << RIGHT_SHIFT);
    long low4 = a0 * b4 + a1 * b3 + a2 * b2 + a3 * b1 + a4 * b0 - (high4 << LIMB_BITS);
    long sum0 = low0 + 19 * high4;
    long sum1 = low1 + high0;
    long sum2 = low2 + high1;
    long sum3 = low3 + high2;
    long sum4 = low4 + high3;
    setCarried(sum0, sum1, sum2, sum3, sum4);
    return this;
  }

  /** Like {@link #setProduct}, with equal terms merged. */
  @CanIgnoreReturnValue
  FieldElement setSquare(FieldElement operand) {
    long a0 = operand.limb0;
    long a1 = operand.limb1;
    long a2 = operand.limb2;
    long a3 = operand.limb3;
    long a4 = operand.limb4;
    long twice0 = 2 * a0;
    long twice1 = 2 * a1;
    long twice2 = 2 * a2;
    long twice3 = 2 * a3;
    long wrapped3 = 19 * a3;
    long wrapped4 = 19 * a4;
    long high0 =
        Math.multiplyHigh(a0 << LEFT_SHIFT, a0 << RIGHT_SHIFT)
            + Math.multiplyHigh(twice1 << LEFT_SHIFT, wrapped4 << RIGHT_SHIFT)
            + Math.multiplyHigh(twice2 << LEFT_SHIFT, wrapped3 << RIGHT_SHIFT);
    long low0 = a0 * a0 + twice1 * wrapped4 + twice2 * wrapped3 - (high0 << LIMB_BITS);
    long high1 =
        Math.multiplyHigh(twice0 << LEFT_SHIFT, a1 << RIGHT_SHIFT)
            + Math.multiplyHigh(twice2 << LEFT_SHIFT, wrapped4 << RIGHT_SHIFT)
            + Math.multiplyHigh(a3 << LEFT_SHIFT, wrapped3 << RIGHT_SHIFT);
    long low1 = twice0 * a1 + twice2 * wrapped4 + a3 * wrapped3 - (high1 << LIMB_BITS);
    long high2 =
        Math.multiplyHigh(twice0 << LEFT_SHIFT, a2 << RIGHT_SHIFT)
            + Math.multiplyHigh(a1 << LEFT_SHIFT, a1 << RIGHT_SHIFT)
            + Math.multiplyHigh(twice3 << LEFT_SHIFT, wrapped4 << RIGHT_SHIFT);
    long low2 = twice0 * a2 + a1 * a1 + twice3 * wrapped4 - (high2 << LIMB_BITS);
    long high3 =
        Math.multiplyHigh(twice0 << LEFT_SHIFT, a3 << RIGHT_SHIFT)
            + Math.multiplyHigh(twice1 << LEFT_SHIFT, a2 << RIGHT_SHIFT)
            + Math.multiplyHigh(a4 << LEFT_SHIFT, wrapped4 << RIGHT_SHIFT);
    long low3 = twice0 * a3 + twice1 * a2 + a4 * wrapped4 - (high3 << LIMB_BITS);
    long high4 =
        Math.multiplyHigh(twice0 << LEFT_SHIFT, a4 << RIGHT_SHIFT)
            + Math.multiplyHigh(twice1 << LEFT_SHIFT, a3 << RIGHT_SHIFT)
            + Math.multiplyHigh(a2 << LEFT_SHIFT, a2 << RIGHT_SHIFT);
    long low4 = twice0 * a4 + twice1 * a3 + a2 * a2 - (high4 << LIMB_BITS);
    long sum0 = low0 + 19 * high4;
    long sum1 = low1 + high0;
    long sum2 = low2 + high1;
    long sum3 = low3 + high2;
    long sum4 = low4 + high3;
    setCarried(sum0, sum1, sum2, sum3, sum4);
    return this;
  }

  private void setCarried(long sum0, long sum1, long sum2, long sum3, long sum4) {
    limb0 = (sum0 & LIMB_MASK) + 19 * (sum4 >> LIMB_BITS);
    limb1 = (sum1 & LIMB_MASK) + (sum0 >> LIMB_BITS);
    limb2 = (sum2 & LIMB_MASK) + (sum1 >> LIMB_BITS);
    limb3 = (sum3 & LIMB_MASK) + (sum2 >> LIMB_BITS);
    limb4 = (sum4 & LIMB_MASK) + (sum3 >> LIMB_BITS);
    assert setMagnitude(1);
  }

  /** Returns the power p - 2 = 32 * (2^250 - 1) + 11, which is 0 for 0. */
  FieldElement computeInverse() {
    FieldElement power2 = new FieldElement().setSquare(this);
    FieldElement power9 = power2.shiftExponent(2, this);
    FieldElement power11 = new FieldElement().setProduct(power9, power2);
    FieldElement ones5 = power11.shiftExponent(1, power9);
    FieldElement ones10 = ones5.shiftExponent(5, ones5);
    FieldElement ones20 = ones10.shiftExponent(10, ones10);
    FieldElement ones50 = ones20.shiftExponent(20, ones20).shiftExponent(10, ones10);
    FieldElement ones100 = ones50.shiftExponent(50, ones50);
    return ones100.shiftExponent(100, ones100).shiftExponent(50, ones50).shiftExponent(5, power11);
  }

  /** Returns this element to the power 2^{@code bitCount}, times {@code factor}. */
  private FieldElement shiftExponent(int bitCount, FieldElement factor) {
    FieldElement result = new FieldElement().set(this);
    for (int count = 0; count < bitCount; count++) {
      result.setSquare(result);
    }
    return result.setProduct(result, factor);
  }

  /** Returns the residue in 0..p-1 as four words, the least significant first. */
  long[] toWords() {
    long[] limbs = new long[LIMB_COUNT];
    store(limbs, 0);
    // The value is in (-p, 2p), so after adding p, subtracting p at most twice reduces it.
    limbs[0] -= 19;
    limbs[LIMB_COUNT - 1] += 1L << LIMB_BITS;
    for (int round = 0; round < 2; round++) {
      long carry = 19;
      for (long limb : limbs) {
        carry = (limb + carry) >> LIMB_BITS;
      }
      long multiple = Math.min(carry, 1);
      limbs[0] += 19 * multiple;
      limbs[LIMB_COUNT - 1] -= multiple << LIMB_BITS;
    }
    for (int index = 1; index < LIMB_COUNT; index++) {
      limbs[index] += limbs[index - 1] >> LIMB_BITS;
      limbs[index - 1] &= LIMB_MASK;
    }
    return new long[] {
      limbs[0] | limbs[1] << 51,
      limbs[1] >> 13 | limbs[2] << 38,
      limbs[2] >> 26 | limbs[3] << 25,
      limbs[3] >> 39 | limbs[4] << 12
    };
  }

  private boolean setMagnitude(int newMagnitude) {
    magnitude = newMagnitude;
    long largestLimb =
        Math.max(
            Math.max(Math.abs(limb0), Math.abs(limb1)),
            Math.max(Math.max(Math.abs(limb2), Math.abs(limb3)), Math.abs(limb4)));
    return magnitude <= MAX_MAGNITUDE && largestLimb <= magnitude * LIMB_BOUND;
  }
}

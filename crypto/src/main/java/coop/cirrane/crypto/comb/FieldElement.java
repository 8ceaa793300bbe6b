package coop.cirrane.crypto.comb;

import static jdk.incubator.vector.VectorOperators.ASHR;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.math.BigInteger;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * One mutable integer modulo 2^255 - 19 in each lane of a vector, as ten signed limbs of 26 and 25
 * bits in turn. An operation may name this element as an operand.
 *
 * <p>A limb's absolute value is at most the element's magnitude times {@link #getLimbBound}. A
 * product has magnitude 1, and a sum that of both operands. Magnitudes depend on the formula and
 * not on the values, so one run with assertions proves them for every input. FieldElementTest
 * proves that no product within {@link #MAX_MAGNITUDE_PRODUCT} overflows.
 */
final class FieldElement {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  static final int LANE_COUNT = SPECIES.length();
  static final int LIMB_COUNT = 10;
  static final int MAX_MAGNITUDE_PRODUCT = 12;

  /** The largest magnitude of an element in a table. */
  static final int STORED_MAGNITUDE = 2;

  private static final long EVEN_MASK = (1L << 26) - 1;
  private static final long ODD_MASK = (1L << 25) - 1;

  /** Limb i of a lane is at index i * LANE_COUNT + lane. */
  private final long[] limbs = new long[LIMB_COUNT * LANE_COUNT];

  /** Maintained only under assertions. */
  private int magnitude = 1;

  static int getLimbBits(int index) {
    return 26 - (index & 1);
  }

  static long getLimbBound(int index) {
    return (1L << getLimbBits(index)) + (1 << 17);
  }

  /** Returns {@code value} in every lane. */
  static FieldElement fromInteger(BigInteger value) {
    FieldElement element = new FieldElement();
    BigInteger rest = value.mod(PRIME);
    for (int index = 0; index < LIMB_COUNT; index++) {
      long limb = rest.longValue() & ((1L << getLimbBits(index)) - 1);
      Arrays.fill(element.limbs, index * LANE_COUNT, (index + 1) * LANE_COUNT, limb);
      rest = rest.shiftRight(getLimbBits(index));
    }
    return element;
  }

  /** Sets one lane to what {@link #storeFirstLane} wrote, times {@code sign}, which is 1 or -1. */
  void loadLane(int lane, int[] table, int offset, int sign) {
    for (int index = 0; index < LIMB_COUNT; index++) {
      limbs[index * LANE_COUNT + lane] = (long) sign * table[offset + index];
    }
    assert setMagnitude(STORED_MAGNITUDE);
  }

  void storeFirstLane(int[] table, int offset) {
    assert magnitude <= STORED_MAGNITUDE;
    for (int index = 0; index < LIMB_COUNT; index++) {
      table[offset + index] = Math.toIntExact(limbs[index * LANE_COUNT]);
    }
  }

  @CanIgnoreReturnValue
  FieldElement set(FieldElement other) {
    System.arraycopy(other.limbs, 0, limbs, 0, limbs.length);
    assert setMagnitude(other.magnitude);
    return this;
  }

  @CanIgnoreReturnValue
  FieldElement setSum(FieldElement left, FieldElement right) {
    for (int index = 0; index < LIMB_COUNT; index++) {
      int offset = index * LANE_COUNT;
      LongVector.fromArray(SPECIES, left.limbs, offset)
          .add(LongVector.fromArray(SPECIES, right.limbs, offset))
          .intoArray(limbs, offset);
    }
    assert setMagnitude(left.magnitude + right.magnitude);
    return this;
  }

  @CanIgnoreReturnValue
  FieldElement setDifference(FieldElement left, FieldElement right) {
    for (int index = 0; index < LIMB_COUNT; index++) {
      int offset = index * LANE_COUNT;
      LongVector.fromArray(SPECIES, left.limbs, offset)
          .sub(LongVector.fromArray(SPECIES, right.limbs, offset))
          .intoArray(limbs, offset);
    }
    assert setMagnitude(left.magnitude + right.magnitude);
    return this;
  }

  /**
   * Vectors stay in registers only within one compiled method, so this one is written out. A
   * product of two odd limbs counts twice, and one that reaches 2^255 wraps around with a factor of
   * 19.
   */
  @CanIgnoreReturnValue
  FieldElement setProduct(FieldElement left, FieldElement right) {
    assert left.magnitude * right.magnitude <= MAX_MAGNITUDE_PRODUCT;
    LongVector a0 = LongVector.fromArray(SPECIES, left.limbs, 0 * LANE_COUNT);
    LongVector a1 = LongVector.fromArray(SPECIES, left.limbs, 1 * LANE_COUNT);
    LongVector a2 = LongVector.fromArray(SPECIES, left.limbs, 2 * LANE_COUNT);
    LongVector a3 = LongVector.fromArray(SPECIES, left.limbs, 3 * LANE_COUNT);
    LongVector a4 = LongVector.fromArray(SPECIES, left.limbs, 4 * LANE_COUNT);
    LongVector a5 = LongVector.fromArray(SPECIES, left.limbs, 5 * LANE_COUNT);
    LongVector a6 = LongVector.fromArray(SPECIES, left.limbs, 6 * LANE_COUNT);
    LongVector a7 = LongVector.fromArray(SPECIES, left.limbs, 7 * LANE_COUNT);
    LongVector a8 = LongVector.fromArray(SPECIES, left.limbs, 8 * LANE_COUNT);
    LongVector a9 = LongVector.fromArray(SPECIES, left.limbs, 9 * LANE_COUNT);
    LongVector b0 = LongVector.fromArray(SPECIES, right.limbs, 0 * LANE_COUNT);
    LongVector b1 = LongVector.fromArray(SPECIES, right.limbs, 1 * LANE_COUNT);
    LongVector b2 = LongVector.fromArray(SPECIES, right.limbs, 2 * LANE_COUNT);
    LongVector b3 = LongVector.fromArray(SPECIES, right.limbs, 3 * LANE_COUNT);
    LongVector b4 = LongVector.fromArray(SPECIES, right.limbs, 4 * LANE_COUNT);
    LongVector b5 = LongVector.fromArray(SPECIES, right.limbs, 5 * LANE_COUNT);
    LongVector b6 = LongVector.fromArray(SPECIES, right.limbs, 6 * LANE_COUNT);
    LongVector b7 = LongVector.fromArray(SPECIES, right.limbs, 7 * LANE_COUNT);
    LongVector b8 = LongVector.fromArray(SPECIES, right.limbs, 8 * LANE_COUNT);
    LongVector b9 = LongVector.fromArray(SPECIES, right.limbs, 9 * LANE_COUNT);
    LongVector twice1 = a1.add(a1);
    LongVector twice3 = a3.add(a3);
    LongVector twice5 = a5.add(a5);
    LongVector twice7 = a7.add(a7);
    LongVector twice9 = a9.add(a9);
    LongVector wrapped1 = b1.mul(19);
    LongVector wrapped2 = b2.mul(19);
    LongVector wrapped3 = b3.mul(19);
    LongVector wrapped4 = b4.mul(19);
    LongVector wrapped5 = b5.mul(19);
    LongVector wrapped6 = b6.mul(19);
    LongVector wrapped7 = b7.mul(19);
    LongVector wrapped8 = b8.mul(19);
    LongVector wrapped9 = b9.mul(19);
    LongVector sum0 =
        a0.mul(b0)
            .add(twice1.mul(wrapped9))
            .add(a2.mul(wrapped8))
            .add(twice3.mul(wrapped7))
            .add(a4.mul(wrapped6))
            .add(twice5.mul(wrapped5))
            .add(a6.mul(wrapped4))
            .add(twice7.mul(wrapped3))
            .add(a8.mul(wrapped2))
            .add(twice9.mul(wrapped1));
    LongVector sum1 =
        a0.mul(b1)
            .add(a1.mul(b0))
            .add(a2.mul(wrapped9))
            .add(a3.mul(wrapped8))
            .add(a4.mul(wrapped7))
            .add(a5.mul(wrapped6))
            .add(a6.mul(wrapped5))
            .add(a7.mul(wrapped4))
            .add(a8.mul(wrapped3))
            .add(a9.mul(wrapped2));
    LongVector sum2 =
        a0.mul(b2)
            .add(twice1.mul(b1))
            .add(a2.mul(b0))
            .add(twice3.mul(wrapped9))
            .add(a4.mul(wrapped8))
            .add(twice5.mul(wrapped7))
            .add(a6.mul(wrapped6))
            .add(twice7.mul(wrapped5))
            .add(a8.mul(wrapped4))
            .add(twice9.mul(wrapped3));
    LongVector sum3 =
        a0.mul(b3)
            .add(a1.mul(b2))
            .add(a2.mul(b1))
            .add(a3.mul(b0))
            .add(a4.mul(wrapped9))
            .add(a5.mul(wrapped8))
            .add(a6.mul(wrapped7))
            .add(a7.mul(wrapped6))
            .add(a8.mul(wrapped5))
            .add(a9.mul(wrapped4));
    LongVector sum4 =
        a0.mul(b4)
            .add(twice1.mul(b3))
            .add(a2.mul(b2))
            .add(twice3.mul(b1))
            .add(a4.mul(b0))
            .add(twice5.mul(wrapped9))
            .add(a6.mul(wrapped8))
            .add(twice7.mul(wrapped7))
            .add(a8.mul(wrapped6))
            .add(twice9.mul(wrapped5));
    LongVector sum5 =
        a0.mul(b5)
            .add(a1.mul(b4))
            .add(a2.mul(b3))
            .add(a3.mul(b2))
            .add(a4.mul(b1))
            .add(a5.mul(b0))
            .add(a6.mul(wrapped9))
            .add(a7.mul(wrapped8))
            .add(a8.mul(wrapped7))
            .add(a9.mul(wrapped6));
    LongVector sum6 =
        a0.mul(b6)
            .add(twice1.mul(b5))
            .add(a2.mul(b4))
            .add(twice3.mul(b3))
            .add(a4.mul(b2))
            .add(twice5.mul(b1))
            .add(a6.mul(b0))
            .add(twice7.mul(wrapped9))
            .add(a8.mul(wrapped8))
            .add(twice9.mul(wrapped7));
    LongVector sum7 =
        a0.mul(b7)
            .add(a1.mul(b6))
            .add(a2.mul(b5))
            .add(a3.mul(b4))
            .add(a4.mul(b3))
            .add(a5.mul(b2))
            .add(a6.mul(b1))
            .add(a7.mul(b0))
            .add(a8.mul(wrapped9))
            .add(a9.mul(wrapped8));
    LongVector sum8 =
        a0.mul(b8)
            .add(twice1.mul(b7))
            .add(a2.mul(b6))
            .add(twice3.mul(b5))
            .add(a4.mul(b4))
            .add(twice5.mul(b3))
            .add(a6.mul(b2))
            .add(twice7.mul(b1))
            .add(a8.mul(b0))
            .add(twice9.mul(wrapped9));
    LongVector sum9 =
        a0.mul(b9)
            .add(a1.mul(b8))
            .add(a2.mul(b7))
            .add(a3.mul(b6))
            .add(a4.mul(b5))
            .add(a5.mul(b4))
            .add(a6.mul(b3))
            .add(a7.mul(b2))
            .add(a8.mul(b1))
            .add(a9.mul(b0));
    // Two chains of carries run side by side.
    sum1 = sum1.add(sum0.lanewise(ASHR, 26));
    sum0 = sum0.and(EVEN_MASK);
    sum6 = sum6.add(sum5.lanewise(ASHR, 25));
    sum5 = sum5.and(ODD_MASK);
    sum2 = sum2.add(sum1.lanewise(ASHR, 25));
    sum1 = sum1.and(ODD_MASK);
    sum7 = sum7.add(sum6.lanewise(ASHR, 26));
    sum6 = sum6.and(EVEN_MASK);
    sum3 = sum3.add(sum2.lanewise(ASHR, 26));
    sum2 = sum2.and(EVEN_MASK);
    sum8 = sum8.add(sum7.lanewise(ASHR, 25));
    sum7 = sum7.and(ODD_MASK);
    sum4 = sum4.add(sum3.lanewise(ASHR, 25));
    sum3 = sum3.and(ODD_MASK);
    sum9 = sum9.add(sum8.lanewise(ASHR, 26));
    sum8 = sum8.and(EVEN_MASK);
    sum5 = sum5.add(sum4.lanewise(ASHR, 26));
    sum4 = sum4.and(EVEN_MASK);
    sum0 = sum0.add(sum9.lanewise(ASHR, 25).mul(19));
    sum9 = sum9.and(ODD_MASK);
    sum6 = sum6.add(sum5.lanewise(ASHR, 25));
    sum5 = sum5.and(ODD_MASK);
    sum1 = sum1.add(sum0.lanewise(ASHR, 26));
    sum0 = sum0.and(EVEN_MASK);
    sum0.intoArray(limbs, 0 * LANE_COUNT);
    sum1.intoArray(limbs, 1 * LANE_COUNT);
    sum2.intoArray(limbs, 2 * LANE_COUNT);
    sum3.intoArray(limbs, 3 * LANE_COUNT);
    sum4.intoArray(limbs, 4 * LANE_COUNT);
    sum5.intoArray(limbs, 5 * LANE_COUNT);
    sum6.intoArray(limbs, 6 * LANE_COUNT);
    sum7.intoArray(limbs, 7 * LANE_COUNT);
    sum8.intoArray(limbs, 8 * LANE_COUNT);
    sum9.intoArray(limbs, 9 * LANE_COUNT);
    assert setMagnitude(1);
    return this;
  }

  /** Returns the power p - 2 = 32 * (2^250 - 1) + 11, which is 0 for 0. */
  FieldElement computeInverse() {
    FieldElement power2 = new FieldElement().setProduct(this, this);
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
      result.setProduct(result, result);
    }
    return result.setProduct(result, factor);
  }

  /**
   * Returns a lane's residue in 0..p-1 as 32 bytes, the least significant first. Requires a
   * product.
   */
  byte[] encodeLane(int lane) {
    assert magnitude == 1;
    long[] digits = new long[LIMB_COUNT];
    for (int index = 0; index < LIMB_COUNT; index++) {
      digits[index] = limbs[index * LANE_COUNT + lane];
    }
    // The value is in (-p, 2p), so with p added it is in (0, 3p). Each pass subtracts p if it can.
    digits[0] -= 19;
    digits[LIMB_COUNT - 1] += 1L << getLimbBits(LIMB_COUNT - 1);
    for (int pass = 0; pass < 2; pass++) {
      long quotient = 19;
      for (int index = 0; index < LIMB_COUNT; index++) {
        quotient = (digits[index] + quotient) >> getLimbBits(index);
      }
      quotient = Math.min(quotient, 1);
      digits[0] += 19 * quotient;
      digits[LIMB_COUNT - 1] -= quotient << getLimbBits(LIMB_COUNT - 1);
    }
    byte[] bytes = new byte[32];
    long pending = 0;
    for (int index = 0, pendingBits = 0, byteCount = 0; index < LIMB_COUNT; index++) {
      pending += digits[index] << pendingBits;
      for (pendingBits += getLimbBits(index); pendingBits >= Byte.SIZE; pendingBits -= Byte.SIZE) {
        bytes[byteCount++] = (byte) pending;
        pending >>= Byte.SIZE;
      }
    }
    bytes[31] = (byte) pending;
    return bytes;
  }

  private boolean setMagnitude(int newMagnitude) {
    magnitude = newMagnitude;
    for (int index = 0; index < limbs.length; index++) {
      if (Math.abs(limbs[index]) > magnitude * getLimbBound(index / LANE_COUNT)) {
        return false;
      }
    }
    return true;
  }
}

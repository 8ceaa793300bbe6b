package coop.cirrane.crypto.comb;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.math.BigInteger;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * One mutable integer modulo 2^255 - 19 in each lane of a vector, as five signed limbs of 51 bits.
 * An operation may name this element as an operand.
 *
 * <p>A limb's absolute value is at most the element's magnitude times {@link #LIMB_BOUND}. A
 * product has magnitude 1, and a sum that of both operands. Magnitudes depend on the formula and
 * not on the values, so one run with assertions proves them for every input. FieldElementTest
 * proves that every product within {@link #MAX_MAGNITUDE} is exact.
 */
final class FieldElement {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Double> DOUBLE_SPECIES = SPECIES.withLanes(double.class);

  static final BigInteger PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  static final int LANE_COUNT = SPECIES.length();
  static final int LIMB_COUNT = 5;
  static final int LIMB_BITS = 51;
  private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;
  private static final long HALF_LIMB = 1L << (LIMB_BITS - 1);
  static final long LIMB_BOUND = HALF_LIMB + (1 << 12);

  /** The largest magnitude of a product's operand. */
  static final int MAX_MAGNITUDE = 4;

  /** The largest magnitude of an element in a table. */
  static final int STORED_MAGNITUDE = 2;

  /**
   * The last bit of {@link #LIMB_BIAS} is worth 2^LIMB_SHIFT, so an addition to its bits converts a
   * limb to a double. AVX2 has no instruction for that.
   */
  static final int LIMB_SHIFT = 2;

  private static final double LIMB_BIAS = Math.scalb(1.5, 52 + LIMB_SHIFT);
  private static final long LIMB_BIAS_BITS = Double.doubleToLongBits(LIMB_BIAS);

  /** The bits of {@link #COLUMN_BIAS} plus a column exceed its own by column / 2^HIGH_SHIFT. */
  static final int HIGH_SHIFT = 60;

  private static final double COLUMN_BIAS = Math.scalb(1.5, 52 + HIGH_SHIFT);

  /** Removes the bias from a carry, and adds the half that rounds the next limb. */
  private static final long CARRY_OFFSET =
      HALF_LIMB - (Double.doubleToLongBits(COLUMN_BIAS) << (HIGH_SHIFT - LIMB_BITS));

  /** Limb i of a lane is at index i * LANE_COUNT + lane. */
  private final long[] limbs = new long[LIMB_COUNT * LANE_COUNT];

  /** Maintained only under assertions. */
  private int magnitude = 1;

  /** Returns {@code value} in every lane. */
  static FieldElement fromInteger(BigInteger value) {
    FieldElement element = new FieldElement();
    BigInteger rest = value.mod(PRIME);
    rest = rest.testBit(254) ? rest.subtract(PRIME) : rest;
    for (int index = 0; index < LIMB_COUNT; index++) {
      long limb = rest.longValue();
      limb = index == LIMB_COUNT - 1 ? limb : (limb + HALF_LIMB & LIMB_MASK) - HALF_LIMB;
      Arrays.fill(element.limbs, index * LANE_COUNT, (index + 1) * LANE_COUNT, limb);
      rest = rest.subtract(BigInteger.valueOf(limb)).shiftRight(LIMB_BITS);
    }
    assert element.setMagnitude(1);
    return element;
  }

  /** Sets one lane to what {@link #storeFirstLane} wrote, times {@code sign}, which is 1 or -1. */
  void loadLane(int lane, long[] table, int offset, int sign) {
    for (int index = 0; index < LIMB_COUNT; index++) {
      limbs[index * LANE_COUNT + lane] = sign * table[offset + index];
    }
    assert setMagnitude(STORED_MAGNITUDE);
  }

  void storeFirstLane(long[] table, int offset) {
    assert magnitude <= STORED_MAGNITUDE;
    for (int index = 0; index < LIMB_COUNT; index++) {
      table[offset + index] = limbs[index * LANE_COUNT];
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
   * A column, the sum of five products of limbs, has up to 111 bits. It is computed twice: exactly
   * but modulo 2^64 in {@code low}, and approximately in {@code high}. The error of {@code high} is
   * below 2^63, so {@code low} reveals it, and the carry is exact. A product that reaches 2^255
   * wraps around with a factor of 19.
   *
   * <p>Vectors stay in registers only within one compiled method, so this one is written out.
   */
  @CanIgnoreReturnValue
  FieldElement setProduct(FieldElement left, FieldElement right) {
    assert left.magnitude <= MAX_MAGNITUDE && right.magnitude <= MAX_MAGNITUDE;
    LongVector a0 = LongVector.fromArray(SPECIES, left.limbs, 0 * LANE_COUNT);
    LongVector a1 = LongVector.fromArray(SPECIES, left.limbs, 1 * LANE_COUNT);
    LongVector a2 = LongVector.fromArray(SPECIES, left.limbs, 2 * LANE_COUNT);
    LongVector a3 = LongVector.fromArray(SPECIES, left.limbs, 3 * LANE_COUNT);
    LongVector a4 = LongVector.fromArray(SPECIES, left.limbs, 4 * LANE_COUNT);
    LongVector b0 = LongVector.fromArray(SPECIES, right.limbs, 0 * LANE_COUNT);
    LongVector b1 = LongVector.fromArray(SPECIES, right.limbs, 1 * LANE_COUNT);
    LongVector b2 = LongVector.fromArray(SPECIES, right.limbs, 2 * LANE_COUNT);
    LongVector b3 = LongVector.fromArray(SPECIES, right.limbs, 3 * LANE_COUNT);
    LongVector b4 = LongVector.fromArray(SPECIES, right.limbs, 4 * LANE_COUNT);
    DoubleVector x0 =
        a0.lanewise(ASHR, LIMB_SHIFT).add(LIMB_BIAS_BITS).reinterpretAsDoubles().sub(LIMB_BIAS);
    DoubleVector x1 =
        a1.lanewise(ASHR, LIMB_SHIFT).add(LIMB_BIAS_BITS).reinterpretAsDoubles().sub(LIMB_BIAS);
    DoubleVector x2 =
        a2.lanewise(ASHR, LIMB_SHIFT).add(LIMB_BIAS_BITS).reinterpretAsDoubles().sub(LIMB_BIAS);
    DoubleVector x3 =
        a3.lanewise(ASHR, LIMB_SHIFT).add(LIMB_BIAS_BITS).reinterpretAsDoubles().sub(LIMB_BIAS);
    DoubleVector x4 =
        a4.lanewise(ASHR, LIMB_SHIFT).add(LIMB_BIAS_BITS).reinterpretAsDoubles().sub(LIMB_BIAS);
    DoubleVector y0 =
        b0.lanewise(ASHR, LIMB_SHIFT).add(LIMB_BIAS_BITS).reinterpretAsDoubles().sub(LIMB_BIAS);
    DoubleVector y1 =
        b1.lanewise(ASHR, LIMB_SHIFT).add(LIMB_BIAS_BITS).reinterpretAsDoubles().sub(LIMB_BIAS);
    DoubleVector y2 =
        b2.lanewise(ASHR, LIMB_SHIFT).add(LIMB_BIAS_BITS).reinterpretAsDoubles().sub(LIMB_BIAS);
    DoubleVector y3 =
        b3.lanewise(ASHR, LIMB_SHIFT).add(LIMB_BIAS_BITS).reinterpretAsDoubles().sub(LIMB_BIAS);
    DoubleVector y4 =
        b4.lanewise(ASHR, LIMB_SHIFT).add(LIMB_BIAS_BITS).reinterpretAsDoubles().sub(LIMB_BIAS);
    DoubleVector wrap = DoubleVector.broadcast(DOUBLE_SPECIES, 19);
    DoubleVector bias = DoubleVector.broadcast(DOUBLE_SPECIES, COLUMN_BIAS);

    DoubleVector estimate = x4.fma(y1, x3.fma(y2, x2.fma(y3, x1.mul(y4)))).fma(wrap, bias);
    LongVector high = x0.fma(y0, estimate).reinterpretAsLongs();
    LongVector low0 =
        a1.mul(b4).add(a2.mul(b3)).add(a3.mul(b2)).add(a4.mul(b1)).mul(19).add(a0.mul(b0));
    LongVector carry =
        low0.sub(high.lanewise(LSHL, HIGH_SHIFT))
            .lanewise(ASHR, LIMB_BITS)
            .add(high.lanewise(LSHL, HIGH_SHIFT - LIMB_BITS).add(CARRY_OFFSET));

    estimate = x4.fma(y2, x3.fma(y3, x2.mul(y4))).fma(wrap, bias);
    high = x1.fma(y0, x0.fma(y1, estimate)).reinterpretAsLongs();
    LongVector low1 =
        a2.mul(b4)
            .add(a3.mul(b3))
            .add(a4.mul(b2))
            .mul(19)
            .add(a0.mul(b1))
            .add(a1.mul(b0))
            .add(carry);
    carry =
        low1.sub(high.lanewise(LSHL, HIGH_SHIFT))
            .lanewise(ASHR, LIMB_BITS)
            .add(high.lanewise(LSHL, HIGH_SHIFT - LIMB_BITS).add(CARRY_OFFSET));

    estimate = x4.fma(y3, x3.mul(y4)).fma(wrap, bias);
    high = x2.fma(y0, x1.fma(y1, x0.fma(y2, estimate))).reinterpretAsLongs();
    LongVector low2 =
        a3.mul(b4)
            .add(a4.mul(b3))
            .mul(19)
            .add(a0.mul(b2))
            .add(a1.mul(b1))
            .add(a2.mul(b0))
            .add(carry);
    carry =
        low2.sub(high.lanewise(LSHL, HIGH_SHIFT))
            .lanewise(ASHR, LIMB_BITS)
            .add(high.lanewise(LSHL, HIGH_SHIFT - LIMB_BITS).add(CARRY_OFFSET));

    estimate = x4.mul(y4).fma(wrap, bias);
    high = x3.fma(y0, x2.fma(y1, x1.fma(y2, x0.fma(y3, estimate)))).reinterpretAsLongs();
    LongVector low3 =
        a4.mul(b4)
            .mul(19)
            .add(a0.mul(b3))
            .add(a1.mul(b2))
            .add(a2.mul(b1))
            .add(a3.mul(b0))
            .add(carry);
    carry =
        low3.sub(high.lanewise(LSHL, HIGH_SHIFT))
            .lanewise(ASHR, LIMB_BITS)
            .add(high.lanewise(LSHL, HIGH_SHIFT - LIMB_BITS).add(CARRY_OFFSET));

    high = x4.fma(y0, x3.fma(y1, x2.fma(y2, x1.fma(y3, x0.fma(y4, bias))))).reinterpretAsLongs();
    LongVector low4 =
        a0.mul(b4).add(a1.mul(b3)).add(a2.mul(b2)).add(a3.mul(b1)).add(a4.mul(b0)).add(carry);
    carry =
        low4.sub(high.lanewise(LSHL, HIGH_SHIFT))
            .lanewise(ASHR, LIMB_BITS)
            .add(high.lanewise(LSHL, HIGH_SHIFT - LIMB_BITS).add(CARRY_OFFSET));

    // The last carry wraps around. It brings 19 halves, of which limb 0 needs one.
    low0 = low0.and(LIMB_MASK).add(carry.mul(19)).sub(18 * HALF_LIMB);
    low0.and(LIMB_MASK).sub(HALF_LIMB).intoArray(limbs, 0 * LANE_COUNT);
    low1.and(LIMB_MASK)
        .sub(HALF_LIMB)
        .add(low0.lanewise(ASHR, LIMB_BITS))
        .intoArray(limbs, 1 * LANE_COUNT);
    low2.and(LIMB_MASK).sub(HALF_LIMB).intoArray(limbs, 2 * LANE_COUNT);
    low3.and(LIMB_MASK).sub(HALF_LIMB).intoArray(limbs, 3 * LANE_COUNT);
    low4.and(LIMB_MASK).sub(HALF_LIMB).intoArray(limbs, 4 * LANE_COUNT);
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
   * Writes a lane's residue in 0..p-1 to four {@code words}, the least significant first. Requires
   * a product.
   */
  void encodeLane(int lane, long[] words) {
    assert magnitude == 1;
    long sign = 0;
    for (int index = 0; index < LIMB_COUNT; index++) {
      sign = (limbs[index * LANE_COUNT + lane] + sign) >> LIMB_BITS;
    }
    // The value is in (-p, p), so sign is -1 or 0. The last mask adds the 2^255 of p.
    long digit0 = limbs[lane] + 19 * sign;
    long digit1 = limbs[LANE_COUNT + lane] + (digit0 >> LIMB_BITS);
    long digit2 = limbs[2 * LANE_COUNT + lane] + (digit1 >> LIMB_BITS);
    long digit3 = limbs[3 * LANE_COUNT + lane] + (digit2 >> LIMB_BITS);
    long digit4 = limbs[4 * LANE_COUNT + lane] + (digit3 >> LIMB_BITS);
    words[0] = (digit0 & LIMB_MASK) | digit1 << 51;
    words[1] = (digit1 & LIMB_MASK) >> 13 | digit2 << 38;
    words[2] = (digit2 & LIMB_MASK) >> 26 | digit3 << 25;
    words[3] = (digit3 & LIMB_MASK) >> 39 | (digit4 & LIMB_MASK) << 12;
  }

  private boolean setMagnitude(int newMagnitude) {
    magnitude = newMagnitude;
    for (long limb : limbs) {
      if (Math.abs(limb) > magnitude * LIMB_BOUND) {
        return false;
      }
    }
    return true;
  }
}

package coop.cirrane.crypto.comb;

import static coop.cirrane.crypto.comb.FieldElement.LIMB_BITS;
import static coop.cirrane.crypto.comb.FieldElement.LIMB_BOUND;
import static coop.cirrane.crypto.comb.FieldElement.LIMB_COUNT;
import static coop.cirrane.crypto.comb.FieldElement.MAX_MAGNITUDE;
import static coop.cirrane.crypto.comb.FieldElement.PRIME;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FieldElementTest {
  private static final long RADIX = 1L << LIMB_BITS;

  /** Follows the largest absolute value through each step of a product and of a square. */
  @Test
  void noOperandWithinTheLargestMagnitudeOverflows() {
    BigInteger limb = BigInteger.valueOf(MAX_MAGNITUDE * LIMB_BOUND);
    assertFitsLong(multiply(limb, 2).shiftLeft(FieldElement.LEFT_SHIFT));
    assertFitsLong(multiply(limb, 19).shiftLeft(FieldElement.RIGHT_SHIFT));
    BigInteger low = BigInteger.valueOf(LIMB_COUNT * RADIX);
    for (int column = 0; column < LIMB_COUNT; column++) {
      // Column k has k + 1 plain products, and the others times 19. Each is rounded down by under
      // 1.
      int productCount = column + 1 + 19 * (LIMB_COUNT - 1 - column);
      BigInteger high =
          multiply(limb.pow(2), productCount)
              .shiftRight(LIMB_BITS)
              .add(BigInteger.valueOf(LIMB_COUNT + 1));
      BigInteger sum = low.add(multiply(high, column == LIMB_COUNT - 1 ? 19 : 1));
      assertFitsLong(sum);
      long carry = sum.shiftRight(LIMB_BITS).longValueExact() + 1;
      assertTrue(RADIX + 19 * carry <= LIMB_BOUND, "column " + column);
    }
  }

  /** The tests of the verifier run every formula, and so prove its magnitudes. */
  @Test
  void aFormulaBeyondTheLargestMagnitudeFailsWhateverItsValues() {
    FieldElement zero = new FieldElement();
    FieldElement sum = new FieldElement();
    for (int magnitude = 2; magnitude <= MAX_MAGNITUDE; magnitude++) {
      sum.setSum(sum, zero);
    }
    assertThrows(AssertionError.class, () -> sum.setDifference(sum, zero));
  }

  @Test
  void agreesWithBigIntegerOnRandomAndExtremeLimbs() {
    Random random = new Random(1);
    for (int count = 0; count < 30_000; count++) {
      long[] leftLimbs = drawLimbs(random);
      long[] rightLimbs = drawLimbs(random);
      int magnitude = random.nextBoolean() ? MAX_MAGNITUDE : 1;
      FieldElement left = createMultiple(leftLimbs, magnitude);
      FieldElement right = createMultiple(rightLimbs, magnitude);
      BigInteger leftValue = multiply(joinDigits(leftLimbs, LIMB_BITS), magnitude);
      BigInteger rightValue = multiply(joinDigits(rightLimbs, LIMB_BITS), magnitude);
      assertValue(leftValue.multiply(rightValue), new FieldElement().setProduct(left, right));
      assertValue(leftValue.pow(2), new FieldElement().setSquare(left));
      if (count % 100 == 0) {
        assertValue(leftValue.modPow(PRIME.subtract(BigInteger.TWO), PRIME), left.computeInverse());
      }
      assertValue(leftValue, left);
    }
  }

  private static long[] drawLimbs(Random random) {
    long[] extremes = {
      0, 1, 18, 19, RADIX - 20, RADIX - 19, RADIX - 18, RADIX - 1, RADIX, LIMB_BOUND
    };
    long upperLimb = extremes[random.nextInt(extremes.length)];
    int kind = random.nextInt(3);
    int sign = random.nextBoolean() ? 1 : -1;
    long[] limbs = new long[LIMB_COUNT];
    Arrays.setAll(
        limbs,
        index ->
            switch (kind) {
              case 0 -> random.nextLong(-LIMB_BOUND, LIMB_BOUND + 1);
              case 1 -> (random.nextBoolean() ? 1 : -1) * extremes[random.nextInt(extremes.length)];
              default -> sign * (index > 0 ? upperLimb : extremes[random.nextInt(extremes.length)]);
            });
    return limbs;
  }

  private static FieldElement createMultiple(long[] limbs, int magnitude) {
    FieldElement sum = new FieldElement().load(limbs, 0, 1);
    for (int count = 1; count < magnitude; count++) {
      sum.setSum(sum, new FieldElement().load(limbs, 0, 1));
    }
    return sum;
  }

  private static BigInteger joinDigits(long[] digits, int bitCount) {
    BigInteger value = BigInteger.ZERO;
    for (int index = digits.length - 1; index >= 0; index--) {
      value =
          value
              .shiftLeft(bitCount)
              .add(
                  bitCount == Long.SIZE
                      ? new BigInteger(Long.toUnsignedString(digits[index]))
                      : BigInteger.valueOf(digits[index]));
    }
    return value;
  }

  private static void assertValue(BigInteger expected, FieldElement actual) {
    assertEquals(expected.mod(PRIME), joinDigits(actual.toWords(), Long.SIZE));
  }

  private static void assertFitsLong(BigInteger value) {
    assertTrue(value.bitLength() < Long.SIZE, value.bitLength() + " bits");
  }

  private static BigInteger multiply(BigInteger value, int factor) {
    return value.multiply(BigInteger.valueOf(factor));
  }
}

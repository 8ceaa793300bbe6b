package coop.cirrane.crypto.comb;

import static coop.cirrane.crypto.comb.FieldElement.HIGH_SHIFT;
import static coop.cirrane.crypto.comb.FieldElement.LANE_COUNT;
import static coop.cirrane.crypto.comb.FieldElement.LIMB_BITS;
import static coop.cirrane.crypto.comb.FieldElement.LIMB_BOUND;
import static coop.cirrane.crypto.comb.FieldElement.LIMB_COUNT;
import static coop.cirrane.crypto.comb.FieldElement.LIMB_SHIFT;
import static coop.cirrane.crypto.comb.FieldElement.MAX_MAGNITUDE;
import static coop.cirrane.crypto.comb.FieldElement.PRIME;
import static coop.cirrane.crypto.comb.FieldElement.STORED_MAGNITUDE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class FieldElementTest {
  @BeforeAll
  static void loadVectorModule() {
    VectorModule.load();
  }

  /** Follows the largest absolute value and the largest error through each step of a product. */
  @Test
  void everyProductWithinTheLargestMagnitudeIsExact() {
    BigInteger limb = BigInteger.valueOf(MAX_MAGNITUDE * LIMB_BOUND);
    BigInteger converted = limb.add(BigInteger.ONE.shiftLeft(LIMB_SHIFT));
    assertTrue(converted.bitLength() <= 51 + LIMB_SHIFT, "a biased limb keeps its exponent");
    BigInteger product = converted.pow(2);
    BigInteger productError = product.subtract(limb.pow(2));
    BigInteger carry = BigInteger.ZERO;
    for (int column = 0; column < LIMB_COUNT; column++) {
      int wrappedCount = LIMB_COUNT - 1 - column;
      BigInteger termCount = BigInteger.valueOf(19L * wrappedCount + column + 1);
      // The wrapped terms are summed without the bias, so each rounds relative to their sum.
      BigInteger wrappedError =
          product.multiply(BigInteger.valueOf(19L * wrappedCount * wrappedCount)).shiftRight(52);
      BigInteger biasedError = BigInteger.valueOf(column + 2).shiftLeft(HIGH_SHIFT - 1);
      BigInteger error = productError.multiply(termCount).add(wrappedError).add(biasedError);
      BigInteger sum = product.multiply(termCount).add(error).add(carry);
      assertTrue(sum.bitLength() <= 51 + HIGH_SHIFT, "biased column " + column);
      assertTrue(error.add(carry).bitLength() <= 63, "error of column " + column);
      carry = sum.shiftRight(LIMB_BITS).add(BigInteger.ONE.shiftLeft(LIMB_BITS));
    }
    long firstLimb =
        carry
            .add(BigInteger.ONE.shiftLeft(LIMB_BITS))
            .multiply(BigInteger.valueOf(19))
            .longValueExact();
    assertTrue((1L << (LIMB_BITS - 1)) + (firstLimb >> LIMB_BITS) + 1 <= LIMB_BOUND);
  }

  /** The tests of the verifier run every formula, and so prove its magnitudes. */
  @Test
  void aFormulaBeyondTheLargestMagnitudesFailsWhateverItsValues() {
    FieldElement two = new FieldElement().setSum(new FieldElement(), new FieldElement());
    FieldElement four = new FieldElement().setDifference(two, two);
    FieldElement five = new FieldElement().setSum(four, new FieldElement());
    assertThrows(AssertionError.class, () -> two.setProduct(four, five));
  }

  @Test
  void agreesWithBigIntegerOnRandomAndExtremeLimbs() {
    Random random = new Random(1);
    for (int count = 0; count < 3_000; count++) {
      FieldElement left = new FieldElement();
      FieldElement right = new FieldElement();
      BigInteger[] leftValues = new BigInteger[LANE_COUNT];
      BigInteger[] rightValues = new BigInteger[LANE_COUNT];
      Arrays.setAll(leftValues, lane -> drawLane(random, left, lane));
      Arrays.setAll(rightValues, lane -> drawLane(random, right, lane));
      assertValues(
          lane -> leftValues[lane].multiply(rightValues[lane]).shiftLeft(2),
          new FieldElement()
              .setProduct(
                  new FieldElement().setSum(left, left), new FieldElement().setSum(right, right)));
      assertValues(lane -> leftValues[lane], FieldElement.fromInteger(leftValues[0]), 1);
      assertValues(
          lane -> leftValues[lane],
          new FieldElement().setProduct(left, FieldElement.fromInteger(BigInteger.ONE)));
      if (count % 100 == 0) {
        assertValues(
            lane -> leftValues[lane].modPow(PRIME.subtract(BigInteger.TWO), PRIME),
            left.computeInverse());
      }
    }
  }

  /** Draws random limbs, extreme limbs, or a value near a multiple of p. */
  private static BigInteger drawLane(Random random, FieldElement element, int lane) {
    int kind = random.nextInt(5);
    long[] limbs = new long[LIMB_COUNT];
    BigInteger value = BigInteger.ZERO;
    for (int index = LIMB_COUNT - 1; index >= 0; index--) {
      long bound = STORED_MAGNITUDE * LIMB_BOUND;
      int offset = index == 0 ? random.nextInt(-40, 41) : 0;
      limbs[index] =
          switch (kind) {
            case 0 -> random.nextLong(-bound, bound + 1);
            case 1 -> random.nextBoolean() ? bound : -bound;
            case 2 -> bound - random.nextInt(4);
            case 3 -> (1L << LIMB_BITS) - 1 + offset;
            default -> offset;
          };
      value = value.shiftLeft(LIMB_BITS).add(BigInteger.valueOf(limbs[index]));
    }
    int sign = random.nextBoolean() ? 1 : -1;
    element.loadLane(lane, limbs, 0, sign);
    return sign > 0 ? value : value.negate();
  }

  private static void assertValues(IntFunction<BigInteger> getExpected, FieldElement actual) {
    assertValues(getExpected, actual, LANE_COUNT);
  }

  private static void assertValues(
      IntFunction<BigInteger> getExpected, FieldElement actual, int laneCount) {
    long[] words = new long[4];
    ByteBuffer bytes = ByteBuffer.allocate(32).order(ByteOrder.LITTLE_ENDIAN);
    for (int lane = 0; lane < laneCount; lane++) {
      actual.encodeLane(lane, words);
      bytes.asLongBuffer().put(words);
      assertEquals(getExpected.apply(lane).mod(PRIME), Scalar.toInteger(bytes.array()));
    }
  }
}

package coop.cirrane.crypto.comb;

import static coop.cirrane.crypto.comb.FieldElement.LANE_COUNT;
import static coop.cirrane.crypto.comb.FieldElement.LIMB_COUNT;
import static coop.cirrane.crypto.comb.FieldElement.MAX_MAGNITUDE_PRODUCT;
import static coop.cirrane.crypto.comb.FieldElement.PRIME;
import static coop.cirrane.crypto.comb.FieldElement.STORED_MAGNITUDE;
import static coop.cirrane.crypto.comb.FieldElement.getLimbBits;
import static coop.cirrane.crypto.comb.FieldElement.getLimbBound;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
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

  /**
   * Follows the largest absolute value through each step of a product. Exact arithmetic throws on
   * overflow.
   */
  @Test
  void noProductWithinTheLargestMagnitudesOverflows() {
    long[] bounds = new long[LIMB_COUNT];
    for (int left = 0; left < LIMB_COUNT; left++) {
      for (int right = 0; right < LIMB_COUNT; right++) {
        long factor =
            (long) MAX_MAGNITUDE_PRODUCT
                * (left % 2 == 1 && right % 2 == 1 ? 2 : 1)
                * (left + right >= LIMB_COUNT ? 19 : 1);
        int column = (left + right) % LIMB_COUNT;
        bounds[column] =
            Math.addExact(
                bounds[column],
                Math.multiplyExact(factor, getLimbBound(left) * getLimbBound(right)));
      }
    }
    for (int index : new int[] {0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0}) {
      int next = (index + 1) % LIMB_COUNT;
      long carry = (bounds[index] >> getLimbBits(index)) + 1;
      bounds[next] = Math.addExact(bounds[next], next == 0 ? 19 * carry : carry);
      bounds[index] = 1L << getLimbBits(index);
    }
    for (int index = 0; index < LIMB_COUNT; index++) {
      assertTrue(bounds[index] <= getLimbBound(index), "limb " + index);
    }
  }

  /** The tests of the verifier run every formula, and so prove its magnitudes. */
  @Test
  void aFormulaBeyondTheLargestMagnitudesFailsWhateverItsValues() {
    FieldElement two = new FieldElement().setSum(new FieldElement(), new FieldElement());
    FieldElement four = new FieldElement().setDifference(two, two);
    assertThrows(AssertionError.class, () -> two.setProduct(four, four));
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
      FieldElement triple = new FieldElement().setSum(left, left);
      assertValues(
          lane -> leftValues[lane].multiply(rightValues[lane]).multiply(BigInteger.valueOf(3)),
          new FieldElement().setProduct(triple.setSum(triple, left), right));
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
    int[] limbs = new int[LIMB_COUNT];
    BigInteger value = BigInteger.ZERO;
    for (int index = LIMB_COUNT - 1; index >= 0; index--) {
      int bound = STORED_MAGNITUDE * (int) getLimbBound(index);
      int offset = index == 0 ? random.nextInt(-40, 41) : 0;
      limbs[index] =
          switch (kind) {
            case 0 -> random.nextInt(-bound, bound + 1);
            case 1 -> random.nextBoolean() ? bound : -bound;
            case 2 -> bound;
            case 3 -> (1 << getLimbBits(index)) - 1 + offset;
            default -> offset;
          };
      value = value.shiftLeft(getLimbBits(index)).add(BigInteger.valueOf(limbs[index]));
    }
    int sign = random.nextBoolean() ? 1 : -1;
    element.loadLane(lane, limbs, 0, sign);
    return sign > 0 ? value : value.negate();
  }

  private static void assertValues(IntFunction<BigInteger> getExpected, FieldElement actual) {
    for (int lane = 0; lane < LANE_COUNT; lane++) {
      assertEquals(
          getExpected.apply(lane).mod(PRIME),
          CombVerifier.readInteger(actual.encodeLane(lane), 0, 32));
    }
  }
}

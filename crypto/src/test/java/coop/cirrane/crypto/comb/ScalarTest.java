package coop.cirrane.crypto.comb;

import static coop.cirrane.crypto.comb.Scalar.GROUP_ORDER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ScalarTest {
  /** Follows the largest absolute values. Exact arithmetic throws on overflow. */
  @Test
  void theReductionOfEveryHashFitsTheLimbsAndTheDigits() {
    long[] bounds = new long[19];
    Arrays.fill(bounds, 1L << 28);
    bounds[18] = 1 << 8;
    for (int top = 18; top >= 9; top--) {
      long factor = bounds[top] + (bounds[top - 1] >> 28) + 1;
      bounds[top - 1] = 1L << 28;
      for (int index = 0; index < 5; index++) {
        long tailLimb = Scalar.ORDER_TAIL.shiftRight(28 * index).longValue() & ((1 << 28) - 1);
        bounds[top - 9 + index] =
            Math.addExact(bounds[top - 9 + index], Math.multiplyExact(factor, tailLimb));
      }
    }
    BigInteger bound = GROUP_ORDER;
    for (int index = 0; index < 9; index++) {
      assertTrue(bounds[index] < 1L << 62, "limb " + index);
      bound = bound.add(BigInteger.valueOf(bounds[index]).shiftLeft(28 * index));
    }
    assertTrue(bound.bitLength() <= 256);
  }

  @Test
  void digitsSumToTheScalarForRandomAndExtremeBytes() {
    Random random = new Random(1);
    Scalar scalar = new Scalar();
    for (int count = 0; count < 3_000; count++) {
      byte[] bytes = new byte[64];
      random.nextBytes(bytes);
      for (int runCount = count % 4; runCount > 0; runCount--) {
        int fromIndex = random.nextInt(64);
        Arrays.fill(bytes, fromIndex, random.nextInt(fromIndex, 65), (byte) -random.nextInt(2));
      }
      scalar.setNegatedHash(bytes);
      assertEquals(Scalar.toInteger(bytes).negate().mod(GROUP_ORDER), sumDigits(scalar));
      bytes[63] &= 0x1f;
      assertResponse(scalar, Scalar.toInteger(Arrays.copyOfRange(bytes, 32, 64)));
    }
    for (int bit = 0; bit < 256; bit++) {
      assertResponse(scalar, GROUP_ORDER.flipBit(bit));
      assertResponse(scalar, BigInteger.ONE.shiftLeft(bit).subtract(BigInteger.ONE));
    }
    assertResponse(scalar, GROUP_ORDER);
  }

  private static void assertResponse(Scalar scalar, BigInteger response) {
    byte[] signature = new byte[64];
    for (int index = 0; index < 32; index++) {
      signature[32 + index] = response.shiftRight(8 * index).byteValue();
    }
    boolean isCanonical = response.compareTo(GROUP_ORDER) < 0;
    assertEquals(isCanonical, scalar.setResponse(signature, 32));
    if (isCanonical) {
      assertEquals(response, sumDigits(scalar));
    }
  }

  private static BigInteger sumDigits(Scalar scalar) {
    BigInteger sum = BigInteger.ZERO;
    for (int bit = 255; bit >= 0; bit--) {
      int digit = 2 * (scalar.getTeeth(bit % 16) >> (bit / 16) & 1) - 1;
      sum = sum.shiftLeft(1).add(BigInteger.valueOf(digit));
    }
    return sum.mod(GROUP_ORDER);
  }
}

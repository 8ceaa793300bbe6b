package coop.cirrane.crypto.comb;

import com.google.common.primitives.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A mutable multiplier of a point whose order is L. It is any odd integer of its residue class
 * within (-2^256, 2^256), held as the digits of {@link CombTable}.
 */
final class Scalar {
  /** L is 2^252 plus this. */
  static final BigInteger ORDER_TAIL = new BigInteger("27742317777372353535851937790883648493");

  static final BigInteger GROUP_ORDER = ORDER_TAIL.setBit(252);

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int LIMB_BITS = 28;
  private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

  /** Limb 9 is worth 2^252. */
  private static final int LOW_LIMB_COUNT = 9;

  private static final int HASH_LIMB_COUNT = Math.ceilDiv(512, LIMB_BITS);
  private static final long[] TAIL_LIMBS = split(ORDER_TAIL, 5);
  private static final long[] ORDER_LIMBS = split(GROUP_ORDER, LOW_LIMB_COUNT + 1);

  /** Selects the bits of column 0 from a word. */
  private static final long COLUMN_MASK = 0x0001_0001_0001_0001L;

  private final long[] limbs = new long[HASH_LIMB_COUNT];

  /** Bit i is set if digit i is 1. */
  private final long[] digits = new long[5];

  private static long[] split(BigInteger value, int limbCount) {
    long[] limbs = new long[limbCount];
    Arrays.setAll(limbs, index -> value.shiftRight(LIMB_BITS * index).longValue() & LIMB_MASK);
    return limbs;
  }

  static BigInteger toInteger(byte[] littleEndian) {
    byte[] bytes = littleEndian.clone();
    Bytes.reverse(bytes);
    return new BigInteger(1, bytes);
  }

  static long readWord(byte[] bytes, int offset) {
    return (long) WORDS.get(bytes, offset);
  }

  /**
   * Reads 32 bytes, and returns whether they are below L. If they are not, the digits have no
   * meaning.
   */
  boolean setResponse(byte[] bytes, int offset) {
    readLimbs(bytes, offset, 32);
    long borrow = 0;
    for (int index = 0; index <= LOW_LIMB_COUNT; index++) {
      borrow = (limbs[index] - ORDER_LIMBS[index] + borrow) >> LIMB_BITS;
    }
    setDigits(1);
    return borrow < 0;
  }

  /** Sets this scalar to the negative of 64 bytes. */
  void setNegatedHash(byte[] hash) {
    readLimbs(hash, 0, 64);
    // 2^252 is -ORDER_TAIL modulo L, so each step replaces the top limb by five lower products.
    // ScalarTest proves that no limb overflows.
    for (int top = HASH_LIMB_COUNT - 1; top >= LOW_LIMB_COUNT; top--) {
      long factor = limbs[top] + (limbs[top - 1] >> LIMB_BITS);
      limbs[top - 1] &= LIMB_MASK;
      limbs[top] = 0;
      for (int index = 0; index < TAIL_LIMBS.length; index++) {
        limbs[top - LOW_LIMB_COUNT + index] -= factor * TAIL_LIMBS[index];
      }
    }
    setDigits(-1);
  }

  private void readLimbs(byte[] bytes, int offset, int length) {
    for (int index = 0, bit = 0; bit < Byte.SIZE * length; index++, bit += LIMB_BITS) {
      int byteIndex = Math.min(bit / Byte.SIZE, length - Long.BYTES);
      limbs[index] =
          readWord(bytes, offset + byteIndex) >>> (bit - Byte.SIZE * byteIndex) & LIMB_MASK;
    }
  }

  /** The digits of an odd n are the bits of (n - 1) / 2 + 2^255. Adding L makes n odd. */
  private void setDigits(int sign) {
    long orderCount = ~limbs[0] & 1;
    long carry = 0;
    Arrays.fill(digits, 0);
    for (int index = 0, bit = 0; index <= LOW_LIMB_COUNT; index++, bit += LIMB_BITS) {
      carry += sign * limbs[index] + orderCount * ORDER_LIMBS[index];
      long limb = carry & LIMB_MASK;
      carry >>= LIMB_BITS;
      digits[bit / Long.SIZE] |= limb << bit;
      digits[bit / Long.SIZE + 1] |= limb >>> 1 >>> ~bit;
    }
    digits[4] ^= 1;
    for (int index = 0; index < 4; index++) {
      digits[index] = digits[index] >>> 1 | digits[index + 1] << 63;
    }
  }

  /** Returns the 16 digits of a column. Bit i is set if digit {@code 16 * i + column} is 1. */
  int getTeeth(int column) {
    return getTeeth(digits[0], column)
        | getTeeth(digits[1], column) << 4
        | getTeeth(digits[2], column) << 8
        | getTeeth(digits[3], column) << 12;
  }

  private static int getTeeth(long word, int column) {
    // The product moves bits 0, 16, 32 and 48 to 60, 61, 62 and 63, and no two terms meet.
    return (int) (((word >>> column & COLUMN_MASK) * 0x1000_2000_4000_8000L) >>> 60);
  }
}

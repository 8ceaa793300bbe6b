package coop.cirrane.core.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Accesses big-endian integers in a byte array, without allocating a buffer around it. */
final class BigEndian {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private BigEndian() {}

  static int getInt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  static void setInt(byte[] bytes, int offset, int value) {
    INTS.set(bytes, offset, value);
  }

  static void setLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  static void setLongs(byte[] bytes, int offset, long first, long second, long third, long fourth) {
    LONGS.set(bytes, offset, first);
    LONGS.set(bytes, offset + 8, second);
    LONGS.set(bytes, offset + 16, third);
    LONGS.set(bytes, offset + 24, fourth);
  }
}

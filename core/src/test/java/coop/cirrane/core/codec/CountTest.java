package coop.cirrane.core.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import org.junit.jupiter.api.Test;

/** Counts of one or two bytes have their own path, except at the end of a buffer. */
class CountTest {
  @Test
  void bothPathsWriteAndReadTheSameCounts() {
    for (int count = 0; count < 17_000; count++) {
      byte[] bytes = new ByteWriter(0).writeCount(count).toBytes();
      assertEquals(ByteWriter.getCountLength(count), bytes.length);
      assertArrayEquals(bytes, new ByteWriter().writeCount(count).toBytes());
      assertEquals(count, new ByteReader(bytes).readCount(count));
      ByteReader reader =
          new ByteReader(new ByteWriter().writeCount(count).writeByte(0xff).toBytes());
      assertEquals(count, reader.readCount(count));
      assertEquals(bytes.length, reader.getOffset());
    }
  }

  @Test
  void refusesAPaddedCountAndOneAboveTheMaximum() {
    for (int low = 0; low < 0x80; low++) {
      ByteReader padded = new ByteReader(new byte[] {(byte) (low | 0x80), 0, 0});
      assertThrows(DecodingException.class, () -> padded.readCount(Integer.MAX_VALUE));
      int count = 1 + low * low;
      ByteReader large = new ByteReader(new ByteWriter().writeCount(count).writeByte(0).toBytes());
      assertThrows(DecodingException.class, () -> large.readCount(count - 1));
    }
  }
}

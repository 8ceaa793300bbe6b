package coop.cirrane.core.codec;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.function.Function;

/** Properties that every canonical codec has. */
public final class CodecAssertions {
  private static final byte[] BOUNDARY_BYTES = {0, 1, 2, 0x7f, (byte) 0x80, (byte) 0xff};

  private CodecAssertions() {}

  /** Asserts that the encoding decodes to an equal value, and that no other length decodes. */
  public static <T extends Encodable> void assertRoundTrip(
      T value, Function<ByteReader, T> read, Random random) {
    byte[] bytes = value.encode();
    T decoded = ByteReader.decode(bytes, read);
    assertEquals(value, decoded);
    assertEquals(value.hashCode(), decoded.hashCode());
    for (int length :
        new int[] {random.nextInt(bytes.length), bytes.length - 1, bytes.length + 1}) {
      assertThrows(
          DecodingException.class, () -> ByteReader.decode(Arrays.copyOf(bytes, length), read));
    }
  }

  /**
   * Asserts that each mutated encoding either raises {@link DecodingException} or is the one
   * encoding of the value that it decodes to.
   */
  public static <T extends Encodable> void assertMutationsAreRejectedOrCanonical(
      T value, Function<ByteReader, T> read, Random random, int mutationCount) {
    byte[] original = value.encode();
    for (int iteration = 0; iteration < mutationCount; iteration++) {
      byte[] bytes = original;
      do {
        bytes = mutate(bytes, random);
      } while (bytes.length > 0 && random.nextInt(3) == 0);
      byte[] input = bytes;
      try {
        assertArrayEquals(
            input, ByteReader.decode(input, read).encode(), () -> HexFormat.of().formatHex(input));
      } catch (DecodingException expected) {
        // Rejection is one of the two correct results.
      }
    }
  }

  private static byte[] mutate(byte[] original, Random random) {
    byte[] bytes = original.clone();
    int index = random.nextInt(bytes.length);
    byte[] prefix = Arrays.copyOf(bytes, index);
    byte[] suffix = Arrays.copyOfRange(bytes, index + 1, bytes.length);
    switch (random.nextInt(6)) {
      case 0 -> bytes[index] ^= (byte) (1 << random.nextInt(8));
      case 1 -> bytes[index] = BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)];
      case 2 -> Arrays.fill(bytes, index, Math.min(bytes.length, index + 8), (byte) 0xff);
      case 3 -> bytes = Bytes.concat(prefix, suffix);
      // If the byte is a count, this is its non-minimal encoding.
      case 4 -> bytes = Bytes.concat(prefix, new byte[] {(byte) (bytes[index] | 0x80), 0}, suffix);
      default ->
          bytes =
              Bytes.concat(
                  prefix, Arrays.copyOfRange(bytes, random.nextInt(bytes.length), bytes.length));
    }
    return bytes;
  }
}

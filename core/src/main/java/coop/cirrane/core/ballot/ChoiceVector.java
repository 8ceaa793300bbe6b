package coop.cirrane.core.ballot;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable sequence of choices. Choice i is the two bits at 2 * (i % 4) of byte i / 4. */
@SuppressWarnings("EnumOrdinal")
public final class ChoiceVector implements Encodable {
  private static final Choice[] CHOICES = Choice.values();

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Four characters for each value of a packed byte. */
  private static final byte[] TEXTS_BY_BYTE =
      Bytes.toArray(
          IntStream.range(0, 4 * 256)
              .mapToObj(index -> (int) "-yna".charAt(index >> 2 >> (2 * (index & 3)) & 3))
              .toList());

  private final int size;
  private final byte[] packed;

  private ChoiceVector(int size, byte[] packed) {
    this.size = size;
    this.packed = packed;
  }

  public static ChoiceVector create(int size, IntFunction<Choice> getChoice) {
    byte[] packed = new byte[Math.ceilDiv(size, 4)];
    for (int index = 0; index < size; index++) {
      packed[index >> 2] |= (byte) (getChoice.apply(index).ordinal() << ((index & 3) << 1));
    }
    return new ChoiceVector(size, packed);
  }

  /**
   * Returns a vector that is blank but for the choices packed in {@code source} from {@code offset}
   * to {@code endOffset}. They start at {@code firstIndex}, and their ballots must fit {@code
   * size}.
   */
  static ChoiceVector createFromRange(
      int size, int firstIndex, byte[] source, int offset, int endOffset) {
    byte[] packed = new byte[Math.ceilDiv(size, 4)];
    int shift = (firstIndex & 3) << 1;
    int target = firstIndex >> 2;
    if (shift == 0) {
      System.arraycopy(source, offset, packed, target, endOffset - offset);
      return new ChoiceVector(size, packed);
    }
    int carry = 0;
    for (int index = offset; index < endOffset; index++) {
      carry |= Byte.toUnsignedInt(source[index]) << shift;
      packed[target++] = (byte) carry;
      carry >>>= 8;
    }
    if (carry != 0) {
      packed[target] = (byte) carry;
    }
    return new ChoiceVector(size, packed);
  }

  /** Returns the vector whose choice i is the two bits at 2 * (i % 32) of word i / 32. */
  public static ChoiceVector fromWords(int size, long[] words) {
    byte[] packed = new byte[Math.ceilDiv(size, 4)];
    for (int index = 0; index < packed.length / Long.BYTES; index++) {
      WORDS.set(packed, Long.BYTES * index, words[index]);
    }
    for (int index = packed.length & -Long.BYTES; index < packed.length; index++) {
      packed[index] = (byte) (words[index >> 3] >>> (index << 3));
    }
    return new ChoiceVector(size, packed);
  }

  /** Sets the bits of this vector in {@code words}, which have the layout of {@link #fromWords}. */
  public void addToWords(long[] words) {
    addToWords(words, 0, packed, 0, packed.length);
  }

  /** Adds a range as {@link #createFromRange} takes it. */
  static void addToWords(long[] words, int firstIndex, byte[] source, int offset, int endOffset) {
    int shift = (firstIndex & 31) << 1;
    for (int wordIndex = firstIndex >> 5; offset < endOffset; wordIndex++, offset += Long.BYTES) {
      long word = readWord(source, offset, endOffset);
      words[wordIndex] |= word << shift;
      long carry = word >>> 1 >>> (Long.SIZE - 1 - shift);
      if (carry != 0) {
        words[wordIndex + 1] |= carry;
      }
    }
  }

  /** Reads up to eight bytes before {@code endOffset}, the least significant first. */
  private static long readWord(byte[] source, int offset, int endOffset) {
    if (endOffset - offset >= Long.BYTES) {
      return (long) WORDS.get(source, offset);
    }
    long word = 0;
    for (int index = endOffset - 1; index >= offset; index--) {
      word = word << Byte.SIZE | Byte.toUnsignedLong(source[index]);
    }
    return word;
  }

  /** Returns the lower bit of each of the 32 choices in {@code word} that is not blank. */
  public static long markBallots(long word) {
    return (word | word >>> 1) & 0x5555_5555_5555_5555L;
  }

  public static ChoiceVector createBlank(int size) {
    return new ChoiceVector(size, new byte[Math.ceilDiv(size, 4)]);
  }

  /** Builds one vector. A position's first ballot stands. */
  public static final class Builder {
    private final int size;
    private final byte[] packed;

    public Builder(int size) {
      this.size = size;
      packed = new byte[Math.ceilDiv(size, 4)];
    }

    /** Starts from the ballots of {@code earlier}. */
    public Builder(ChoiceVector earlier) {
      size = earlier.size;
      packed = earlier.packed.clone();
    }

    public void set(int index, Choice choice) {
      int shift = (Objects.checkIndex(index, size) & 3) << 1;
      if (((packed[index >> 2] >> shift) & 3) == 0) {
        packed[index >> 2] |= (byte) (choice.ordinal() << shift);
      }
    }

    /** The builder must not be used afterwards. */
    public ChoiceVector build() {
      return new ChoiceVector(size, packed);
    }
  }

  public static ChoiceVector read(ByteReader reader) {
    int size = reader.readCount(Limits.MAX_BATCH_SIZE);
    byte[] packed = reader.readFixed(Math.ceilDiv(size, 4));
    checkArgument(
        size % 4 == 0 || Byte.toUnsignedInt(packed[size / 4]) >>> (size % 4 * 2) == 0,
        "vector of %s choices has a bit set past its end",
        size);
    return new ChoiceVector(size, packed);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeCount(size).writeFixed(packed);
  }

  public int size() {
    return size;
  }

  public Choice get(int index) {
    return CHOICES[(packed[Objects.checkIndex(index, size) >> 2] >> ((index & 3) << 1)) & 3];
  }

  /** Returns the number of positions that are not blank. */
  public int countBallots() {
    int count = 0;
    for (int offset = 0; offset < packed.length; offset += Long.BYTES) {
      count += Long.bitCount(markBallots(readWord(packed, offset, packed.length)));
    }
    return count;
  }

  /** Returns this vector with its blank positions filled from {@code later}, of the same size. */
  public ChoiceVector fillBlanks(ChoiceVector later) {
    checkArgument(size == later.size, "vector sizes differ: %s and %s", size, later.size);
    byte[] merged = new byte[packed.length];
    for (int index = 0; index < merged.length; index++) {
      merged[index] = (byte) (packed[index] | (later.packed[index] & ~maskBallots(packed[index])));
    }
    return new ChoiceVector(size, merged);
  }

  /** Returns this vector, blank wherever {@code earlier}, of the same size, has a ballot. */
  public ChoiceVector subtract(ChoiceVector earlier) {
    checkArgument(size == earlier.size, "vector sizes differ: %s and %s", size, earlier.size);
    byte[] remainder = new byte[packed.length];
    for (int index = 0; index < remainder.length; index++) {
      remainder[index] = (byte) (packed[index] & ~maskBallots(earlier.packed[index]));
    }
    return new ChoiceVector(size, remainder);
  }

  /** Returns the first position from {@code fromIndex} on that is not blank, or -1. */
  public int findNextBallot(int fromIndex) {
    for (int index = fromIndex; index < size; index = (index | 3) + 1) {
      int choices = Byte.toUnsignedInt(packed[index >> 2]) >>> ((index & 3) << 1);
      if (choices != 0) {
        return index + Integer.numberOfTrailingZeros(choices) / 2;
      }
    }
    return -1;
  }

  /** Returns the first {@code newSize} choices, with blanks after the last position. */
  public ChoiceVector resize(int newSize) {
    return newSize == size
        ? this
        : create(newSize, index -> index < size ? get(index) : Choice.BLANK);
  }

  /** Returns {@code length} choices from {@code firstIndex} on. */
  public ChoiceVector copyRange(int firstIndex, int length) {
    return firstIndex == 0 && length == size
        ? this
        : create(length, index -> get(firstIndex + index));
  }

  /** Returns whether this vector has a ballot where {@code earlier}, no shorter, is blank. */
  public boolean fillsBlankOf(ChoiceVector earlier) {
    for (int index = 0; index < packed.length; index++) {
      if ((Byte.toUnsignedInt(packed[index]) & ~maskBallots(earlier.packed[index])) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Adds {@code weight} to {@code weights[4 * i + get(i).ordinal()]} for every position i. */
  public void addWeight(long[] weights, long weight) {
    for (int index = 0; index < size; index++) {
      weights[4 * index + ((packed[index >> 2] >> ((index & 3) << 1)) & 3)] += weight;
    }
  }

  /** Reads what {@link #addWeight} has summed for a choice that is not blank. */
  public static long getWeight(long[] weights, int index, Choice choice) {
    return weights[4 * index + choice.ordinal()];
  }

  /** Returns the first position that holds two different choices, neither of them blank, or -1. */
  public int findConflict(ChoiceVector other) {
    int position = conflictsWith(other) ? findNextBallot(0) : -1;
    while (position >= 0
        && (other.get(position) == Choice.BLANK || other.get(position) == get(position))) {
      position = findNextBallot(position + 1);
    }
    return position;
  }

  /** Returns whether some position holds two different choices, neither of them blank. */
  public boolean conflictsWith(ChoiceVector other) {
    for (int index = 0; index < Math.min(packed.length, other.packed.length); index++) {
      byte first = packed[index];
      byte second = other.packed[index];
      if (((first ^ second) & maskBallots(first) & maskBallots(second)) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns a mask with both bits set for each of the four choices that is not blank. */
  private static int maskBallots(byte choices) {
    return ((choices | (choices >> 1)) & 0x55) * 3;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ChoiceVector vector
        && size == vector.size
        && Arrays.equals(packed, vector.packed);
  }

  @Override
  public int hashCode() {
    return 31 * size + Arrays.hashCode(packed);
  }

  /** Returns one of {@code -yna} per choice, which {@code EntryBallots} relies on. */
  @Override
  public String toString() {
    byte[] text = new byte[4 * packed.length];
    for (int index = 0; index < packed.length; index++) {
      System.arraycopy(TEXTS_BY_BYTE, 4 * Byte.toUnsignedInt(packed[index]), text, 4 * index, 4);
    }
    return new String(text, 0, size, StandardCharsets.ISO_8859_1);
  }
}

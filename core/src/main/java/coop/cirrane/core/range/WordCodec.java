package coop.cirrane.core.range;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.range.ChoiceWords.ALL_MARKS;
import static coop.cirrane.core.range.ChoiceWords.NUMBERS_PER_WORD;
import static coop.cirrane.core.range.ChoiceWords.markBallots;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;

/**
 * The one encoding of a {@link ChoiceWords word} that is not blank. The forms 1 to 7 list that many
 * ballots, the forms 8 to 15 list 0 to 7 exceptions to yes, and the form 0 holds all bits.
 */
public final class WordCodec {
  public static final int FORM_COUNT = 16;

  private static final int DENSE_FORM = 0;
  private static final int YES_FORM = 8;

  private WordCodec() {}

  public static int getForm(long word) {
    int ballotCount = Long.bitCount(markBallots(word));
    if (ballotCount < YES_FORM) {
      return ballotCount;
    }
    int exceptionCount = Long.bitCount(markBallots(word ^ ALL_MARKS));
    return exceptionCount < YES_FORM ? YES_FORM + exceptionCount : DENSE_FORM;
  }

  /** Returns the number of bytes that {@link #writeWord} writes. */
  static int getByteCount(int form) {
    return form == DENSE_FORM ? Long.BYTES : form % YES_FORM;
  }

  /** {@code form} is {@link #getForm} of {@code word}, and is not written. */
  public static void writeWord(ByteWriter writer, long word, int form) {
    if (form == DENSE_FORM) {
      writer.writeLong(Long.reverseBytes(word));
      return;
    }
    for (long marks = markBallots(word ^ getBaseWord(form)); marks != 0; marks &= marks - 1) {
      int shift = Long.numberOfTrailingZeros(marks);
      writer.writeByte(2 * shift + (int) (word >>> shift & 3));
    }
  }

  public static long readWord(ByteReader reader, int form) {
    long word;
    if (form == DENSE_FORM) {
      word = Long.reverseBytes(reader.readLong());
    } else {
      word = getBaseWord(form);
      int previousShift = -1;
      for (int remaining = form % YES_FORM; remaining > 0; remaining--) {
        int item = reader.readTag(4 * NUMBERS_PER_WORD);
        int shift = 2 * (item / 4);
        checkArgument(shift > previousShift, "the choices of a word must be in ascending order");
        word = (word & ~(3L << shift)) | (long) (item % 4) << shift;
        previousShift = shift;
      }
    }
    checkArgument(word != 0 && getForm(word) == form, "form %s is not that of its word", form);
    return word;
  }

  private static long getBaseWord(int form) {
    return form < YES_FORM ? 0 : ALL_MARKS;
  }
}

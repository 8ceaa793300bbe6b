package coop.cirrane.core.range;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static coop.cirrane.core.range.ChoiceWords.markBallots;
import static coop.cirrane.core.range.WordCodec.FORM_COUNT;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One or more choices by proposal number, as the ascending list of the {@link ChoiceWords words}
 * that are not blank. Immutable.
 */
public final class RangeChoices implements Encodable {
  public static final int MAX_BYTES = 8 << 10;
  public static final int MAX_WORD_COUNT = 4_096;

  /** The largest difference between the indexes of the last and the first word. */
  public static final int MAX_WORD_SPAN = (1 << 27) - 1;

  public static final long MAX_NUMBER = Limits.MAX_JSON_INTEGER;

  /** The first word's index and the number of words take at most this many bytes. */
  private static final int PREFIX_BYTES = Long.BYTES + 2;

  private final long firstNumber;
  private final long lastNumber;
  private final int wordCount;
  private final byte[] encoding;

  /** A cache, which takes four times the bytes of the encoding. Threads may race for it. */
  private @Nullable Words decodedWords;

  private static final class Words {
    /** The first offset is always 0, so all choices of one word share this array. */
    private static final int[] SINGLE_OFFSET = {0};

    final long firstIndex;
    final int[] offsets;
    final long[] values;

    Words(long firstIndex, int[] offsets, long[] values) {
      this.firstIndex = firstIndex;
      this.offsets = offsets.length == 1 ? SINGLE_OFFSET : offsets;
      this.values = values;
    }
  }

  private RangeChoices(Words words, byte[] encoding) {
    decodedWords = words;
    this.encoding = encoding;
    wordCount = words.values.length;
    firstNumber = ChoiceWords.getFirstNumber(words.firstIndex, markBallots(words.values[0]));
    lastNumber =
        ChoiceWords.getLastNumber(
            words.firstIndex + words.offsets[wordCount - 1],
            markBallots(words.values[wordCount - 1]));
  }

  /** Throws {@link IllegalArgumentException} if {@code choices} exceed a limit or are all blank. */
  public static RangeChoices of(Map<Long, Choice> choices) {
    SortedMap<Long, Long> wordsByIndex = new TreeMap<>();
    choices.forEach(
        (number, choice) ->
            wordsByIndex.merge(
                ChoiceWords.getWordIndex(number),
                ChoiceWords.createWord(number, choice),
                Long::sum));
    Builder builder = new Builder();
    wordsByIndex.forEach(
        (index, word) ->
            checkArgument(builder.tryAddWord(index, word), "choices exceed a record's limits"));
    checkArgument(!builder.isEmpty(), "choices must hold a ballot");
    return builder.build();
  }

  public static RangeChoices read(ByteReader reader) {
    int startOffset = reader.getOffset();
    Words words = readWords(reader);
    int byteCount = reader.getOffset() - startOffset;
    checkArgument(
        byteCount <= MAX_BYTES, "choices must have <= %s bytes, got %s", MAX_BYTES, byteCount);
    return new RangeChoices(words, reader.copySince(startOffset));
  }

  private static Words readWords(ByteReader reader) {
    long firstWordIndex = reader.readLong();
    int wordCount = reader.readCount(Math.min(MAX_WORD_COUNT, reader.getRemainingCount()));
    checkArgument(wordCount > 0, "choices must hold a ballot");
    int[] wordOffsets = new int[wordCount];
    long[] words = new long[wordCount];
    int offset = -1;
    for (int index = 0; index < wordCount; index++) {
      int item = reader.readCount(Integer.MAX_VALUE);
      offset += 1 + item / FORM_COUNT;
      checkArgument(
          offset <= (index == 0 ? 0 : MAX_WORD_SPAN), "word offset %s is out of range", offset);
      wordOffsets[index] = offset;
      words[index] = WordCodec.readWord(reader, item % FORM_COUNT);
    }
    checkWordIndex(firstWordIndex);
    checkWordIndex(firstWordIndex + offset);
    return new Words(firstWordIndex, wordOffsets, words);
  }

  /** Frees the decoded words. A later method that needs them decodes them again. */
  public void releaseWords() {
    decodedWords = null;
  }

  private Words getWords() {
    Words words = decodedWords;
    if (words == null) {
      words = readWords(new ByteReader(encoding));
      decodedWords = words;
    }
    return words;
  }

  /**
   * Returns whether {@link #read} would return an equal value, and if so consumes its bytes. No
   * encoding is the prefix of another, so a comparison suffices.
   */
  public boolean skipIfNext(ByteReader reader) {
    return reader.skipIfEqual(encoding);
  }

  /** Selects the words of {@link #scanWords}. */
  public interface WordFilter {
    boolean needsWord(long wordIndex);

    /** Follows {@link #needsWord} directly, if that has returned true. */
    void addWord(long word);
  }

  /**
   * Consumes an encoding, of which it decodes and checks only the words that {@code filter} needs.
   * Returns the word count.
   */
  public static int scanWords(ByteReader reader, WordFilter filter) {
    long wordIndex = reader.readLong() - 1;
    int wordCount = reader.readCount(MAX_WORD_COUNT);
    for (int index = 0; index < wordCount; index++) {
      int item = reader.readCount(Integer.MAX_VALUE);
      wordIndex += 1 + item / FORM_COUNT;
      if (filter.needsWord(wordIndex)) {
        filter.addWord(WordCodec.readWord(reader, item % FORM_COUNT));
      } else {
        reader.skipFixed(WordCodec.getByteCount(item % FORM_COUNT));
      }
    }
    return wordCount;
  }

  private static void checkWordIndex(long wordIndex) {
    checkArgument(
        wordIndex >= 0 && wordIndex <= ChoiceWords.getWordIndex(MAX_NUMBER),
        "word index %s is out of range",
        wordIndex);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeFixed(encoding);
  }

  public int byteCount() {
    return encoding.length;
  }

  /** Returns the number of words that are not blank. */
  public int wordCount() {
    return wordCount;
  }

  /** {@code listIndex} is below {@link #wordCount}. */
  public long getWord(int listIndex) {
    return getWords().values[listIndex];
  }

  /** Returns the first number of {@code getWord(listIndex)}, divided by 32. */
  public long getWordIndex(int listIndex) {
    Words words = getWords();
    return words.firstIndex + words.offsets[listIndex];
  }

  /** Returns the first list index whose word has at least {@code wordIndex}, or the word count. */
  public int findListIndex(long wordIndex) {
    Words words = getWords();
    int offset = Math.clamp(wordIndex - words.firstIndex, 0, MAX_WORD_SPAN + 1);
    int listIndex = Arrays.binarySearch(words.offsets, offset);
    return listIndex < 0 ? -listIndex - 1 : listIndex;
  }

  /** Returns the word with {@code wordIndex}, which can be blank. */
  public long findWord(long wordIndex) {
    int listIndex = findListIndex(wordIndex);
    return listIndex < wordCount && getWordIndex(listIndex) == wordIndex ? getWord(listIndex) : 0;
  }

  public Choice get(long number) {
    return ChoiceWords.getChoice(findWord(ChoiceWords.getWordIndex(number)), number);
  }

  public long firstNumber() {
    return firstNumber;
  }

  public long lastNumber() {
    return lastNumber;
  }

  /** Returns the lowest number with a ballot from {@code fromNumber} on, or -1. */
  public long findNextNumber(long fromNumber) {
    long fromWordIndex = ChoiceWords.getWordIndex(fromNumber);
    for (int index = findListIndex(fromWordIndex); index < wordCount; index++) {
      long marks = markBallots(getWord(index));
      if (getWordIndex(index) == fromWordIndex) {
        marks &= -ChoiceWords.getMark(fromNumber);
      }
      if (marks != 0) {
        return ChoiceWords.getFirstNumber(getWordIndex(index), marks);
      }
    }
    return -1;
  }

  public int countBallots() {
    int count = 0;
    for (long word : getWords().values) {
      count += Long.bitCount(markBallots(word));
    }
    return count;
  }

  /** Returns the lowest number on which both have a ballot, and these differ. */
  public OptionalLong findConflict(RangeChoices other) {
    for (int index = 0; index < wordCount; index++) {
      long marks = ChoiceWords.markConflicts(getWord(index), other.findWord(getWordIndex(index)));
      if (marks != 0) {
        return OptionalLong.of(ChoiceWords.getFirstNumber(getWordIndex(index), marks));
      }
    }
    return OptionalLong.empty();
  }

  /** Like {@link #findConflict}, but returns the highest number. */
  public OptionalLong findLastConflict(RangeChoices other) {
    for (int index = wordCount - 1; index >= 0; index--) {
      long marks = ChoiceWords.markConflicts(getWord(index), other.findWord(getWordIndex(index)));
      if (marks != 0) {
        return OptionalLong.of(ChoiceWords.getLastNumber(getWordIndex(index), marks));
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the ballots by number. */
  public SortedMap<Long, Choice> toMap() {
    SortedMap<Long, Choice> choices = new TreeMap<>();
    for (int index = 0; index < wordCount; index++) {
      for (long marks = markBallots(getWord(index)); marks != 0; marks &= marks - 1) {
        long number = ChoiceWords.getFirstNumber(getWordIndex(index), marks);
        choices.put(number, ChoiceWords.getChoice(getWord(index), number));
      }
    }
    return choices;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RangeChoices choices && Arrays.equals(encoding, choices.encoding);
  }

  /** A signer can choose colliding values, so group records by {@link RangeRecord#hashMessage}. */
  @Override
  public int hashCode() {
    return Arrays.hashCode(encoding);
  }

  @Override
  public String toString() {
    return countBallots() + " choices on " + firstNumber() + ".." + lastNumber();
  }

  /** Takes words in ascending order. */
  public static final class Builder {
    private final ByteWriter items = new ByteWriter();
    private long firstWordIndex;
    private long lastWordIndex = -1;
    private int wordCount;

    public boolean isEmpty() {
      return wordCount == 0;
    }

    /** Skips a blank word. Returns false, and changes nothing, if the word exceeds a limit. */
    public boolean tryAddWord(long wordIndex, long word) {
      checkWordIndex(wordIndex);
      checkArgument(
          wordIndex > lastWordIndex, "wordIndex must be > %s, got %s", lastWordIndex, wordIndex);
      if (word == 0) {
        return true;
      }
      if (wordCount == 0) {
        firstWordIndex = wordIndex;
        lastWordIndex = wordIndex - 1;
      }
      if (wordCount == MAX_WORD_COUNT || wordIndex - firstWordIndex > MAX_WORD_SPAN) {
        return false;
      }
      int form = WordCodec.getForm(word);
      int item = FORM_COUNT * (int) (wordIndex - lastWordIndex - 1) + form;
      int byteCount = ByteWriter.getCountLength(item) + WordCodec.getByteCount(form);
      if (PREFIX_BYTES + items.size() + byteCount > MAX_BYTES) {
        return false;
      }
      items.writeCount(item);
      WordCodec.writeWord(items, word, form);
      lastWordIndex = wordIndex;
      wordCount++;
      return true;
    }

    public RangeChoices build() {
      checkState(!isEmpty(), "choices must hold a ballot");
      return ByteReader.decode(
          new ByteWriter(PREFIX_BYTES + items.size())
              .writeLong(firstWordIndex)
              .writeCount(wordCount)
              .writeFixed(items)
              .toBytes(),
          RangeChoices::read);
    }
  }
}

package coop.cirrane.ledger.page;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.range.ChoiceWords.NUMBERS_PER_WORD;

import com.google.common.primitives.Longs;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.range.ChoiceWords;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The numbers and deadlines of a page. Its tally holds whole {@link ChoiceWords words}, so the
 * first and the last one also have columns of the neighboring pages, which stay blank. Immutable.
 */
public final class PageLayout implements Encodable {
  /** The deadline of a carried position that an earlier rules version has decided. */
  public static final long CLOSED_DEADLINE_MS = 0;

  static final int LOAD_PER_PAGE = 8 << 10;

  /** Covers the weight sums and deadlines of a word. */
  private static final int LOAD_PER_WORD = 512;

  private final long firstNumber;
  private final long lastNumber;
  private final long[] deadlinesMs;
  private final long firstDeadlineMs;
  private final long[] allMarks;

  /** A cache, so that a late record does not scan each of its pages. Threads may race for it. */
  private @Nullable DeadlineSearch lastSearch;

  private record DeadlineSearch(long timeMs, long deadlineMs) {}

  public PageLayout(long firstNumber, long[] deadlinesMs) {
    checkArgument(deadlinesMs.length > 0, "deadlinesMs must not be empty");
    this.firstNumber = firstNumber;
    lastNumber = firstNumber + deadlinesMs.length - 1;
    this.deadlinesMs = deadlinesMs;
    firstDeadlineMs = Longs.min(deadlinesMs);
    allMarks = markPositions(_ -> true);
  }

  static PageLayout read(ByteReader reader) {
    long firstNumber = reader.readLong();
    long[] deadlinesMs = new long[reader.readCount(Limits.MAX_BATCH_SIZE)];
    Arrays.setAll(deadlinesMs, _ -> reader.readLong());
    return new PageLayout(firstNumber, deadlinesMs);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.ensureCapacity(Long.BYTES * (2 + size()));
    writer.writeLong(firstNumber).writeCount(size());
    for (long deadlineMs : deadlinesMs) {
      writer.writeLong(deadlineMs);
    }
  }

  public long firstNumber() {
    return firstNumber;
  }

  public long lastNumber() {
    return lastNumber;
  }

  /** Returns the marks of the page's numbers in one of its words. */
  long getMarks(int word) {
    return allMarks[word];
  }

  /** Returns the marks above the last number. Requires a word that is not above the last one. */
  public long markLaterNumbers(long wordIndex) {
    return wordIndex == ChoiceWords.getWordIndex(lastNumber)
        ? -ChoiceWords.getMark(lastNumber) << 2
        : 0;
  }

  public long firstDeadlineMs() {
    return firstDeadlineMs;
  }

  public int size() {
    return deadlinesMs.length;
  }

  public long firstWordIndex() {
    return ChoiceWords.getWordIndex(firstNumber);
  }

  public int wordCount() {
    return getColumn(size() - 1) / NUMBERS_PER_WORD + 1;
  }

  public long getDeadlineMs(int position) {
    return deadlinesMs[position];
  }

  /** Returns about the bytes that the page takes in memory, by which blocks are bounded. */
  public int getLoad(int nodeCount) {
    return LOAD_PER_PAGE + wordCount() * (LOAD_PER_WORD + Long.BYTES * nodeCount);
  }

  /** Returns the index of a position among the numbers of the page's words. */
  int getColumn(int position) {
    return (int) (firstNumber % NUMBERS_PER_WORD) + position;
  }

  /** Returns the first deadline that is not before {@code timeMs}, or {@link Long#MAX_VALUE}. */
  public long findNextDeadlineMs(long timeMs) {
    if (timeMs <= firstDeadlineMs) {
      return firstDeadlineMs;
    }
    DeadlineSearch search = lastSearch;
    if (search == null || timeMs < search.timeMs() || timeMs > search.deadlineMs()) {
      long nextMs = Long.MAX_VALUE;
      for (long deadlineMs : deadlinesMs) {
        nextMs = deadlineMs >= timeMs ? Math.min(nextMs, deadlineMs) : nextMs;
      }
      search = new DeadlineSearch(timeMs, nextMs);
      lastSearch = search;
    }
    return search.deadlineMs();
  }

  long computeLastDeadlineMs() {
    return Longs.max(deadlinesMs);
  }

  long computeFirstDeadlineMs(BitSet positions) {
    long deadlineMs = Long.MAX_VALUE;
    for (int next = positions.nextSetBit(0); next >= 0; next = positions.nextSetBit(next + 1)) {
      deadlineMs = Math.min(deadlineMs, deadlinesMs[next]);
    }
    return deadlineMs;
  }

  /** Returns, by word, the marks whose deadline is not before {@code timeMs}. Do not modify it. */
  long[] markUnexpired(long timeMs) {
    return timeMs <= firstDeadlineMs
        ? allMarks
        : markPositions(position -> deadlinesMs[position] >= timeMs);
  }

  long[] markPositions(BitSet positions) {
    long[] marks = new long[wordCount()];
    for (int next = positions.nextSetBit(0); next >= 0; next = positions.nextSetBit(next + 1)) {
      int column = getColumn(next);
      marks[column / NUMBERS_PER_WORD] |= ChoiceWords.getMark(column);
    }
    return marks;
  }

  private long[] markPositions(IntPredicate isMarked) {
    long[] marks = new long[wordCount()];
    for (int position = 0; position < size(); position++) {
      if (isMarked.test(position)) {
        int column = getColumn(position);
        marks[column / NUMBERS_PER_WORD] |= ChoiceWords.getMark(column);
      }
    }
    return marks;
  }
}

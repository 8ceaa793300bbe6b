package coop.cirrane.ledger.page;

import static coop.cirrane.core.range.ChoiceWords.ALL_MARKS;
import static coop.cirrane.core.range.ChoiceWords.NUMBERS_PER_WORD;
import static coop.cirrane.core.range.ChoiceWords.markBallots;
import static coop.cirrane.core.range.ChoiceWords.selectChoices;

import com.google.common.primitives.Ints;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.tally.ColumnHasher;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The ballots of one page, as a row of words per voter. The first rows are those of a snapshot's
 * nodes, by index. The rows of other voters follow, since an overdue proposal counts under an
 * earlier snapshot. Only the owner of a {@link #copy} may modify it.
 */
final class PageTally {
  /** A long of the sums holds the weights of two columns that are this far apart. */
  private static final int LANE_SIZE = NUMBERS_PER_WORD / 2;

  private static final long LANE_MARKS = 1L | 1L << Integer.SIZE;
  private static final int SUMS_PER_WORD = 3 * LANE_SIZE;

  /** From this many yes choices on, adding to all columns of a word is cheaper than to each. */
  private static final int MIN_DENSE_COUNT = 6;

  private static final long[] NO_CELLS = {};

  private final Snapshot snapshot;
  private final int wordCount;
  private final int[] voterNumbers;

  /**
   * The rows, and then the sums: by word, choice and column, the weight of the snapshot's nodes.
   */
  private long[] cells;

  private final int sumsOffset;

  /** By voter number, the choices under keys that are retired. They count for nothing. */
  private SortedMap<Integer, long[]> retiredRows;

  /** False until a weight is needed. */
  private boolean hasSums;

  /** The final version that has taken this one's array. Only obsolete states can refer to it. */
  private @Nullable PageTally replacement;

  private PageTally(
      Snapshot snapshot,
      int wordCount,
      int[] voterNumbers,
      long[] cells,
      SortedMap<Integer, long[]> retiredRows) {
    this.snapshot = snapshot;
    this.wordCount = wordCount;
    this.voterNumbers = voterNumbers;
    this.cells = cells;
    sumsOffset = voterNumbers.length * wordCount;
    this.retiredRows = retiredRows;
  }

  /** {@code row} is the result of {@link #encode}, or null for a tally without ballots. */
  static PageTally decode(byte @Nullable [] row, Snapshot snapshot, int wordCount) {
    if (row == null) {
      return create(snapshot, wordCount, new TreeMap<>(), Collections.emptySortedMap());
    }
    return ByteReader.decode(
        row,
        reader ->
            create(
                snapshot,
                wordCount,
                TallyCodec.readRows(reader, wordCount),
                TallyCodec.readRows(reader, wordCount)));
  }

  private static PageTally create(
      Snapshot snapshot,
      int wordCount,
      SortedMap<Integer, long[]> rows,
      SortedMap<Integer, long[]> retiredRows) {
    int[] voterNumbers = new int[snapshot.nodeCount()];
    Arrays.setAll(voterNumbers, snapshot::getVoterNumber);
    voterNumbers =
        Ints.concat(
            voterNumbers,
            rows.keySet().stream()
                .mapToInt(Integer::intValue)
                .filter(number -> snapshot.indexOfVoter(number) < 0)
                .toArray());
    long[] cells = new long[(voterNumbers.length + SUMS_PER_WORD) * wordCount];
    for (int index = 0; !rows.isEmpty() && index < voterNumbers.length; index++) {
      long[] row = rows.get(voterNumbers[index]);
      if (row != null) {
        System.arraycopy(row, 0, cells, index * wordCount, wordCount);
      }
    }
    return new PageTally(snapshot, wordCount, voterNumbers, cells, retiredRows);
  }

  /** Returns null if there is no ballot. The bytes do not depend on the snapshot. */
  byte @Nullable [] encode() {
    SortedMap<Integer, long[]> rows = listRows();
    if (rows.isEmpty() && retiredRows.isEmpty()) {
      return null;
    }
    ByteWriter writer = new ByteWriter();
    TallyCodec.writeRows(writer, rows);
    TallyCodec.writeRows(writer, retiredRows);
    return writer.toBytes();
  }

  private SortedMap<Integer, long[]> listRows() {
    SortedMap<Integer, long[]> rows = new TreeMap<>();
    for (int index = 0; index < voterNumbers.length; index++) {
      long bits = 0;
      for (int word = 0; word < wordCount; word++) {
        bits |= getWord(index, word);
      }
      if (bits != 0) {
        rows.put(
            voterNumbers[index],
            Arrays.copyOfRange(cells, index * wordCount, (index + 1) * wordCount));
      }
    }
    return rows;
  }

  /** Returns the same ballots by the node indexes and weights of {@code other}. */
  PageTally adaptTo(Snapshot other) {
    PageTally current = this;
    while (current.replacement != null) {
      current = current.replacement;
    }
    return current.snapshot.equals(other)
        ? current
        : create(other, wordCount, current.listRows(), current.retiredRows);
  }

  PageTally copy(boolean keepsSums, CellPool pool) {
    PageTally copy =
        new PageTally(snapshot, wordCount, voterNumbers, pool.copyArray(cells), retiredRows);
    copy.hasSums = keepsSums && hasSums;
    return copy;
  }

  /** Like {@link #copy}, for a version that no state will read again. */
  PageTally moveCells(boolean keepsSums) {
    PageTally next = new PageTally(snapshot, wordCount, voterNumbers, cells, retiredRows);
    next.hasSums = keepsSums && hasSums;
    cells = NO_CELLS;
    replacement = next;
    return next;
  }

  /** Gives up the array of a version that the finalized state no longer has. */
  void replaceWith(PageTally next, CellPool pool) {
    pool.addArray(cells);
    cells = NO_CELLS;
    replacement = next;
  }

  /** If this is true, only {@link #adaptTo} may be called. */
  boolean isReplaced() {
    return replacement != null;
  }

  long getWord(int nodeIndex, int word) {
    return cells[nodeIndex * wordCount + word];
  }

  /** Returns null if the node has no choice under a retired key. Do not modify the row. */
  long @Nullable [] findRetiredRow(int nodeIndex) {
    return retiredRows.isEmpty() ? null : retiredRows.get(voterNumbers[nodeIndex]);
  }

  /** Requires the node's {@code weight}, and a blank at each ballot of {@code choices}. */
  void addBallots(int nodeIndex, long weight, int word, long choices) {
    cells[nodeIndex * wordCount + word] |= choices;
    if (hasSums) {
      addWeight(word, choices, weight);
    }
  }

  /** Moves the marked ballots of a voter to its retired row. Returns whether it had any. */
  boolean retireBallots(int voterNumber, long[] marks) {
    int rowIndex = Ints.indexOf(voterNumbers, voterNumber);
    long[] retired = retiredRows.getOrDefault(voterNumber, new long[wordCount]).clone();
    boolean hasBallots = false;
    for (int word = 0; rowIndex >= 0 && word < wordCount; word++) {
      long moved = selectChoices(getWord(rowIndex, word), marks[word]);
      cells[rowIndex * wordCount + word] ^= moved;
      retired[word] = moved | selectChoices(retired[word], ALL_MARKS & ~markBallots(moved));
      hasBallots |= moved != 0;
    }
    if (hasBallots) {
      retiredRows = new TreeMap<>(retiredRows);
      retiredRows.put(voterNumber, retired);
      hasSums = false;
    }
    return hasBallots;
  }

  /** Requires a choice that is not blank. */
  int getWeight(int column, Choice choice) {
    if (!hasSums) {
      computeSums();
    }
    int offset = sumsOffset + SUMS_PER_WORD * (column / NUMBERS_PER_WORD);
    long lanes = cells[offset + LANE_SIZE * (choice.ordinal() - 1) + column % LANE_SIZE];
    return (int) (lanes >>> (2 * (column & LANE_SIZE)));
  }

  private void computeSums() {
    Arrays.fill(cells, sumsOffset, cells.length, 0);
    for (int nodeIndex = 0; nodeIndex < snapshot.nodeCount(); nodeIndex++) {
      for (int word = 0; word < wordCount; word++) {
        addWeight(word, getWord(nodeIndex, word), snapshot.getWeight(nodeIndex));
      }
    }
    hasSums = true;
  }

  private void addWeight(int word, long choices, long weight) {
    long[] sums = cells;
    int offset = sumsOffset + SUMS_PER_WORD * word;
    long marks = markBallots(choices);
    long yesMarks = marks & ~(choices >>> 1);
    if (Long.bitCount(yesMarks) >= MIN_DENSE_COUNT) {
      for (int column = 0; column < LANE_SIZE; column++) {
        sums[offset + column] += (yesMarks >>> (2 * column) & LANE_MARKS) * weight;
      }
      marks ^= yesMarks;
    }
    for (; marks != 0; marks &= marks - 1) {
      int shift = Long.numberOfTrailingZeros(marks);
      int choiceIndex = (int) (choices >>> shift & 3) - 1;
      sums[offset + LANE_SIZE * choiceIndex + (shift >> 1 & (LANE_SIZE - 1))] +=
          weight << (shift & Integer.SIZE);
    }
  }

  /** Points {@code hasher} at this tally, of which it will hash {@code columns}. */
  void resetHasher(ColumnHasher hasher, BitSet columns) {
    hasher.reset(cells, snapshot.nodeCount(), wordCount, columns);
  }
}

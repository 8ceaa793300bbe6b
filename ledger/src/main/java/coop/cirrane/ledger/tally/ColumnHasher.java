package coop.cirrane.ledger.tally;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Maps a position of a table to {@link Entry.Decision#hashBallots} of its column. It is fastest in
 * ascending order. {@link TallyCache} reuses one instance.
 */
final class ColumnHasher implements IntFunction<Digest> {
  private static final int SIDE = Tally.POSITIONS_PER_WORD;

  /** Transposing a word of every row costs about as much as reading this many columns singly. */
  private static final int TRANSPOSITION_COST = 3;

  private long[] cells = {};
  private int nodeCount;
  private int wordCount;
  private int wordIndex;
  private int requestCount;

  /** For each 32 nodes, their choices at each of the 32 positions of {@link #wordIndex}. */
  private long[] transposed = {};

  private long[] column = {};
  private long[] lastColumn = {};
  private Digest lastHash = Digest.ZERO;

  void reset(long[] tableCells, int tableNodeCount, int tableWordCount) {
    cells = tableCells;
    wordCount = tableWordCount;
    wordIndex = -1;
    if (nodeCount != tableNodeCount) {
      nodeCount = tableNodeCount;
      column = new long[Math.ceilDiv(nodeCount, SIDE)];
      lastColumn = new long[column.length];
      transposed = new long[SIDE * column.length];
      lastHash = Digest.ZERO;
    }
  }

  @Override
  public Digest apply(int position) {
    requestCount = position / SIDE == wordIndex ? requestCount + 1 : 1;
    wordIndex = position / SIDE;
    if (requestCount < TRANSPOSITION_COST) {
      readColumn(2 * (position % SIDE));
    } else {
      if (requestCount == TRANSPOSITION_COST) {
        transposeWords();
      }
      for (int index = 0; index < column.length; index++) {
        column[index] = transposed[SIDE * index + position % SIDE];
      }
    }
    if (lastHash.isZero() || !Arrays.equals(column, lastColumn)) {
      System.arraycopy(column, 0, lastColumn, 0, column.length);
      lastHash = Entry.Decision.hashBallots(ChoiceVector.fromWords(nodeCount, column));
    }
    return lastHash;
  }

  private void readColumn(int shift) {
    for (int index = 0, cell = wordIndex; index < column.length; index++) {
      int bitCount = Math.min(Long.SIZE, 2 * nodeCount - index * Long.SIZE);
      long word = 0;
      for (int bit = 0; bit < bitCount; bit += 2, cell += wordCount) {
        word |= (cells[cell] >>> shift & 3) << bit;
      }
      column[index] = word;
    }
  }

  /** Swaps the off-diagonal quadrants of each square of choices, from side 32 down to side 2. */
  private void transposeWords() {
    for (int node = 0; node < nodeCount; node++) {
      transposed[node] = cells[node * wordCount + wordIndex];
    }
    Arrays.fill(transposed, nodeCount, transposed.length, 0);
    long mask = 0xffff_ffffL;
    for (int half = SIDE / 2; half > 0; mask ^= mask << half, half /= 2) {
      for (int row = 0; row < transposed.length; row = (row + half + 1) & ~half) {
        long difference = (transposed[row] >>> (2 * half) ^ transposed[row + half]) & mask;
        transposed[row] ^= difference << (2 * half);
        transposed[row + half] ^= difference;
      }
    }
  }
}

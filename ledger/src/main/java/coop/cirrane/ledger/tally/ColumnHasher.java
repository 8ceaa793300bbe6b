package coop.cirrane.ledger.tally;

import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;

/**
 * Maps a position of a table to {@link Entry.Decision#hashBallots} of its column. It is fastest in
 * ascending order. An instance can be reused.
 */
public final class ColumnHasher implements IntFunction<Digest> {
  private static final int SIDE = Tally.POSITIONS_PER_WORD;

  /** Transposing a word of every row costs about as much as reading this many columns singly. */
  private static final int TRANSPOSITION_COST = 4;

  private long[] cells = {};
  private int nodeCount;
  private int wordCount;
  private long[] requestedWords = {};

  /** The word that {@link #transposed} holds, or -1. */
  private int transposedIndex;

  /** For each 32 nodes, their choices at each of the 32 positions of a word. */
  private long[] transposed = {};

  private long[] column = {};
  private long[] lastColumn = {};
  private Digest lastHash = Digest.ZERO;

  public void reset(long[] tableCells, int tableNodeCount, int tableWordCount, BitSet positions) {
    cells = tableCells;
    wordCount = tableWordCount;
    requestedWords = Arrays.copyOf(positions.toLongArray(), Math.ceilDiv(wordCount, 2));
    transposedIndex = -1;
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
    int wordIndex = position / SIDE;
    int requestCount =
        Integer.bitCount((int) (requestedWords[wordIndex / 2] >>> (SIDE * wordIndex)));
    if (requestCount < TRANSPOSITION_COST) {
      readColumn(wordIndex, 2 * (position % SIDE));
    } else {
      if (wordIndex != transposedIndex) {
        transposeWords(wordIndex);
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

  private void readColumn(int wordIndex, int shift) {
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
  private void transposeWords(int wordIndex) {
    transposedIndex = wordIndex;
    for (int node = 0; node < nodeCount; node++) {
      transposed[node] = cells[node * wordCount + wordIndex];
    }
    Arrays.fill(transposed, nodeCount, transposed.length, 0);
    long mask = 0xffff_ffffL;
    for (int half = SIDE / 2; half > 0; mask ^= mask << half, half /= 2) {
      for (int pair = 0; pair < transposed.length / 2; pair++) {
        int row = pair + (pair & -half);
        long difference = (transposed[row] >>> (2 * half) ^ transposed[row + half]) & mask;
        transposed[row] ^= difference << (2 * half);
        transposed[row + half] ^= difference;
      }
    }
  }
}

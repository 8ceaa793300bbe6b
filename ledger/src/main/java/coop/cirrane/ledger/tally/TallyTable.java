package coop.cirrane.ledger.tally;

import coop.cirrane.core.ballot.ChoiceVector;
import org.jspecify.annotations.Nullable;

/** The one table that the tallies of a batch share. */
final class TallyTable {
  /**
   * The choices of {@link #current}: a row per node, as {@link ChoiceVector#fromWords} takes it.
   */
  long[] cells;

  /** The sums of {@link #owner}. See {@link Weights}. */
  int[] weights;

  /** The final tally. Null while the table is free. */
  @Nullable Tally owner;

  /** The owner or one of its descendants. Null while the table is free. */
  @Nullable Tally current;

  boolean isRecentlyUsed;

  TallyTable(int nodeCount, int wordCount) {
    cells = new long[nodeCount * wordCount];
    weights = new int[Weights.getLength(wordCount)];
  }

  /** Frees the arrays of a free table, to which the tallies of old states may still refer. */
  void discardArrays() {
    cells = new long[0];
    weights = new int[0];
  }

  boolean hasShape(int nodeCount, int wordCount) {
    return cells.length == nodeCount * wordCount && weights.length == Weights.getLength(wordCount);
  }

  int getByteCount() {
    return Long.BYTES * cells.length + Integer.BYTES * weights.length;
  }
}

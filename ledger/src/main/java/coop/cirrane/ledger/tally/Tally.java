package coop.cirrane.ledger.tally;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The recorded choices of one batch after one block, and their weights by position.
 *
 * <p>All tallies of a batch share one flat table, which is loaded on demand. A block that is not
 * final writes its ballots into the table and logs them in a delta. A read of an ancestor subtracts
 * the later deltas from one row, and a use of another branch undoes them. So no block copies a
 * table. For the replica thread only. See journal/packed-batches.md.
 */
@SuppressWarnings("ReferenceEquality") // A tally is identified by its instance.
public final class Tally {
  static final int POSITIONS_PER_WORD = 32;
  private static final int WORDS_PER_CACHE_LINE = 8;

  final Snapshot snapshot;
  final long openingHeight;
  final int size;
  final int wordCount;
  private final TallyCache cache;

  /** Both are null once the block is final. */
  private @Nullable Tally parent;

  private @Nullable TallyDelta delta;

  /** The state rows from which the table is loaded. It is 0 for a final tally without ballots. */
  int rowCount;

  /** The table that this tally used last. It may have passed to another tally since. */
  private @Nullable TallyTable table;

  Tally(TallyCache cache, Snapshot snapshot, long openingHeight, int size, int rowCount) {
    this.cache = cache;
    this.snapshot = snapshot;
    this.openingHeight = openingHeight;
    this.size = size;
    this.rowCount = rowCount;
    wordCount = Math.ceilDiv(size, POSITIONS_PER_WORD);
  }

  /** Returns the tally to which a child block adds its ballots. */
  public Tally createChild() {
    Tally child = new Tally(cache, snapshot, openingHeight, size, 0);
    TallyDelta childDelta = cache.takeDelta(wordCount);
    int[] weights = findWeights();
    if (weights == null) {
      Arrays.fill(childDelta.weights, 0, Weights.getLength(wordCount), 0);
    } else {
      System.arraycopy(weights, 0, childDelta.weights, 0, Weights.getLength(wordCount));
    }
    child.parent = this;
    child.delta = childDelta;
    return child;
  }

  /**
   * Makes this tally final. Requires that its parent is, and that the state holds its ballots in
   * {@code storedRowCount} rows.
   */
  public void makeFinal(int storedRowCount) {
    TallyDelta merged = requireNonNull(delta);
    TallyTable loaded = requireNonNull(parent).findOwnedTable();
    if (loaded != null) {
      if (!isAncestorOf(requireNonNull(loaded.current))) {
        moveTable(loaded);
      }
      System.arraycopy(merged.weights, 0, loaded.weights, 0, Weights.getLength(wordCount));
      loaded.owner = this;
    }
    table = loaded;
    rowCount = storedRowCount;
    parent = null;
    delta = null;
    cache.returnDelta(merged);
  }

  /** Frees the table of a final tally. A later use loads it again. */
  public void unload() {
    TallyTable loaded = findOwnedTable();
    if (loaded != null) {
      cache.returnTable(loaded);
    }
  }

  /** Returns whether a use of this tally reads nothing from the store. */
  public boolean isLoaded() {
    Tally base = getBase();
    return base.rowCount == 0 || base.findOwnedTable() != null;
  }

  private Tally getBase() {
    Tally base = this;
    while (base.parent != null) {
      base = base.parent;
    }
    return base;
  }

  /** A tally counts as its own ancestor. */
  private boolean isAncestorOf(Tally descendant) {
    Tally layer = descendant;
    while (layer != null && layer != this) {
      layer = layer.parent;
    }
    return layer != null;
  }

  private @Nullable TallyTable findOwnedTable() {
    return table != null && table.owner == this ? table : null;
  }

  /** Returns the batch's table, with the choices of any of its tallies. */
  private TallyTable getTable() {
    Tally base = getBase();
    TallyTable loaded = base.findOwnedTable();
    if (loaded == null) {
      loaded = cache.loadTable(base);
      loaded.owner = base;
      loaded.current = base;
      base.table = loaded;
    }
    loaded.isRecentlyUsed = true;
    table = loaded;
    return loaded;
  }

  /** Returns the batch's table, with the choices of this tally. */
  TallyTable getCurrentTable() {
    TallyTable last = table;
    return last != null && last.current == this ? last : moveTable(getTable());
  }

  @CanIgnoreReturnValue
  private TallyTable moveTable(TallyTable loaded) {
    Tally common = requireNonNull(loaded.current);
    for (; !common.isAncestorOf(this); common = requireNonNull(common.parent)) {
      requireNonNull(common.delta).toggleTable(loaded.cells, wordCount);
    }
    for (Tally layer = this; layer != common; layer = requireNonNull(layer.parent)) {
      requireNonNull(layer.delta).toggleTable(loaded.cells, wordCount);
    }
    loaded.current = this;
    return loaded;
  }

  private boolean isEmpty() {
    return parent == null && rowCount == 0;
  }

  private int @Nullable [] findWeights() {
    if (delta != null) {
      return delta.weights;
    }
    return isEmpty() ? null : getTable().weights;
  }

  /**
   * Reads a node's row if the table is in memory. A loop over this lets the processor await the
   * cache misses of many batches at once. The caller must store the result, or the compiler drops
   * the reads.
   */
  public long prefetchRow(int nodeIndex) {
    TallyTable last = table;
    if (last == null || last.current != this) {
      return 0;
    }
    int lastCell = (nodeIndex + 1) * wordCount - 1;
    long bits = last.cells[lastCell];
    for (int cell = nodeIndex * wordCount; cell < lastCell; cell += WORDS_PER_CACHE_LINE) {
      bits ^= last.cells[cell];
    }
    return bits;
  }

  /** Requires a choice that is not blank. */
  public long getWeight(int position, Choice choice) {
    int[] weights = findWeights();
    Objects.checkIndex(position, size);
    return weights == null ? 0 : Weights.get(weights, position, choice);
  }

  /** Returns the outcome that the ballots make certain, if any. */
  public @Nullable Outcome findOutcome(int position, long requiredWeight) {
    int[] weights = findWeights();
    return weights == null
        ? null
        : Weights.findOutcome(weights, position, requiredWeight, snapshot.totalWeight());
  }

  /**
   * Returns those of {@code positions} for which {@link #findOutcome} has a result.
   *
   * @param requiredWeights by the index of a list of types in {@code terms}
   */
  public BitSet findDecidedPositions(BitSet positions, BatchTerms terms, long[] requiredWeights) {
    int[] weights = findWeights();
    long[] words = weights == null ? new long[0] : positions.toLongArray();
    for (int index = 0; weights != null && index < words.length; index++) {
      for (long rest = words[index]; rest != 0; rest &= rest - 1) {
        int position = Long.SIZE * index + Long.numberOfTrailingZeros(rest);
        long requiredWeight = requiredWeights[terms.getTypeListIndex(position)];
        if (Weights.findOutcome(weights, position, requiredWeight, snapshot.totalWeight())
            == null) {
          words[index] ^= 1L << position;
        }
      }
    }
    return BitSet.valueOf(words);
  }

  /** Returns a node's choices in a buffer that the next call of any tally overwrites. */
  private long[] readRow(int nodeIndex) {
    long[] row = cache.rowBuffer;
    int offset = Objects.checkIndex(nodeIndex, snapshot.nodeCount()) * wordCount;
    if (isEmpty()) {
      Arrays.fill(row, 0, wordCount, 0);
      return row;
    }
    TallyTable loaded = getTable();
    if (!isAncestorOf(requireNonNull(loaded.current))) {
      moveTable(loaded);
    }
    System.arraycopy(loaded.cells, offset, row, 0, wordCount);
    for (Tally layer = requireNonNull(loaded.current);
        layer != this;
        layer = requireNonNull(layer.parent)) {
      requireNonNull(layer.delta).toggleRow(row, nodeIndex);
    }
    return row;
  }

  private long[] toBufferedWords(SparseChoices choices) {
    long[] words = cache.choiceBuffer;
    Arrays.fill(words, 0, wordCount, 0);
    choices.addToWords(words);
    return words;
  }

  /** Returns a vector of any size in the form that the other methods take. */
  public long[] toWords(ChoiceVector choices) {
    long[] words = new long[Math.max(wordCount, Math.ceilDiv(choices.size(), POSITIONS_PER_WORD))];
    choices.addToWords(words);
    return words;
  }

  public ChoiceVector getChoices(int nodeIndex) {
    return ChoiceVector.fromWords(size, readRow(nodeIndex));
  }

  /** Returns whether the node has any ballot. */
  public boolean hasSheet(int nodeIndex) {
    long[] row = readRow(nodeIndex);
    long union = 0;
    for (int index = 0; index < wordCount; index++) {
      union |= row[index];
    }
    return union != 0;
  }

  /** Counts the choices at positions that the node has left blank. They must fit the batch. */
  public int countNewBallots(int nodeIndex, SparseChoices choices) {
    TallyTable last = table;
    if (last != null && last.current == this) {
      return countNewBallots(last.cells, nodeIndex * wordCount, choices);
    }
    if (isEmpty()) {
      return choices.countBallots();
    }
    // A leader asks its block's parent. What a descendant lacks, this tally lacks too.
    TallyTable loaded = getTable();
    if (isAncestorOf(requireNonNull(loaded.current))
        && countNewBallots(loaded.cells, nodeIndex * wordCount, choices)
            == choices.countBallots()) {
      return choices.countBallots();
    }
    return countNewBallots(readRow(nodeIndex), 0, choices);
  }

  private int countNewBallots(long[] cells, int offset, SparseChoices choices) {
    if (choices.isRange()) {
      return countNewBallots(cells, offset, toBufferedWords(choices));
    }
    int[] ballots = cache.ballotBuffer;
    choices.copyBallots(ballots);
    int count = choices.countBallots();
    int recordedCount = 0;
    for (int index = 0; index < count; index++) {
      long bits = cells[offset + (ballots[index] >> 7)] >>> (ballots[index] >> 2 << 1);
      recordedCount += (int) (bits | bits >>> 1) & 1;
    }
    return count - recordedCount;
  }

  public int countNewBallots(int nodeIndex, long[] words) {
    return countNewBallots(readRow(nodeIndex), 0, words);
  }

  private int countNewBallots(long[] cells, int offset, long[] words) {
    int count = 0;
    for (int index = 0; index < wordCount; index++) {
      count +=
          Long.bitCount(
              ChoiceVector.markBallots(words[index])
                  & ~ChoiceVector.markBallots(cells[offset + index]));
    }
    return count;
  }

  /** Requires a child, and ballots that fit the batch and that the node lacks. */
  public void addNewBallots(int nodeIndex, SparseChoices choices) {
    TallyDelta added = requireNonNull(delta);
    long[] cells = getCurrentTable().cells;
    int weight = snapshot.getWeight(nodeIndex);
    if (choices.isRange()) {
      long[] words = toBufferedWords(choices);
      added.startRun(words, wordCount);
      added.extendRun(nodeIndex, cells, nodeIndex * wordCount);
      Weights.add(added.weights, words, wordCount, weight);
    } else {
      choices.copyBallots(cache.ballotBuffer);
      added.addBallots(
          nodeIndex,
          weight,
          cache.ballotBuffer,
          choices.countBallots(),
          cells,
          nodeIndex * wordCount);
    }
  }

  /** Counts the ballots of {@code record} at the positions that its signers have left blank. */
  public void addRecord(BallotRecord record) {
    addSheet(listSigners(record), record.choices());
  }

  /** Consecutive signers that gain the same ballots form one run, with one addition of weight. */
  void addSheet(int[] signers, ChoiceVector choices) {
    TallyDelta added = requireNonNull(delta);
    long[] words = toWords(choices);
    long[] runWords = new long[wordCount];
    int runWeight = 0;
    long[] cells = getCurrentTable().cells;
    long[] newWords = cache.rowBuffer;
    for (int nodeIndex : signers) {
      long union = 0;
      long difference = 0;
      for (int index = 0; index < wordCount; index++) {
        newWords[index] =
            words[index] & ~(3 * ChoiceVector.markBallots(cells[nodeIndex * wordCount + index]));
        union |= newWords[index];
        difference |= newWords[index] ^ runWords[index];
      }
      if (union == 0) {
        continue;
      }
      if (difference != 0) {
        Weights.add(added.weights, runWords, wordCount, runWeight);
        System.arraycopy(newWords, 0, runWords, 0, wordCount);
        runWeight = 0;
        added.startRun(runWords, wordCount);
      }
      added.extendRun(nodeIndex, cells, nodeIndex * wordCount);
      runWeight += snapshot.getWeight(nodeIndex);
    }
    Weights.add(added.weights, runWords, wordCount, runWeight);
  }

  public static int[] listSigners(BallotRecord record) {
    return record.attestation() instanceof Attestation.Single single
        ? new int[] {single.signerIndex()}
        : record.attestation().streamSigners().toArray();
  }

  /** Returns the reused buffer for the state row of a child. */
  public ByteWriter getRowWriter() {
    return requireNonNull(delta).row;
  }

  /** Returns where a child adds ballots. */
  public AddedBallots listAddedBallots(Digest openingHash) {
    TallyDelta added = requireNonNull(delta);
    return new AddedBallots(
        openingHash, BitSet.valueOf(added.positions), (BitSet) added.signers.clone());
  }

  /**
   * Returns a function from a position to its ballots hash, valid until a tally's choices are used
   * again. It is fastest for {@code positions} in ascending order.
   */
  public IntFunction<Digest> createBallotsHasher(BitSet positions) {
    long[] cells = getCurrentTable().cells;
    cache.columnHasher.reset(cells, snapshot.nodeCount(), wordCount, positions);
    return cache.columnHasher;
  }
}

package coop.cirrane.ledger.tally;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateReader;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The memory of all tallies of one state machine. It loads tables from the finalized state and
 * keeps them within a limit. It reuses tables and deltas, which would otherwise live long enough to
 * become garbage in the old generation. For the replica thread only.
 */
public final class TallyCache {
  private static final int MAX_WORD_COUNT = Limits.MAX_BATCH_SIZE / Tally.POSITIONS_PER_WORD;

  /** The tables that one block can use. Evicting one of them would load it again for each leaf. */
  private static final long MAX_BLOCK_BYTES =
      (BallotLimits.MAX_LOAD_PER_BLOCK
              + (long) Tally.POSITIONS_PER_WORD * BallotLimits.MAX_BATCHES_PER_BLOCK)
          * (Limits.MAX_NODE_COUNT / 4 + 4 * Integer.BYTES);

  private static final int MAX_FREE_TABLE_COUNT = 32;
  private static final int MAX_FREE_DELTA_COUNT = 512;
  private static final int MAX_REUSED_BYTES = 64 << 10;

  final long[] rowBuffer = new long[MAX_WORD_COUNT];
  final long[] choiceBuffer = new long[MAX_WORD_COUNT];

  final int[] ballotBuffer = new int[Limits.MAX_BATCH_SIZE];
  final ColumnHasher columnHasher = new ColumnHasher();

  private final StateReader finalizedState;
  private final long maxByteCount;

  /** In the order of eviction. A table that was used since its last turn gets another. */
  private final SequencedSet<TallyTable> tables = new LinkedHashSet<>();

  private final Deque<TallyTable> freeTables = new ArrayDeque<>();
  private final Deque<TallyDelta> freeDeltas = new ArrayDeque<>();

  private long byteCount;

  public TallyCache(StateReader finalizedState, long maxByteCount) {
    this.finalizedState = finalizedState;
    this.maxByteCount = maxByteCount;
  }

  /** Returns the tally whose ballots the finalized state holds in {@code rowCount} rows. */
  public Tally createTally(Snapshot snapshot, long openingHeight, int size, int rowCount) {
    return new Tally(this, snapshot, openingHeight, size, rowCount);
  }

  /** Returns the size of the loaded tables. */
  public long getByteCount() {
    return byteCount;
  }

  /** Unloads the tables beyond the limit. Called between blocks. */
  public void evictTables() {
    evictTables(maxByteCount);
  }

  private void evictTables(long limit) {
    while (byteCount > limit) {
      TallyTable oldest = tables.getFirst();
      if (oldest.isRecentlyUsed) {
        oldest.isRecentlyUsed = false;
        tables.addLast(oldest);
      } else {
        returnTable(oldest);
      }
    }
  }

  /** Returns a table with the ballots of a final tally, which must then become its owner. */
  TallyTable loadTable(Tally tally) {
    evictTables(maxByteCount + MAX_BLOCK_BYTES);
    if (tally.rowCount == 0) {
      return takeTable(tally.snapshot.nodeCount(), tally.wordCount);
    }
    Tally loaded = createTally(tally.snapshot, tally.openingHeight, tally.size, 0);
    for (int rowIndex = 0; rowIndex < tally.rowCount; rowIndex++) {
      byte[] row =
          finalizedState.getState(StateKeys.forBallotRecords(tally.openingHeight, rowIndex));
      checkState(
          row != null,
          "the state lacks ballot row %s of the batch at height %s",
          rowIndex,
          tally.openingHeight);
      loaded = loaded.createChild();
      TallyRows.applyRow(loaded, row, tally.snapshot.rulesVersion() == RulesVersion.FIRST);
      loaded.makeFinal(rowIndex + 1);
    }
    return loaded.getCurrentTable();
  }

  private TallyTable takeTable(int nodeCount, int wordCount) {
    TallyTable table = null;
    for (Iterator<TallyTable> free = freeTables.iterator(); table == null && free.hasNext(); ) {
      TallyTable candidate = free.next();
      if (candidate.hasShape(nodeCount, wordCount)) {
        free.remove();
        Arrays.fill(candidate.cells, 0);
        Arrays.fill(candidate.weights, 0);
        table = candidate;
      }
    }
    table = table == null ? new TallyTable(nodeCount, wordCount) : table;
    tables.add(table);
    byteCount += table.getByteCount();
    return table;
  }

  void returnTable(TallyTable table) {
    table.owner = null;
    table.current = null;
    tables.remove(table);
    byteCount -= table.getByteCount();
    if (table.getByteCount() <= MAX_REUSED_BYTES) {
      freeTables.addFirst(table);
      if (freeTables.size() > MAX_FREE_TABLE_COUNT) {
        freeTables.removeLast().discardArrays();
      }
    } else {
      table.discardArrays();
    }
  }

  TallyDelta takeDelta(int wordCount) {
    TallyDelta delta = freeDeltas.isEmpty() ? new TallyDelta() : freeDeltas.removeFirst();
    delta.reset(wordCount);
    return delta;
  }

  void returnDelta(TallyDelta delta) {
    if (freeDeltas.size() < MAX_FREE_DELTA_COUNT && delta.estimateByteCount() <= MAX_REUSED_BYTES) {
      freeDeltas.addFirst(delta);
    }
  }
}

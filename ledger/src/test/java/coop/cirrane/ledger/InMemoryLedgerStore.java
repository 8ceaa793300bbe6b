package coop.cirrane.ledger;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.page.PageLayout;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/** A store whose writes are durable only after {@link #sync}. */
public final class InMemoryLedgerStore implements LedgerStore {

  private long readBlockByteCount;
  private long readRowByteCount;
  private final AtomicLong scanCount = new AtomicLong();

  /** Small, so that tests reach the index rows, and hundreds of simulated nodes fit one heap. */
  public static final MemoryLimits DEFAULT_LIMITS =
      new MemoryLimits(1 << 17, 256 << 10, 60 << 10, 8 << 20, 16 << 20, 64, 1 << 18);

  private final MemoryLimits limits;

  private Contents contents = Contents.EMPTY;
  private Contents syncedContents = Contents.EMPTY;
  private final List<Contents> unsyncedVersions = new ArrayList<>();

  /** One immutable version of the store. */
  private record Contents(
      PSortedMap<byte[], byte[]> rows,
      PSortedMap<Long, Block> blocks,
      PSortedMap<Long, List<Entry>> entriesByHeight,
      PSortedMap<Long, PSortedSet<Long>> heightsByLastNumber,
      PSortedMap<Long, Head> heads,
      PSortedMap<Long, EpochTransition> transitions)
      implements StateSnapshot {
    static final Contents EMPTY =
        new Contents(
            TreePMap.empty(Arrays::compareUnsigned),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty(),
            TreePMap.empty());

    @Override
    public byte[] getState(byte[] key) {
      return rows.get(key);
    }

    @Override
    public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
      Map.Entry<byte[], byte[]> row = rows.ceilingEntry(fromKey);
      while (row != null
          && Arrays.compareUnsigned(row.getKey(), toKey) < 0
          && visitor.test(row.getKey(), row.getValue())) {
        row = rows.higherEntry(row.getKey());
      }
    }

    @Override
    public void close() {}

    PSortedMap<byte[], byte[]> applyChanges(List<StateChange> changes) {
      PSortedMap<byte[], byte[]> result = rows;
      for (StateChange change : changes) {
        switch (change) {
          case StateChange.Put(byte[] key, byte[] value) -> result = result.plus(key, value);
          case StateChange.Delete(byte[] key) -> result = result.minus(key);
          case StateChange.DeleteRange(byte[] fromKey, byte[] toKey) -> {
            for (byte[] key = result.ceilingKey(fromKey);
                key != null && Arrays.compareUnsigned(key, toKey) < 0;
                key = result.higherKey(key)) {
              result = result.minus(key);
            }
          }
        }
      }
      return result;
    }
  }

  public InMemoryLedgerStore() {
    this(DEFAULT_LIMITS);
  }

  public InMemoryLedgerStore(MemoryLimits limits) {
    this.limits = limits;
  }

  @Override
  public MemoryLimits getMemoryLimits() {
    return limits;
  }

  /** Makes all writes so far durable. */
  public synchronized void sync() {
    syncedContents = contents;
    unsyncedVersions.clear();
  }

  public synchronized int getUnsyncedWriteCount() {
    return unsyncedVersions.size();
  }

  /** Returns the store as a power loss leaves it, with the first unsynced writes only. */
  public synchronized InMemoryLedgerStore copyAfterPowerLoss(int survivingWriteCount) {
    InMemoryLedgerStore copy = new InMemoryLedgerStore(limits);
    copy.contents =
        survivingWriteCount == 0 ? syncedContents : unsyncedVersions.get(survivingWriteCount - 1);
    copy.sync();
    return copy;
  }

  /** Returns an independent store with all writes so far, in constant time. */
  public synchronized InMemoryLedgerStore copy() {
    return copyAfterPowerLoss(getUnsyncedWriteCount());
  }

  /** Leaves the store as if one finalization had committed all blocks up to {@code height}. */
  public synchronized void removeHeadsBefore(long height) {
    contents =
        new Contents(
            contents.rows,
            contents.blocks,
            contents.entriesByHeight,
            contents.heightsByLastNumber,
            contents.heads.tailMap(height),
            contents.transitions);
  }

  /** Returns the entries of all stored blocks. */
  public synchronized List<Entry> listEntries() {
    return contents.entriesByHeight.values().stream().flatMap(List::stream).toList();
  }

  @Override
  public synchronized void append(ExecutedBlock block, Optional<Head> head) {
    long height = block.block().header().height();

    setContents(
        new Contents(
            contents.applyChanges(block.stateChanges()),
            contents.blocks.plus(height, block.block()),
            contents.entriesByHeight.plus(height, block.entries()),
            indexPages(block),
            head.isPresent() ? contents.heads.plus(height, head.get()) : contents.heads,
            block.block().header().closesEpoch()
                ? contents.transitions.plus(
                    block.epoch().number(),
                    new EpochTransition(head.orElseThrow(), block.snapshotChanges()))
                : contents.transitions));
  }

  @Override
  public synchronized void writeState(List<StateChange> changes) {
    setContents(
        new Contents(
            contents.applyChanges(changes),
            contents.blocks,
            contents.entriesByHeight,
            contents.heightsByLastNumber,
            contents.heads,
            contents.transitions));
  }

  @Override
  public synchronized void installCheckpoint(CheckpointBase base, List<StateChange> changes) {
    PSortedMap<Long, EpochTransition> transitions = contents.transitions;
    for (EpochTransition transition : base.transitions()) {
      transitions = transitions.plus(transition.closingHead().header().epoch(), transition);
    }
    setContents(
        new Contents(
            contents.applyChanges(changes),
            contents.blocks,
            contents.entriesByHeight,
            contents.heightsByLastNumber,
            contents.heads.plus(base.head().header().height(), base.head()),
            transitions));
    sync();
  }

  private void setContents(Contents next) {
    contents = next;
    unsyncedVersions.add(next);
  }

  @Override
  public synchronized byte[] getState(byte[] key) {
    byte[] row = contents.getState(key);
    countRow(key, row == null ? new byte[0] : row);
    return row;
  }

  @Override
  public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    scanCount.incrementAndGet();
    openSnapshot()
        .scanState(
            fromKey,
            toKey,
            (key, row) -> {
              countRow(key, row);
              return visitor.test(key, row);
            });
  }

  private synchronized void countRow(byte[] key, byte[] row) {
    readRowByteCount += key.length + row.length;
  }

  public synchronized boolean containsBlock(long height) {
    return contents.blocks.containsKey(height);
  }

  public synchronized long getReadRowByteCount() {
    return readRowByteCount;
  }

  public long getScanCount() {
    return scanCount.get();
  }

  public synchronized long getReadBlockByteCount() {
    return readBlockByteCount;
  }

  @Override
  public synchronized StateSnapshot openSnapshot() {
    return contents;
  }

  @Override
  public synchronized Optional<Block> findBlock(long height) {
    Block block = contents.blocks.get(height);
    readBlockByteCount += block == null ? 0 : block.getBodyByteCount();
    return Optional.ofNullable(block);
  }

  private PSortedMap<Long, PSortedSet<Long>> indexPages(ExecutedBlock block) {
    PSortedMap<Long, PSortedSet<Long>> index = contents.heightsByLastNumber;
    if (block instanceof BlockOutcome outcome) {
      if (outcome.block().header().batchSize() > 0) {
        index = index.plus(outcome.state().nextNumber() - 1, TreePSet.empty());
      }
      for (PageLayout page : outcome.votedPages()) {
        index =
            index.plus(
                page.lastNumber(),
                index
                    .getOrDefault(page.lastNumber(), TreePSet.empty())
                    .plus(outcome.state().height()));
      }
    }
    return index;
  }

  @Override
  public synchronized PageHistory getPageHistory(long number) {
    Map.Entry<Long, PSortedSet<Long>> page = contents.heightsByLastNumber.ceilingEntry(number);
    if (page == null) {
      throw new HistoryUnavailableException("the store lacks the page of number " + number);
    }
    return new PageHistory(page.getKey(), List.copyOf(page.getValue()));
  }

  @Override
  public synchronized Optional<Head> findLatestHead() {
    return Optional.ofNullable(contents.heads.floorEntry(Long.MAX_VALUE)).map(Map.Entry::getValue);
  }

  @Override
  public synchronized Optional<EpochTransition> findTransition(long epochNumber) {
    return Optional.ofNullable(contents.transitions.get(epochNumber));
  }

  @Override
  public synchronized Optional<ChainSegment> readChain(
      long fromHeight, int maxByteCount, int maxBlockCount) {
    if (!contents.blocks.containsKey(fromHeight) || contents.heads.ceilingKey(fromHeight) == null) {
      return Optional.empty();
    }
    List<Block> blocks = new ArrayList<>();
    long height = fromHeight;
    long byteCount = 0;
    do {
      blocks.add(contents.blocks.get(height++));
      byteCount += blocks.getLast().getBodyByteCount();
    } while (byteCount <= maxByteCount
        && blocks.size() < maxBlockCount
        && !blocks.getLast().header().closesEpoch()
        && contents.blocks.containsKey(height)
        && contents.heads.ceilingKey(height) != null);
    Head head = contents.heads.ceilingEntry(height - 1).getValue();
    List<BlockHeader> laterHeaders = new ArrayList<>();
    for (;
        height <= head.header().height() && laterHeaders.size() < ChainSegment.MAX_HEADER_COUNT;
        height++) {
      if (!contents.blocks.containsKey(height)) {
        return Optional.empty();
      }
      laterHeaders.add(contents.blocks.get(height).header());
    }
    return Optional.of(new ChainSegment(blocks, laterHeaders, head));
  }
}

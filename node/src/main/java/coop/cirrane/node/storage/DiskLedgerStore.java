package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.CheckpointBase;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.PageHistory;
import coop.cirrane.ledger.archive.ArchivedBlock;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.ProposalBytes;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.HeaderLogStore;
import coop.cirrane.ledger.state.Tip;
import coop.cirrane.ledger.table.MerkleNode;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.table.StateSnapshot;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.node.disk.StorageException;
import coop.cirrane.node.storage.Manifest.Position;
import coop.cirrane.node.storage.database.BufferedDatabase;
import coop.cirrane.node.storage.database.RocksDatabase.Table;
import coop.cirrane.node.storage.segment.PageCopyFiles;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Appends blocks to the segment log, and their state and index rows to the write-back buffers.
 * Writes are serialized by the lock of this object; reads take no lock.
 */
public final class DiskLedgerStore implements LedgerStore {
  /** A reader of older blocks copies history, and shares no block with another. */
  private static final int MAX_FOLLOWER_LAG_BLOCK_COUNT = 32;

  private final SegmentLog log;
  private final BufferedDatabase database;
  private final StateReader state;
  private final StateReader index;
  private final BlockCache blocks;
  private final RefetchedBlocks refetchedBlocks;
  private volatile Map<Long, ArchivedBlock> orphanGapBlocks = Map.of();
  private final DecisionCache decisions = new DecisionCache();
  private final RecentBatchIndex recentBatches = new RecentBatchIndex();

  /** Covers the entries that a pause of 30 s leaves at the peak. */
  private final MerkleNodeCache merkleNodes = new MerkleNodeCache(65_536);

  /** Covers the blocks of about 10 minutes. */
  private final MerkleNodeCache headerLogNodes = new MerkleNodeCache(8_192);

  private final RecordIndex recordIndex;
  private final DecodedBlockCache decodedBlocks = new DecodedBlockCache(this);
  private final PreparedReceipts preparedReceipts = new PreparedReceipts();
  private final BlockIndexer tipIndexer = new BlockIndexer();
  private final BlockIndexer backfillIndexer = new BlockIndexer();
  private final SegmentLog.Appender tipAppender;
  private SegmentLog.@Nullable Appender backfillAppender;
  private volatile Manifest manifest;
  private volatile @Nullable KeyPrefixIndex keyPrefixIndex;
  private volatile ParallelReads parallelReads = ParallelReads.SEQUENTIAL;
  private volatile long oldestReferencedHeight;
  private final LongAdder ballotBlockReadCount = new LongAdder();
  private final Runnable requestRebuild;
  private final Executor logWriter;
  private final long recoveredHeight;

  /**
   * {@code logWriter} writes appended blocks to the log. {@code requestRebuild} makes the next
   * start rebuild the index.
   */
  DiskLedgerStore(
      Digest ledgerId,
      SegmentLog log,
      BufferedDatabase database,
      Executor logWriter,
      Runnable requestRebuild)
      throws IOException {
    this.requestRebuild = requestRebuild;
    this.log = log;
    this.logWriter = logWriter;
    this.database = database;
    state = database.getReader(Table.STATE);
    index = database.getReader(Table.INDEX);
    recordIndex = new RecordIndex(index);
    blocks = new BlockCache(log);
    refetchedBlocks = new RefetchedBlocks(log.getDirectory());
    byte[] storedManifest = index.getState(IndexKeys.MANIFEST);
    manifest =
        storedManifest == null
            ? Manifest.createEmpty(ledgerId)
            : ByteReader.decode(storedManifest, Manifest::read);
    checkArgument(
        manifest.ledgerId().equals(ledgerId),
        "the data directory holds ledger %s, but the genesis is that of ledger %s",
        manifest.ledgerId(),
        ledgerId);
    if (manifest.gap().isPresent()) {
      long contiguousHeight = manifest.getContiguous().height();
      backfillAppender =
          log.recover(
              0,
              contiguousHeight,
              contiguousHeight,
              manifest.getLastMissing().height() + 1,
              PageCopyFiles.BACKFILL);
    } else {
      log.deletePageCopies(PageCopyFiles.BACKFILL);
    }
    tipAppender =
        log.recover(
            manifest.getLastMissing().height() + 1,
            manifest.tip().height(),
            Long.MAX_VALUE,
            Long.MAX_VALUE,
            PageCopyFiles.TIP,
            new TipAuthenticator(findTipHeader()));
    recoveredHeight = tipAppender.getNextHeight() - 1;
    if (manifest.gap().isPresent()) {
      markGapEnd();
    }
  }

  /** Returns the header of the state's last block, which needs no read of the log. */
  Optional<BlockHeader> findTipHeader() {
    return Tip.find(StateTable.openActive(this)).map(Tip::header);
  }

  /** A reader without the index, such as a backup, detects a gap only by the file after it. */
  private void markGapEnd() throws IOException {
    tipAppender.openFile();
    log.sync();
  }

  /** Returns the height of the log's last block at the start, when the index can be behind it. */
  long getRecoveredHeight() {
    return recoveredHeight;
  }

  @Override
  public synchronized void append(ExecutedBlock executed, Optional<Head> head) {
    ArchivedBlock archived = ArchivedBlock.create(executed, head);
    checkArgument(
        archived.height() == manifest.tip().height() + 1,
        "expected height %s, got %s",
        manifest.tip().height() + 1,
        archived.height());
    if (archived.height() > recoveredHeight) {
      writeLog(() -> tipAppender.enqueue(archived.height(), archived));
      // The database records a failure, which the next append or flush reports.
      logWriter.execute(() -> writeLog(log::writeQueuedRecords));
    }
    blocks.addRecent(archived);
    if (executed instanceof BlockOutcome outcome) {
      recordIndex.addRecent(outcome);
      decodedBlocks.addHeader(archived.header());
      headerLogNodes.putAll(outcome.headerLogNodes());
    } else {
      recentBatches.addBlock(executed);
    }
    merkleNodes.putAll(executed.merkleNodes());
    write(
        executed.stateChanges(),
        tipIndexer.createRows(archived, executed, index),
        manifest.withTip(archived.header(), head));
    recordReferences(executed.state());
  }

  /**
   * Stores the block after {@link #getContiguousHeight}. Of a block that is stored already, it
   * writes only the state changes: earlier releases could leave the backfill's state below the gap.
   */
  public synchronized void backfill(ExecutedBlock executed, Optional<Head> head) {
    ArchivedBlock archived = ArchivedBlock.create(executed, head);
    if (archived.height() <= getContiguousHeight()) {
      writeState(executed.stateChanges());
      return;
    }
    checkArgument(
        backfillAppender != null && archived.height() == getContiguousHeight() + 1,
        "height %s is not the first missing block after %s",
        archived.height(),
        getContiguousHeight());
    SegmentLog.Appender appender = requireNonNull(backfillAppender);
    writeLog(() -> appender.append(archived.height(), archived));
    Manifest next = manifest.withGap(Position.of(archived.header()), manifest.getLastMissing());
    if (next.gap().isEmpty()) {
      writeLog(appender::seal);
      backfillAppender = null;
    }
    write(executed.stateChanges(), backfillIndexer.createRows(archived, executed, index), next);
    recordReferences(executed.state());
  }

  /** Keeps the blocks that {@code state} needs, unless an older state is being backfilled. */
  void recordReferences(LedgerState state) {
    if (state.height() == getContiguousHeight()) {
      oldestReferencedHeight = state.getOldestReferencedHeight();
    }
  }

  /**
   * Returns a height up to which every block is held, after a crash too, or 0 if any is pruned or
   * awaits a backfill.
   */
  long syncCompleteHistory() {
    Manifest current = manifest;
    if (current.getLastMissing().height() > 0) {
      return 0;
    }
    database.syncLog();
    return current.tip().height();
  }

  /** Returns the height up to which no block awaits a backfill. */
  public long getContiguousHeight() {
    return manifest.getContiguous().height();
  }

  @Override
  public synchronized void installCheckpoint(CheckpointBase base, List<StateChange> changes) {
    BlockHeader header = base.head().header();
    checkArgument(
        header.height() > manifest.tip().height(),
        "checkpoint height must be > %s, got %s",
        manifest.tip().height(),
        header.height());
    List<StateChange> rows = new ArrayList<>();
    base.transitions().forEach(transition -> rows.add(BlockIndexer.createRow(transition)));
    base.frontier().forEach(node -> rows.add(BlockIndexer.createRow(node)));
    Position contiguous = manifest.getContiguous();
    recentBatches.clear();
    sealTip();
    write(
        changes,
        rows,
        manifest
            .withTip(header, Optional.of(base.head()))
            .withGap(contiguous, Position.of(header)));
    database.flush(true);
    tipAppender.skipTo(header.height() + 1);
    if (backfillAppender == null) {
      backfillAppender = log.createAppender(contiguous.height() + 1, PageCopyFiles.BACKFILL);
    }
    // The blocks after an earlier checkpoint are now inside the gap, which a backfill rewrites.
    writeLog(() -> log.deleteFiles(contiguous.height() + 1, header.height() + 1));
    writeLog(this::markGapEnd);
  }

  @Override
  public void writeState(List<StateChange> changes) {
    database.write(changes, List.of());
    database.flushIfLarge();
  }

  /** Applies index changes together with an edit of the manifest. */
  synchronized void writeIndex(List<StateChange> rows, UnaryOperator<Manifest> editManifest) {
    write(List.of(), rows, editManifest.apply(manifest));
  }

  /** Ends the newest segment file, so that it can be replaced like any other. */
  synchronized void sealSegments() {
    sealTip();
    if (backfillAppender != null) {
      writeLog(backfillAppender::seal);
    }
  }

  private void write(List<StateChange> stateChanges, List<StateChange> rows, Manifest next) {
    rows.add(new StateChange.Put(IndexKeys.MANIFEST, next.encode()));
    database.write(stateChanges, rows);
    // A start drops the backfilled blocks that the index lacks, so no reader may count on them yet.
    if (manifest.gap().isPresent() && next.gap().isEmpty()) {
      database.flush(true);
    }
    manifest = next;
  }

  private void sealTip() {
    writeLog(log::writeQueuedRecords);
    writeLog(tipAppender::seal);
  }

  private void writeLog(IoTask logWrite) {
    database.checkUsable();
    try {
      logWrite.run();
    } catch (IOException e) {
      throw database.recordFailure(
          new StorageException(
              "cannot write the block log in "
                  + log.getDirectory()
                  + "; free disk space or replace the disk, then restart the node",
              e));
    }
  }

  @Override
  public byte @Nullable [] getState(byte[] key) {
    return state.getState(key);
  }

  @Override
  public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    state.scanState(fromKey, toKey, visitor);
  }

  @Override
  public StateSnapshot openSnapshot() {
    return database.openSnapshot(Table.STATE);
  }

  /** See {@link BufferedDatabase#openBufferedSnapshot}. */
  StateSnapshot openBufferedSnapshot() {
    return database.openBufferedSnapshot(Table.STATE);
  }

  @Override
  public Optional<Block> findBlock(long height) {
    if (!manifest.holdsBlock(height)) {
      return Optional.empty();
    }
    Optional<ArchivedBlock> archived = blocks.findWithoutResults(height);
    if (archived.isEmpty()) {
      // Only the reader of an outdated state asks for a block that has moved to the archive.
      if (height < oldestReferencedHeight
          && blocks.getArchived().findFirstHeight(height).isPresent()) {
        throw blocks.createReadError(height);
      }
      // A block that a full disk has kept in the queue needs no rebuild.
      writeLog(log::writeQueuedRecords);
      requestRebuild.run();
      throw database.recordFailure(
          new StorageException(
              "block "
                  + height
                  + " in "
                  + log.getDirectory()
                  + " is damaged, and the ledger state needs it; a restart keeps the blocks before it and fetches the others from peers"));
    }
    return archived.map(ArchivedBlock::block);
  }

  @Override
  public Optional<Block> findIntactBlock(long height) {
    return findChainBlock(height).map(ArchivedBlock::block);
  }

  @Override
  public Optional<Block> findHistoryBlock(long height) {
    Optional<ArchivedBlock> archived = findArchivedBlock(height);
    if (archived.isEmpty() && manifest.holdsBlock(height)) {
      throw blocks.createReadError(height);
    }
    return archived.map(ArchivedBlock::block);
  }

  /** Reports no damage: the caller then reads the whole block, which does. */
  @Override
  public Optional<byte[]> findProposalBytes(long height, int offset, int byteCount) {
    try {
      return manifest.holdsBlock(height)
          ? Optional.ofNullable(
              log.readParts(height, record -> ProposalBytes.read(record, offset, byteCount)))
          : Optional.empty();
    } catch (IOException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  /** Returns the page of a proposal number, or throws like {@link LedgerArchive}. */
  RecordIndex.Opening getOpening(long number) {
    boolean wasComplete = manifest.getLastMissing().height() == 0;
    Optional<RecordIndex.Opening> opening = recordIndex.findOpening(number);
    if (opening.isPresent()) {
      return opening.get();
    }
    throw wasComplete && manifest.getLastMissing().height() == 0
        ? new IllegalArgumentException("no proposal has the number " + number)
        : new HistoryUnavailableException(
            "this node holds no block that opened proposal number " + number);
  }

  @Override
  public PageHistory getPageHistory(long number) {
    RecordIndex.Opening opening = getOpening(number);
    // The manifest comes first, since a backfill writes a block's rows before it.
    Manifest held = manifest;
    if (opening.height() <= held.getLastMissing().height()) {
      throw EntryReader.createMissingBlockError(held.getLastMissing().height());
    }
    return new PageHistory(
        opening.lastNumber(), recordIndex.listHeights(opening, held.tip().height()));
  }

  Digest getHeaderLogNode(int level, long nodeIndex) {
    Digest hash = headerLogNodes.find(level, nodeIndex);
    if (hash == null) {
      hash = new HeaderLogStore(state).getNode(level, nodeIndex);
      headerLogNodes.putAll(List.of(new MerkleNode(level, nodeIndex, hash)));
    }
    return hash;
  }

  Optional<ArchivedBlock> findArchivedBlock(long height) {
    return manifest.holdsBlock(height) ? blocks.find(height) : Optional.empty();
  }

  /** Includes the {@link RefetchedBlocks}. Only the block and the head of the result are valid. */
  Optional<ArchivedBlock> findChainBlock(long height) {
    return manifest.holdsBlock(height)
        ? blocks.findWithoutResults(height)
        : refetchedBlocks.findBlock(height);
  }

  /** Adds blocks of peers, without their entries, to the orphans of {@link #readOrphanedChain}. */
  void setOrphanGapBlocks(Map<Long, ArchivedBlock> blocksByHeight) {
    orphanGapBlocks = Map.copyOf(blocksByHeight);
  }

  /** Returns a block that has been taken out of the log. It may be of another chain. */
  Optional<ArchivedBlock> findOrphanedBlock(long height) {
    return decodeScannedRecord(log.getOrphans().readRecord(height), height);
  }

  /** A scan can find a proposal's imitation of a record. Returns empty unless it is a block. */
  static Optional<ArchivedBlock> decodeScannedRecord(byte @Nullable [] record, long height) {
    try {
      return Optional.ofNullable(record)
          .map(bytes -> ByteReader.decode(bytes, ArchivedBlock::read))
          .filter(archived -> archived.height() == height);
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  @Override
  public Optional<Head> findLatestHead() {
    return manifest.latestHead();
  }

  @Override
  public Optional<EpochTransition> findTransition(long epochNumber) {
    return Optional.ofNullable(index.getState(IndexKeys.forTransition(epochNumber)))
        .map(value -> ByteReader.decode(value, EpochTransition::read));
  }

  @Override
  public boolean mayHoldOrphanedBlock(long height) {
    return log.getOrphans().mayHoldRecord(height) || orphanGapBlocks.containsKey(height);
  }

  @Override
  public Optional<ChainSegment> readOrphanedChain(long fromHeight, int maxByteCount) {
    return collectChain(
        height ->
            Optional.ofNullable(orphanGapBlocks.get(height)).or(() -> findOrphanedBlock(height)),
        fromHeight,
        maxByteCount,
        ChainSegment.MAX_BLOCK_COUNT);
  }

  @Override
  public Optional<ChainSegment> readChain(long fromHeight, int maxByteCount, int maxBlockCount) {
    boolean isFollower = fromHeight > manifest.tip().height() - MAX_FOLLOWER_LAG_BLOCK_COUNT;
    return collectChain(
        height ->
            isFollower && manifest.holdsBlock(height)
                ? blocks.findForFollowers(height)
                : findChainBlock(height),
        fromHeight,
        maxByteCount,
        maxBlockCount);
  }

  private Optional<ChainSegment> collectChain(
      LongFunction<Optional<ArchivedBlock>> findBlock,
      long fromHeight,
      int maxByteCount,
      int maxBlockCount) {
    List<Block> chain = new ArrayList<>();
    List<BlockHeader> laterHeaders = new ArrayList<>();
    long byteCount = 0;
    Head head = null;
    int coveredCount = 0;
    for (long height = fromHeight; laterHeaders.size() < ChainSegment.MAX_HEADER_COUNT; height++) {
      boolean isFull = byteCount > maxByteCount || chain.size() == maxBlockCount;
      ArchivedBlock archived = isFull && head != null ? null : findBlock.apply(height).orElse(null);
      if (archived == null) {
        break;
      }
      if (isFull) {
        laterHeaders.add(archived.header());
      } else {
        chain.add(archived.block());
        byteCount += archived.block().getBodyByteCount();
      }
      if (archived.head().isPresent()) {
        head = archived.head().get();
        coveredCount = chain.size();
      }
      if (archived.header().closesEpoch()) {
        break;
      }
    }
    if (head == null && laterHeaders.size() == ChainSegment.MAX_HEADER_COUNT) {
      return findTransition(laterHeaders.getLast().epoch())
          .map(EpochTransition::closingHead)
          .or(this::findLatestHead)
          .map(laterHead -> new ChainSegment(chain, laterHeaders, laterHead))
          .filter(ChainSegment::isTruncated);
    }
    return head == null
        ? Optional.empty()
        : Optional.of(new ChainSegment(chain.subList(0, coveredCount), laterHeaders, head));
  }

  /** Returns a lower bound on the heights that the state and a backfill need. */
  long getOldestReferencedHeight() {
    return oldestReferencedHeight;
  }

  /** Returns the number of blocks whose read has failed, and that are not repaired. */
  public int getDamagedBlockCount() {
    return blocks.getDamagedHeights().size();
  }

  void countBallotBlockRead() {
    ballotBlockReadCount.increment();
  }

  /** Returns how many times a receipt or a tally has searched a block for ballots. */
  public long getBallotBlockReadCount() {
    return ballotBlockReadCount.sum();
  }

  Manifest getManifest() {
    return manifest;
  }

  StateReader getIndex() {
    return index;
  }

  void setKeyPrefixIndex(KeyPrefixIndex index) {
    keyPrefixIndex = index;
  }

  /** Only a mirror has that index. Without it, every entry is a candidate. */
  KeyPrefixIndex.Search searchKeys(EntryFilter filter, IntConsumer addCost) {
    return new KeyPrefixIndex.Search(keyPrefixIndex, filter, addCost);
  }

  void setParallelReads(ParallelReads reads) {
    parallelReads = reads;
  }

  ParallelReads getParallelReads() {
    return parallelReads;
  }

  DecisionCache getDecisions() {
    return decisions;
  }

  RefetchedBlocks getRefetchedBlocks() {
    return refetchedBlocks;
  }

  BlockCache getBlocks() {
    return blocks;
  }

  RecentBatchIndex getRecentBatches() {
    return recentBatches;
  }

  RecordIndex getRecordIndex() {
    return recordIndex;
  }

  DecodedBlockCache getDecodedBlocks() {
    return decodedBlocks;
  }

  PreparedReceipts getPreparedReceipts() {
    return preparedReceipts;
  }

  /** Throws the failure of an earlier write, if there was one. */
  void checkUsable() {
    database.checkUsable();
  }

  MerkleNodeCache getMerkleNodes() {
    return merkleNodes;
  }
}

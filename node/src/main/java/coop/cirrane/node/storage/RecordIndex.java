package coop.cirrane.node.storage;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageLayout;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.ledger.page.PartialVote;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ObjLongConsumer;

/**
 * Finds by proposal number the block that opened a page, and the blocks that recorded a ballot on
 * it. A block has one row with the runs of numbers of its voted pages. A posting says that a window
 * of blocks has such a row for a bucket of numbers, so that a search skips the other windows. Rows
 * are only added, until pruning. One thread writes, and any thread reads. See
 * journal/record-index.md.
 */
final class RecordIndex {
  private static final int BUCKET_NUMBER_COUNT = 1_024;
  private static final int WINDOW_BLOCK_COUNT = 64;

  /** Covers 80 s of the peak, with about 200 bytes per block. */
  private static final int MAX_RECENT_BLOCK_COUNT = 1_024;

  /** A page, with its opening header's index in the header log. */
  record Opening(long firstNumber, long lastNumber, long height, long logIndex)
      implements Encodable {
    static Opening read(ByteReader reader) {
      return new Opening(
          reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(firstNumber).writeLong(lastNumber).writeLong(height).writeLong(logIndex);
    }
  }

  /** Derives the rows of consecutive blocks. Not thread-safe. */
  static final class RowFactory {
    /** After a restart, a posting of the current window is only written again. */
    private final Set<Long> postedBuckets = new HashSet<>();

    private long postedWindow = -1;

    List<StateChange> createRows(BlockOutcome outcome, StateReader index) {
      BlockHeader header = outcome.block().header();
      List<StateChange> rows = new ArrayList<>();
      findOwnOpening(header).ifPresent(opening -> rows.add(createRow(opening)));
      if (isFirstAfterUpgrade(header, index)) {
        addCarriedPages(outcome.state(), rows);
      }
      long[] runs = mergeRuns(outcome.votedPages());
      if (runs.length == 0) {
        return rows;
      }
      ByteWriter row = new ByteWriter(Long.BYTES * runs.length);
      Arrays.stream(runs).forEach(row::writeLong);
      rows.add(new StateChange.Put(IndexKeys.forVotedRuns(header.height()), row.toBytes()));
      for (PartialVote vote : outcome.partialVotes()) {
        rows.add(
            new StateChange.Put(
                IndexKeys.forPartialVote(vote.firstNumber(), header.height()),
                encodeRuns(vote.positions())));
      }
      if (postedWindow != header.height() / WINDOW_BLOCK_COUNT) {
        postedWindow = header.height() / WINDOW_BLOCK_COUNT;
        postedBuckets.clear();
      }
      // A search uses the bucket of a page's first number.
      for (PageLayout page : outcome.votedPages()) {
        long bucket = page.firstNumber() / BUCKET_NUMBER_COUNT;
        if (postedBuckets.add(bucket)) {
          rows.add(
              new StateChange.Put(
                  IndexKeys.forVotedBucket(bucket, postedWindow), IndexKeys.EMPTY_VALUE));
        }
      }
      return rows;
    }

    /** Returns the start and the end of each run of positions. */
    private static byte[] encodeRuns(BitSet positions) {
      ByteWriter writer = new ByteWriter();
      for (int start = positions.nextSetBit(0); start >= 0; ) {
        int end = positions.nextClearBit(start);
        writer.writeCount(start).writeCount(end);
        start = positions.nextSetBit(end);
      }
      return writer.toBytes();
    }

    /** That block has no input and is the first of its epoch, so few blocks read a row here. */
    private static boolean isFirstAfterUpgrade(BlockHeader header, StateReader index) {
      return header.hasEmptyBody()
          && header.epoch() > 0
          && header.parentView() == Views.BASE_VIEW
          && ByteReader.decode(
                  requireNonNull(index.getState(IndexKeys.forTransition(header.epoch() - 1))),
                  EpochTransition::read)
              .closingHead()
              .header()
              .extension()
              .isEmpty();
    }

    private static void addCarriedPages(EngineState state, List<StateChange> rows) {
      for (long number = 0; number < state.nextNumber(); ) {
        PageView page = state.findPage(number).orElseThrow();
        long height = page.batch().openingHeader().height();
        Opening opening = new Opening(number, page.layout().lastNumber(), height, page.logIndex());
        rows.add(createRow(opening));
        rows.add(new StateChange.Put(IndexKeys.forCarriedPage(height), opening.encode()));
        number = opening.lastNumber + 1;
      }
    }

    private static StateChange createRow(Opening opening) {
      return new StateChange.Put(IndexKeys.forPage(opening.lastNumber), opening.encode());
    }
  }

  private final StateReader index;

  /** The runs of the last blocks, without a gap. */
  private final NavigableMap<Long, long[]> recentRunsByHeight = new ConcurrentSkipListMap<>();

  private final NavigableMap<Long, Opening> recentOpeningsByLastNumber =
      new ConcurrentSkipListMap<>();

  RecordIndex(StateReader index) {
    this.index = index;
  }

  /** Requires each block before readers can see it. A checkpoint may skip heights. */
  void addRecent(BlockOutcome outcome) {
    BlockHeader header = outcome.block().header();
    if (!recentRunsByHeight.containsKey(header.height() - 1)) {
      recentRunsByHeight.clear();
    }
    recentRunsByHeight.put(header.height(), mergeRuns(outcome.votedPages()));
    recentRunsByHeight.remove(header.height() - MAX_RECENT_BLOCK_COUNT);
    findOwnOpening(header)
        .ifPresent(opening -> recentOpeningsByLastNumber.put(opening.lastNumber, opening));
    for (Iterator<Opening> oldest = recentOpeningsByLastNumber.values().iterator();
        oldest.hasNext() && oldest.next().height <= header.height() - MAX_RECENT_BLOCK_COUNT; ) {
      oldest.remove();
    }
  }

  private static Optional<Opening> findOwnOpening(BlockHeader header) {
    return header
        .extension()
        .filter(_ -> header.batchSize() > 0)
        .map(
            extension ->
                new Opening(
                    extension.firstProposalNumber(),
                    extension.firstProposalNumber() + header.batchSize() - 1,
                    header.height(),
                    extension.headerCount()));
  }

  /** Returns the first and the last number of each run of adjacent pages. */
  private static long[] mergeRuns(List<PageLayout> pages) {
    long[] runs = new long[2 * pages.size()];
    int length = 0;
    for (PageLayout page : pages) {
      if (length == 0 || runs[length - 1] + 1 != page.firstNumber()) {
        runs[length] = page.firstNumber();
        length += 2;
      }
      runs[length - 1] = page.lastNumber();
    }
    return Arrays.copyOf(runs, length);
  }

  private static boolean containsNumber(long[] runs, long number) {
    int position = Arrays.binarySearch(runs, number);
    return position >= 0 || (-position - 1) % 2 == 1;
  }

  /** Returns empty for a number that is not opened, or whose page is pruned or in a gap. */
  Optional<Opening> findOpening(long number) {
    Map.Entry<Long, Opening> recent = recentOpeningsByLastNumber.ceilingEntry(number);
    if (recent != null && recent.getValue().firstNumber <= number) {
      return Optional.of(recent.getValue());
    }
    List<byte[]> rows = new ArrayList<>();
    index.scanState(
        IndexKeys.forPage(number), IndexKeys.forPage(Long.MAX_VALUE), (_, row) -> !rows.add(row));
    return rows.stream()
        .map(row -> ByteReader.decode(row, Opening::read))
        .filter(opening -> opening.firstNumber <= number)
        .findFirst();
  }

  /** Returns the page that the upgrade gave the batch at {@code openingHeight}. */
  Optional<Opening> findCarriedPage(long openingHeight) {
    return Optional.ofNullable(index.getState(IndexKeys.forCarriedPage(openingHeight)))
        .map(row -> ByteReader.decode(row, Opening::read));
  }

  /** Returns the ascending heights up to {@code lastHeight} of the blocks that voted on a page. */
  List<Long> listHeights(Opening page, long lastHeight) {
    List<Long> heights = new ArrayList<>();
    recentRunsByHeight
        .subMap(page.height, false, Math.max(page.height, lastHeight), true)
        .forEach(
            (height, runs) -> {
              if (containsNumber(runs, page.firstNumber)) {
                heights.add(height);
              }
            });
    // The lowest heights leave first, so none has left during the iteration if the opening is held.
    if (recentRunsByHeight.containsKey(page.height)) {
      return heights;
    }
    heights.clear();
    long bucket = page.firstNumber / BUCKET_NUMBER_COUNT;
    List<Long> windows = new ArrayList<>();
    index.scanState(
        IndexKeys.forVotedBucket(bucket, page.height / WINDOW_BLOCK_COUNT),
        IndexKeys.forVotedBucket(bucket, lastHeight / WINDOW_BLOCK_COUNT + 1),
        (key, _) -> windows.add(IndexKeys.readLastLong(key)));
    for (long window : windows) {
      index.scanState(
          IndexKeys.forVotedRuns(window * WINDOW_BLOCK_COUNT),
          IndexKeys.forVotedRuns(Math.min(lastHeight + 1, (window + 1) * WINDOW_BLOCK_COUNT)),
          (key, row) -> {
            long[] runs = new long[row.length / Long.BYTES];
            ByteBuffer.wrap(row).asLongBuffer().get(runs);
            if (containsNumber(runs, page.firstNumber)) {
              heights.add(IndexKeys.readLastLong(key));
            }
            return true;
          });
    }
    return heights;
  }

  /** Which blocks voted on only some positions of a page. */
  static final class PartialVotes {
    private final Map<Long, byte[]> runsByHeight = new HashMap<>();

    /** Returns false only if the block at {@code height} added no ballot at {@code position}. */
    boolean mayHaveBallot(long height, int position) {
      byte[] runs = runsByHeight.get(height);
      if (runs == null) {
        return true;
      }
      for (ByteReader reader = new ByteReader(runs); reader.hasRemaining(); ) {
        int start = reader.readCount(Integer.MAX_VALUE);
        if (position < reader.readCount(Integer.MAX_VALUE)) {
          return position >= start;
        }
      }
      return false;
    }
  }

  PartialVotes readPartialVotes(Opening page, long lastHeight) {
    PartialVotes votes = new PartialVotes();
    long firstHeight = page.height + PartialVote.MIN_AGE_BLOCK_COUNT;
    if (firstHeight <= lastHeight) {
      index.scanState(
          IndexKeys.forPartialVote(page.firstNumber, firstHeight),
          IndexKeys.forPartialVote(page.firstNumber, lastHeight + 1),
          (key, row) -> votes.runsByHeight.put(IndexKeys.readLastLong(key), row) == null);
    }
    return votes;
  }

  /**
   * Visits the blocks in ({@code afterHeight}, {@code lastHeight}], with the first and the last
   * number of each run of their voted pages.
   */
  void scanVotedRuns(long afterHeight, long lastHeight, ObjLongConsumer<long[]> visitor) {
    index.scanState(
        IndexKeys.forVotedRuns(afterHeight + 1),
        IndexKeys.forVotedRuns(lastHeight + 1),
        (key, row) -> {
          long[] runs = new long[row.length / Long.BYTES];
          ByteBuffer.wrap(row).asLongBuffer().get(runs);
          visitor.accept(runs, IndexKeys.readLastLong(key));
          return true;
        });
  }

  /** Returns the deletions of the rows that only the blocks up to {@code lastPruned} need. */
  static List<StateChange> listDeletions(BlockHeader lastPruned) {
    if (lastPruned.extension().isEmpty()) {
      return List.of();
    }
    long endNumber = lastPruned.extension().get().firstProposalNumber() + lastPruned.batchSize();
    return List.of(
        new StateChange.DeleteRange(IndexKeys.forPage(0), IndexKeys.forPage(endNumber)),
        new StateChange.DeleteRange(
            IndexKeys.forPartialVote(0, 0), IndexKeys.forPartialVote(endNumber, 0)),
        new StateChange.DeleteRange(
            IndexKeys.forCarriedPage(0), IndexKeys.forCarriedPage(Long.MAX_VALUE)),
        new StateChange.DeleteRange(
            IndexKeys.forVotedRuns(0), IndexKeys.forVotedRuns(lastPruned.height() + 1)),
        new StateChange.DeleteRange(
            IndexKeys.forVotedBucket(0, 0),
            IndexKeys.forVotedBucket(endNumber / BUCKET_NUMBER_COUNT, 0)));
  }
}

package coop.cirrane.node.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The index rows that name the blocks with ballots for a batch or late ballots for a proposal. An
 * item lists the positions and signers that gained a ballot; an absent list stands for all. An item
 * is a row by itself, or shares one row with the other recent batches of a crowded block, since
 * late answers would otherwise take a hundred rows per block. An instance is not thread-safe.
 */
final class BallotIndex {
  /** Such a batch has few records, so its items omit the signers, which would double their size. */
  private static final int MAX_SMALL_BATCH_SIZE = 32;

  static final int MIN_CROWDED_BATCH_COUNT = 8;

  /** The blocks after a batch's opening whose shared rows can hold an item of the batch. */
  static final int SHARED_ROW_WINDOW = 256;

  private static final int HEIGHTS_PER_SCAN = 256;
  private static final int MAX_ITEM_BYTES = 1_024;

  /** The opening heights of the batches whose row {@link IndexKeys#forSharedItems} is written. */
  private final NavigableSet<Long> markedHeights = new TreeSet<>();

  List<StateChange> createRows(ExecutedBlock executed) {
    Block block = executed.block();
    long height = block.header().height();
    boolean isCrowded = executed.addedBallots().size() >= MIN_CROWDED_BATCH_COUNT;
    boolean hasSets = !block.getBody().ballotSets().isEmpty();
    Map<byte[], byte[]> valuesByKey = new TreeMap<>(Arrays::compareUnsigned);
    ByteWriter sharedRow = new ByteWriter(isCrowded ? 128 * executed.addedBallots().size() : 0);
    markedHeights.headSet(height - SHARED_ROW_WINDOW).clear();
    for (AddedBallots added : executed.addedBallots()) {
      Optional<BlockHeader> opening =
          executed.state().findBatch(added.openingHash()).map(Batch::openingHeader);
      byte[] item = encodeItem(added, opening.map(BlockHeader::batchSize).orElse(0), hasSets);
      if (isCrowded
          && opening.isPresent()
          && opening.get().height() >= height - SHARED_ROW_WINDOW) {
        sharedRow.writeLong(added.openingHash().word0()).writeBytes(item);
        if (markedHeights.add(opening.get().height())) {
          valuesByKey.put(
              IndexKeys.forSharedItems(added.openingHash(), opening.get().height()),
              IndexKeys.EMPTY_VALUE);
        }
      } else {
        // A key holds a prefix of the hash. Batches that share it share a row that matches all.
        valuesByKey.merge(
            IndexKeys.forBatchBlock(added.openingHash(), height),
            item,
            (_, _) -> IndexKeys.EMPTY_VALUE);
      }
    }
    if (sharedRow.size() > 0) {
      valuesByKey.put(IndexKeys.forCrowdedBlock(height), sharedRow.toBytes());
    }
    listUnfilteredKeys(block).forEach(key -> valuesByKey.put(key, IndexKeys.EMPTY_VALUE));

    List<StateChange> rows = new ArrayList<>();
    valuesByKey.forEach((key, value) -> rows.add(new StateChange.Put(key, value)));
    return rows;
  }

  private static byte[] encodeItem(AddedBallots added, int batchSize, boolean hasSets) {
    boolean hasAllPositions = added.positions().cardinality() == batchSize;
    boolean listsSigners = hasSets || batchSize > MAX_SMALL_BATCH_SIZE;
    if (hasAllPositions && !listsSigners) {
      return IndexKeys.EMPTY_VALUE;
    }
    byte[] positions = hasAllPositions ? IndexKeys.EMPTY_VALUE : added.positions().toByteArray();
    byte[] signers = listsSigners ? added.signers().toByteArray() : IndexKeys.EMPTY_VALUE;
    return new ByteWriter(2 + positions.length + signers.length)
        .writeBytes(positions)
        .writeBytes(signers)
        .toBytes();
  }

  private static boolean matchesFilter(byte[] item, AddedBallots filter) {
    ByteReader reader = new ByteReader(item);
    return item.length == 0
        || (matchesList(reader, filter.positions()) && matchesList(reader, filter.signers()));
  }

  private static boolean matchesList(ByteReader reader, BitSet expected) {
    byte[] bitmap = reader.readBytes(Limits.MAX_BATCH_SIZE / Byte.SIZE);
    return bitmap.length == 0 || BitSet.valueOf(bitmap).intersects(expected);
  }

  private static boolean hasMatchingItem(byte[] sharedRow, AddedBallots filter) {
    for (ByteReader reader = new ByteReader(sharedRow); reader.hasRemaining(); ) {
      if (reader.readLong() != filter.openingHash().word0()) {
        reader.skipFixed(reader.readCount(MAX_ITEM_BYTES));
      } else if (matchesFilter(reader.readBytes(MAX_ITEM_BYTES), filter)) {
        return true;
      }
    }
    return false;
  }

  /** Returns a superset of the keys of the block's rows. */
  static List<byte[]> listKeys(Block block) {
    BlockBody body = block.getBody();
    long height = block.header().height();
    List<byte[]> keys = listUnfilteredKeys(block);
    keys.add(IndexKeys.forCrowdedBlock(height));
    keys.addAll(IndexKeys.listReleasedCheckKeys(height));
    keys.add(IndexKeys.forSharedItems(block.hash(), height));
    Stream.concat(
            body.ballots().stream().map(BatchBallots::openingHash),
            body.ballotSets().stream()
                .flatMap(set -> set.leaves().stream())
                .map(BallotLeaf::openingHash))
        .distinct()
        .forEach(hash -> keys.add(IndexKeys.forBatchBlock(hash, height)));
    return keys;
  }

  private static List<byte[]> listUnfilteredKeys(Block block) {
    long height = block.header().height();
    List<byte[]> keys = new ArrayList<>();
    if (block.header().batchSize() > 0) {
      keys.add(IndexKeys.forBatchBlock(block.hash(), height));
    }
    for (LateBallots record : block.getBody().lateBallots()) {
      record
          .items()
          .forEach(
              item ->
                  keys.add(
                      IndexKeys.forLateBallot(
                          item.proposalId(),
                          block.header().epoch(),
                          record.signerIndex(),
                          height)));
    }
    return keys;
  }

  /**
   * Visits the matching heights in [{@code fromHeight}, {@code endHeight}) in order, until {@code
   * visitor} returns false. No index scan is open while it runs.
   */
  static void scanHeights(
      StateReader index,
      AddedBallots filter,
      long fromHeight,
      long endHeight,
      LongPredicate visitor) {
    NavigableSet<Long> pendingHeights = listSharedHeights(index, filter, fromHeight, endHeight);
    boolean isComplete =
        scanOwnRows(
            index,
            filter,
            fromHeight,
            endHeight,
            height -> {
              pendingHeights.add(height);
              return drainHeights(pendingHeights.headSet(height, true), visitor);
            });
    var _ = isComplete && drainHeights(pendingHeights, visitor);
  }

  private static boolean drainHeights(NavigableSet<Long> heights, LongPredicate visitor) {
    while (!heights.isEmpty()) {
      if (!visitor.test(heights.removeFirst())) {
        return false;
      }
    }
    return true;
  }

  private static NavigableSet<Long> listSharedHeights(
      StateReader index, AddedBallots filter, long fromHeight, long endHeight) {
    List<Long> openingHeights = new ArrayList<>();
    index.scanState(
        IndexKeys.forSharedItems(filter.openingHash(), Math.max(0, fromHeight - SHARED_ROW_WINDOW)),
        IndexKeys.forSharedItems(filter.openingHash(), endHeight),
        (key, _) -> openingHeights.add(IndexKeys.readLastLong(key)));
    NavigableSet<Long> heights = new TreeSet<>();
    for (long openingHeight : openingHeights) {
      index.scanState(
          IndexKeys.forCrowdedBlock(Math.max(fromHeight, openingHeight + 1)),
          IndexKeys.forCrowdedBlock(Math.min(endHeight, openingHeight + SHARED_ROW_WINDOW + 1)),
          (key, row) -> {
            if (hasMatchingItem(row, filter)) {
              heights.add(IndexKeys.readLastLong(key));
            }
            return true;
          });
    }
    return heights;
  }

  /**
   * Like {@link #scanHeights}, without the shared rows, which never name an opening block. Returns
   * whether the visitor accepted every height.
   */
  @CanIgnoreReturnValue
  static boolean scanOwnRows(
      StateReader index,
      AddedBallots filter,
      long fromHeight,
      long endHeight,
      LongPredicate visitor) {
    for (long nextHeight = fromHeight; nextHeight < endHeight; ) {
      List<Long> heights = new ArrayList<>();
      index.scanState(
          IndexKeys.forBatchBlock(filter.openingHash(), nextHeight),
          IndexKeys.forBatchBlock(filter.openingHash(), endHeight),
          (key, value) ->
              !matchesFilter(value, filter)
                  || (heights.add(IndexKeys.readLastLong(key))
                      && heights.size() < HEIGHTS_PER_SCAN));
      if (!heights.stream().allMatch(visitor::test)) {
        return false;
      }
      nextHeight = heights.size() < HEIGHTS_PER_SCAN ? endHeight : heights.getLast() + 1;
    }
    return true;
  }
}

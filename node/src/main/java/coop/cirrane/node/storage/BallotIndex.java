package coop.cirrane.node.storage;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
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
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The index rows that name the blocks with ballots for a batch or late ballots for a proposal. A
 * batch's row lists the positions and signers that gained a ballot; an absent list stands for all.
 */
final class BallotIndex {
  /** Such a batch has few records, so its rows omit the signers, which would double their size. */
  private static final int MAX_SMALL_BATCH_SIZE = 32;

  private static final int HEIGHTS_PER_SCAN = 256;

  private BallotIndex() {}

  static List<StateChange> createRows(ExecutedBlock executed) {
    Block block = executed.block();
    long height = block.header().height();
    Map<byte[], byte[]> valuesByKey = new TreeMap<>(Arrays::compareUnsigned);
    for (AddedBallots added : executed.addedBallots()) {
      int batchSize = executed.state().findBatch(added.openingHash()).map(Batch::size).orElse(0);
      // A key holds a prefix of the hash. Batches that share it share a row that matches all.
      valuesByKey.merge(
          IndexKeys.forBatchBlock(added.openingHash(), height),
          encodeValue(added, batchSize, !block.getBody().ballotSets().isEmpty()),
          (_, _) -> IndexKeys.EMPTY_VALUE);
    }
    listUnfilteredKeys(block).forEach(key -> valuesByKey.put(key, IndexKeys.EMPTY_VALUE));
    List<StateChange> rows = new ArrayList<>();
    valuesByKey.forEach((key, value) -> rows.add(new StateChange.Put(key, value)));
    return rows;
  }

  private static byte[] encodeValue(AddedBallots added, int batchSize, boolean hasSets) {
    boolean hasAllPositions = added.positions().cardinality() == batchSize;
    boolean listsSigners = hasSets || batchSize > MAX_SMALL_BATCH_SIZE;
    if (hasAllPositions && !listsSigners) {
      return IndexKeys.EMPTY_VALUE;
    }
    return new ByteWriter()
        .writeBytes(hasAllPositions ? IndexKeys.EMPTY_VALUE : added.positions().toByteArray())
        .writeBytes(listsSigners ? added.signers().toByteArray() : IndexKeys.EMPTY_VALUE)
        .toBytes();
  }

  private static boolean matchesFilter(byte[] value, AddedBallots filter) {
    ByteReader reader = new ByteReader(value);
    return value.length == 0
        || (matchesList(reader, filter.positions()) && matchesList(reader, filter.signers()));
  }

  private static boolean matchesList(ByteReader reader, BitSet expected) {
    byte[] bitmap = reader.readBytes(Limits.MAX_BATCH_SIZE / Byte.SIZE);
    return bitmap.length == 0 || BitSet.valueOf(bitmap).intersects(expected);
  }

  /** Returns a superset of the keys of the block's rows. */
  static List<byte[]> listKeys(Block block) {
    BlockBody body = block.getBody();
    List<byte[]> keys = listUnfilteredKeys(block);
    Stream.concat(
            body.ballots().stream().map(BatchBallots::openingHash),
            body.ballotSets().stream()
                .flatMap(set -> set.leaves().stream())
                .map(BallotLeaf::openingHash))
        .distinct()
        .forEach(hash -> keys.add(IndexKeys.forBatchBlock(hash, block.header().height())));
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
    for (long nextHeight = fromHeight; nextHeight < endHeight; ) {
      List<Long> heights = new ArrayList<>();
      index.scanState(
          IndexKeys.forBatchBlock(filter.openingHash(), nextHeight),
          IndexKeys.forBatchBlock(filter.openingHash(), endHeight),
          (key, value) ->
              !matchesFilter(value, filter)
                  || (heights.add(IndexKeys.readLastLong(key))
                      && heights.size() < HEIGHTS_PER_SCAN));
      if (!heights.stream().allMatch(visitor::test) || heights.size() < HEIGHTS_PER_SCAN) {
        return;
      }
      nextHeight = heights.getLast() + 1;
    }
  }
}

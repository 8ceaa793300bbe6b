package coop.cirrane.ledger;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.EpochView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The deterministic state machine over a store. Only the replica thread calls it, except where
 * noted.
 */
public interface Ledger {
  /** Callable from any thread; see {@link LedgerState} for the use of the result. */
  LedgerState getFinalizedState();

  /** Returns the newest stored head. During catch-up it can be below the finalized state. */
  Optional<Head> findLatestHead();

  /** Returns the current epoch or an earlier one. Thread-safe. */
  Optional<Epoch> findEpoch(long epochNumber);

  /**
   * Returns the batch that a final block opened, while it is in a finalized state of rules versions
   * 1 to 3. Thread-safe.
   */
  Optional<PackedBatch> findPackedBatch(long openingHeight);

  /** Like {@link #findPackedBatch(long)}. */
  Optional<PackedBatch> findPackedBatch(Digest openingHash);

  /** Returns the head that closed an earlier epoch. Thread-safe. */
  Optional<Head> findClosingHead(long epochNumber);

  /**
   * Applies {@code block} to {@code parent} and checks every header field that follows from them.
   * It does not check the leader, the wall clock, or the signatures that {@link #verifySignatures}
   * checks.
   */
  ExecutedBlock execute(LedgerState parent, Block block) throws InvalidBlockException;

  /**
   * Like {@link #execute} on the finalized state, but faster, because it may destroy that state.
   * The next call must commit the result. After an exception, the ledger is unusable.
   */
  ExecutedBlock executeFinal(Block block) throws InvalidBlockException;

  /** Returns whether all signatures in the body of {@code block} are valid. Thread-safe. */
  boolean verifySignatures(Epoch epoch, Block block);

  /** Like {@link #verifySignatures}, for some parts of a block of rules version 4. */
  boolean verifyParts(Epoch epoch, List<BodyPart> parts);

  /** Builds the boundary block that ends rules versions 1 to 3. Checks no signature. */
  ExecutedBlock buildUpgrade(
      LedgerState parent, long view, int leaderIndex, long timestampMs, UpgradeConsent consent);

  /** Starts a child of {@code parent}. Requires {@code timestampMs >= parent.timestampMs()}. */
  BlockBuilder startBlock(LedgerState parent, long view, int leaderIndex, long timestampMs);

  /**
   * Writes a child of the finalized state to the store, atomically and without a sync. A boundary
   * block always comes with {@code head}, which may be that of a tail block.
   */
  void commit(ExecutedBlock block, Optional<Head> head);

  /**
   * Returns at least one block from {@code fromHeight} on, and more until their bodies exceed
   * {@code maxByteCount} or their number is {@code maxBlockCount}; empty if no stored head covers
   * that height. Thread-safe.
   */
  Optional<ChainSegment> readChain(long fromHeight, int maxByteCount, int maxBlockCount);

  default Optional<ChainSegment> readChain(long fromHeight, int maxByteCount) {
    return readChain(fromHeight, maxByteCount, ChainSegment.MAX_BLOCK_COUNT);
  }

  /** Bisects for the first stored block at or after {@code epochView}, up to {@code lastHeight}. */
  default Optional<ChainSegment> findSegmentFrom(EpochView epochView, long lastHeight) {
    Optional<ChainSegment> found = Optional.empty();
    long lowHeight = 1;
    long highHeight = lastHeight;
    while (lowHeight <= highHeight) {
      long height = (lowHeight + highHeight) >>> 1;
      Optional<ChainSegment> segment = readChain(height, 0);
      if (segment.isEmpty()
          || segment.get().blocks().getFirst().header().epochView().isBefore(epochView)) {
        lowHeight = height + 1;
      } else {
        found = segment;
        highHeight = height - 1;
      }
    }
    return found;
  }

  /** Returns the stored finalizations of the window that holds {@code view}. Thread-safe. */
  default List<Certificate> listFinalizations(EpochView view) {
    EpochView start = view.toWindowStart();
    List<Certificate> finalizations = new ArrayList<>();
    Optional<Head> head =
        findLatestHead()
            .flatMap(latest -> findSegmentFrom(start, latest.header().height()))
            .map(ChainSegment::head);
    while (head.isPresent() && head.get().header().epochView().toWindowStart().equals(start)) {
      finalizations.add(head.get().toCertificate());
      head = readChain(head.get().header().height() + 1, 0).map(ChainSegment::head);
    }
    return finalizations;
  }

  /** Returns false if {@link #readOrphanedChain} would be empty. Does not read the disk. */
  boolean mayHoldOrphanedBlock(long height);

  /**
   * Like {@link #readChain}, for the blocks that the store has set aside because an earlier one was
   * damaged. They may be of another chain. Thread-safe.
   */
  Optional<ChainSegment> readOrphanedChain(long fromHeight, int maxByteCount);

  /** Returns a final block, like {@link LedgerStore#findHistoryBlock}. Thread-safe. */
  Optional<Block> findBlock(long height);

  /** See {@link LedgerStore#getPageHistory}. Thread-safe. */
  PageHistory getPageHistory(long number);

  VoteArchive getVoteArchive();
}

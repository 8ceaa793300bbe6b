package coop.cirrane.ledger;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.table.StateSnapshot;
import java.util.List;
import java.util.Optional;

/**
 * The storage under a {@link StateMachine}. One thread writes and any thread reads. A write is
 * atomic and visible on return, but not synced: a power loss keeps a prefix of the writes.
 */
public interface LedgerStore extends StateReader {
  /**
   * Appends the next block with its entries and {@link ExecutedBlock#stateChanges}. A boundary
   * block comes with {@code head}, which with {@link ExecutedBlock#snapshotChanges} forms the
   * epoch's transition.
   */
  void append(ExecutedBlock block, Optional<Head> head);

  /**
   * Returns a stored block. Open batches read their proposals from here, so pruning must keep the
   * stored blocks from {@link LedgerState#getOldestReferencedHeight} on.
   */
  Optional<Block> findBlock(long height);

  /**
   * Like {@link #findBlock}, for a block that the state does not need. Damage does not stop the
   * node: it throws {@code HistoryUnavailableException} until the block is repaired.
   */
  default Optional<Block> findHistoryBlock(long height) {
    return findBlock(height);
  }

  /** Like {@link #findHistoryBlock}, but empty for a damaged block. */
  default Optional<Block> findIntactBlock(long height) {
    return findBlock(height);
  }

  /**
   * Returns the blocks that recorded a ballot on the page of an opened proposal number, from an
   * index. Throws {@code HistoryUnavailableException} if the store may lack one.
   */
  PageHistory getPageHistory(long number);

  /** Returns the height of the first block of an epoch that has started. */
  default long getFirstHeight(long epochNumber) {
    return epochNumber == 0
        ? 1
        : findTransition(epochNumber - 1)
            .map(transition -> transition.closingHead().header().height() + 1)
            .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns unchecked bytes of a stored block, if the store can read them without the whole block.
   *
   * @param offset from the start of the body's first proposal
   */
  default Optional<byte[]> findProposalBytes(long height, int offset, int byteCount) {
    return Optional.empty();
  }

  Optional<Head> findLatestHead();

  /** Returns the transition that closed the epoch. */
  Optional<EpochTransition> findTransition(long epochNumber);

  /** See {@link Ledger#readChain}. Also empty if the block at {@code fromHeight} is not stored. */
  Optional<ChainSegment> readChain(long fromHeight, int maxByteCount, int maxBlockCount);

  default Optional<ChainSegment> readChain(long fromHeight, int maxByteCount) {
    return readChain(fromHeight, maxByteCount, ChainSegment.MAX_BLOCK_COUNT);
  }

  /** See {@link Ledger#mayHoldOrphanedBlock}. */
  default boolean mayHoldOrphanedBlock(long height) {
    return false;
  }

  /** See {@link Ledger#readOrphanedChain}. */
  default Optional<ChainSegment> readOrphanedChain(long fromHeight, int maxByteCount) {
    return Optional.empty();
  }

  /** Returns a consistent view for exporting a checkpoint. Callable from any thread. */
  StateSnapshot openSnapshot();

  /** Writes state rows outside a block, to stage a checkpoint. */
  void writeState(List<StateChange> changes);

  /**
   * Moves the tip forward to a verified checkpoint, atomically, and syncs. The next appended block
   * is the child of its head. Stored history stays; the blocks in between are missing.
   */
  void installCheckpoint(CheckpointBase base, List<StateChange> changes);

  default MemoryLimits getMemoryLimits() {
    return MemoryLimits.DEFAULT;
  }
}

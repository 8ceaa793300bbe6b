package coop.cirrane.ledger.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.SegmentVerifier;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.table.Namespaces;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Restores the blocks that a checkpoint skipped, by executing them on the state that the checkpoint
 * replaced. One thread uses it, which need not be the replica thread.
 */
public final class HistoryBackfill {
  private final StateMachine replay;
  private final long endHeight;
  private final SegmentVerifier verifier;

  private HistoryBackfill(StateMachine replay, long endHeight) {
    this.replay = replay;
    this.endHeight = endHeight;
    verifier = new SegmentVerifier(replay.getContext().scheme);
  }

  /**
   * Returns the unfinished backfill of {@code ledger}, if there is one.
   *
   * @param storeBlock stores a block like {@link LedgerStore#append}, without moving the tip
   */
  public static Optional<HistoryBackfill> open(
      StateMachine ledger, BiConsumer<ExecutedBlock, Optional<Head>> storeBlock) {
    StateContext active = ledger.getContext();
    Namespaces namespaces = Namespaces.read(active.store);
    if (namespaces.backfill() == 0) {
      return Optional.empty();
    }
    StateTable table = new StateTable(active.store, namespaces.backfill());
    HistoryBackfill backfill =
        new HistoryBackfill(
            new StateMachine(
                new StateContext(
                    active.genesis,
                    active.scheme,
                    active.store,
                    active.latestRulesVersion,
                    table,
                    storeBlock)),
            namespaces.backfillEndHeight());
    backfill.deleteStateIfComplete();
    return Optional.of(backfill).filter(_ -> !backfill.isComplete());
  }

  /** Returns the last block of the restored history. Thread-safe. */
  public long getHeight() {
    return replay.getFinalizedState().height();
  }

  public long getEndHeight() {
    return endHeight;
  }

  public boolean isComplete() {
    return getHeight() >= endHeight;
  }

  /**
   * Returns false, and stores nothing, unless {@code segment} is final and continues the history.
   * Throws if it proves that the stored history is a branch of a fork.
   */
  public boolean applySegment(ChainSegment segment) {
    return applySegment(segment, new ArrayList<>());
  }

  /** Also updates {@code pendingLinks}, like {@link SegmentVerifier#verifySegment}. */
  public boolean applySegment(ChainSegment segment, List<BlockHeader> pendingLinks) {
    LedgerState state = replay.getFinalizedState();
    BlockHeader first = segment.blocks().getFirst().header();
    if (isComplete()
        || !verifier.verifySegment(segment, state.epoch(), pendingLinks)
        || first.height() != state.height() + 1) {
      return false;
    }
    checkState(
        first.parentHash().equals(state.blockHash()),
        "two blocks are final at height %s: the stored %s, and %s",
        state.height(),
        state.blockHash(),
        first.parentHash());
    for (Block block : segment.blocks()) {
      if (!isComplete()) {
        try {
          replay.commit(replay.execute(replay.getFinalizedState(), block), segment.findHead(block));
        } catch (InvalidBlockException e) {
          throw new IllegalStateException("the finalized " + block + " is invalid", e);
        }
      }
    }
    deleteStateIfComplete();
    return true;
  }

  private void deleteStateIfComplete() {
    if (isComplete()) {
      LedgerStore store = replay.getContext().store;
      store.writeState(Namespaces.read(store).endBackfill());
    }
  }
}

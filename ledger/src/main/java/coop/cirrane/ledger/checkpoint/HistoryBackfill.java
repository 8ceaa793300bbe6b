package coop.cirrane.ledger.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.Head;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LedgerStore;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.state.Tip;
import coop.cirrane.ledger.table.Namespaces;
import coop.cirrane.ledger.table.StateTable;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Restores the blocks that a checkpoint skipped, by executing them on the state that the checkpoint
 * replaced. Retired keys can sign any block of a past epoch, so a block is accepted only after
 * headers have linked its hash to the checkpoint. One thread uses it, which need not be the replica
 * thread.
 */
public final class HistoryBackfill {
  private final StateMachine replay;
  private final long endHeight;
  private final AncestorHashes ancestors;

  private HistoryBackfill(StateMachine replay, long endHeight, LedgerState finalizedState) {
    this.replay = replay;
    this.endHeight = endHeight;
    StateContext context = replay.getContext();
    ancestors = new AncestorHashes(context.store, context.table, getHeight(), finalizedState);
  }

  /**
   * Returns the unfinished backfill of {@code ledger}, if there is one.
   *
   * @param storeBlock stores a block like {@link LedgerStore#append}, without moving the tip
   */
  public static Optional<HistoryBackfill> open(
      StateMachine ledger, BiConsumer<ExecutedBlock, Optional<Head>> storeBlock) {
    StateContext active = ledger.getContext();
    deleteStateIfComplete(active.store);
    Namespaces namespaces = Namespaces.read(active.store);
    if (namespaces.backfill() == 0) {
      return Optional.empty();
    }
    StateTable table = new StateTable(active.store, namespaces.backfill());
    return Optional.of(
        new HistoryBackfill(
            new StateMachine(
                new StateContext(
                    active.genesis,
                    active.scheme,
                    active.store,
                    active.latestRulesVersion,
                    table,
                    storeBlock)),
            namespaces.backfillEndHeight(),
            ledger.getFinalizedState()));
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

  /** Returns the height of the first header that {@link #applyHeaders} needs. */
  public long getNextHeaderHeight() {
    return ancestors.getLowestHeight();
  }

  /** Returns how many headers must be applied before the next segment. */
  public long countMissingHeaders() {
    return Math.max(0, getNextHeaderHeight() - getHeight());
  }

  /**
   * Returns whether {@code headers} are missing ones, from {@link #getNextHeaderHeight} down.
   * Throws if they prove that the checkpoint does not descend from the stored history.
   */
  public boolean applyHeaders(List<BlockHeader> headers) {
    if (headers.isEmpty() || headers.size() > countMissingHeaders()) {
      return false;
    }
    for (BlockHeader header : headers) {
      if (!ancestors.addHeader(header)) {
        return false;
      }
    }
    LedgerState state = replay.getFinalizedState();
    ancestors
        .findHash(state.height())
        .ifPresent(
            hash ->
                checkState(
                    hash.equals(state.blockHash()),
                    "two blocks are final at height %s: the stored %s, and %s",
                    state.height(),
                    state.blockHash(),
                    hash));
    return true;
  }

  /**
   * Stores the first blocks of {@code segment}, as far as applied headers cover them. Returns
   * false, and stores nothing, unless they continue the history and are ancestors of the
   * checkpoint.
   */
  public boolean applySegment(ChainSegment segment) {
    List<Block> blocks =
        segment.blocks().stream()
            .limit(endHeight - getHeight())
            .takeWhile(block -> ancestors.findHash(block.header().height()).isPresent())
            .toList();
    if (blocks.isEmpty()
        || countMissingHeaders() > 0
        || blocks.getFirst().header().height() != getHeight() + 1
        || !blocks.stream().allMatch(block -> isAuthentic(block, segment.findHead(block)))
        || !segment.verifyIgnoringTruncation(
            replay.getContext().scheme, replay.getFinalizedState().epoch())) {
      return false;
    }
    for (Block block : blocks) {
      try {
        replay.commit(replay.execute(replay.getFinalizedState(), block), segment.findHead(block));
      } catch (InvalidBlockException e) {
        throw new IllegalStateException("the finalized " + block + " is invalid", e);
      }
    }
    if (ancestors.findHash(getHeight() + 1).isEmpty()) {
      ancestors.loadAnchorAbove(getHeight());
    }
    deleteStateIfComplete(replay.getContext().store);
    return true;
  }

  private boolean isAuthentic(Block block, Optional<Head> head) {
    return ancestors.findHash(block.header().height()).equals(Optional.of(block.hash()))
        && head.map(present -> present.matchesBlock(block.header()))
            .orElse(!block.header().closesEpoch());
  }

  /**
   * A crash can undo this write after the last block is durable, so it must be repeated before any
   * decision that depends on whether a backfill exists.
   */
  static void deleteStateIfComplete(LedgerStore store) {
    Namespaces namespaces = Namespaces.read(store);
    if (namespaces.backfill() != 0
        && Tip.find(new StateTable(store, namespaces.backfill()))
            .filter(tip -> tip.header().height() >= namespaces.backfillEndHeight())
            .isPresent()) {
      store.writeState(namespaces.endBackfill());
    }
  }
}

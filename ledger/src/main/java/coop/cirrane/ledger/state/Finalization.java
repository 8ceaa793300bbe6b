package coop.cirrane.ledger.state;

import coop.cirrane.ledger.tally.Tally;
import java.util.List;

/** Moves what a block has kept in memory into the structures of the finalized state. */
public final class Finalization {
  private Finalization() {}

  /**
   * Requires that the store holds the block of {@code state}.
   *
   * @param previousBatches the parent's versions of the batches that the block changed or removed
   */
  public static void releaseMemory(
      ChainState parent, ChainState state, List<BatchSummary> previousBatches) {
    StateContext context = state.context;
    context.finalizedHeight = state.height();
    context.finalizedIndexedHeight = state.batches.indexedHeight();
    state.overlay.release(state.timestampMs());
    context.batchCache.advanceTime(state.timestampMs());
    previousBatches.forEach(previous -> finalizeBatch(previous, state));
    BatchSummary opened = state.batches.byHeight().get(state.height());
    if (opened != null) {
      opened.contents().pack();
    }
    for (BatchSummary indexed = state.batches.findNextBatch(parent.batches.indexedHeight());
        indexed != null && indexed.height() <= state.batches.indexedHeight();
        indexed = state.batches.findNextBatch(indexed.height())) {
      indexed.contents().allowEviction();
    }
    context.tallyCache.evictTables();
  }

  private static void finalizeBatch(BatchSummary previous, ChainState state) {
    BatchSummary current = state.batches.byHeight().get(previous.height());
    Tally tally = current == null ? null : current.tally();
    if (current != null && tally != null && !tally.equals(previous.tally())) {
      tally.makeFinal(current.recordRowCount());
    }
    if (previous.tally() != null && !previous.tally().equals(tally)) {
      previous.tally().unload();
    }
    if (current == null) {
      state.context.batchCache.removeBatch(previous.contents());
    } else if (previous.hasOpenProposals() && !current.hasOpenProposals()) {
      current.contents().allowEviction();
    }
  }
}

package coop.cirrane.ledger.state;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Finds an open proposal by its ID. An open batch that exceeds the {@link MemoryLimits} on age or
 * on the size of the newer ones gets a row for its terms and one for each open proposal. Younger
 * batches are searched in memory, so a proposal that is decided within seconds costs no row. The
 * state hash does not cover these rows, since they follow from the blocks. See
 * journal/open-proposals.md.
 */
public final class OpenIndex {

  private OpenIndex() {}

  /** {@code positionCount} is the size of a batch and of the newer open ones. */
  static boolean isDue(long ageInBlocks, int positionCount, MemoryLimits limits) {
    return ageInBlocks >= limits.unindexedBlockCount()
        || positionCount > limits.unindexedPositionCount();
  }

  static Optional<ChainState.Location> findLocation(ChainState state, Digest proposalId) {
    byte[] row = state.context.table.getState(StateKeys.forOpenProposal(proposalId));
    if (row != null) {
      ByteReader reader = new ByteReader(row);
      BatchSummary batch = state.batches.byHeight().get(reader.readLong());
      int position = reader.readCount(Limits.MAX_BATCH_SIZE);
      if (batch != null && batch.open().positions().get(position)) {
        return Optional.of(
            new ChainState.Location(
                batch, position, reader.readString(Limits.MAX_IDENTIFIER_LENGTH)));
      }
    }
    for (BatchSummary batch :
        state.batches.byHeight().tailMap(state.context.finalizedIndexedHeight, false).values()) {
      int position = batch.getTerms().findPosition(proposalId, batch.open().positions());
      if (position >= 0) {
        return Optional.of(
            new ChainState.Location(
                batch, position, batch.getTerms().getCategory(position).memberId()));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the changes of one block to the index.
   *
   * @param previousBatches the parent's versions of the batches that the block changed or removed
   * @param spilledBatches see {@link BatchIndex.Editor#spillBatches}
   */
  public static List<StateChange> listChanges(
      ChainState parent,
      ChainState state,
      List<BatchSummary> previousBatches,
      List<BatchSummary> spilledBatches) {
    StateTable table = state.context.table;
    List<StateChange> changes = new ArrayList<>();

    for (BatchSummary previous : previousBatches) {
      if (previous.height() <= parent.batches.indexedHeight() && previous.hasOpenProposals()) {
        BatchSummary current = state.batches.byHeight().get(previous.height());
        BitSet closed = (BitSet) previous.open().positions().clone();
        if (current != null && current.hasOpenProposals()) {
          closed.andNot(current.open().positions());
        } else {
          changes.add(table.createDelete(StateKeys.forTerms(previous.height())));
        }
        BatchTerms terms = previous.getTerms();
        closed.stream()
            .mapToObj(position -> StateKeys.forOpenProposal(terms.getId(position)))
            .forEach(key -> changes.add(table.createDelete(key)));
      }
    }
    spilledBatches.forEach(batch -> changes.addAll(createRows(table, batch, batch.getTerms())));
    return changes;
  }

  /** Returns {@link BatchIndex#indexedHeight} for the stored batches of a state, oldest first. */
  static long findIndexedHeight(StateContext context, List<BatchSummary> batches, long height) {
    int positionCount = 0;
    for (BatchSummary batch : batches.reversed()) {
      if (batch.hasOpenProposals()) {
        positionCount += batch.header().batchSize();
        if (isDue(height - batch.height(), positionCount, context.limits)
            || hasRows(context, batch)
            || context.table.getState(StateKeys.forLegacyTerms(batch.height())) != null) {
          return batch.height();
        }
      }
    }
    return 0;
  }

  /** Indexes an open batch of a checkpoint, or of a state that an older release wrote. */
  static void indexIfMissing(StateContext context, BatchSummary batch, BatchTerms terms) {
    if (!hasRows(context, batch)) {
      List<StateChange> changes = createRows(context.table, batch, terms);
      changes.add(context.table.createDelete(StateKeys.forLegacyTerms(batch.height())));
      context.store.writeState(changes);
    }
  }

  private static boolean hasRows(StateContext context, BatchSummary batch) {
    return context.table.getState(StateKeys.forTerms(batch.height())) != null;
  }

  private static List<StateChange> createRows(
      StateTable table, BatchSummary batch, BatchTerms terms) {
    List<StateChange> rows = new ArrayList<>();
    batch.open().positions().stream()
        .forEach(
            position ->
                rows.add(
                    table.createPut(
                        StateKeys.forOpenProposal(terms.getId(position)),
                        new ByteWriter(32)
                            .writeLong(batch.height())
                            .writeCount(position)
                            .writeString(terms.getCategory(position).memberId())
                            .toBytes())));
    rows.add(table.createPut(StateKeys.forTerms(batch.height()), terms.encode()));
    return rows;
  }
}

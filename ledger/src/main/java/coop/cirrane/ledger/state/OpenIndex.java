package coop.cirrane.ledger.state;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds an open proposal by its ID. A batch that is still open {@link #INDEX_DELAY_BLOCKS} after
 * its opening gets a row for its terms and one for each open proposal. Younger batches are searched
 * in memory, so a proposal that is decided at once costs no row. The state hash does not cover
 * these rows, since they follow from the blocks. See journal/open-proposals.md.
 */
public final class OpenIndex {
  public static final int INDEX_DELAY_BLOCKS = 64;

  private OpenIndex() {}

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
    for (Map.Entry<Long, BatchTerms> recent : state.batches.recentTerms().entrySet()) {
      int position = recent.getValue().indexOf(proposalId);
      BatchSummary batch = position < 0 ? null : state.batches.getBatch(recent.getKey());
      if (batch != null && batch.open().positions().get(position)) {
        return Optional.of(
            new ChainState.Location(
                batch, position, recent.getValue().getCategory(position).memberId()));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the changes of one block to the index.
   *
   * @param previousBatches the parent's versions of the batches that the block changed or removed
   */
  public static List<StateChange> listChanges(
      ChainState parent, ChainState state, List<BatchSummary> previousBatches) {
    StateTable table = state.context.table;
    List<StateChange> changes = new ArrayList<>();
    long dueHeight = state.height() - INDEX_DELAY_BLOCKS;
    for (BatchSummary previous : previousBatches) {
      if (previous.height() < dueHeight && previous.hasOpenProposals()) {
        BatchSummary current = state.batches.byHeight().get(previous.height());
        BitSet closed = (BitSet) previous.open().positions().clone();
        if (current != null && current.hasOpenProposals()) {
          closed.andNot(current.open().positions());
        } else {
          changes.add(table.createDelete(StateKeys.forTerms(previous.height())));
        }
        BatchTerms terms = parent.getTerms(previous);
        closed.stream()
            .mapToObj(position -> StateKeys.forOpenProposal(terms.getId(position)))
            .forEach(key -> changes.add(table.createDelete(key)));
      }
    }
    BatchSummary due = state.batches.byHeight().get(dueHeight);
    if (due != null && due.hasOpenProposals()) {
      changes.addAll(createRows(table, due, state.getTerms(due)));
    }
    return changes;
  }

  /** Indexes an open batch of a checkpoint, or of a state that an older release wrote. */
  static void indexIfMissing(
      StateContext context, BatchSummary batch, BatchTerms terms, long height) {
    if (batch.height() <= height - INDEX_DELAY_BLOCKS
        && context.table.getState(StateKeys.forTerms(batch.height())) == null) {
      context.store.writeState(createRows(context.table, batch, terms));
    }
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

package coop.cirrane.ledger.engine;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds an open proposal's number by its ID. A page that stays open beyond the {@link MemoryLimits}
 * gets a row for its terms and one per open proposal. Younger pages are searched in memory, so a
 * proposal that is decided within seconds costs no row. No block's validity depends on these rows,
 * and the state hash does not cover them.
 */
final class OpenNumberIndex {
  /** Bounds what one commit indexes. Only an upgrade or a checkpoint leaves a longer backlog. */
  private static final int MAX_POSITIONS_PER_COMMIT = 16_384;

  /** What loading a page costs, in positions. */
  private static final int POSITIONS_PER_PAGE = 16;

  private static final byte[] CURSOR_KEY = EngineKeys.OPEN_NUMBER.createKey();

  private final StateContext context;

  /** The open proposals below this number have rows. */
  private long endNumber;

  OpenNumberIndex(StateContext context) {
    this.context = context;
    byte[] row = context.table.getState(CURSOR_KEY);
    endNumber = row == null ? 0 : Longs.fromByteArray(row);
  }

  OptionalLong findNumber(EngineState state, Digest proposalId) {
    byte[] row = context.table.getState(createKey(proposalId));
    if (row != null) {
      long number = Longs.fromByteArray(row);
      return state
              .findPage(number)
              .filter(page -> page.layout().firstNumber() <= number)
              .filter(page -> page.isOpen((int) (number - page.layout().firstNumber())))
              .isPresent()
          ? OptionalLong.of(number)
          : OptionalLong.empty();
    }
    for (PageView page : state.listOpenPages(endNumber, Integer.MAX_VALUE)) {
      int position = page.batch().getTerms().findPosition(proposalId, page.listOpenPositions());
      if (position >= 0) {
        return OptionalLong.of(page.layout().firstNumber() + position);
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the writes that must accompany {@code outcome}, a child of the finalized state. */
  List<StateChange> listChanges(BlockOutcome outcome, boolean isConversion) {
    StateTable table = context.table;
    EngineState state = outcome.state();
    List<StateChange> changes = new ArrayList<>();
    if (isConversion) {
      changes.add(
          table.createDeleteRange(
              StateKeys.forOpenProposal(Digest.ZERO), StateKeys.forLegacyTerms(0)));
    }
    Set<Long> indexedNumbers = new TreeSet<>();
    for (DecidedProposal decided : outcome.decisions()) {
      long number = decided.decision().count().orElseThrow().proposalNumber();
      if (number < endNumber) {
        changes.add(table.createDelete(createKey(decided.decision().proposalId())));
        indexedNumbers.add(number - decided.decision().position());
      }
    }
    for (long firstNumber : indexedNumbers) {
      PageView page = state.findPage(firstNumber).orElseThrow();
      if (!page.hasOpenProposals()) {
        changes.add(table.createDelete(StateKeys.forTerms(page.batch().openingHeader().height())));
      }
    }
    long previousEndNumber = endNumber;
    for (int positionCount = 0; positionCount < MAX_POSITIONS_PER_COMMIT; ) {
      PageView page = Iterables.getFirst(state.listOpenPages(endNumber, 1), null);
      if (page == null) {
        break;
      }
      if (state.height() - page.batch().openingHeader().height()
              < context.limits.unindexedBlockCount()
          && state.nextNumber() - page.layout().lastNumber()
              <= context.limits.unindexedPositionCount()) {
        endNumber = page.layout().firstNumber();
        break;
      }
      addRows(changes, page);
      positionCount += POSITIONS_PER_PAGE + page.layout().size();
      endNumber = page.layout().lastNumber() + 1;
    }
    if (endNumber != previousEndNumber) {
      changes.add(table.createPut(CURSOR_KEY, Longs.toByteArray(endNumber)));
    }
    return changes;
  }

  private void addRows(List<StateChange> changes, PageView page) {
    BatchTerms terms = page.batch().getTerms();
    page.listOpenPositions().stream()
        .forEach(
            position ->
                changes.add(
                    context.table.createPut(
                        createKey(terms.getId(position)),
                        Longs.toByteArray(page.layout().firstNumber() + position))));
    changes.add(
        context.table.createPut(
            StateKeys.forTerms(page.batch().openingHeader().height()), terms.encode()));
    page.batch().allowEviction();
  }

  private static byte[] createKey(Digest proposalId) {
    return EngineKeys.OPEN_NUMBER.createKey(proposalId.toBytes());
  }
}

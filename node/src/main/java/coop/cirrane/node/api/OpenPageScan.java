package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.page.PageLayout;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Visits the pages with open proposals in order, a bounded number per task of the replica thread.
 */
final class OpenPageScan {
  static final int PAGES_PER_TASK = 64;

  private final LedgerGateway gateway;
  private long nextNumber;
  private long height;

  /** A page for any thread. The reader may change {@code positions}, which are the open ones. */
  record OpenPage(PackedBatch batch, PageLayout layout, BitSet positions) {
    Stream<Candidate> streamCandidates() {
      return positions.stream()
          .mapToObj(
              position ->
                  new Candidate(
                      batch,
                      position,
                      layout.firstNumber() + position,
                      layout.getDeadlineMs(position)));
    }

    /** Can read the store. */
    void retainTypes(Predicate<List<String>> matchesTypes) {
      for (int position = positions.nextSetBit(0);
          position >= 0;
          position = positions.nextSetBit(position + 1)) {
        positions.set(position, matchesTypes.test(batch.listTypes(position)));
      }
    }
  }

  /** An open proposal that has not been decoded. */
  record Candidate(PackedBatch batch, int position, long number, long deadlineMs) {
    static final Comparator<Candidate> DEADLINE_ORDER =
        Comparator.comparingLong(Candidate::deadlineMs).thenComparingLong(Candidate::number);

    SignedProposal readProposal() {
      try {
        return batch.getProposal(position);
      } catch (IllegalStateException e) {
        throw new HistoryUnavailableException(String.valueOf(e.getMessage()));
      }
    }
  }

  OpenPageScan(LedgerGateway gateway, long firstNumber) {
    this.gateway = gateway;
    nextNumber = firstNumber;
  }

  static EngineState requireEngineState(LedgerState state) {
    if (state instanceof EngineState engineState) {
      return engineState;
    }
    throw new ApiException(ErrorCode.UNAVAILABLE, "the ledger has not completed its upgrade");
  }

  /** Returns the next pages, or none at the end. */
  List<OpenPage> readPages() {
    List<OpenPage> pages =
        gateway.readState(
            state -> {
              height = state.height();
              return requireEngineState(state).listOpenPages(nextNumber, PAGES_PER_TASK).stream()
                  .map(view -> new OpenPage(view.batch(), view.layout(), view.listOpenPositions()))
                  .toList();
            });
    if (!pages.isEmpty()) {
      OpenPage first = pages.getFirst();
      first.positions.clear(
          0, Math.clamp(nextNumber - first.layout.firstNumber(), 0, first.layout.size()));
      nextNumber = pages.getLast().layout.lastNumber() + 1;
    }
    return pages;
  }

  /** Returns the height of the latest read. */
  long getHeight() {
    return height;
  }
}

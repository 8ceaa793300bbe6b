package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.ledger.UnrecordedChoices;
import coop.cirrane.ledger.UnrecordedChoices.Comparison;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares held ballots and late records with recorded and held choices of another form or epoch,
 * one at a time and at a limited rate. Signers take turns.
 */
public final class ChoiceSearches {
  /** Per maintenance run. */
  private static final int MAX_SEARCH_COUNT = 64;

  /** Tells whether a held claim needs a search. */
  static final class Progress {
    private long searchedHeight = -1;

    /** The last block that may hold a rival. */
    private long changedHeight;

    /** Whether the last search lacked the outcome that its evidence needs. */
    private boolean isIncomplete;

    /** A backfill can end without a new block. */
    private boolean awaitsBackfill;

    boolean isIncomplete() {
      return isIncomplete;
    }

    void onChanged(long height) {
      changedHeight = Math.max(changedHeight, height);
    }

    void cancelSearches() {
      searchedHeight = Long.MAX_VALUE;
    }

    boolean isSearched() {
      return searchedHeight >= 0;
    }

    boolean isDue(long headHeight) {
      return awaitsBackfill || searchedHeight < Math.min(changedHeight, headHeight);
    }
  }

  /** {@code findVerified} returns empty for an invalid signature. */
  record Search(
      String signerId,
      Progress progress,
      Supplier<Optional<? extends UnrecordedChoices>> findVerified,
      Runnable onRecorded) {}

  private final ReplicaContext replica;
  private final LateRecordClaims lateRecords;
  private final Consumer<Evidence> onEvidence;
  private final Queue<Search> queue = new ArrayDeque<>();
  private List<ClaimExchange> exchanges = List.of();
  private boolean isSearching;

  public ChoiceSearches(
      ReplicaContext replica, LateRecordClaims lateRecords, Consumer<Evidence> onEvidence) {
    this.lateRecords = lateRecords;
    this.replica = replica;
    this.onEvidence = onEvidence;
  }

  void runMaintenance(List<ClaimExchange> exchanges) {
    this.exchanges = exchanges;
    long headHeight = getHeadHeight();
    Map<String, List<Search>> searchesBySigner =
        Stream.concat(
                lateRecords.streamDueSearches(headHeight),
                exchanges.stream().flatMap(exchange -> exchange.streamDueSearches(headHeight)))
            .sorted(Comparator.comparingLong(search -> search.progress.searchedHeight))
            .collect(
                Collectors.groupingBy(Search::signerId, LinkedHashMap::new, Collectors.toList()));
    queue.clear();
    RoundRobin.interleave(searchesBySigner.values()).stream()
        .limit(MAX_SEARCH_COUNT)
        .forEach(queue::add);
    startNextSearch();
  }

  private long getHeadHeight() {
    return replica.ledger().findLatestHead().map(head -> head.header().height()).orElse(0L);
  }

  private void startNextSearch() {
    while (!isSearching && !queue.isEmpty()) {
      Search search = queue.remove();
      if (search.progress.isDue(getHeadHeight())) {
        search
            .findVerified
            .get()
            .ifPresentOrElse(
                choices -> startSearch(search, choices), search.progress::cancelSearches);
      }
    }
  }

  private void startSearch(Search search, UnrecordedChoices choices) {
    isSearching = true;
    long headHeight = getHeadHeight();
    var rivals = new UnrecordedChoices.Rivals(new ArrayList<>(), new ArrayList<>());
    long startMs = replica.getNowMs();
    lateRecords.addRivals(search.signerId, rivals);
    exchanges.forEach(exchange -> exchange.addRivals(search.signerId, rivals));
    replica
        .host()
        .offloadSearch(
            () ->
                HistoryChecks.readIfIntact(
                    () -> replica.ledger().compareWithChain(choices, rivals)),
            result -> {
              result.ifPresent(comparison -> applyComparison(search, headHeight, comparison));
              replica
                  .host()
                  .schedule(
                      BallotClaims.computeReadPauseMs(replica.getNowMs() - startMs),
                      () -> {
                        isSearching = false;
                        startNextSearch();
                      });
            });
  }

  private void applyComparison(Search search, long headHeight, Comparison comparison) {
    comparison.evidence().forEach(onEvidence);
    search.progress.searchedHeight = Math.max(search.progress.searchedHeight, headHeight);
    search.progress.isIncomplete = comparison.status() == UnrecordedChoices.Status.INCOMPLETE;
    search.progress.awaitsBackfill =
        comparison.status() == UnrecordedChoices.Status.AWAITS_BACKFILL;
    switch (comparison.status()) {
      case RECORDED -> search.onRecorded.run();
      case INCOMPLETE -> search.progress.onChanged(headHeight + 1);
      case COMPARED, AWAITS_BACKFILL -> {}
    }
  }
}

package coop.cirrane.node.api;

import com.google.common.base.Stopwatch;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Builds and discards filtered pages of recent entries, so that a mirror's first reader finds that
 * code compiled. See journal/query-indexes.md.
 */
final class PageWarmUp {
  /** A smaller ledger has few pages of scattered matches. */
  private static final int ENTRY_COUNT = 1_000_000;

  private static final int SAMPLE_COUNT = 20;
  private static final int PAGE_SIZE = 100;
  private static final Duration MAX_DURATION = Duration.ofSeconds(2);

  private PageWarmUp() {}

  static void buildPages(LedgerArchive archive) {
    long ledgerSize = archive.getLedgerSize();
    if (ledgerSize < ENTRY_COUNT) {
      return;
    }
    SplittableRandom random = new SplittableRandom();
    Stopwatch stopwatch = Stopwatch.createStarted();
    try {
      for (int count = 0;
          count < SAMPLE_COUNT && stopwatch.elapsed().compareTo(MAX_DURATION) < 0;
          count++) {
        long index = ledgerSize - random.nextLong(ENTRY_COUNT / 2, ENTRY_COUNT);
        for (EntryFilter filter :
            archive
                .readEntryDetails(index, 1)
                .getFirst()
                .proposal()
                .map(signed -> listFilters(signed.proposal()))
                .orElse(List.of())) {
          var _ =
              Json.toBytes(
                  EntryRoutes.createList(
                      archive,
                      archive.listEntries(filter, index, PAGE_SIZE),
                      Long.MAX_VALUE,
                      false));
        }
      }
    } catch (HistoryUnavailableException _) {
      // The store has reported a damaged block, or an archive that is down.
    }
  }

  private static List<EntryFilter> listFilters(Proposal proposal) {
    KeyChange change = proposal.changes().getFirst();
    return List.of(
        new EntryFilter(null, proposal.memberId(), null, null, null),
        new EntryFilter(null, null, change.type(), change.key(), null, change.key()));
  }
}

package coop.cirrane.ledger.offense;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.state.StateContext;
import java.util.List;
import java.util.function.Predicate;

/** Implements {@link Ledger#findChoiceConflicts}, and holds what one search leaves to the next. */
public final class ChoiceConflictFinder {
  private static final int MAX_CACHED_BYTES = 16 << 20;

  final StateContext context;
  final Predicate<Digest> acceptsBallots;

  final Cache<Digest, BatchChoices> batches =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .<Digest, BatchChoices>weigher((_, batch) -> batch.getByteCount())
          .build();

  /**
   * The last opening height of a batch that may have had a late record on a decided proposal while
   * it still accepted ballots. Only the batches up to it can gain a ballot after that record's
   * search. An honest node signs no such record, but the blocks before the first search are
   * unknown.
   */
  long prematureRecordHeight = -1;

  /**
   * {@code acceptsBallots} tells whether the finalized state holds a batch, by its opening hash.
   */
  public ChoiceConflictFinder(StateContext context, Predicate<Digest> acceptsBallots) {
    this.context = context;
    this.acceptsBallots = acceptsBallots;
  }

  public synchronized List<Evidence> findEvidence(long height) {
    if (prematureRecordHeight < 0) {
      prematureRecordHeight = context.store.findLatestHead().orElseThrow().header().height();
    }
    return context
        .store
        .openHistory()
        .map(history -> new BlockSearch(this, history).findEvidence(height))
        .orElse(List.of());
  }
}

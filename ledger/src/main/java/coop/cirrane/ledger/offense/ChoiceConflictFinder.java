package coop.cirrane.ledger.offense;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.UnrecordedChoices;
import coop.cirrane.ledger.UnrecordedChoices.Comparison;
import coop.cirrane.ledger.state.StateContext;
import coop.cirrane.ledger.table.Namespaces;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Implements {@link Ledger#findChoiceConflicts} and {@link Ledger#findRecordConflicts}, and holds
 * what one search leaves to the next.
 */
public final class ChoiceConflictFinder {
  private static final int MAX_CACHED_BYTES = 16 << 20;
  private static final int MAX_CACHED_HEADER_COUNT = 8_192;

  final StateContext context;
  final Predicate<Digest> acceptsBallots;

  final Cache<Digest, BatchChoices> batches =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .<Digest, BatchChoices>weigher((_, batch) -> batch.getByteCount())
          .build();

  /** By height. Delayed votes spread a batch over many blocks, each of which has many batches. */
  final Cache<Long, BlockBallots> blockBallots =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHED_BYTES)
          .<Long, BlockBallots>weigher((_, ballots) -> ballots.getByteCount())
          .build();

  final Cache<Digest, BlockHeader> openingHeaders =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_CACHED_HEADER_COUNT).build();

  final RecordedPositions recordedPositions;

  /** Whether the store lacked the blocks before a checkpoint when the last search started. */
  boolean isBackfilling;

  /**
   * {@code acceptsBallots} tells whether the finalized state holds a batch, by its opening hash.
   */
  public ChoiceConflictFinder(
      StateContext context, long finalizedHeight, Predicate<Digest> acceptsBallots) {
    this.context = context;
    this.acceptsBallots = acceptsBallots;
    recordedPositions = new RecordedPositions(finalizedHeight);
  }

  public List<Evidence> findBallotEvidence(long height) {
    return runSearch(search -> search.findBallotEvidence(height));
  }

  public List<Evidence> findRecordEvidence(long height, int signerIndex) {
    return runSearch(search -> search.findRecordEvidence(height, signerIndex));
  }

  private synchronized List<Evidence> runSearch(
      Function<BlockSearch, List<Evidence>> findEvidence) {
    updateBackfillStatus();
    return context
        .store
        .openHistory()
        .map(history -> findEvidence.apply(new BlockSearch(this, history)))
        .orElse(List.of());
  }

  /** A batch that was cached during a backfill can lack the choices of the skipped blocks. */
  private void updateBackfillStatus() {
    boolean wasBackfilling = isBackfilling;
    isBackfilling = Namespaces.read(context.store).backfill() != 0;
    if (wasBackfilling && !isBackfilling) {
      batches.invalidateAll();
    }
  }

  public synchronized Comparison compareWithChain(
      UnrecordedChoices choices, UnrecordedChoices.Rivals rivals) {
    updateBackfillStatus();
    return context
        .store
        .findLatestHead()
        .flatMap(
            head ->
                context
                    .store
                    .openHistory()
                    .map(history -> new UnrecordedSearch(this, history, head.header(), rivals)))
        .map(search -> search.compareWithChain(choices))
        .orElse(new Comparison(List.of(), UnrecordedChoices.Status.INCOMPLETE));
  }
}

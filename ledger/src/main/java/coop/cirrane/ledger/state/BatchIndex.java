package coop.cirrane.ledger.state;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.quota.OpenUsage;
import coop.cirrane.ledger.terms.BatchTerms;
import coop.cirrane.ledger.terms.OpenProposals;
import java.util.Optional;
import java.util.function.Supplier;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The batches of one state, in persistent maps that share structure with the parent state.
 *
 * @param deadlines the first deadline of each batch that has open proposals
 * @param decisionTimes the time of the last outcome of each fully decided batch
 * @param recentTerms by height, the terms of the open batches that {@link OpenIndex} searches in
 *     memory; a cache could evict them, and each search would then read their blocks
 */
public record BatchIndex(
    PSortedMap<Long, BatchSummary> byHeight,
    PMap<Digest, Long> heightsByHash,
    PSortedSet<Timer> deadlines,
    PSortedSet<Timer> decisionTimes,
    OpenUsage usage,
    PSortedMap<Long, BatchTerms> recentTerms) {
  static BatchIndex createEmpty() {
    return new BatchIndex(
        TreePMap.empty(),
        HashTreePMap.empty(),
        TreePSet.empty(),
        TreePSet.empty(),
        OpenUsage.createEmpty(),
        TreePMap.empty());
  }

  /** A time that belongs to the batch at {@code height}. */
  public record Timer(long timeMs, long height) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      return timeMs != other.timeMs
          ? Long.compare(timeMs, other.timeMs)
          : Long.compare(height, other.height);
    }
  }

  public Optional<BatchSummary> findBatch(Digest openingHash) {
    return Optional.ofNullable(heightsByHash.get(openingHash)).map(this::getBatch);
  }

  public BatchSummary getBatch(long height) {
    return requireNonNull(byHeight.get(height));
  }

  boolean hasDeadlineBefore(long timeMs) {
    return !deadlines.isEmpty() && deadlines.first().timeMs < timeMs;
  }

  /** Inserts or replaces a batch. Calls {@code getTerms} only if its open proposals change. */
  public BatchIndex putBatch(BatchSummary batch, Supplier<BatchTerms> getTerms) {
    BatchSummary previous = byHeight.get(batch.height());
    BatchIndex index = this;
    if (previous == null || previous.open().count() != batch.open().count()) {
      index = (previous == null ? this : updateTimer(previous, false)).updateTimer(batch, true);
    }
    return new BatchIndex(
        byHeight.plus(batch.height(), batch),
        previous == null ? heightsByHash.plus(batch.hash(), batch.height()) : heightsByHash,
        index.deadlines,
        index.decisionTimes,
        updateUsage(
            previous == null ? OpenProposals.NONE : previous.open(), batch.open(), getTerms),
        batch.hasOpenProposals() ? recentTerms : recentTerms.minus(batch.height()));
  }

  public BatchIndex removeBatch(BatchSummary batch, Supplier<BatchTerms> getTerms) {
    BatchIndex index = updateTimer(batch, false);
    return new BatchIndex(
        byHeight.minus(batch.height()),
        heightsByHash.minus(batch.hash()),
        index.deadlines,
        index.decisionTimes,
        updateUsage(batch.open(), OpenProposals.NONE, getTerms),
        recentTerms.minus(batch.height()));
  }

  /** Keeps the terms of an open batch in memory, and drops those that the store's index covers. */
  public BatchIndex addRecentTerms(long height, BatchTerms terms, long finalizedHeight) {
    return new BatchIndex(
        byHeight,
        heightsByHash,
        deadlines,
        decisionTimes,
        usage,
        recentTerms
            .plus(height, terms)
            .tailMap(finalizedHeight - OpenIndex.INDEX_DELAY_BLOCKS, false));
  }

  private OpenUsage updateUsage(
      OpenProposals previous, OpenProposals next, Supplier<BatchTerms> getTerms) {
    return previous.count() == next.count()
        ? usage
        : usage.updateBatch(getTerms.get(), previous.positions(), next.positions());
  }

  private BatchIndex updateTimer(BatchSummary batch, boolean isAdded) {
    boolean isOpen = batch.hasOpenProposals();
    // Only a batch that rules version 1 copied can be opened after its first deadline.
    long deadlineMs = Math.max(batch.open().firstDeadlineMs(), batch.header().timestampMs());
    Timer timer = new Timer(isOpen ? deadlineMs : batch.decidedAtMs(), batch.height());
    PSortedSet<Timer> timers = isOpen ? deadlines : decisionTimes;
    timers = isAdded ? timers.plus(timer) : timers.minus(timer);
    return new BatchIndex(
        byHeight,
        heightsByHash,
        isOpen ? timers : deadlines,
        isOpen ? decisionTimes : timers,
        usage,
        recentTerms);
  }
}

package coop.cirrane.ledger.state;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.quota.OpenUsage;
import coop.cirrane.ledger.terms.OpenProposals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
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
 * @param indexedHeight the open batches up to this height have the rows of {@link OpenIndex}
 * @param unindexedPositionCount the size of the other open batches
 */
public record BatchIndex(
    PSortedMap<Long, BatchSummary> byHeight,
    PMap<Digest, Long> heightsByHash,
    PSortedSet<Timer> deadlines,
    PSortedSet<Timer> decisionTimes,
    OpenUsage usage,
    long indexedHeight,
    int unindexedPositionCount) {
  static BatchIndex createEmpty(long indexedHeight) {
    return new BatchIndex(
        TreePMap.empty(),
        HashTreePMap.empty(),
        TreePSet.empty(),
        TreePSet.empty(),
        OpenUsage.createEmpty(),
        indexedHeight,
        0);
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

  /** Returns the oldest batch above {@code height}. */
  @Nullable BatchSummary findNextBatch(long height) {
    Map.Entry<Long, BatchSummary> next = byHeight.higherEntry(height);
    return next == null ? null : next.getValue();
  }

  boolean hasDeadlineBefore(long timeMs) {
    return !deadlines.isEmpty() && deadlines.first().timeMs < timeMs;
  }

  /** Collects the changes of one block. */
  public static final class Editor {
    private final OpenUsage.Editor usage;
    private PSortedMap<Long, BatchSummary> byHeight;
    private PMap<Digest, Long> heightsByHash;
    private PSortedSet<Timer> deadlines;
    private PSortedSet<Timer> decisionTimes;
    private long indexedHeight;
    private int unindexedPositionCount;

    public Editor(BatchIndex base) {
      usage = new OpenUsage.Editor(base.usage);
      byHeight = base.byHeight;
      heightsByHash = base.heightsByHash;
      deadlines = base.deadlines;
      decisionTimes = base.decisionTimes;
      indexedHeight = base.indexedHeight;
      unindexedPositionCount = base.unindexedPositionCount;
    }

    public BatchSummary getBatch(long height) {
      return requireNonNull(byHeight.get(height));
    }

    public PSortedSet<Timer> getDecisionTimes() {
      return decisionTimes;
    }

    public void addBatch(BatchSummary batch) {
      heightsByHash = heightsByHash.plus(batch.hash(), batch.height());
      byHeight = byHeight.plus(batch.height(), batch);
      countChange(batch, null, batch);
    }

    public void replaceBatch(BatchSummary previous, BatchSummary batch) {
      byHeight = byHeight.plus(batch.height(), batch);
      if (previous.open().count() != batch.open().count()) {
        countChange(batch, previous, batch);
      }
    }

    public void removeBatch(BatchSummary batch) {
      heightsByHash = heightsByHash.minus(batch.hash());
      byHeight = byHeight.minus(batch.height());
      countChange(batch, batch, null);
    }

    private void countChange(
        BatchSummary batch, @Nullable BatchSummary previous, @Nullable BatchSummary next) {
      OpenProposals previousOpen = previous == null ? OpenProposals.NONE : previous.open();
      OpenProposals nextOpen = next == null ? OpenProposals.NONE : next.open();
      if (previousOpen.count() != nextOpen.count()) {
        usage.updateBatch(
            batch.contents().getTerms(), previousOpen.positions(), nextOpen.positions());
      }
      if (batch.height() > indexedHeight) {
        unindexedPositionCount +=
            batch.header().batchSize()
                * (Integer.signum(nextOpen.count()) - Integer.signum(previousOpen.count()));
      }
      if (previousOpen.count() > 0
          && nextOpen.count() > 0
          && previousOpen.firstDeadlineMs() == nextOpen.firstDeadlineMs()) {
        return;
      }
      if (previous != null) {
        updateTimer(previous, false);
      }
      if (next != null) {
        updateTimer(next, true);
      }
    }

    private void updateTimer(BatchSummary batch, boolean isAdded) {
      if (batch.hasOpenProposals()) {
        // Only a batch that rules version 1 copied can be opened after its first deadline.
        long deadlineMs = Math.max(batch.open().firstDeadlineMs(), batch.header().timestampMs());
        Timer timer = new Timer(deadlineMs, batch.height());
        deadlines = isAdded ? deadlines.plus(timer) : deadlines.minus(timer);
      } else {
        Timer timer = new Timer(batch.decidedAtMs(), batch.height());
        decisionTimes = isAdded ? decisionTimes.plus(timer) : decisionTimes.minus(timer);
      }
    }

    /** Returns the oldest open batches that the block at {@code height} must give index rows. */
    public List<BatchSummary> spillBatches(long height, MemoryLimits limits) {
      List<BatchSummary> spilled = new ArrayList<>();
      for (Map.Entry<Long, BatchSummary> next = byHeight.higherEntry(indexedHeight);
          next != null && OpenIndex.isDue(height - next.getKey(), unindexedPositionCount, limits);
          next = byHeight.higherEntry(indexedHeight)) {
        indexedHeight = next.getKey();
        if (next.getValue().hasOpenProposals()) {
          spilled.add(next.getValue());
          unindexedPositionCount -= next.getValue().header().batchSize();
        }
      }
      return spilled;
    }

    public BatchIndex build() {
      return new BatchIndex(
          byHeight,
          heightsByHash,
          deadlines,
          decisionTimes,
          usage.build(),
          indexedHeight,
          unindexedPositionCount);
    }
  }
}

package coop.cirrane.ledger.state;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.codec.Digest;
import java.util.Map;
import java.util.Optional;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSortedMap;
import org.pcollections.PSortedSet;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The batches of one state, in persistent maps that share structure with the parent state.
 *
 * @param deadlines the first deadline of each batch of this epoch that has open proposals
 * @param decisionTimes the time of the last outcome of each fully decided batch
 */
public record BatchIndex(
    PSortedMap<Long, BatchSummary> byHeight,
    PMap<Digest, Long> heightsByHash,
    PSortedSet<Timer> deadlines,
    PSortedSet<Timer> decisionTimes,
    PMap<String, Usage> usageByMember,
    int openProposalCount) {
  public static final BatchIndex EMPTY =
      new BatchIndex(
          TreePMap.empty(),
          HashTreePMap.empty(),
          TreePSet.empty(),
          TreePSet.empty(),
          HashTreePMap.empty(),
          0);

  /** A time that belongs to the batch at {@code height}. */
  public record Timer(long timeMs, long height) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      return timeMs != other.timeMs
          ? Long.compare(timeMs, other.timeMs)
          : Long.compare(height, other.height);
    }
  }

  /** One member's open proposals, and the number of batches that hold them. */
  record Usage(int proposalCount, int batchCount) {
    public static final Usage NONE = new Usage(0, 0);
  }

  public Optional<BatchSummary> findBatch(Digest openingHash) {
    return Optional.ofNullable(heightsByHash.get(openingHash)).map(this::getBatch);
  }

  public BatchSummary getBatch(long height) {
    return requireNonNull(byHeight.get(height));
  }

  Usage getUsage(String memberId) {
    Usage usage = usageByMember.get(memberId);
    return usage == null ? Usage.NONE : usage;
  }

  /** Returns whether some batch has its first deadline in [{@code fromMs}, {@code toMs}). */
  boolean hasDeadlineBetween(long fromMs, long toMs) {
    Timer first = deadlines.ceiling(new Timer(fromMs, 0));
    return first != null && first.timeMs < toMs;
  }

  /** Inserts or replaces a batch. */
  public BatchIndex putBatch(BatchSummary batch) {
    BatchSummary previous = byHeight.get(batch.height());
    BatchIndex index = this;
    @SuppressWarnings("ReferenceEquality") // An unchanged batch shares the instance.
    boolean hasSameProposals = previous != null && previous.open() == batch.open();
    if (!hasSameProposals) {
      index = (previous == null ? this : countBatch(previous, -1)).countBatch(batch, 1);
    }
    return index.withBatches(
        byHeight.plus(batch.height(), batch),
        previous == null ? heightsByHash.plus(batch.hash(), batch.height()) : heightsByHash);
  }

  public BatchIndex removeBatch(BatchSummary batch) {
    return countBatch(batch, -1)
        .withBatches(byHeight.minus(batch.height()), heightsByHash.minus(batch.hash()));
  }

  /** Stops the expiry of all batches, which a boundary has voided. */
  public BatchIndex clearDeadlines() {
    return new BatchIndex(
        byHeight, heightsByHash, TreePSet.empty(), decisionTimes, usageByMember, openProposalCount);
  }

  private BatchIndex withBatches(
      PSortedMap<Long, BatchSummary> batches, PMap<Digest, Long> heights) {
    return new BatchIndex(
        batches, heights, deadlines, decisionTimes, usageByMember, openProposalCount);
  }

  /** Adds the batch to the timers and counts if {@code sign} is 1, and subtracts it if -1. */
  private BatchIndex countBatch(BatchSummary batch, int sign) {
    PMap<String, Usage> usages = usageByMember;
    for (Map.Entry<String, Integer> member : batch.open().countsByMember().entrySet()) {
      Usage usage = getUsage(member.getKey());
      usages =
          usages.plus(
              member.getKey(),
              new Usage(usage.proposalCount + sign * member.getValue(), usage.batchCount + sign));
    }
    boolean isOpen = batch.hasOpenProposals();
    Timer timer =
        new Timer(isOpen ? batch.open().firstDeadlineMs() : batch.decidedAtMs(), batch.height());
    PSortedSet<Timer> timers = isOpen ? deadlines : decisionTimes;
    timers = sign > 0 ? timers.plus(timer) : timers.minus(timer);
    return new BatchIndex(
        byHeight,
        heightsByHash,
        isOpen ? timers : deadlines,
        isOpen ? decisionTimes : timers,
        usages,
        openProposalCount + sign * batch.open().count());
  }
}

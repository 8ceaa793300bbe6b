package coop.cirrane.consensus.records;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.RecordRefusal;
import coop.cirrane.ledger.engine.TokenBucket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Moves a pool's records into one block, within limits that keep the block quick to spread. It also
 * measures its own time, which followers spend again, so a backlog takes several blocks and steps.
 */
public final class RecordPacker {
  private static final int MAX_AGGREGATE_COUNT = 16;

  /** So many aggregates of small records need only a few signers, since they save disk space. */
  private static final int MAX_SMALL_AGGREGATE_COUNT = 6;

  private static final int MIN_SMALL_GROUP_SIZE = 3;

  /**
   * A signer's records can all add the same ballot, and each would cost a verification. Those that
   * the block takes do not count, since a heavy node signs more than this while blocks are rare.
   */
  private static final int MAX_SINGLES_PER_SIGNER = 8;

  /** Between steps of this length, the leader sends its heartbeats and reads its messages. */
  private static final long MAX_MS_PER_STEP = 20;

  /**
   * A follower at half the speed takes less than a third of the least timeout for these records.
   */
  private static final long MAX_MS_PER_BLOCK = 60;

  /**
   * Applies once prompt records are overdue. They complete decisions, so blocks then become longer,
   * and the opening window leaves less of the leader's time to new proposals.
   */
  private static final long MAX_OVERDUE_MS_PER_BLOCK = 2 * MAX_MS_PER_BLOCK;

  /** A record that has waited this long has missed a block. */
  private static final long OVERDUE_WAIT_MS = 200;

  /** What each bucket gets of a block whatever the time, so that none starves. */
  private static final int RESERVED_RECORD_COUNT = 16;

  /** The share of an anchor, and an Ed25519 attestation. */
  private static final int FIXED_RECORD_BYTES = 112;

  /** What the records of one bucket may still use. */
  private static final class Capacity {
    int recordCount;
    int byteCount;
    int selectedCount;

    /** The ranges of the taken records on cold pages, which a block pays for once. */
    final RangeSet<Long> coldNumbers = TreeRangeSet.create();

    boolean isColdLoadExhausted;

    Capacity(int recordCount, int byteCount) {
      this.recordCount = recordCount;
      this.byteCount = byteCount;
    }

    boolean isExhausted() {
      return recordCount <= 0 || byteCount <= 0;
    }
  }

  private final EpochContext context;
  private final RecordPool pool;
  private final EngineState parent;
  private final Function<RangeRecord, Optional<RecordRefusal>> addRecord;
  private final Capacity promptCapacity = new Capacity(1_024, 640 << 10);
  private final Capacity backlogCapacity = new Capacity(256, 192 << 10);
  private final Capacity lateCapacity = new Capacity(768, 192 << 10);
  private final Multiset<List<?>> offeredSigners = HashMultiset.create();

  /** The signers with a record that the chain has made redundant since its assessment. */
  private final BitSet redundantSigners = new BitSet();

  private final List<PooledRecord> takenRecords = new ArrayList<>();

  private int deduplicatedCount;
  private long spentMs;
  private long budgetMs = MAX_MS_PER_BLOCK;
  private boolean hasOverdueRecords;

  RecordPacker(
      EpochContext context,
      RecordPool pool,
      EngineState parent,
      Function<RangeRecord, Optional<RecordRefusal>> addRecord) {
    this.context = context;
    this.pool = pool;
    this.parent = parent;
    this.addRecord = addRecord;
  }

  /** Returns at least the bytes that a record with one signer takes in a part. */
  public static int estimateByteCount(RangeRecord record) {
    return FIXED_RECORD_BYTES + record.choices().byteCount();
  }

  public boolean isEmpty() {
    return takenRecords.isEmpty();
  }

  /** Returns whether the last step left overdue records for which the block still has time. */
  public boolean hasOverdueRecords() {
    return hasOverdueRecords;
  }

  /** Takes the records that gain nothing from waiting, because they can join no aggregate. */
  public void takeSingles() {
    takeSingles(pool.listEarlySingles(parent));
  }

  /** Takes all records but those that wait for equal ones. With {@code endsHolds}, none waits. */
  public void takeRecords(boolean endsHolds) {
    long nowMs = context.getNowMs();
    // One signer that has restarted since its record was assessed would void an aggregate.
    pool.table.removeRecords(pooled -> pooled.isAssessed && isFenced(pooled));
    List<PooledRecord> singles = new ArrayList<>();
    List<List<PooledRecord>> summedGroups = new ArrayList<>();
    for (RecordGroup group : sortByPriority(pool.listGroups(parent), nowMs)) {
      List<PooledRecord> members = new ArrayList<>();
      group.getRecords().forEach(each -> (pool.canAggregate(each) ? members : singles).add(each));
      if (!endsHolds && group.isHeld(nowMs)) {
        continue;
      }
      int minSize = context.replica.config().minBallotGroupSize();
      if (group.isSmall() && summedGroups.size() < MAX_SMALL_AGGREGATE_COUNT) {
        minSize = Math.min(minSize, MIN_SMALL_GROUP_SIZE);
      }
      if (members.size() < minSize) {
        singles.addAll(members);
      } else if (summedGroups.size() < MAX_AGGREGATE_COUNT) {
        summedGroups.add(members);
      } else {
        // A further group waits, since its singles would cost more.
        members.stream().filter(pool::isMarked).forEach(singles::add);
      }
    }
    singles.addAll(takeAggregates(summedGroups));
    takeSingles(singles);
  }

  private boolean isFenced(PooledRecord pooled) {
    return parent.voters().getVoter(pooled.signerIndex).fenceHeight()
        > pooled.getRecord().anchor().height();
  }

  private List<RecordGroup> sortByPriority(Collection<RecordGroup> groups, long nowMs) {
    record Ranked(RecordGroup group, TokenBucket bucket, long priority) {}
    return groups.stream()
        .map(
            group ->
                new Ranked(
                    group,
                    group.getBucket(),
                    group.getRecords().stream()
                        .mapToLong(pooled -> pooled.computePriority(context, nowMs))
                        .sum()))
        .sorted(Comparator.comparing(Ranked::bucket).thenComparingLong(each -> -each.priority()))
        .map(Ranked::group)
        .toList();
  }

  /** Returns the records that no valid aggregate holds. */
  private Set<PooledRecord> takeAggregates(List<List<PooledRecord>> groups) {
    Set<PooledRecord> remainder = new LinkedHashSet<>();
    groups.forEach(remainder::addAll);
    for (Aggregator.Aggregate aggregate :
        new Aggregator(context, pool::onInvalidBlsSignature).createAggregates(groups)) {
      aggregate.members().forEach(remainder::remove);
      offerRecord(aggregate.record(), aggregate.members());
    }
    return remainder;
  }

  private void takeSingles(List<PooledRecord> records) {
    long selectionMs = context.getNowMs();
    List<PooledRecord> sorted = pool.sortByPriority(records);
    long startMs = context.getNowMs();
    boolean isOverdue =
        sorted.stream()
            .anyMatch(
                pooled ->
                    pool.isMarked(pooled)
                        || (pooled.bucket == TokenBucket.PROMPT
                            && startMs - pooled.receivedMs >= OVERDUE_WAIT_MS));
    budgetMs = isOverdue ? MAX_OVERDUE_MS_PER_BLOCK : budgetMs;
    long endMs = pool.computeStepEndMs(selectionMs, Math.min(MAX_MS_PER_STEP, budgetMs - spentMs));
    boolean hasTime = spentMs < budgetMs;
    List<PooledRecord> chunk = new ArrayList<>();
    for (PooledRecord pooled : sorted) {
      List<?> signerBucket = createSignerKey(pooled);
      if ((hasTime || getCapacity(pooled).selectedCount < RESERVED_RECORD_COUNT)
          && isOfferable(pooled)
          && offeredSigners.count(signerBucket) < MAX_SINGLES_PER_SIGNER) {
        offeredSigners.add(signerBucket);
        getCapacity(pooled).selectedCount++;
        chunk.add(pooled);
      }
      if (chunk.size() == ReceivedRecord.VERIFICATION_CHUNK_SIZE) {
        offerSingles(chunk);
        hasTime &= context.getNowMs() < endMs;
      }
    }
    offerSingles(chunk);
    spentMs += context.getNowMs() - startMs;
    hasOverdueRecords = isOverdue && !hasTime && spentMs < budgetMs;
    removeCopies();
    if (!redundantSigners.isEmpty()) {
      // Their other records may be redundant too, and an assessment costs less than a verification.
      pool.listRecords(pooled -> redundantSigners.get(pooled.signerIndex))
          .forEach(pooled -> pooled.isAssessed = false);
      redundantSigners.clear();
    }
  }

  private static List<?> createSignerKey(PooledRecord pooled) {
    return List.of(pooled.signerIndex, pooled.bucket.ordinal());
  }

  private void offerSingles(List<PooledRecord> chunk) {
    for (PooledRecord pooled : ReceivedRecord.selectValid(context, chunk)) {
      if (isOfferable(pooled)) {
        int takenCount = takenRecords.size();
        offerRecord(pooled.getRecord(), List.of(pooled));
        offeredSigners.remove(createSignerKey(pooled), takenRecords.size() - takenCount);
      }
    }
    chunk.clear();
  }

  private boolean isOfferable(PooledRecord pooled) {
    Capacity capacity = getCapacity(pooled);
    return !capacity.isExhausted()
        && pool.isReady(pooled, parent)
        && !(capacity.isColdLoadExhausted && addsColdLoad(capacity, pooled.getRecord()));
  }

  private boolean addsColdLoad(Capacity capacity, RangeRecord record) {
    return !pool.quota.isHot(record, parent) && !capacity.coldNumbers.encloses(getNumbers(record));
  }

  private static Range<Long> getNumbers(RangeRecord record) {
    return Range.closedOpen(record.choices().firstNumber(), record.choices().lastNumber() + 1);
  }

  private Capacity getCapacity(PooledRecord pooled) {
    return switch (pooled.bucket) {
      case PROMPT -> promptCapacity;
      case BACKLOG -> backlogCapacity;
      case LATE -> lateCapacity;
    };
  }

  private void offerRecord(RangeRecord record, List<PooledRecord> members) {
    PooledRecord first = members.getFirst();
    Capacity capacity = getCapacity(first);
    RecordRefusal refusal = addRecord.apply(record).orElse(null);
    switch (refusal) {
      case null -> {
        capacity.recordCount--;
        capacity.byteCount -= estimateByteCount(record);
        if (addsColdLoad(capacity, record)) {
          capacity.coldNumbers.add(getNumbers(record));
        }
        takenRecords.addAll(members);
        members.forEach(pool.table::removeRecord);
      }
      case BLOCK_FULL -> {
        if (addsColdLoad(capacity, record)) {
          capacity.isColdLoadExhausted = true;
        } else {
          capacity.recordCount = 0;
        }
      }
      case NO_TOKEN -> members.forEach(pooled -> pool.onTokenMissing(pooled, parent));
      case FUTURE_ANCHOR -> members.forEach(pooled -> pooled.isAssessed = false);
      case UNKNOWN_SIGNER, FENCED, UNUSABLE_ANCHOR, NOTHING_NEW, TOO_LARGE -> {
        redundantSigners.set(first.signerIndex);
        pool.dropUselessRecord(first);
        members.forEach(pool.table::removeRecord);
      }
    }
  }

  /** Drops the copies that other senders have sent of the records taken since the last call. */
  private void removeCopies() {
    Map<Digest, BitSet> signersByMessage = new HashMap<>();
    for (PooledRecord taken : takenRecords.subList(deduplicatedCount, takenRecords.size())) {
      signersByMessage
          .computeIfAbsent(taken.key.messageHash(), _ -> new BitSet())
          .set(taken.signerIndex);
    }
    deduplicatedCount = takenRecords.size();
    if (!signersByMessage.isEmpty()) {
      BitSet none = new BitSet();
      pool.table.removeRecords(
          pooled ->
              signersByMessage
                  .getOrDefault(pooled.key.messageHash(), none)
                  .get(pooled.signerIndex));
    }
  }

  /** Returns the taken records to the pool, because their block will not be built. */
  public void restoreRecords() {
    for (PooledRecord pooled : takenRecords) {
      pooled.isAssessed = false;
      var _ = pool.table.addRecord(pooled);
    }
    takenRecords.clear();
    deduplicatedCount = 0;
  }
}

package coop.cirrane.consensus.records;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.RecordAssessment;
import coop.cirrane.ledger.engine.RecordRefusal;
import coop.cirrane.ledger.engine.TokenBucket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records that wait for this node's blocks. An arrival reads no ledger state, so the next
 * leader can hold records whose anchor it has yet to see. An honest node's record is then assessed,
 * verified and executed once, however long it has waited. See journal/record-pool.md.
 */
public final class RecordPool {
  private static final long RETENTION_MS = 5_000;

  /** The estimated time in which the assessments of one step read cold pages. */
  private static final long MAX_READ_US_PER_STEP = 10_000;

  /** The measured time after which a step assesses no further record. */
  private static final long MAX_ASSESSMENT_MS_PER_STEP = 10;

  /** What a step assesses whatever the time, so that a node that loses its core still advances. */
  private static final int MIN_ASSESSED_COUNT_PER_STEP = 512;

  private final EpochContext context;
  final RecordTable table;
  final ColdReadQuota quota;

  /** The {@link RecordTable#getRoute routes} that have carried an invalid BLS signature. */
  private final Set<Integer> invalidBlsRoutes = new HashSet<>();

  /** By bucket and signer, when the signer may have a token again. */
  private final long[][] retryTimesMs;

  /** By sender, the record that it has escalated last, which is its marked one. */
  private final @Nullable PooledRecord[] markedRecords;

  /** The next record usually has its message, and so its hash. */
  private @Nullable PooledRecord lastAdded;

  public RecordPool(EpochContext context) {
    this.context = context;
    table = new RecordTable(context.getNodeCount());
    quota = new ColdReadQuota(context);
    markedRecords = new PooledRecord[context.getNodeCount()];
    retryTimesMs = new long[TokenBucket.values().length][context.getNodeCount()];
    Stream.of(retryTimesMs).forEach(times -> Arrays.fill(times, ReplicaContext.NEVER_MS));
  }

  public void addRecords(int senderIndex, List<SubmittedRecord> records) {
    for (SubmittedRecord submitted : records) {
      var _ = addRecord(senderIndex, submitted);
    }
  }

  /** The sender ends the term unless a block holds the record, so it waits for nothing. */
  public void addEscalatedRecord(int senderIndex, SubmittedRecord submitted) {
    PooledRecord pooled = addRecord(senderIndex, submitted);
    if (pooled != null) {
      markedRecords[senderIndex] = pooled;
      pooled.isEscalated = true;
      pooled.endHoldAt(ReplicaContext.NEVER_MS);
    }
  }

  private @Nullable PooledRecord addRecord(int senderIndex, SubmittedRecord submitted) {
    int signerIndex = context.epoch.snapshot().indexOfVoter(submitted.getVoterNumber());
    if (signerIndex < 0) {
      return null;
    }
    RangeRecord record = submitted.record();
    Digest messageHash =
        lastAdded != null && lastAdded.getRecord().hasMessageOf(record)
            ? lastAdded.key.messageHash()
            : record.hashMessage(context.epoch.genesis().ledgerId());
    lastAdded =
        new PooledRecord(
            submitted,
            new PooledRecord.Key(messageHash, signerIndex, senderIndex),
            context.getNowMs());
    return table.addRecord(lastAdded);
  }

  /** Returns the longest time for which a leader leaves a late record without a block. */
  public long getMaxLateWaitMs() {
    return PooledRecord.getMaxLateWaitMs(context.getNodeCount());
  }

  /** Assesses another node's escalated record within its sender's quota, and charges that. */
  public Optional<RecordAssessment> assessEscalatedRecord(
      int senderIndex, RangeRecord record, EngineState tip, long timestampMs) {
    if (!quota.allowsRecord(senderIndex, record, tip)) {
      return Optional.empty();
    }
    long initialLoad = tip.getReadLoad();
    RecordAssessment assessment = tip.assessRecord(record, timestampMs);
    if (assessment.refusal().isPresent()) {
      quota.chargeSender(
          senderIndex,
          quota.estimateReadUs(record, tip, assessment, tip.getReadLoad() - initialLoad));
    }
    return Optional.of(assessment);
  }

  /** Compares the new records with the tallies of {@code parent}, and drops the useless ones. */
  public void assessRecords(EngineState parent) {
    long timestampMs = context.replica.getBlockTimeMs(parent);
    long readUs = 0;
    long startMs = context.getNowMs();
    List<PooledRecord> due = sortByPriority(listRecords(each -> isAssessable(each, parent)));
    long endMs = computeStepEndMs(startMs, MAX_ASSESSMENT_MS_PER_STEP);
    int assessedCount = 0;
    for (PooledRecord pooled : due) {
      RangeRecord record = pooled.getRecord();
      if (isWithinQuota(pooled, parent)
          && (readUs < MAX_READ_US_PER_STEP || quota.isHot(record, parent))) {
        long initialLoad = parent.getReadLoad();
        RecordAssessment assessment = parent.assessRecord(record, timestampMs);
        pooled.readUs =
            quota.estimateReadUs(record, parent, assessment, parent.getReadLoad() - initialLoad);
        // The decisions that follow from ballots on open proposals read their pages too.
        boolean mayDecide =
            assessment.refusal().isEmpty() && assessment.bucket() != TokenBucket.LATE;
        readUs +=
            mayDecide
                ? quota.estimateReadUs(record, parent, assessment, assessment.coldLoad())
                : pooled.readUs;
        if (assessment.refusal().isEmpty()) {
          pooled.setUseful(context, assessment, timestampMs);
        } else {
          dropUselessRecord(pooled);
        }
        if (++assessedCount >= MIN_ASSESSED_COUNT_PER_STEP && context.getNowMs() >= endMs) {
          return;
        }
      }
    }
  }

  /**
   * Returns when the work of a step ends, if it starts now. The selection of its records began at
   * {@code startMs}, and the work gets at least as long, so no pool is too large to drain.
   */
  long computeStepEndMs(long startMs, long budgetMs) {
    long nowMs = context.getNowMs();
    return nowMs + Math.max(budgetMs, nowMs - startMs);
  }

  void dropUselessRecord(PooledRecord pooled) {
    quota.chargeSender(pooled.senderIndex, pooled.readUs);
    table.removeRecord(pooled);
  }

  private static boolean isAssessable(PooledRecord pooled, EngineState parent) {
    return !pooled.isAssessed && pooled.getRecord().anchor().height() <= parent.height();
  }

  private boolean isWithinQuota(PooledRecord pooled, EngineState parent) {
    return quota.allowsRecord(pooled.senderIndex, pooled.getRecord(), parent);
  }

  /**
   * Returns when a child of {@code parent} should hold records, or when {@link #assessRecords}
   * should run again; {@link Long#MAX_VALUE} if never.
   */
  public long getDueMs(EngineState parent) {
    long nowMs = context.getNowMs();
    long dueMs = Long.MAX_VALUE;
    for (PooledRecord pooled : table.getRecords()) {
      if (context.isIgnored(pooled.senderIndex)
          || !(pooled.isAssessed || isAssessable(pooled, parent))) {
        continue;
      }
      dueMs =
          Math.min(
              dueMs,
              isWithinQuota(pooled, parent)
                  ? Math.max(pooled.isAssessed ? pooled.dueMs : nowMs, getRetryMs(pooled))
                  : nowMs + Tuning.TICK_INTERVAL_MS);
      if (dueMs <= nowMs) {
        return dueMs;
      }
    }
    return listGroups(parent).stream().anyMatch(group -> group.isDeciding) ? nowMs : dueMs;
  }

  /** Returns about the bytes of {@link #listEarlySingles}. */
  public int countSingleBytes(EngineState parent) {
    return listEarlySingles(parent).stream()
        .mapToInt(pooled -> RecordPacker.estimateByteCount(pooled.getRecord()))
        .sum();
  }

  /**
   * Returns the records that gain nothing from waiting, because they can join no aggregate. It
   * leaves out a backlog, which shares the ledger's budget with prompt records that are yet to
   * come.
   */
  List<PooledRecord> listEarlySingles(EngineState parent) {
    return listRecords(
        pooled ->
            (pooled.bucket != TokenBucket.BACKLOG || isMarked(pooled))
                && !canAggregate(pooled)
                && isReady(pooled, parent));
  }

  Collection<RecordGroup> listGroups(EngineState parent) {
    return RecordGroup.createGroups(listRecords(pooled -> isReady(pooled, parent)), parent);
  }

  List<PooledRecord> listRecords(Predicate<PooledRecord> isSelected) {
    return table.getRecords().stream()
        .filter(pooled -> isSelected.test(pooled) && !context.isIgnored(pooled.senderIndex))
        .toList();
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isMarked(PooledRecord pooled) {
    return markedRecords[pooled.senderIndex] == pooled;
  }

  /**
   * Puts prompt records first, so that no backlog delays them, and late records last. Every second
   * turn goes to the oldest marked record, whatever its class and weight.
   */
  List<PooledRecord> sortByPriority(List<PooledRecord> records) {
    record Ranked(PooledRecord pooled, long priority) {}
    long nowMs = context.getNowMs();
    Iterator<PooledRecord> marked =
        records.stream()
            .filter(this::isMarked)
            .sorted(Comparator.comparingLong(pooled -> pooled.receivedMs))
            .iterator();
    List<PooledRecord> sorted = new ArrayList<>(records.size());
    records.stream()
        .filter(pooled -> !isMarked(pooled))
        .map(pooled -> new Ranked(pooled, pooled.computePriority(context, nowMs)))
        .sorted(
            (first, second) ->
                first.pooled.bucket == second.pooled.bucket
                    ? Long.compare(second.priority, first.priority)
                    : first.pooled.bucket.compareTo(second.pooled.bucket))
        .forEachOrdered(
            ranked -> {
              if (marked.hasNext()) {
                sorted.add(marked.next());
              }
              sorted.add(ranked.pooled);
            });
    marked.forEachRemaining(sorted::add);
    return sorted;
  }

  boolean isReady(PooledRecord pooled, EngineState parent) {
    return pooled.isAssessed
        && (getRetryMs(pooled) == ReplicaContext.NEVER_MS
            || getRetryMs(pooled) <= context.getNowMs())
        && isWithinQuota(pooled, parent);
  }

  private long getRetryMs(PooledRecord pooled) {
    return retryTimesMs[pooled.bucket.ordinal()][pooled.signerIndex];
  }

  /** Each further offer could read cold pages again, so it waits for the token. */
  void onTokenMissing(PooledRecord pooled, EngineState parent) {
    long waitMs =
        parent.getTokenWaitMs(
            pooled.bucket, pooled.signerIndex, context.replica.getBlockTimeMs(parent));
    retryTimesMs[pooled.bucket.ordinal()][pooled.signerIndex] =
        context.getNowMs() + Math.max(waitMs, Tuning.TICK_INTERVAL_MS);
  }

  boolean canAggregate(PooledRecord pooled) {
    return pooled.submitted.blsSignature().isPresent()
        && (invalidBlsRoutes.isEmpty() || !invalidBlsRoutes.contains(table.getRoute(pooled)));
  }

  void onInvalidBlsSignature(PooledRecord pooled) {
    invalidBlsRoutes.add(table.getRoute(pooled));
  }

  /** Starts to fill a block. {@code addRecord} offers it a record with a valid signature. */
  public RecordPacker createPacker(
      EngineState parent, Function<RangeRecord, Optional<RecordRefusal>> addRecord) {
    return new RecordPacker(context, this, parent, addRecord);
  }

  /** Drops what no block has taken in time. A signer resends what is still unrecorded. */
  public void removeOldRecords() {
    long cutoffMs = context.getNowMs() - RETENTION_MS;
    table.removeRecords(
        pooled -> pooled.receivedMs < cutoffMs || context.isIgnored(pooled.senderIndex));
  }
}

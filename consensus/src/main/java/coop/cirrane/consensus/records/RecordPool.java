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
import coop.cirrane.ledger.page.PageView;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The records that wait for this node's blocks. An arrival reads no ledger state, so the next
 * leader can hold records whose anchor it has yet to see. An honest node's record is then assessed,
 * verified and executed once, however long it has waited. See journal/record-pool.md.
 */
public final class RecordPool {
  private static final long RETENTION_MS = 5_000;

  /** The estimated time of the assessments in one step. */
  private static final long MAX_ASSESSMENT_US = 20_000;

  private final EpochContext context;
  final RecordTable table;
  final WasteQuota quota;

  /** The {@link RecordTable#getRoute routes} that have carried an invalid BLS signature. */
  private final Set<Integer> invalidBlsRoutes = new HashSet<>();

  /** By twice the signer's index, plus 1 for late records, when it may have a token again. */
  private final long[] retryTimesMs;

  private Digest hotFloorBlockHash = Digest.ZERO;
  private long hotFloorNumber;

  public RecordPool(EpochContext context) {
    this.context = context;
    table = new RecordTable(context.getNodeCount());
    quota = new WasteQuota(context);
    retryTimesMs = new long[2 * context.getNodeCount()];
    Arrays.fill(retryTimesMs, ReplicaContext.NEVER_MS);
  }

  public void addRecords(int senderIndex, List<SubmittedRecord> records) {
    for (SubmittedRecord submitted : records) {
      var _ = addRecord(senderIndex, submitted);
    }
  }

  /** The sender's window clock runs until a block holds the record, so it waits for nothing. */
  public void addEscalatedRecord(int senderIndex, SubmittedRecord submitted) {
    PooledRecord pooled = addRecord(senderIndex, submitted);
    if (pooled != null) {
      pooled.endHoldAt(ReplicaContext.NEVER_MS);
    }
  }

  private @Nullable PooledRecord addRecord(int senderIndex, SubmittedRecord submitted) {
    int signerIndex = context.epoch.snapshot().indexOfVoter(submitted.getVoterNumber());
    return signerIndex < 0
        ? null
        : table.addRecord(new PooledRecord(context, submitted, signerIndex, senderIndex));
  }

  /** Returns the longest time for which a leader leaves a late record without a block. */
  public long getMaxLateWaitMs() {
    return PooledRecord.getMaxLateWaitMs(context.getNodeCount());
  }

  /** Assesses another node's escalated record within its sender's quota, and charges that. */
  public Optional<RecordAssessment> assessEscalatedRecord(
      int senderIndex, RangeRecord record, EngineState tip, long timestampMs) {
    if (!isWithinQuota(senderIndex, record, tip)) {
      return Optional.empty();
    }
    RecordAssessment assessment = tip.assessRecord(record, timestampMs);
    if (assessment.refusal().isPresent()) {
      quota.chargeSender(senderIndex, WasteQuota.estimateCostUs(record, assessment));
    }
    return Optional.of(assessment);
  }

  /** Compares the new records with the tallies of {@code parent}, and drops the useless ones. */
  public void assessRecords(EngineState parent) {
    long timestampMs = context.replica.getBlockTimeMs(parent);
    long spentUs = 0;
    for (PooledRecord pooled : sortByPriority(listRecords(each -> isAssessable(each, parent)))) {
      if (spentUs >= MAX_ASSESSMENT_US) {
        return;
      }
      if (isWithinQuota(pooled.senderIndex, pooled.getRecord(), parent)) {
        RecordAssessment assessment = parent.assessRecord(pooled.getRecord(), timestampMs);
        pooled.costUs = WasteQuota.estimateCostUs(pooled.getRecord(), assessment);
        spentUs += pooled.costUs;
        if (assessment.refusal().isEmpty()) {
          pooled.setUseful(context, assessment, timestampMs);
        } else {
          quota.chargeSender(pooled.senderIndex, pooled.costUs);
          table.removeRecord(pooled);
        }
      }
    }
  }

  private static boolean isAssessable(PooledRecord pooled, EngineState parent) {
    return !pooled.isAssessed && pooled.getRecord().anchor().height() <= parent.height();
  }

  boolean isWithinQuota(int senderIndex, RangeRecord record, EngineState parent) {
    return quota.allowsRecord(
        senderIndex, () -> record.choices().firstNumber() >= getHotFloorNumber(parent));
  }

  /** Returns the lowest number from which on all pages are hot. */
  private long getHotFloorNumber(EngineState state) {
    if (!hotFloorBlockHash.equals(state.blockHash())) {
      hotFloorBlockHash = state.blockHash();
      hotFloorNumber = state.nextNumber();
      while (hotFloorNumber > 0) {
        PageView page = state.findPage(hotFloorNumber - 1).orElse(null);
        if (page == null || !page.isHot() || page.layout().firstNumber() >= hotFloorNumber) {
          break;
        }
        hotFloorNumber = page.layout().firstNumber();
      }
    }
    return hotFloorNumber;
  }

  /**
   * Returns when a child of {@code parent} should hold records, or when {@link #assessRecords}
   * should run again; {@link Long#MAX_VALUE} if never.
   */
  public long getDueMs(EngineState parent) {
    long nowMs = context.getNowMs();
    long dueMs = Long.MAX_VALUE;
    for (PooledRecord pooled : listRecords(each -> each.isAssessed || isAssessable(each, parent))) {
      dueMs =
          Math.min(
              dueMs,
              isWithinQuota(pooled.senderIndex, pooled.getRecord(), parent)
                  ? Math.max(pooled.isAssessed ? pooled.dueMs : nowMs, getRetryMs(pooled))
                  : nowMs + Tuning.TICK_INTERVAL_MS);
    }
    return dueMs > nowMs && listGroups(parent).stream().anyMatch(group -> group.isDeciding)
        ? nowMs
        : dueMs;
  }

  /** Returns about the bytes that a block could take now, without the possible aggregates. */
  public int countSingleBytes() {
    return listRecords(pooled -> isReady(pooled) && !canAggregate(pooled)).stream()
        .mapToInt(pooled -> RecordSelection.estimateByteCount(pooled.getRecord()))
        .sum();
  }

  Collection<RecordGroup> listGroups(EngineState parent) {
    return RecordGroup.createGroups(listRecords(this::isReady), parent);
  }

  List<PooledRecord> listRecords(Predicate<PooledRecord> isSelected) {
    return table.getRecords().stream()
        .filter(pooled -> isSelected.test(pooled) && !context.isIgnored(pooled.senderIndex))
        .toList();
  }

  /** Puts late records last, since they decide nothing. */
  List<PooledRecord> sortByPriority(List<PooledRecord> records) {
    long nowMs = context.getNowMs();
    return records.stream()
        .sorted(
            Comparator.<PooledRecord, Boolean>comparing(pooled -> pooled.isLate)
                .thenComparingLong(pooled -> -pooled.computePriority(context, nowMs)))
        .toList();
  }

  boolean isReady(PooledRecord pooled) {
    return pooled.isAssessed && getRetryMs(pooled) <= context.getNowMs();
  }

  private long getRetryMs(PooledRecord pooled) {
    return retryTimesMs[getRetryIndex(pooled)];
  }

  void onTokenMissing(PooledRecord pooled) {
    retryTimesMs[getRetryIndex(pooled)] = context.getNowMs() + Tuning.TICK_INTERVAL_MS;
  }

  private static int getRetryIndex(PooledRecord pooled) {
    return 2 * pooled.signerIndex + (pooled.isLate ? 1 : 0);
  }

  boolean canAggregate(PooledRecord pooled) {
    return pooled.submitted.blsSignature().isPresent()
        && !invalidBlsRoutes.contains(table.getRoute(pooled));
  }

  void onInvalidBlsSignature(PooledRecord pooled) {
    invalidBlsRoutes.add(table.getRoute(pooled));
  }

  /** Starts to fill a block. {@code addRecord} offers it a record with a valid signature. */
  public RecordSelection startSelection(
      EngineState parent, Function<RangeRecord, Optional<RecordRefusal>> addRecord) {
    return new RecordSelection(context, this, parent, addRecord);
  }

  /** Drops what no block has taken in time. A signer resends what is still unrecorded. */
  public void removeOldRecords() {
    long cutoffMs = context.getNowMs() - RETENTION_MS;
    table.removeRecords(
        pooled -> pooled.receivedMs < cutoffMs || context.isIgnored(pooled.senderIndex));
  }
}

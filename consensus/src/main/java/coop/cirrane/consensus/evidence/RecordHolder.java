package coop.cirrane.consensus.evidence;

import com.google.common.collect.Sets;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps each record that this node receives until a final block holds it. An honest record costs an
 * insertion and a removal here. {@link RecordChecker} gets those that remain. See
 * journal/held-records.md.
 */
final class RecordHolder {
  /** The expected number of nodes that check an abandoned block, or a block's removed pages. */
  private static final int DRAWN_NODE_COUNT = 16;

  private final ReplicaContext replica;
  private final RetentionClock clock;
  private final Supplier<CurrentEpoch> getCurrent;
  private final HeldRecords records;
  private final RecentAnchors anchors = new RecentAnchors();
  private final RecordChecker checker;

  /** The entries of earlier processes that no later one has cancelled, by sequence. */
  private final SortedMap<Long, LogEntry.StoredRecord> restoredEntries = new TreeMap<>();

  private long nextSequence;

  RecordHolder(
      ReplicaContext replica,
      RetentionClock clock,
      SignatureLog log,
      Outbox outbox,
      Supplier<CurrentEpoch> getCurrent) {
    this.replica = replica;
    this.clock = clock;
    this.getCurrent = getCurrent;
    records = new HeldRecords(log);
    checker = new RecordChecker(replica, clock, records, anchors, outbox, getCurrent);
  }

  /**
   * Requires a sender of the current snapshot. One that is ignored can still incriminate itself.
   */
  void addRecord(String senderId, long epochNumber, SubmittedRecord submitted) {
    if (!(replica.getFinalizedState() instanceof EngineState state)) {
      return;
    }
    HeldRecord added =
        createRecord(nextSequence++, senderId, new EpochRecord(epochNumber, submitted.record()));
    added.blsSignature = submitted.blsSignature().orElse(null);
    CurrentEpoch current = getCurrent.get();
    int selfIndex = current.context().selfIndex;
    if ((added.isOwn || !current.isIgnored(senderId))
        && (selfIndex < 0
            || state.epoch().snapshot().getVoterNumber(selfIndex) != added.voterNumber)
        && !records.tryAddRecord(added)
        // Honest signers fill the quotas in a backlog, to whose work the priorities would add.
        && !checker.isBacklogged()
        && records.isRouteFull(added)
        && !records.containsCopy(added)) {
      replaceRecords(added, state);
    }
  }

  private HeldRecord createRecord(long sequence, String senderId, EpochRecord signed) {
    HeldRecord held = new HeldRecord(sequence, senderId, signed);
    CurrentEpoch current = getCurrent.get();
    int senderIndex = current.getNodeIndex(senderId);
    held.isOwn =
        senderIndex >= 0
            && current.context().epoch.snapshot().getVoterNumber(senderIndex) == held.voterNumber;
    held.retentionStartMs = clock.getTimeMs();
    held.dueMs = replica.getNowMs() + RecordChecker.CHECK_DELAY_MS;
    return held;
  }

  /**
   * Frees space in a full quota. Among records of the lowest priority the newest go, so a flood
   * displaces nothing that it follows, and nothing of a higher priority.
   */
  private void replaceRecords(HeldRecord added, EngineState state) {
    records.listRoute(added).stream()
        .filter(
            held ->
                held.record.anchor().equals(added.record.anchor())
                    && held.conflictsWith(added.record))
        .findFirst()
        .ifPresent(held -> checker.reportPair(held, added));
    List<HeldRecord> route = new ArrayList<>(records.listRoute(added).reversed());
    route.sort(Comparator.comparingInt(held -> getPriority(held, state)));
    for (HeldRecord held : route) {
      if (added.isReleased || getPriority(held, state) > getPriority(added, state)) {
        return;
      }
      records.releaseRecord(held);
      if (records.tryAddRecord(added)) {
        return;
      }
    }
  }

  private int getPriority(HeldRecord held, EngineState state) {
    // A future anchor can become final.
    if (held.priority < 0
        || (held.priority == 0 && held.record.anchor().height() <= state.height())) {
      held.priority =
          switch (anchors.classifyAnchor(held.record, state)) {
            case VOID, FUTURE -> 0;
            case UNKNOWN -> 1;
            case FINAL -> state.checkRecord(held.record, 0).isEmpty() ? 3 : 2;
          };
    }
    return held.priority;
  }

  /** Releases the records of the block, and makes those due that one of them contradicts. */
  void onCommitted(BlockOutcome outcome) {
    anchors.addBlock(outcome.block());
    if (records.getByteCount() > 0) {
      compareWithBlock(outcome);
    }
    // Execution compares no ballot past its deadline.
    holdRecords(outcome.skippingRecords(), true);
  }

  /**
   * Takes verified records from blocks of the current epoch, which a faulty leader need not have
   * sent. The nodes that followed the chain have compared what a replay passes.
   */
  void holdRecords(List<RangeRecord> ofBlocks, boolean isFinal) {
    EpochContext context = getCurrent.get().context();
    if (ofBlocks.isEmpty()
        || context.isReplaying()
        || !(replica.getFinalizedState() instanceof EngineState state)) {
      return;
    }
    Snapshot snapshot = context.epoch.snapshot();
    int selfIndex = context.selfIndex;
    // A leader cannot predict this draw. It spares most nodes the work that an overload causes.
    long scaledWeight = selfIndex < 0 ? 0 : (long) DRAWN_NODE_COUNT * snapshot.getWeight(selfIndex);
    boolean isDrawn =
        scaledWeight >= snapshot.totalWeight()
            || replica.host().getRandom().nextLong(snapshot.totalWeight()) < scaledWeight;
    List<HeldRecord> added = new ArrayList<>();
    for (RangeRecord recorded : ofBlocks) {
      if (!isFinal
          && (!isDrawn || anchors.classifyAnchor(recorded, state) == RecentAnchors.Status.VOID)) {
        continue;
      }
      EpochRecord signed = new EpochRecord(snapshot.epoch(), recorded);
      for (int nodeIndex : recorded.attestation().listNodeIndexes(snapshot)) {
        int voterNumber = snapshot.getVoterNumber(nodeIndex);
        // No node has this ID, so each voter's recorded ballots have a quota of their own.
        HeldRecord held = new HeldRecord(nextSequence++, ":" + voterNumber, signed, voterNumber);
        held.isOwn = true;
        held.isLocal = true;
        held.isRecorded = isFinal;
        held.isVerified = true;
        held.retentionStartMs = isDrawn ? clock.getTimeMs() : ReplicaContext.NEVER_MS;
        held.dueMs = replica.getNowMs();
        added.add(held);
      }
    }
    checker.addBlockRecords(added, state);
  }

  private void compareWithBlock(BlockOutcome outcome) {
    Snapshot snapshot = outcome.epoch().snapshot();
    Set<RangeRecord> skippingRecords = Sets.newIdentityHashSet();
    skippingRecords.addAll(outcome.skippingRecords());
    for (RangeRecord recorded : outcome.block().listRecords()) {
      int messageHash = HeldRecords.hashMessage(recorded);
      for (int nodeIndex : recorded.attestation().listNodeIndexes(snapshot)) {
        int voterNumber = snapshot.getVoterNumber(nodeIndex);
        for (HeldRecord held : records.listCandidates(voterNumber, messageHash)) {
          if (held.record.hasMessageOf(recorded)) {
            held.isRecorded = true;
            // Execution compares no ballot past its deadline.
            if (!skippingRecords.contains(recorded)) {
              records.releaseRecord(held);
            }
          }
        }
        for (HeldRecord held : records.getComparedRecords(voterNumber)) {
          if (held.conflictsWith(recorded)) {
            held.nextNumber = held.record.choices().firstNumber();
            held.retentionStartMs = clock.getTimeMs();
            records.setDueMs(held, replica.getNowMs());
          }
        }
      }
    }
  }

  void runMaintenance() {
    checker.runMaintenance();
    records.removeEmptyRoutes();
  }

  /** Returns records that this node first forwarded before {@code sentBeforeMs}. */
  Stream<RangeRecord> streamOverdueRecords(long sentBeforeMs) {
    return records.forwardedRecords.stream()
        .filter(held -> held.firstForwardedMs < sentBeforeMs)
        .map(held -> held.record)
        .limit(RecordChecker.MAX_FORWARDED_COUNT)
        .toList()
        .stream();
  }

  void restoreEntry(LogEntry.StoredRecord entry) {
    nextSequence = Math.max(nextSequence, entry.sequence() + 1);
    restoredEntries.put(entry.sequence(), entry);
  }

  void restoreEntry(LogEntry.ReleasedRecord entry) {
    nextSequence = Math.max(nextSequence, entry.sequence() + 1);
    restoredEntries.remove(entry.sequence());
  }

  /** Compares the restored records with the tallies at once, since a catch-up removes those. */
  void finishRestoring() {
    for (LogEntry.StoredRecord entry : restoredEntries.values()) {
      HeldRecord held = createRecord(entry.sequence(), entry.senderId(), entry.signed());
      held.isLogged = true;
      if (!records.tryAddRecord(held)) {
        continue;
      }
      if (entry.isFinished()) {
        held.nextNumber = -1;
        held.hasUncountedBallot = true;
        records.setDueMs(held, Long.MAX_VALUE);
        records.markFinished(held);
      } else {
        checker.releaseIfCounted(held);
      }
    }
    restoredEntries.clear();
  }

  long getByteCount() {
    return records.getByteCount();
  }

  Stream<LogEntry> streamCarriedEntries() {
    return records.streamRecords().filter(held -> !held.isLocal).map(HeldRecord::toLogEntry);
  }
}

package coop.cirrane.consensus.evidence;

import com.google.common.primitives.Ints;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.RecordAssessment;
import coop.cirrane.ledger.offense.RecordComparator;
import coop.cirrane.ledger.page.PageView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Works through the held records that no block has taken, at a fixed rate whatever their number.
 * One that can count goes to the leaders. Any other is compared with the tallies, and with stored
 * blocks only where a tally differs or has left the state.
 */
final class RecordChecker {
  /** The age at the first check, and the interval of the forwards to the leaders. */
  static final long CHECK_DELAY_MS = 2_000;

  /** These are per maintenance run. The work is counted in hot pages, and takes about 5 ms. */
  static final int MAX_FORWARDED_COUNT = 16;

  private static final int MAX_SHARED_COUNT = 2;
  private static final int MAX_PAIRING_COUNT = 2;
  private static final int MAX_RECORDS_PER_SENDER = 32;
  private static final int MAX_WORK = 2_048;
  private static final int SIGNATURE_WORK = 24;
  private static final int COLD_PAGE_WORK = 64;
  private static final int COLD_LOAD_PER_WORK = 1_024;

  /** The nodes, drawn by weight for each voter, at which its records that cannot count meet. */
  private static final int MEETING_NODE_COUNT = 4;

  /**
   * With due records of this many senders the ledger is late, and their signers resend them. The
   * node then forwards one record per run.
   */
  private static final int BACKLOG_SENDER_COUNT = 16;

  private static final int MAX_PAIR_COUNT = 8;

  /** Limits the reads of stored blocks to a tenth of one worker's time. */
  private static final int IDLE_TIME_FACTOR = 9;

  private enum TallyResult {
    COMPLETE,
    NEEDS_BLOCKS,
    OUT_OF_BUDGET
  }

  private final ReplicaContext replica;
  private final RetentionClock clock;
  private final HeldRecords records;
  private final RecentAnchors anchors;
  private final Outbox outbox;
  private final Supplier<CurrentEpoch> getCurrent;
  private final List<SubmittedRecord> dueForwards = new ArrayList<>();
  private long remainingWork;
  private int sharedCount;
  private int pairingCount;
  private boolean isBacklogged;
  private boolean isReading;
  private boolean isReadAwaited;

  RecordChecker(
      ReplicaContext replica,
      RetentionClock clock,
      HeldRecords records,
      RecentAnchors anchors,
      Outbox outbox,
      Supplier<CurrentEpoch> getCurrent) {
    this.replica = replica;
    this.clock = clock;
    this.records = records;
    this.anchors = anchors;
    this.outbox = outbox;
    this.getCurrent = getCurrent;
  }

  void runMaintenance() {
    remainingWork = Math.min(remainingWork, 0) + MAX_WORK;
    sharedCount = 0;
    pairingCount = 0;
    dueForwards.clear();
    isBacklogged = records.listDueQueues(replica.getNowMs()).size() >= BACKLOG_SENDER_COUNT;
    checkDueRecords();
  }

  boolean isBacklogged() {
    return isBacklogged;
  }

  /** Senders take turns, and the one that has waited longest goes first. */
  private void checkDueRecords() {
    isReadAwaited = false;
    if (remainingWork <= 0 || !(replica.getFinalizedState() instanceof EngineState state)) {
      return;
    }
    long nowMs = replica.getNowMs();
    List<NavigableSet<HeldRecord>> queues = records.listDueQueues(nowMs);
    int sentCount = dueForwards.size();
    for (int round = 0; round < MAX_RECORDS_PER_SENDER; round++) {
      for (NavigableSet<HeldRecord> queue : queues) {
        if (remainingWork > 0 && !queue.isEmpty() && queue.first().dueMs <= nowMs) {
          HeldRecord held = queue.first();
          // If a limit interrupts its check, it follows the sender's other due records.
          records.setDueMs(held, nowMs + 1);
          checkRecord(held, state);
        }
      }
    }
    CurrentEpoch current = getCurrent.get();
    current
        .recordSender()
        .sendDirectly(
            dueForwards.subList(sentCount, dueForwards.size()), current.context().getTargets(), -1);
  }

  private void checkRecord(HeldRecord held, EngineState state) {
    long nowMs = replica.getNowMs();
    if (held.isLocal && !held.isVerified && !verifyBlsSignature(held)) {
      return;
    }
    remainingWork -= 1 + held.record.choices().wordCount() / 4;
    if (!held.isLocal) {
      RecordAssessment assessment = state.assessRecord(held.record, replica.getBlockTimeMs(state));
      remainingWork -= assessment.coldLoad() / COLD_LOAD_PER_WORK;
      if (assessment.refusal().isEmpty()) {
        forwardRecord(held);
        return;
      }
    }
    held.firstForwardedMs = Long.MAX_VALUE;
    records.forwardedRecords.remove(held);
    records.markCompared(held);
    RecentAnchors.Status status = anchors.classifyAnchor(held.record, state);
    if (status == RecentAnchors.Status.VOID) {
      held.nextNumber = -1;
      held.hasUncountedBallot = true;
    } else if (status != RecentAnchors.Status.FUTURE) {
      TallyResult result = compareWithTallies(held, state);
      if (result == TallyResult.NEEDS_BLOCKS && verifyRecord(held)) {
        compareWithBlocks(held, state);
      } else if (result == TallyResult.COMPLETE && isRedundant(held, state)) {
        records.releaseRecord(held);
      }
      if (result != TallyResult.COMPLETE || held.isReleased) {
        return;
      }
    }
    if (compareWithHeldRecords(held, status, state) && shareRecord(held)) {
      records.setDueMs(
          held,
          held.isFinished && held.nextNumber < 0
              ? Long.MAX_VALUE
              : nowMs
                  + (status == RecentAnchors.Status.FUTURE && !held.isFinished
                      ? CHECK_DELAY_MS
                      : RetentionClock.FORWARD_INTERVAL_MS));
    }
  }

  /** Pairings have their own limit, so that forgeries delay no record with a valid signature. */
  private boolean verifyBlsSignature(HeldRecord held) {
    if (pairingCount++ < MAX_PAIRING_COUNT) {
      return verifyRecord(held);
    }
    if (clock.hasExpired(held.retentionStartMs)) {
      records.releaseRecord(held);
    } else {
      records.setDueMs(held, replica.getNowMs() + CHECK_DELAY_MS);
    }
    return false;
  }

  /** Execution finds a conflict with any other record that counts. */
  private void forwardRecord(HeldRecord held) {
    EpochContext context = getCurrent.get().context();
    // The blocks that remain to be replayed hold nearly all of them.
    if (!context.isReplaying()
        && dueForwards.size() < (isBacklogged ? 1 : MAX_FORWARDED_COUNT)
        && verifyRecord(held)) {
      if (held.epoch != context.getEpochNumber()) {
        held.isVerified = false; // A leader ignores the sender of a record under a retired key.
        if (!verifyRecord(held) || held.epoch != context.getEpochNumber()) {
          records.releaseRecord(held);
          return;
        }
      }
      dueForwards.add(new SubmittedRecord(held.record));
      records.forwardedRecords.add(held);
      held.firstForwardedMs = Math.min(held.firstForwardedMs, context.getNowMs());
      records.setDueMs(held, context.getNowMs() + CHECK_DELAY_MS);
    }
  }

  /**
   * Sends a record that cannot count to the nodes at which the voter's other ones arrive, during
   * the retention period. Returns false if a limit keeps it from that.
   */
  private boolean shareRecord(HeldRecord held) {
    EpochContext context = getCurrent.get().context();
    int[] nodeIndexes =
        new SplittableRandom(held.voterNumber)
            .longs(MEETING_NODE_COUNT)
            .mapToInt(context.schedule::sampleByWeight)
            .toArray();
    if (held.isFinished
        || held.isRecorded
        || held.isLocal
        || clock.hasExpired(held.retentionStartMs)) {
      records.markFinished(held);
    } else if (!context.isReplaying()
        && (held.isOwn || !Ints.contains(nodeIndexes, context.selfIndex))) {
      if (sharedCount++ >= MAX_SHARED_COUNT) {
        records.setDueMs(held, context.getNowMs() + CHECK_DELAY_MS);
        return false;
      }
      if (held.epoch <= context.getEpochNumber()
          && verifyRecord(held)
          && held.epoch == context.getEpochNumber()) {
        context.send(
            Arrays.stream(nodeIndexes).filter(nodeIndex -> nodeIndex != context.selfIndex),
            new Message.Records(held.epoch, false, List.of(new SubmittedRecord(held.record))));
      }
    }
    return !held.isReleased;
  }

  /**
   * Holds records from blocks, unless the tallies have all of their ballots. Within the work of one
   * run, it finishes those that contradict nothing. The others stay due.
   */
  void addBlockRecords(List<HeldRecord> recorded, EngineState state) {
    long savedWork = remainingWork;
    remainingWork = MAX_WORK;
    for (HeldRecord held : recorded) {
      boolean isCompared = compareWithTallies(held, state) == TallyResult.COMPLETE;
      if ((isCompared && isRedundant(held, state)) || !records.tryAddRecord(held) || !isCompared) {
        continue;
      }
      List<HeldRecord> candidates = records.listRecords(held.voterNumber);
      remainingWork -= candidates.size() / 16;
      if (candidates.stream().noneMatch(other -> other.conflictsWith(held.record))) {
        records.setDueMs(held, Long.MAX_VALUE);
        records.markFinished(held);
      }
    }
    remainingWork = savedWork;
  }

  /** Releases the record if the tallies have all of its ballots. No limit on the work applies. */
  void releaseIfCounted(HeldRecord held) {
    remainingWork = Integer.MAX_VALUE;
    if (replica.getFinalizedState() instanceof EngineState state
        && anchors.classifyAnchor(held.record, state) != RecentAnchors.Status.FUTURE
        && compareWithTallies(held, state) == TallyResult.COMPLETE
        && isRedundant(held, state)) {
      records.releaseRecord(held);
    } else {
      held.nextNumber = held.record.choices().firstNumber();
      held.hasUncountedBallot = false;
    }
    remainingWork = 0;
  }

  /**
   * Returns whether the chain proves every offense that the compared record can. A fence can lie
   * between it and the counted ballot on any number that was opened before that fence, and an
   * unchecked anchor can be on no chain.
   */
  private boolean isRedundant(HeldRecord held, EngineState state) {
    int nodeIndex = state.epoch().snapshot().indexOfVoter(held.voterNumber);
    return !held.hasUncountedBallot
        && (held.isRecorded
            || nodeIndex < 0
            || (anchors.classifyAnchor(held.record, state) == RecentAnchors.Status.FINAL
                && held.record.choices().firstNumber()
                    >= state.voters().getVoter(nodeIndex).fenceEndNumber()));
  }

  /** Advances {@link HeldRecord#nextNumber} over the pages that do not contradict the record. */
  private TallyResult compareWithTallies(HeldRecord held, EngineState state) {
    RangeChoices choices = held.record.choices();
    int nodeIndex = state.epoch().snapshot().indexOfVoter(held.voterNumber);
    while (held.nextNumber >= 0) {
      if (nodeIndex < 0 || held.nextNumber >= state.nextNumber()) {
        held.nextNumber = -1;
        held.hasUncountedBallot = true;
        break;
      }
      if (remainingWork <= 0) {
        return TallyResult.OUT_OF_BUDGET;
      }
      PageView page = state.findPage(held.nextNumber).orElse(null);
      if (page == null || page.layout().firstNumber() > held.nextNumber) {
        if (held.awaitsHistory || !clock.hasExpired(held.retentionStartMs)) {
          return TallyResult.NEEDS_BLOCKS;
        }
        // An overload can leave thousands of honest records, whose reads would outlast it by hours.
        held.nextNumber =
            choices.findNextNumber(page == null ? state.nextNumber() : page.layout().firstNumber());
        held.hasUncountedBallot = true;
        continue;
      }
      remainingWork -= page.isHot() ? 1 : COLD_PAGE_WORK;
      long lastNumber = page.layout().lastNumber();
      for (long number = held.nextNumber; number >= 0 && number <= lastNumber; ) {
        long wordIndex = ChoiceWords.getWordIndex(number);
        long word = choices.findWord(wordIndex);
        long counted = page.getRecordedWord(nodeIndex, wordIndex);
        if ((ChoiceWords.markConflicts(word, counted)
                | ChoiceWords.markConflicts(word, page.getRetiredWord(nodeIndex, wordIndex)))
            != 0) {
          return TallyResult.NEEDS_BLOCKS;
        }
        long marks =
            ChoiceWords.markBallots(word)
                & ~ChoiceWords.markBallots(counted)
                & -ChoiceWords.getMark(number);
        held.hasUncountedBallot |=
            marks != 0 && ChoiceWords.getFirstNumber(wordIndex, marks) <= lastNumber;
        number = choices.findNextNumber(ChoiceWords.NUMBERS_PER_WORD * (wordIndex + 1));
      }
      held.nextNumber = choices.findNextNumber(lastNumber + 1);
    }
    return TallyResult.COMPLETE;
  }

  /** Compares one page. Other nodes get a record whose blocks this node lacks. */
  private void compareWithBlocks(HeldRecord held, EngineState state) {
    RecordComparator comparator = createComparator(held, state);
    EpochRecord signed = held.toEpochRecord();
    long number = held.nextNumber;
    readBlocks(
        () -> comparator.compareWithPage(signed, number),
        result -> {
          result.evidence().forEach(outbox::addOwnEvidence);
          if (held.nextNumber == number) {
            held.nextNumber = held.record.choices().findNextNumber(result.lastNumber() + 1);
          }
          // After a conflict without blame, another node's record can still prove an offense.
          EngineState finalized = (EngineState) replica.getFinalizedState();
          held.isRecorded |=
              result.isRecorded() || !result.evidence().stream().allMatch(finalized::isBlameless);
          held.hasUncountedBallot = true;
          records.setDueMs(held, replica.getNowMs());
        },
        () -> awaitHistory(held));
  }

  /** A block can return from a backfill, a repair or the archive. */
  private void awaitHistory(HeldRecord held) {
    held.awaitsHistory = true;
    if (!held.isReleased && shareRecord(held)) {
      records.setDueMs(held, replica.getNowMs() + RetentionClock.FORWARD_INTERVAL_MS);
    }
  }

  /** Returns false if a limit interrupts the comparison. */
  private boolean compareWithHeldRecords(
      HeldRecord held, RecentAnchors.Status status, EngineState state) {
    if (held.isComparedWithHeldRecords
        || state.epoch().snapshot().indexOfVoter(held.voterNumber) < 0) {
      return true;
    }
    List<EpochRecord> others = new ArrayList<>();
    List<HeldRecord> candidates = records.listRecords(held.voterNumber);
    remainingWork -= candidates.size() / 4;
    for (HeldRecord other : candidates) {
      boolean hasSameAnchor = other.record.anchor().equals(held.record.anchor());
      if ((hasSameAnchor || others.size() < MAX_PAIR_COUNT)
          && (other.isVerified || !other.isLocal)
          && held.conflictsWith(other.record)) {
        if (remainingWork-- <= -candidates.size() / 4 || held.isReleased) {
          return false;
        }
        if (hasSameAnchor) {
          reportPair(held, other);
        } else if (mayBeFinal(status)
            && mayBeFinal(anchors.classifyAnchor(other.record, state))
            && verifyRecord(held)
            && verifyRecord(other)) {
          others.add(other.toEpochRecord());
        }
      }
    }
    if (others.isEmpty()) {
      held.isComparedWithHeldRecords = status != RecentAnchors.Status.FUTURE;
      return !held.isReleased;
    }
    RecordComparator comparator = createComparator(held, state);
    EpochRecord signed = held.toEpochRecord();
    readBlocks(
        () ->
            others.stream()
                .flatMap(other -> comparator.createEvidence(signed, other).stream())
                .toList(),
        evidence -> {
          evidence.forEach(outbox::addOwnEvidence);
          held.isComparedWithHeldRecords = true;
        },
        () -> awaitHistory(held));
    return false;
  }

  private static boolean mayBeFinal(RecentAnchors.Status status) {
    return status == RecentAnchors.Status.FINAL || status == RecentAnchors.Status.UNKNOWN;
  }

  /** Requires conflicting records with one anchor. Checks no signature for a known offense. */
  void reportPair(HeldRecord first, HeldRecord second) {
    if (replica.getFinalizedState() instanceof EngineState state
        && state.epoch().snapshot().indexOfVoter(first.voterNumber) >= 0
        && Math.max(first.epoch, second.epoch) <= state.epoch().number()) {
      RecordComparator comparator = createComparator(first, state);
      Supplier<Evidence> createEvidence =
          () ->
              comparator
                  .createEvidence(first.toEpochRecord(), second.toEpochRecord())
                  .orElseThrow();
      // The verification can advance an epoch, so an earlier one must not pass for a retired key.
      boolean isCurrent = Math.min(first.epoch, second.epoch) == state.epoch().number();
      if ((!isCurrent || outbox.isNewEvidence(createEvidence.get()))
          && verifyRecord(first)
          && verifyRecord(second)) {
        outbox.addOwnEvidence(createEvidence.get());
      }
    }
  }

  private RecordComparator createComparator(HeldRecord held, EngineState state) {
    return new RecordComparator(
        replica.ledger(), state.getHeaderLog(), state.epoch(), held.voterNumber);
  }

  /** Releases a record that neither the current keys verify, nor those of its message's epoch. */
  private boolean verifyRecord(HeldRecord held) {
    boolean isAggregate = held.record.attestation() instanceof VoterAttestation.Aggregate;
    // In another epoch, the index of an aggregate's signer can be that of another voter.
    long firstNumber = isAggregate ? held.epoch : replica.getFinalizedState().epoch().number();
    for (long epochNumber : new LinkedHashSet<>(List.of(firstNumber, held.epoch))) {
      Epoch epoch = held.isVerified ? null : replica.ledger().findEpoch(epochNumber).orElse(null);
      if (epoch != null && epoch.rulesVersion() >= RulesVersion.FOURTH) {
        remainingWork -= SIGNATURE_WORK;
        held.isVerified = held.record.verify(replica.scheme(), epoch);
        held.epoch = held.isVerified ? epochNumber : held.epoch;
      }
    }
    if (!held.isVerified) {
      records.releaseRecord(held);
      holdBlsSignature(held);
    }
    return held.isVerified;
  }

  /** A leader can count the BLS signature of a record whose Ed25519 signature is invalid. */
  private void holdBlsSignature(HeldRecord invalid) {
    BlsSignature signature = invalid.blsSignature;
    invalid.blsSignature = null;
    Snapshot snapshot = replica.ledger().findEpoch(invalid.epoch).map(Epoch::snapshot).orElse(null);
    int nodeIndex = snapshot == null ? -1 : snapshot.indexOfVoter(invalid.voterNumber);
    if (signature == null || snapshot == null || nodeIndex < 0) {
      return;
    }
    NodeSet signers = NodeSet.of(snapshot.nodeCount(), IntStream.of(nodeIndex));
    replica
        .scheme()
        .aggregate(List.of(signature))
        .ifPresent(
            compressed -> {
              RangeRecord record =
                  new RangeRecord(
                      invalid.record.anchor(),
                      invalid.record.choices(),
                      new VoterAttestation.Aggregate(signers, compressed));
              HeldRecord held =
                  new HeldRecord(
                      invalid.sequence,
                      invalid.senderId,
                      new EpochRecord(invalid.epoch, record),
                      invalid.voterNumber);
              held.isLocal = true;
              held.isOwn = invalid.isOwn;
              held.retentionStartMs = invalid.retentionStartMs;
              held.dueMs = replica.getNowMs();
              var _ = records.tryAddRecord(held);
            });
  }

  /** Runs {@code read} on a worker. Does nothing during another read, or the pause after it. */
  private <T> void readBlocks(Supplier<T> read, Consumer<T> onResult, Runnable onUnavailable) {
    isReadAwaited = true;
    if (isReading) {
      return;
    }
    isReading = true;
    long startMs = replica.getNowMs();
    replica
        .host()
        .offload(
            () -> {
              try {
                return Optional.of(read.get());
              } catch (HistoryUnavailableException e) {
                return Optional.<T>empty();
              }
            },
            result -> {
              result.ifPresentOrElse(onResult, onUnavailable);
              long pauseMs = IDLE_TIME_FACTOR * Math.max(1, replica.getNowMs() - startMs);
              replica
                  .host()
                  .schedule(Math.min(pauseMs, Tuning.MAX_COMPARISON_PAUSE_MS), this::endPause);
            });
  }

  private void endPause() {
    isReading = false;
    if (isReadAwaited) {
      checkDueRecords();
    }
  }
}

package coop.cirrane.consensus.ballot;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Sends this node's signed sets to the leaders until final blocks hold all their ballots: once per
 * window through its relays, and directly, with a backoff, if that was not enough.
 */
final class SetSender {
  /**
   * The token debt at a steady rate. The rest of the burst absorbs sets that blocks record
   * together.
   */
  private static final long TARGET_DEBT_MS = BallotLimits.BURST_MS * 2 / 5;

  /** Without this slack, an unforeseen surcharge would delay all later sets. */
  private static final double TOKEN_INTERVAL_FACTOR = 1.05;

  /**
   * A new leader gets a larger backlog as one new set, which costs it one check and fewer leaves.
   */
  private static final int MAX_RESENT_SET_COUNT = 2;

  /** Smaller blocs need so many aggregates that their sets cost less whole. */
  private static final double MIN_MATCH_FRACTION = 0.4;

  private static final int MAX_COMPARED_LEAF_COUNT = 16;

  private static final class SentSet {
    final SharedSet shared;
    final long signedMs;
    long sentWindow;
    long sentMs;
    boolean wasOverdue;

    SentSet(SharedSet shared, long signedMs) {
      this.shared = shared;
      this.signedMs = signedMs;
    }
  }

  private final EpochContext context;
  private final BlockTree tree;
  private final BallotRelay relay;
  private final OwnBallots ballots;
  private final List<SentSet> sets = new ArrayList<>();

  /** The recent fraction of other nodes' recorded leaves that equal this node's. */
  private double matchFraction = 1;

  private long lastCommitMs = ReplicaContext.NEVER_MS;

  /** When this node's token bucket is full again, by the sets in final blocks. */
  private long bucketFullMs = ReplicaContext.NEVER_MS;

  /** Sets can wait for tokens or for space, so none is overdue while the leader records some. */
  private long lastWholeMs = ReplicaContext.NEVER_MS;

  private long lastResendMs = ReplicaContext.NEVER_MS;
  private long lastWithdrawalMs = ReplicaContext.NEVER_MS;
  private long lastResendWindow = -1;

  /** The window in which a direct resend was recorded at once, which shows that its relays fail. */
  private long directWindow = -1;

  private long resendDelayMs;

  /** The last window that began with unrecorded sets, and whether the one before it did too. */
  private long missedWindow = Long.MIN_VALUE;

  private boolean hasMissedTwice;

  /** Whether a commit has added own ballots. A set may repeat them, if theirs was withdrawn. */
  private boolean hasNewRecords;

  SetSender(EpochContext context, BlockTree tree, BallotRelay relay, OwnBallots ballots) {
    this.context = context;
    this.tree = tree;
    this.relay = relay;
    this.ballots = ballots;
    resendDelayMs = context.replica.config().viewTimeoutMs();
  }

  /**
   * Returns the least time between the last set and the next. It grows with the token debt, so that
   * the nodes do not spend their bursts all at once when load begins.
   */
  long getTokenWaitMs() {
    long tokenMs = getTokenMs();
    long debtMs = Math.max(0, bucketFullMs - context.getNowMs());
    for (SentSet sent : sets) {
      debtMs += sent.shared.shares().isEmpty() ? tokenMs : 0;
    }
    return tokenMs * debtMs / TARGET_DEBT_MS;
  }

  /** Returns whether so many nodes have lately signed this node's sheets that shares pay. */
  boolean doSheetsMatch() {
    return matchFraction >= MIN_MATCH_FRACTION;
  }

  /** Returns whether a leader has space for one more set. */
  boolean hasCapacity() {
    int byteCount = 0;
    for (SentSet sent : sets) {
      byteCount += sent.shared.estimateByteCount();
    }
    return byteCount < BallotTuning.MAX_BYTES_PER_SIGNER;
  }

  /** Returns by how long the oldest overdue set has exceeded the view timeout, or 0. */
  long getLagMs() {
    long signedBeforeMs = context.getNowMs() - context.replica.config().viewTimeoutMs();
    for (SentSet sent : sets) {
      if (isOverdue(sent, signedBeforeMs - sent.signedMs)) {
        return signedBeforeMs - sent.signedMs;
      }
    }
    return 0;
  }

  /** Returns whether a set is overdue, or has recently missed its window or needed a resend. */
  boolean isBehind() {
    return getLagMs() > 0
        || context.getNowMs() - Math.max(lastResendMs, lastWithdrawalMs)
            < Tuning.MAX_RESEND_DELAY_MS;
  }

  /** Returns whether sets keep missing their windows, as they do behind an unmeasured delay. */
  boolean isMissingWindows() {
    return hasMissedTwice
        && !sets.isEmpty()
        && missedWindow == context.getTargets().currentWindow();
  }

  void addSet(SharedSet shared) {
    SentSet sent = new SentSet(shared, context.getNowMs());
    sets.add(sent);
    sendSets(List.of(sent), context.getTargets(), true);
  }

  private long getTokenMs() {
    return Math.round(
        TOKEN_INTERVAL_FACTOR
            * BallotLimits.getTokenIntervalMs(context.epoch.snapshot(), context.selfIndex));
  }

  /** Returns the sets that it withdraws. Their unrecorded ballots need a new set. */
  List<BallotSet> resendSets(LeaderTargets targets) {
    if (sets.isEmpty()) {
      return List.of();
    }
    LedgerState tip = getTipState();
    List<SentSet> unrecordedSets = filterSets(sets, sent -> isUnrecorded(sent, tip));
    List<SentSet> missedSets =
        filterSets(
            unrecordedSets,
            sent -> targets.getArrivalWindow(sent.sentWindow) < targets.currentWindow());
    if (!missedSets.isEmpty() && missedWindow != targets.currentWindow()) {
      hasMissedTwice = missedWindow == targets.currentWindow() - 1;
      missedWindow = targets.currentWindow();
    }
    // With a lag most are already recorded, and a leader would drop a merged set as padded.
    if (missedSets.size() > MAX_RESENT_SET_COUNT && !targets.hasLag()) {
      return withdrawSets(unrecordedSets);
    }
    sendSets(missedSets, targets, true);
    long nowMs = context.getNowMs();
    List<SentSet> dueSets =
        filterSets(
            unrecordedSets,
            sent -> nowMs - lastResendMs >= resendDelayMs && isResendDue(sent, tip));
    List<SentSet> paddedSets =
        filterSets(
            unrecordedSets,
            sent ->
                (dueSets.contains(sent) || (hasNewRecords && sent.shared.shares().isEmpty()))
                    && isRefused(sent, tip));
    hasNewRecords = false;
    if (!paddedSets.isEmpty()) {
      return withdrawSets(paddedSets);
    }
    if (!dueSets.isEmpty()) {
      dueSets.forEach(sent -> sent.wasOverdue = true);
      // The next leader gets them when its window begins, merged if they are many.
      sendSets(dueSets, targets.withLastWindow(targets.currentWindow()), false);
      lastResendMs = nowMs;
      lastResendWindow = targets.currentWindow();
      resendDelayMs =
          Math.max(resendDelayMs, Math.min(2 * resendDelayMs, Tuning.MAX_RESEND_DELAY_MS));
    }
    return List.of();
  }

  private static List<SentSet> filterSets(List<SentSet> sets, Predicate<SentSet> isIncluded) {
    return sets.stream().filter(isIncluded).toList();
  }

  private boolean isResendDue(SentSet sent, LedgerState tip) {
    long nowMs = context.getNowMs();
    // While late blocks keep coming, only those that were built after the set show a loss.
    long tipAgeMs = Math.max(0, context.replica.host().getWallTimeMs() - tip.timestampMs());
    long knownMs = nowMs - lastCommitMs < resendDelayMs ? nowMs - tipAgeMs : nowMs;
    return nowMs - sent.sentMs >= Tuning.MAX_RESEND_DELAY_MS
        || isOverdue(sent, knownMs - Math.max(sent.sentMs, lastWholeMs) - resendDelayMs);
  }

  private List<BallotSet> withdrawSets(List<SentSet> withdrawn) {
    sets.removeAll(withdrawn);
    lastWithdrawalMs = context.getNowMs();
    return Lists.transform(withdrawn, sent -> sent.shared.set());
  }

  /** Returns whether a leader would drop the set, since too many of its bytes add nothing. */
  private boolean isRefused(SentSet sent, LedgerState tip) {
    PooledSet pooled = new PooledSet(sent.shared, context.selfIndex, sent.sentMs);
    return !new SetJudge(context).judgeSet(pooled, tip, true);
  }

  private void sendSets(List<SentSet> due, LeaderTargets targets, boolean usesRelays) {
    if (!due.isEmpty()) {
      relay.sendSets(
          Lists.transform(due, sent -> sent.shared),
          targets,
          usesRelays && targets.currentWindow() != directWindow);
    }
    for (SentSet sent : due) {
      sent.sentWindow = Math.max(sent.sentWindow, targets.lastWindow());
      sent.sentMs = context.getNowMs();
    }
  }

  void onCommitted(ExecutedBlock executed) {
    lastCommitMs = context.getNowMs();
    if (sets.isEmpty()) {
      return;
    }
    List<BallotSet> recordedSets = executed.block().getBody().ballotSets();
    hasNewRecords |=
        executed.addedBallots().stream().anyMatch(added -> added.signers().get(context.selfIndex));
    sets.removeIf(
        sent -> {
          if (isUnrecorded(sent, executed.state())) {
            return false;
          }
          double matchSample = 1;
          if (recordedSets.contains(sent.shared.set())) {
            lastWholeMs = context.getNowMs();
            bucketFullMs = Math.max(bucketFullMs, lastWholeMs) + getTokenMs();
            matchSample = compareLeaves(sent.shared.set(), recordedSets);
          }
          matchFraction += BallotTuning.SMOOTHING * (matchSample - matchFraction);
          long timeoutMs = context.replica.config().viewTimeoutMs();
          if (!sent.wasOverdue || context.getNowMs() - sent.sentMs < timeoutMs) {
            resendDelayMs = timeoutMs;
            directWindow = sent.wasOverdue ? lastResendWindow : directWindow;
          }
          return true;
        });
  }

  /**
   * Returns the fraction of other nodes' leaves that equal the first one of {@code own}. Without
   * such leaves it returns 1, since the others' ballots are then in aggregates.
   */
  private double compareLeaves(BallotSet own, List<BallotSet> recordedSets) {
    int comparedCount = 0;
    int matchCount = 0;
    // A block lists the heavy nodes first, so its last sets are the more typical ones.
    for (BallotSet other : recordedSets.reversed()) {
      int leafIndex = other.findLeafIndex(own.getOpeningHash(0));
      if (leafIndex >= 0 && other.signerIndex() != context.selfIndex) {
        matchCount += other.getChoices(leafIndex).equals(own.getChoices(0)) ? 1 : 0;
        if (++comparedCount == MAX_COMPARED_LEAF_COUNT) {
          break;
        }
      }
    }
    return comparedCount == 0 ? 1 : (double) matchCount / comparedCount;
  }

  /** A batch that {@code state} lacks still counts while its opening block can become final. */
  private boolean isUnrecorded(SentSet sent, LedgerState state) {
    for (BallotLeaf leaf : sent.shared.set().leaves()) {
      Batch batch = state.findBatch(leaf.openingHash()).orElse(null);
      if (batch != null
          ? batch.lacksBallots(context.selfIndex, leaf)
          : ballots.findBatch(leaf.openingHash(), context.getEpochNumber()) != null) {
        return true;
      }
    }
    return false;
  }

  List<BallotSet> listOverdueSets(long signedBeforeMs, int maxCount) {
    return sets.stream()
        .filter(
            sent ->
                lastWholeMs <= signedBeforeMs
                    && isOverdue(sent, signedBeforeMs - sent.signedMs, true))
        .limit(maxCount)
        .map(sent -> sent.shared.set())
        .toList();
  }

  /**
   * Returns whether the tip lacks a ballot on an open proposal that no leader holds back any
   * longer.
   */
  private boolean isOverdue(SentSet sent, long overdueMs) {
    return isOverdue(sent, overdueMs, false);
  }

  /** With {@code includesDecided}, a ballot on a decided proposal counts too. */
  private boolean isOverdue(SentSet sent, long overdueMs, boolean includesDecided) {
    if (overdueMs < 0 || context.isReplaying()) {
      return false;
    }
    LedgerState tip = getTipState();
    return sent.shared.set().leaves().stream()
        .anyMatch(leaf -> isOverdue(leaf, overdueMs, includesDecided, tip));
  }

  private boolean isOverdue(
      BallotLeaf leaf, long overdueMs, boolean includesDecided, LedgerState tip) {
    Batch batch = tip.findBatch(leaf.openingHash()).orElse(null);
    if (batch == null || !hasHoldEnded(batch, true, overdueMs)) {
      return false;
    }
    ChoiceVector unrecorded =
        leaf.choices().toVector(batch.size()).subtract(batch.getRecordedChoices(context.selfIndex));
    return batch.hasOpenBallot(unrecorded)
        || (includesDecided
            && hasHoldEnded(batch, false, overdueMs)
            && unrecorded.countBallots() > 0);
  }

  private boolean hasHoldEnded(Batch batch, boolean hasOpenBallot, long overdueMs) {
    return overdueMs
        >= BallotTuning.getHoldMs(context.getNodeCount(), batch.size(), hasOpenBallot)
            - BallotTuning.HOLD_MS;
  }

  /** The state after a boundary block has the tallies and node indexes of the next epoch. */
  private LedgerState getTipState() {
    LedgerState tip = tree.getTipState();
    return tip.epoch().number() == context.getEpochNumber()
        ? tip
        : context.replica.getFinalizedState();
  }
}

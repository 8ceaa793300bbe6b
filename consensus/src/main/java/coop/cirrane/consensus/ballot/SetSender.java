package coop.cirrane.consensus.ballot;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sends this node's signed sets to the leaders until final blocks hold all their ballots. */
final class SetSender {
  /** The weight of the newest set in {@link #wholeShare}. */
  private static final double SHARE_SMOOTHING = 0.25;

  /**
   * A set with shares may still be recorded whole, so it reserves at least this part of a token.
   */
  private static final double MIN_RESERVED_TOKEN_SHARE = 0.25;

  private static final class SentSet {
    final SharedSet shared;
    final long signedMs;
    final long reservedMs;
    long sentWindow = -1;
    long resendMs;

    SentSet(SharedSet shared, long signedMs, long reservedMs) {
      this.shared = shared;
      this.signedMs = signedMs;
      this.reservedMs = reservedMs;
    }
  }

  private final EpochContext context;
  private final BlockTree tree;
  private final BallotRelay relay;
  private final OwnBallots ballots;
  private final List<SentSet> sets = new ArrayList<>();
  private double wholeShare;

  /** Sets can wait for tokens or for space, so none is overdue while the leader records some. */
  private long lastWholeMs = ReplicaContext.NEVER_MS;

  SetSender(EpochContext context, BlockTree tree, BallotRelay relay, OwnBallots ballots) {
    this.context = context;
    this.tree = tree;
    this.relay = relay;
    this.ballots = ballots;
  }

  /** Returns the recent share of this node's sets that blocks recorded whole. */
  double getWholeShare() {
    return wholeShare;
  }

  int countUnrecordedSets() {
    return sets.size();
  }

  int getTokenIntervalMs() {
    return BallotLimits.getTokenIntervalMs(context.epoch.snapshot(), context.selfIndex);
  }

  /** Returns whether a leader has space, and the token bucket a burst, for one more set. */
  boolean hasCapacity() {
    long reservedMs = 0;
    int byteCount = 0;
    for (SentSet sent : sets) {
      reservedMs += sent.reservedMs;
      byteCount += sent.shared.estimateByteCount();
    }
    return reservedMs < BallotLimits.BURST_MS && byteCount < BallotTuning.MAX_BYTES_PER_SIGNER;
  }

  void addSet(SharedSet shared) {
    double tokenShare =
        shared.shares().isEmpty() ? 1 : Math.max(wholeShare, MIN_RESERVED_TOKEN_SHARE);
    SentSet sent =
        new SentSet(shared, context.getNowMs(), (long) (tokenShare * getTokenIntervalMs()));
    sets.add(sent);
    LeaderTargets targets = context.getTargets();
    if (relay.sendThroughRelay(shared)) {
      sent.sentWindow = targets.lastWindow();
      sent.resendMs = context.getNowMs() + context.load.getRetryDelayMs();
    } else {
      sendSets(List.of(sent), -1, targets);
    }
  }

  void resendSets(LeaderTargets targets) {
    Map<Long, List<SentSet>> setsBySentWindow = new TreeMap<>();
    LedgerState tip = getTipState();
    for (SentSet sent : sets) {
      long sentWindow = context.getNowMs() >= sent.resendMs ? -1 : sent.sentWindow;
      if (sentWindow < targets.currentWindow() && isUnrecorded(sent, tip)) {
        setsBySentWindow.computeIfAbsent(sentWindow, _ -> new ArrayList<>()).add(sent);
      }
    }
    setsBySentWindow.forEach((sentWindow, due) -> sendSets(due, sentWindow, targets));
  }

  private void sendSets(List<SentSet> due, long sentWindow, LeaderTargets targets) {
    for (List<SentSet> part : Lists.partition(due, Message.Ballots.MAX_SET_COUNT)) {
      context.send(
          targets.streamLeadersAfter(sentWindow, context.schedule),
          new Message.Ballots(
              context.getEpochNumber(), false, part.stream().map(sent -> sent.shared).toList()));
    }
    for (SentSet sent : due) {
      sent.sentWindow = targets.lastWindow();
      sent.resendMs = context.getNowMs() + BallotTuning.RESEND_INTERVAL_MS;
    }
  }

  void onCommitted(ExecutedBlock executed) {
    if (sets.isEmpty()) {
      return;
    }
    List<BallotSet> recordedSets =
        executed.block().getBody().ballotSets().stream()
            .filter(set -> set.signerIndex() == context.selfIndex)
            .toList();
    sets.removeIf(
        sent -> {
          if (isUnrecorded(sent, executed.state())) {
            return false;
          }
          boolean isWhole = recordedSets.contains(sent.shared.set());
          lastWholeMs = isWhole ? context.getNowMs() : lastWholeMs;
          wholeShare += SHARE_SMOOTHING * ((isWhole ? 1 : 0) - wholeShare);
          return true;
        });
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
    LedgerState tip = getTipState();
    return sets.stream()
        .filter(sent -> Math.max(sent.signedMs, lastWholeMs) <= signedBeforeMs)
        .filter(
            sent ->
                sent.shared.set().leaves().stream()
                    .anyMatch(leaf -> isOverdue(leaf, signedBeforeMs - sent.signedMs, tip)))
        .limit(maxCount)
        .map(sent -> sent.shared.set())
        .toList();
  }

  private boolean isOverdue(BallotLeaf leaf, long overdueMs, LedgerState tip) {
    Batch batch = tip.findBatch(leaf.openingHash()).orElse(null);
    return batch != null
        && overdueMs
            >= BallotTuning.getHoldMs(context.getNodeCount(), batch.size(), true)
                - BallotTuning.HOLD_MS
        && batch.hasOpenBallot(
            leaf.choices()
                .toVector(batch.size())
                .subtract(batch.getRecordedChoices(context.selfIndex)));
  }

  /** The state after a boundary block has the tallies and node indexes of the next epoch. */
  private LedgerState getTipState() {
    LedgerState tip = tree.getTipState();
    return tip.epoch().number() == context.getEpochNumber()
        ? tip
        : context.replica.getFinalizedState();
  }
}

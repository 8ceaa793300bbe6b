package coop.cirrane.consensus.read;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.PeerClocks;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Views;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders reads after every commit that a client has seen. A round asks a commit quorum for their
 * highest notarized view, and completes when the stored head reaches it. A read shares only a round
 * that started after it arrived.
 */
public final class ReadBarriers {

  /** The first queries go to the heaviest nodes, up to this much more than a quorum. */
  private static final int SPARE_WEIGHT_PERCENT = 13;

  private static final int MAX_REPEATING_NODE_COUNT = 64;

  private record Read(long deadlineMs, Consumer<BarrierResult> onResult) {}

  private static final class Round {
    final EpochContext context;
    final long nonce;
    final List<Read> reads;

    /** A probe waits for all nodes and for no block. */
    final boolean isProbe;

    final PeerClocks clocks;
    final long startMs;
    final BitSet queriedNodes = new BitSet();
    final BitSet answeredNodes = new BitSet();
    long answeredWeight;
    long requiredView = Views.BASE_VIEW;
    long retryMs;

    Round(EpochContext context, List<Read> reads, boolean isProbe) {
      this.context = context;
      this.nonce = context.nextRandomLong();
      this.reads = new ArrayList<>(reads);
      this.isProbe = isProbe;
      startMs = context.getNowMs();
      clocks = new PeerClocks(context);
    }

    boolean hasEnoughAnswers() {
      Epoch epoch = context.epoch;
      return answeredWeight >= (isProbe ? epoch.snapshot().totalWeight() : epoch.getCommitQuorum());
    }

    BarrierResult toResult(boolean isComplete) {
      return new BarrierResult(
          isComplete,
          new Reachability(context.epoch, new NodeSet(context.getNodeCount(), answeredNodes)));
    }
  }

  private final ReplicaContext replica;

  private final Map<Long, Round> roundsByNonce = new LinkedHashMap<>();
  private final List<Read> waitingReads = new ArrayList<>();
  private long lastRoundMs = ReplicaContext.NEVER_MS;
  private @Nullable EpochContext currentContext;

  /** Those of the last round that a commit quorum has answered. */
  private @Nullable PeerClocks quorumClocks;

  public ReadBarriers(ReplicaContext replica) {
    this.replica = replica;
  }

  public void startBarrier(Consumer<BarrierResult> onResult) {
    addRead(new Read(replica.getNowMs() + Tuning.BARRIER_TIMEOUT_MS, onResult));
  }

  /** A probe reports nothing about the ledger, so it may join one that has started. */
  public void startProbe(Consumer<Reachability> onResult) {
    Read read =
        new Read(
            replica.getNowMs() + Tuning.REACHABILITY_TIMEOUT_MS,
            result -> onResult.accept(result.reachability()));
    roundsByNonce.values().stream()
        .filter(round -> round.isProbe)
        .findFirst()
        .ifPresentOrElse(round -> round.reads.add(read), () -> startRound(List.of(read), true));
  }

  /**
   * Spaces the rounds, since each costs four messages for every node that it asks. While answers
   * are overdue, all nodes may be asking all others, and more queries would only delay them further
   * (journal/barrier-congestion.md).
   */
  private long getRoundIntervalMs() {
    long overdueMs = replica.getNowMs() - Tuning.BARRIER_RETRY_MS;
    int nodeCount = getContext().getNodeCount();
    return roundsByNonce.values().stream()
            .anyMatch(
                round -> !round.isProbe && !round.hasEnoughAnswers() && round.startMs < overdueMs)
        ? Math.min(Tuning.BARRIER_QUERY_INTERVAL_MS * nodeCount, Tuning.BARRIER_TIMEOUT_MS / 2)
        : 2L + nodeCount / 12;
  }

  private void addRead(Read read) {
    if (waitingReads.isEmpty()) {
      replica
          .host()
          .schedule(
              Math.max(0, lastRoundMs + getRoundIntervalMs() - replica.getNowMs()),
              () -> {
                List<Read> reads = List.copyOf(waitingReads);
                waitingReads.clear();
                lastRoundMs = replica.getNowMs();
                startRound(reads, false);
              });
    }
    waitingReads.add(read);
  }

  private void startRound(List<Read> reads, boolean isProbe) {
    Round round = new Round(getContext(), reads, isProbe);
    roundsByNonce.put(round.nonce, round);
    EpochContext context = round.context;
    long totalWeight = context.epoch.snapshot().totalWeight();
    long queriedWeight =
        isProbe
            ? totalWeight
            : context.epoch.getCommitQuorum() + totalWeight * SPARE_WEIGHT_PERCENT / 100;
    query(
        round, context.schedule.streamHeaviestNodes(queriedWeight), Tuning.BARRIER_FIRST_RETRY_MS);
  }

  private void query(Round round, IntStream nodeIndexes, long retryDelayMs) {
    EpochContext context = round.context;
    round.retryMs = replica.getNowMs() + retryDelayMs;
    int[] indexes = nodeIndexes.toArray();
    IntStream.of(indexes).forEach(round.queriedNodes::set);
    // A connection keeps the order, so a node's time arrives before its answer.
    context.send(
        IntStream.of(indexes), new Message.ClockQuery(context.getEpochNumber(), round.nonce));
    context.send(
        IntStream.of(indexes), new Message.BarrierQuery(context.getEpochNumber(), round.nonce));
  }

  /** Requires a reply of the current epoch. */
  public void onClockReply(int senderIndex, Message.ClockReply reply) {
    Round round = roundsByNonce.get(reply.nonce());
    if (round != null) {
      round.clocks.addReply(senderIndex, reply);
    }
  }

  /** Returns whether a round of the current epoch needs the answer in {@code reply}. */
  public boolean isAwaited(int senderIndex, Message.BarrierReply reply) {
    Round round = roundsByNonce.get(reply.nonce());
    return round != null && !round.hasEnoughAnswers() && !round.answeredNodes.get(senderIndex);
  }

  /**
   * Requires an awaited reply of the current epoch, whose certificate has been added to {@code
   * certificates} if it is valid. A reply of another epoch says nothing about this one.
   */
  public void onReply(int senderIndex, Message.BarrierReply reply, CertificateStore certificates) {
    Round round = requireNonNull(roundsByNonce.get(reply.nonce()));
    long view = reply.certificate().map(Certificate::view).orElse(Views.BASE_VIEW);
    if (view <= certificates.getNotarizedView()) {
      round.answeredNodes.set(senderIndex);
      round.answeredWeight += round.context.getWeight(senderIndex);
      round.requiredView = Math.max(round.requiredView, view);
      if (round.answeredWeight >= round.context.epoch.getCommitQuorum()) {
        quorumClocks = round.clocks;
      }
    }
  }

  /** Returns how far this node's clock is ahead of the last quorum's; negative if behind. */
  public long computeClockOffsetMs() {
    return quorumClocks == null ? 0 : quorumClocks.computeOffsetMs();
  }

  /** Repeats the rounds of the closed epoch under the new snapshot. */
  public void onEpochStarted(EpochContext context) {
    currentContext = context;
    List<Round> oldRounds = List.copyOf(roundsByNonce.values());
    roundsByNonce.clear();
    oldRounds.forEach(round -> startRound(round.reads, round.isProbe));
  }

  /** Ends the rounds that the stored head satisfies. */
  public void completeRounds() {
    for (Round round : List.copyOf(roundsByNonce.values())) {
      if (round.isProbe ? round.hasEnoughAnswers() : isSatisfied(round)) {
        roundsByNonce.remove(round.nonce);
        round.reads.forEach(read -> read.onResult().accept(round.toResult(true)));
      }
    }
  }

  private boolean isSatisfied(Round round) {
    if (!round.context.isOpen() || !round.hasEnoughAnswers()) {
      return false;
    }
    long epochNumber = round.context.getEpochNumber();
    return round.requiredView == Views.BASE_VIEW
        || replica
            .ledger()
            .findLatestHead()
            .map(Head::header)
            .filter(
                header ->
                    header.epoch() == epochNumber
                        && header.view() >= round.requiredView
                        && !header.closesEpoch())
            .isPresent();
  }

  public void tick() {
    long nowMs = replica.getNowMs();
    for (Round round : List.copyOf(roundsByNonce.values())) {
      List<Read> expiredReads =
          round.reads.stream().filter(read -> nowMs >= read.deadlineMs()).toList();
      round.reads.removeIf(read -> nowMs >= read.deadlineMs());
      expiredReads.forEach(read -> read.onResult().accept(round.toResult(false)));
      if (round.reads.isEmpty()) {
        roundsByNonce.remove(round.nonce);
      } else if (!round.hasEnoughAnswers() && nowMs >= round.retryMs) {
        extendRound(round);
      }
    }
  }

  /**
   * Asks the remaining nodes. A connection loses no query while it is open, so only a small network
   * repeats one: there a few lost queries can cost the quorum, and repeats cost little.
   */
  private void extendRound(Round round) {
    BitSet skippedNodes =
        round.context.getNodeCount() <= MAX_REPEATING_NODE_COUNT
            ? round.answeredNodes
            : round.queriedNodes;
    query(
        round,
        round.context.schedule.streamNodesByWeight().filter(index -> !skippedNodes.get(index)),
        Tuning.BARRIER_RETRY_MS);
  }

  private EpochContext getContext() {
    return requireNonNull(currentContext, "no epoch has started");
  }
}

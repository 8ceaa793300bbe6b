package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.StepDelays;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.PeerClocks.Sample;
import coop.cirrane.consensus.protocol.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares this node's clock with those of the heaviest nodes, and likewise its round trips and its
 * load.
 */
public final class ClockProbe {
  private record Round(long epochNumber, long nonce, PeerClocks answers) {}

  /** Leading about doubles the work of the replica thread. */
  private static final int MAX_BUSY_PERCENT = 40;

  private final ReplicaContext replica;
  private final ViewTimeout timeout;
  private final StepDelays delays;
  private final BlockClock clock;
  private final long startMs;
  private final NetworkPosition position = new NetworkPosition();

  /** The rounds that a third of the weight did not answer in time, newest first. */
  private final List<Round> lateRounds = new ArrayList<>();

  private @Nullable Round currentRound;
  private long lastRoundMs = ReplicaContext.NEVER_MS;
  private long dueMs;
  private long offsetMs;
  private boolean hasUnacceptedStep;
  private long overloadedMs = ReplicaContext.NEVER_MS;
  private boolean isClusterBusy;

  public ClockProbe(
      ReplicaContext replica, ViewTimeout timeout, StepDelays delays, BlockClock clock) {
    this.clock = clock;
    this.delays = delays;
    this.timeout = timeout;
    this.replica = replica;
    startMs = replica.getNowMs();
    dueMs = drawDueMs(Tuning.CLOCK_PROBE_INTERVAL_MS);
  }

  /** Returns how far this node's clock is ahead of its peers' clocks; negative if behind. */
  public long getOffsetMs() {
    return offsetMs;
  }

  /** Returns whether this node refuses the blocks of honest leaders, or they refuse its blocks. */
  public boolean isClockWrong() {
    return Math.abs(offsetMs) > Tuning.MAX_CLOCK_SKEW_MS;
  }

  /** While views take long the whole network may be slow, so the link is not blamed. */
  public boolean isLinkSlow() {
    return timeout.getRoundTripMs() > timeout.getTimeoutMs() && !timeout.isClusterSlow();
  }

  /** Returns whether the last round found this node too busy to lead, and the others less so. */
  public boolean isBusierThanPeers() {
    return replica.getNowMs() - overloadedMs < Tuning.CLOCK_PROBE_ROUND_MS;
  }

  /** Returns whether a third of the weight was too busy to lead in the last round. */
  public boolean isClusterBusy() {
    return isClusterBusy;
  }

  /** Returns whether other nodes are clearly nearer to the voters than this one. */
  public boolean isRemote() {
    return position.isRemote();
  }

  /** Nodes that start together must not ask the heavy nodes at the same moment. */
  private long drawDueMs(long intervalMs) {
    return replica.getNowMs() + intervalMs / 2 + replica.host().getRandom().nextLong(intervalMs);
  }

  /**
   * Ends a round, and starts the next if it is due or {@code isUrgent}.
   *
   * @param isLedgerLate a cause that all nodes share. It starts a round once a second per 64 nodes
   */
  public void tick(EpochContext context, boolean isUrgent, boolean isLedgerLate) {
    checkClockStep();
    boolean isAnswered = currentRound != null && currentRound.answers().hasThirdAnswered();
    if (isAnswered) {
      lateRounds.clear(); // Peers that resume after a pause answer all rounds at once.
    }
    evaluateLateRounds(context);
    if (currentRound != null) {
      if (currentRound.answers().getAgeMs() < Tuning.CLOCK_PROBE_ROUND_MS) {
        return;
      }
      if (isAnswered) {
        evaluateRound(currentRound.answers());
        position.evaluateRound(context, currentRound.answers());
      } else {
        lateRounds.addFirst(currentRound);
      }
      currentRound = null;
    }
    int intervalFactor = Math.ceilDiv(context.getNodeCount(), 64);
    if (context.selfIndex >= 0
        && (isUrgent
            || (isLedgerLate
                && context.getNowMs() - lastRoundMs >= intervalFactor * Tuning.CLOCK_PROBE_ROUND_MS)
            || hasUnacceptedStep
            || isClockWrong()
            || isLinkSlow()
            || context.getNowMs() >= dueMs)) {
      lastRoundMs = context.getNowMs();
      dueMs =
          drawDueMs(computeIntervalMs(context, Tuning.CLOCK_PROBE_INTERVAL_MS * intervalFactor));
      Round round =
          new Round(context.getEpochNumber(), context.nextRandomLong(), new PeerClocks(context));
      currentRound = round;
      context.send(
          context.schedule.streamHeavyNodes().filter(index -> index != context.selfIndex),
          new Message.ClockQuery(round.epochNumber(), round.nonce()));
    }
  }

  /** Leaders compare their distance with the heavy nodes', whose first rounds meet a busy start. */
  private long computeIntervalMs(EpochContext context, long usualMs) {
    return NetworkPosition.isMeasurable(context)
            && context.schedule.streamHeavyNodes().anyMatch(index -> index == context.selfIndex)
        ? Math.clamp((context.getNowMs() - startMs) / 3, Tuning.CLOCK_PROBE_ROUND_MS, usualMs)
        : usualMs;
  }

  private void checkClockStep() {
    long stepMs = clock.getUnacceptedStepMs();
    if (stepMs > Tuning.MAX_CLOCK_SKEW_MS && !hasUnacceptedStep) {
      replica
          .listener()
          .onEvent(
              "this node's clock has stepped %s ms forward; it votes for the new time once a third of the weight has it, or after a restart"
                  .formatted(stepMs));
    }
    hasUnacceptedStep = stepMs > Tuning.MAX_CLOCK_SKEW_MS;
  }

  /** Late answers bound a clock loosely, so they replace only an offset that they refute. */
  private void evaluateLateRounds(EpochContext context) {
    lateRounds.removeIf(
        round ->
            round.epochNumber() != context.getEpochNumber()
                || round.answers().getAgeMs() > Tuning.MAX_ROUND_TRIP_MS);
    for (int index = 0; index < lateRounds.size(); index++) {
      PeerClocks answers = lateRounds.get(index).answers();
      if (answers.hasThirdAnswered()) {
        timeout.setRoundTripMs(answers.findSupportedValue(Sample::roundTripMs));
        if (Math.abs(answers.computeOffsetMs() - offsetMs) > answers.getAgeMs()) {
          evaluateClock(answers);
        }
        lateRounds.subList(index, lateRounds.size()).clear();
      }
    }
  }

  /** Discards the answers of the open rounds. */
  public void cancelRound() {
    currentRound = null;
    lateRounds.clear();
  }

  /**
   * @param isFitToLead false withholds the distance, so that no leader hands over for it
   */
  public void onQuery(String peerId, Message.ClockQuery query, boolean isFitToLead) {
    replica.send(
        peerId,
        new Message.ClockReply(
            query.epoch(),
            query.nonce(),
            clock.getSteadyTimeMs(),
            delays.getBusyPercent(),
            isFitToLead ? position.getDistanceMs() : NetworkPosition.UNKNOWN_DISTANCE_MS));
  }

  public void onReply(int senderIndex, Message.ClockReply reply) {
    Round round =
        Stream.concat(Stream.ofNullable(currentRound), lateRounds.stream())
            .filter(open -> open.epochNumber() == reply.epoch() && open.nonce() == reply.nonce())
            .findFirst()
            .orElse(null);
    if (round != null) {
      round.answers().addReply(senderIndex, reply);
    }
  }

  private void evaluateRound(PeerClocks answers) {
    evaluateClock(answers);
    timeout.setRoundTripMs(answers.findSupportedValue(Sample::roundTripMs));
    long usualPercent = answers.findSupportedValue(Sample::busyPercent);
    isClusterBusy = usualPercent > MAX_BUSY_PERCENT * 3 / 2;
    // Faulty nodes could lower that value if few honest ones have answered.
    if (delays.getBusyPercent() > Math.max(MAX_BUSY_PERCENT, usualPercent * 4 / 3)
        && answers.haveTwoThirdsAnswered()) {
      overloadedMs = replica.getNowMs();
    }
  }

  private void evaluateClock(PeerClocks answers) {
    boolean wasClockWrong = isClockWrong();
    clock.confirmTime(answers.findSupportedValue(Sample::peerTimeMs));
    offsetMs = answers.computeOffsetMs();
    if (isClockWrong() != wasClockWrong) {
      replica
          .listener()
          .onEvent(describeFault(offsetMs).orElse("this node's clock agrees with its peers again"));
    }
  }

  /** Describes an offset that keeps a node from voting. */
  public static Optional<String> describeFault(long offsetMs) {
    if (Math.abs(offsetMs) <= Tuning.MAX_CLOCK_SKEW_MS) {
      return Optional.empty();
    }
    return Optional.of(
        "this node's clock is "
            + Math.abs(offsetMs)
            + (offsetMs > 0 ? " ms ahead of" : " ms behind")
            + " the clocks of at least a third of the weight, and voting allows "
            + Tuning.MAX_CLOCK_SKEW_MS
            + " ms; synchronize the clock");
  }
}

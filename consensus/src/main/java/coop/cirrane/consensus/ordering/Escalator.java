package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.ballot.BallotCaster;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.InputTrial;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sends this node's overdue inputs to the monitors. Each monitor gets one, and different monitors
 * get different ones, so a leader cannot satisfy them with a small part of a backlog.
 */
public final class Escalator {
  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final Voter voter;
  private final Outbox outbox;
  private final BallotCaster ballotCaster;

  private final LeaderThroughput throughput;

  private boolean isInputDelayed;
  private long window = -1;
  private long dueMs = ReplicaContext.NEVER_MS;

  public Escalator(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Pacemaker pacemaker,
      Voter voter,
      Outbox outbox,
      BallotCaster ballotCaster) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    throughput = new LeaderThroughput(context, tree);
    this.pacemaker = pacemaker;
    this.voter = voter;
    this.outbox = outbox;
    this.ballotCaster = ballotCaster;
  }

  /** Starts the leader's time again, after a time in which this node could not observe it. */
  public void restartTimer() {
    window = -1;
  }

  public void tick() {
    if (!CatchUpRules.isLagging(certificates) && context.selfIndex >= 0) {
      // The leader must have what a relay withheld well before this node blames it.
      ballotCaster.resendBallots(context.getTargets());
      escalateOverdueInputs();
      nullifyIfInputsAreOmitted();
      if (isInputDelayed) {
        pacemaker.onOwnInputDelayed();
      }
    }
  }

  /**
   * Monitors test the leader with a sample, so it could serve them and omit the rest. If it omits
   * the inputs of a third of the weight, the votes of their holders end its window.
   */
  private void nullifyIfInputsAreOmitted() {
    LedgerState tip = tree.getTipState();
    if (window != certificates.getCurrentWindow()
        || tip.hasQueuedWork()
        || tip.view() < certificates.getNotarizedView()) {
      window = certificates.getCurrentWindow();
      throughput.restart();
    }
    throughput.countBlocks(tip);
    if (voter.hasNullifiedCurrentWindow()) {
      return;
    }
    long limitMs = context.load.getRetryDelayMs() + pacemaker.getTimeoutMs();
    long sentBeforeMs = context.getNowMs() - limitMs;
    List<BlockBody> inputs = new ArrayList<>();
    if (throughput.getProposalWaitMs() >= limitMs) {
      outbox.listOverdueInputs(sentBeforeMs).stream()
          .filter(input -> !input.proposals().isEmpty())
          .findFirst()
          .ifPresent(inputs::add);
    }
    if (throughput.getBallotWaitMs() >= limitMs) {
      inputs.addAll(ballotCaster.listOverdueInputs(sentBeforeMs, 1));
    }
    if (inputs.stream().anyMatch(input -> InputTrial.needsBlock(context, tip, input))) {
      ProgressMonitor.logNullify(
          context, certificates, voter, "its leader omits this node's inputs");
      pacemaker.onInputOmitted();
      voter.nullifyAndBroadcast();
    }
  }

  private void escalateOverdueInputs() {
    long nowMs = context.getNowMs();
    if (nowMs < dueMs) {
      return;
    }
    long sentBeforeMs = nowMs - context.load.getRetryDelayMs();
    isInputDelayed = false;
    List<BlockBody> inputs = new ArrayList<>(outbox.listOverdueInputs(sentBeforeMs));
    inputs.addAll(ballotCaster.listOverdueInputs(sentBeforeMs, Tuning.MAX_ESCALATED_BALLOT_COUNT));
    if (inputs.isEmpty()) {
      return;
    }
    // One timeout can be a withholding relay's, which must not keep the timeout raised.
    long delayedBeforeMs = sentBeforeMs - context.replica.config().viewTimeoutMs();
    isInputDelayed =
        !outbox.listOverdueInputs(delayedBeforeMs).isEmpty()
            || !ballotCaster.listOverdueInputs(delayedBeforeMs, 1).isEmpty();
    Collections.shuffle(inputs, context.replica.host().getRandom());
    int leaderIndex = context.schedule.getLeader(certificates.getCurrentWindow());
    int[] monitors =
        context.schedule.streamMonitors().filter(index -> index != leaderIndex).toArray();
    long byteCount = 0;
    for (int index = 0; index < Math.min(inputs.size(), monitors.length); index++) {
      Message message = new Message.Escalation(context.getEpochNumber(), false, inputs.get(index));
      int[] receivers =
          IntStream.iterate(index, rank -> rank < monitors.length, rank -> rank + inputs.size())
              .map(rank -> monitors[rank])
              .toArray();
      context.send(Arrays.stream(receivers), message);
      byteCount += (long) receivers.length * message.encode().length;
    }
    dueMs =
        nowMs
            + Math.max(
                Math.max(pacemaker.getTimeoutMs(), context.load.getRetryDelayMs()),
                byteCount / Tuning.ESCALATED_BYTES_PER_MS);
  }
}

package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.ballot.BallotCaster;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.mempool.Outbox;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.BlockBody;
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
  private final Pacemaker pacemaker;
  private final Outbox outbox;
  private final BallotCaster ballotCaster;
  private long dueMs = ReplicaContext.NEVER_MS;

  public Escalator(
      EpochContext context,
      CertificateStore certificates,
      Pacemaker pacemaker,
      Outbox outbox,
      BallotCaster ballotCaster) {
    this.context = context;
    this.certificates = certificates;
    this.pacemaker = pacemaker;
    this.outbox = outbox;
    this.ballotCaster = ballotCaster;
  }

  public void escalateOverdueInputs() {
    long nowMs = context.getNowMs();
    if (nowMs < dueMs || certificates.isLagging() || context.selfIndex < 0) {
      return;
    }
    long sentBeforeMs = nowMs - context.replica.config().viewTimeoutMs();
    List<BlockBody> inputs = new ArrayList<>(outbox.listOverdueInputs(sentBeforeMs));
    inputs.addAll(ballotCaster.listOverdueInputs(sentBeforeMs, Tuning.MAX_ESCALATED_BALLOT_COUNT));
    if (inputs.isEmpty()) {
      return;
    }
    Collections.shuffle(inputs, context.replica.host().getRandom());
    int[] monitors = context.schedule.streamMonitors().toArray();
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
    dueMs = nowMs + Math.max(pacemaker.getTimeoutMs(), byteCount / Tuning.ESCALATED_BYTES_PER_MS);
  }
}

package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.vote.Views;

/**
 * Sends one overdue input to all nodes after a timeout without a notarized input. The leader of an
 * idle cluster could otherwise omit it for ever, since no window's clock would run.
 */
public final class Escalator {

  private final EpochContext context;
  private final CertificateStore certificates;
  private final Pacemaker pacemaker;
  private final Voter voter;
  private final InputPipeline pipeline;
  private final EscalatedInput escalatedInput;

  /** A stall under load makes every node's inputs overdue, so the heaviest few go first. */
  private final boolean goesFirst;

  private long dueMs = ReplicaContext.NEVER_MS;
  private long sentMs = ReplicaContext.NEVER_MS;
  private long sentView = Views.BASE_VIEW;

  public Escalator(
      EpochContext context,
      CertificateStore certificates,
      Pacemaker pacemaker,
      Voter voter,
      InputPipeline pipeline,
      EscalatedInput escalatedInput) {
    this.context = context;
    this.certificates = certificates;
    this.pacemaker = pacemaker;
    this.voter = voter;
    this.pipeline = pipeline;
    this.escalatedInput = escalatedInput;
    goesFirst =
        context.getNodeCount() <= context.replica.config().directSendLimit()
            || context
                .schedule
                .streamHeaviestNodes(context.epoch.snapshot().totalWeight() / 2)
                .anyMatch(nodeIndex -> nodeIndex == context.selfIndex);
  }

  public void escalateIfDue() {
    long nowMs = context.getNowMs();
    long idleMs = pacemaker.getInputIdleMs();
    // A silent leader is being replaced, and an input that this node holds needs no second one.
    boolean isRedundant =
        voter.hasNullifiedCurrentView()
            || escalatedInput.isEscalatedByHonestNode()
            || sentView == certificates.getCurrentView()
            || (escalatedInput.isPresent() && idleMs > nowMs - sentMs);
    if (context.selfIndex < 0
        || nowMs < dueMs
        || idleMs < pacemaker.getTimeoutMs() * (goesFirst ? 4 : 5) / 4
        || (isRedundant && Math.min(idleMs, nowMs - sentMs) < pacemaker.getWindowLimitMs())
        || certificates.getNotarizedView() > certificates.getCommittedView()) {
      return;
    }
    long sentBeforeMs = nowMs - context.replica.config().viewTimeoutMs();
    pipeline
        .streamWaitingInputs(sentBeforeMs)
        .filter(this::needsBlock)
        .findFirst()
        .ifPresent(this::sendToAllNodes);
  }

  /** Inputs that no block can hold are tried again only after a pause. */
  private boolean needsBlock(Inputs input) {
    dueMs = context.getNowMs() + pacemaker.getTimeoutMs() / 2;
    return escalatedInput.needsBlock(context.selfIndex, input);
  }

  private void sendToAllNodes(Inputs input) {
    Message message = new Message.InputEscalation(context.getEpochNumber(), input);
    context.send(context.schedule.streamNodesByWeight(), message);
    sentMs = context.getNowMs();
    sentView = certificates.getCurrentView();
    dueMs =
        sentMs
            + (long) context.getNodeCount()
                * message.encode().length
                / Tuning.ESCALATED_BYTES_PER_MS;
  }
}

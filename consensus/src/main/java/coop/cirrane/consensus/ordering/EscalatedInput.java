package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.LedgerState;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The one escalated input that this node holds. It keeps the window's clock running in an idle
 * cluster until a block takes it, so a leader that omits it loses its window at the time limit.
 * This node passes it on to each leader, so no node can have a leader timed out that never saw it.
 */
public final class EscalatedInput {
  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final InputPipeline pipeline;

  /** By sender, the time from which another of its inputs is worth a check. */
  private final long[] nextCheckMs;

  /** The nodes that have escalated an input in {@link #sendersView}. */
  private final BitSet senders = new BitSet();

  private long sendersView = Views.BASE_VIEW;
  private @Nullable Inputs input;
  private int inputSenderIndex;
  private long adoptedView;
  private long sentWindow = -1;

  /** When the leader was sent the input, or last had a block with inputs in flight. */
  private long servedMs;

  public EscalatedInput(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Pacemaker pacemaker,
      InputPipeline pipeline) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.pacemaker = pacemaker;
    this.pipeline = pipeline;
    nextCheckMs = new long[context.getNodeCount()];
    Arrays.fill(nextCheckMs, ReplicaContext.NEVER_MS);
  }

  public boolean isPresent() {
    return input != null;
  }

  /**
   * Returns whether the leader has proposed no input at all for a timeout since it got this one.
   */
  boolean isIgnored() {
    return input != null
        && sentWindow == certificates.getCurrentWindow()
        && !context.isLeader(sentWindow)
        && Math.min(context.getNowMs() - servedMs, pacemaker.getInputIdleMs())
            >= pacemaker.getResponseTimeoutMs();
  }

  /** Returns whether an honest node has started the clocks of all nodes in the current view. */
  boolean isEscalatedByHonestNode() {
    return input != null
        && sendersView == certificates.getCurrentView()
        && 3 * senders.stream().mapToLong(context::getWeight).sum()
            >= context.epoch.snapshot().totalWeight();
  }

  /**
   * Admits an escalated input like any other, and may hold it. While inputs are notarized, the
   * clock runs without one.
   */
  public void onEscalation(int senderIndex, Inputs offered) {
    if (!pipeline.admitEscalation(senderIndex, offered)) {
      return;
    }
    if (sendersView != certificates.getCurrentView()) {
      sendersView = certificates.getCurrentView();
      senders.clear();
    }
    senders.set(senderIndex);
    long minIdleMs = pacemaker.getTimeoutMs() / 2;
    if (input != null
        || pacemaker.getInputIdleMs() < minIdleMs
        || context.getNowMs() < nextCheckMs[senderIndex]) {
      return;
    }
    nextCheckMs[senderIndex] = context.getNowMs() + minIdleMs;
    if (!needsBlock(senderIndex, offered)) {
      return;
    }
    if (pipeline.verifyEscalation(offered)) {
      input = offered;
      inputSenderIndex = senderIndex;
      adoptedView = certificates.getCurrentView();
      sentWindow = -1;
      sendToLeader(offered);
    } else {
      context.ignoreNode(senderIndex, "invalid signature on an escalated input");
    }
  }

  /**
   * Sends the input to a new leader, or drops it once no block needs to take it. It stays for its
   * view, since it may have displaced an input that still waits.
   */
  public void updateInput() {
    if (input != null && needsBlock(inputSenderIndex, input)) {
      sendToLeader(input);
      if (tree.getCandidates().stream().allMatch(block -> block.header().hasEmptyBody())) {
        return;
      }
    } else if (certificates.getCurrentView() != adoptedView) {
      input = null;
    }
    servedMs = context.getNowMs();
  }

  private void sendToLeader(Inputs held) {
    if (sentWindow != certificates.getCurrentWindow()) {
      sentWindow = certificates.getCurrentWindow();
      servedMs = context.getNowMs();
      context.send(
          context.schedule.getLeader(sentWindow),
          new Message.InputEscalation(context.getEpochNumber(), held));
    }
  }

  /** Returns whether an honest leader adds a block for the input of {@code escalation}. */
  boolean needsBlock(int senderIndex, Inputs escalation) {
    LedgerState tip = tree.getTipState();
    return tip.epoch().number() == context.getEpochNumber()
        && pipeline.needsBlock(senderIndex, escalation, tip);
  }
}

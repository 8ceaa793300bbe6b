package coop.cirrane.consensus.mempool;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import coop.cirrane.consensus.collect.WeightedSampler;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tests the leader with the inputs that nodes escalate, a few at a time: it sends them to the
 * leader, and expects them in a block within a timeout. No node can turn this against an honest
 * leader, which gets each input from the monitor itself. See journal/bad-leaders.md.
 */
public final class InputMonitor {
  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final RejoinLimiter rejoins;

  /** The newest unchecked input of each sender. */
  private final Map<Integer, BlockBody> candidatesBySender = new LinkedHashMap<>();

  private final List<BlockBody> inputs = new ArrayList<>();
  private Digest checkedBlockHash = Digest.ZERO;
  private long sentWindow = -1;
  private long waitStartMs;

  private long selectedMs = ReplicaContext.NEVER_MS;

  public InputMonitor(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Pacemaker pacemaker,
      Mempool mempool) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.pacemaker = pacemaker;
    rejoins = mempool.rejoinLimiter;
  }

  void addCandidate(int senderIndex, BlockBody candidate) {
    // Few nodes have large inputs, so those are held only while few others are.
    candidatesBySender.remove(senderIndex);
    if (candidate.encode().length <= Tuning.MAX_COMMON_INPUT_BYTES
        || candidatesBySender.size() < Tuning.MAX_LARGE_INPUT_COUNT) {
      candidatesBySender.put(senderIndex, candidate);
    }
  }

  /** Returns whether inputs are overdue. That lasts through the pause between two of them. */
  public boolean hasOverdueInputs() {
    return !inputs.isEmpty() || context.getNowMs() - selectedMs < 2 * pacemaker.getTimeoutMs();
  }

  /** Returns whether the leader has had a timeout for the inputs, and has omitted one. */
  public boolean isInputOmitted() {
    return !inputs.isEmpty()
        && sentWindow == certificates.getCurrentWindow()
        && context.getNowMs() - waitStartMs
            >= pacemaker.getTimeoutMs() * (context.load.isHigh() ? 2 : 1);
  }

  /** Starts the wait again, after a time in which this node could not observe the leader. */
  public void restartTimer() {
    sentWindow = -1;
  }

  /** Follows the tip and the window, and selects the next inputs when they are due. */
  public void update() {
    if (inputs.isEmpty() && candidatesBySender.isEmpty()) {
      return;
    }
    LedgerState tip = tree.getTipState();
    if (tip.hasQueuedWork()
        || tip.epoch().number() != context.getEpochNumber()
        || tip.view() < certificates.getNotarizedView()) {
      waitStartMs = context.getNowMs(); // The tip does not show what the next block can hold.
      return;
    }
    if (!tip.blockHash().equals(checkedBlockHash)) {

      inputs.removeIf(input -> !needsBlock(tip, input));
      if (inputs.stream().anyMatch(input -> isCrowdedOut(tip, input))) {
        waitStartMs = context.getNowMs();
      }
    }
    checkedBlockHash = tip.blockHash();
    if (inputs.isEmpty() && context.getNowMs() - selectedMs >= context.load.getRetryDelayMs()) {
      selectInputs(tip);
    }
    if (!inputs.isEmpty() && sentWindow != certificates.getCurrentWindow()) {
      sentWindow = certificates.getCurrentWindow();

      waitStartMs = context.getNowMs();
      for (BlockBody input : inputs) {
        context.send(
            context.schedule.getLeader(sentWindow),
            new Message.Escalation(context.getEpochNumber(), true, input));
      }
    }
  }

  /** Draws half of the senders by weight, because faulty nodes may be most of them by count. */
  private void selectInputs(LedgerState tip) {
    for (int draw = 0;
        draw < Tuning.MAX_INPUT_DRAW_COUNT
            && !candidatesBySender.isEmpty()
            && inputs.size() < (context.load.isHigh() ? 1 : Tuning.MONITORED_INPUT_COUNT);
        draw++) {
      boolean isByWeight = context.nextRandomLong() < 0;
      int senderIndex =
          new WeightedSampler(
                  Ints.toArray(candidatesBySender.keySet()),
                  index -> isByWeight ? context.getWeight(index) : 1)
              .sample(context.nextRandomLong());
      BlockBody candidate = requireNonNull(candidatesBySender.remove(senderIndex));
      if (needsBlock(tip, candidate)) {
        if (context.replica.ledger().verifyInputs(context.epoch, candidate)) {
          inputs.add(candidate);
          selectedMs = context.getNowMs();
          sentWindow = -1;
        } else {
          context.ignoreNode(senderIndex, "invalid signature on an escalated input");
        }
      }
    }
  }

  private boolean needsBlock(LedgerState tip, BlockBody candidate) {
    return candidate.rejoins().stream().allMatch(rejoins::isExpected)
        && InputTrial.needsBlock(context, tip, candidate);
  }

  private boolean isCrowdedOut(LedgerState tip, BlockBody awaited) {
    PendingBlock block = tree.find(tip.blockHash());
    if (block == null || block.header().isTail()) {
      return false;
    }
    PendingBlock parent = tree.find(block.header().parentHash());
    LedgerState parentState =
        parent == null
            ? context.replica.getFinalizedState()
            : requireNonNull(parent.getExecuted()).state();
    return InputTrial.isCrowdedOut(context, parentState, block.block(), awaited);
  }
}

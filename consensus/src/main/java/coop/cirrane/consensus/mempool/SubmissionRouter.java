package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.LedgerState;
import java.util.Optional;

/** Moves submissions between this node and the leaders. */
public final class SubmissionRouter {

  private final EpochContext context;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final Mempool mempool;
  private final Outbox outbox;
  private boolean hasUncoveredRestart;

  public SubmissionRouter(
      EpochContext context, BlockTree tree, Pacemaker pacemaker, Mempool mempool, Outbox outbox) {
    this.context = context;
    this.tree = tree;
    this.pacemaker = pacemaker;
    this.mempool = mempool;
    this.outbox = outbox;
  }

  /**
   * A restarted node signs again only in the window after its fence, so the end of this one counts
   * as work.
   */
  public void onCommitted(Block block, Optional<Head> head) {
    mempool.proposals.onCommitted(block);
    hasUncoveredRestart |= mempool.fences.onCommitted(block);
    if (hasUncoveredRestart && head.isPresent()) {
      hasUncoveredRestart = false;
      pacemaker.requestWindowEnd(Views.getWindow(head.get().header().view()));
    }
  }

  LeaderTargets getTargets() {
    return context.getTargets();
  }

  LedgerState getTipState() {
    return tree.getTipState();
  }

  void submitToLeaders(long sentWindow, Inputs inputs) {
    context.send(
        context.getTargets().streamLeadersAfter(sentWindow, context.schedule),
        new Message.InputSubmission(context.getEpochNumber(), inputs));
  }

  /**
   * Submits this node's fence, in place of an earlier one, until the chain holds it or another. A
   * recovering node may not know the leader, so it escalates a repeated fence at once.
   */
  public void submitFence(Fence fence, boolean isRepeated) {
    outbox.addFence(fence);
    if (isRepeated) {
      context.send(
          context.schedule.streamNodesByWeight(),
          new Message.InputEscalation(context.getEpochNumber(), Inputs.ofFence(fence)));
    }
  }
}

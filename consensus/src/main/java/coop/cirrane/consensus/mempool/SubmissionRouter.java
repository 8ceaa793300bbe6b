package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.LedgerState;
import java.util.List;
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
   * A restarted node signs again only in the window after its fence or rejoin record, so the end of
   * this one counts as work.
   */
  public void onCommitted(Block block, Optional<Head> head) {
    mempool.proposals.onCommitted(block);
    hasUncoveredRestart |= mempool.fences.onCommitted(block);
    for (Rejoin rejoin : block.hasParts() ? List.<Rejoin>of() : block.getBody().rejoins()) {
      hasUncoveredRestart |= mempool.rejoinLimiter.onCommitted(rejoin);
    }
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

  void submitToLeaders(long sentWindow, Inputs inputs, List<Rejoin> rejoins) {
    long epochNumber = context.getEpochNumber();
    context.send(
        context.getTargets().streamLeadersAfter(sentWindow, context.schedule),
        context.epoch.rulesVersion() >= RulesVersion.FOURTH
            ? new Message.InputSubmission(epochNumber, inputs)
            : new Message.Submission(epochNumber, createLegacyBody(inputs, rejoins)));
  }

  /** Returns the form in which inputs travel under rules versions 1 to 3. */
  public static BlockBody createLegacyBody(Inputs inputs, List<Rejoin> rejoins) {
    return new BlockBody(
        0, inputs.proposals(), List.of(), inputs.withdrawals(), inputs.evidence(), rejoins);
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

  /** A recovering node may not know the leader, so it escalates a repeated record at once. */
  public void submitRejoin(Rejoin rejoin, boolean isRepeated) {
    outbox.addRejoin(rejoin);
    if (isRepeated) {
      context.send(
          context.schedule.streamNodesByWeight(),
          new Message.Escalation(
              context.getEpochNumber(),
              BlockBody.ofOtherInputs(List.of(), List.of(), List.of(rejoin))));
    }
  }
}

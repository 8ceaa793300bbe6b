package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.LedgerState;
import java.util.List;
import java.util.Optional;

/** Moves submissions between this node and the leaders. */
public final class SubmissionRouter {

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final Mempool mempool;
  private final Outbox outbox;
  private boolean hasUncoveredRejoin;

  public SubmissionRouter(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Pacemaker pacemaker,
      Mempool mempool,
      Outbox outbox) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.pacemaker = pacemaker;
    this.mempool = mempool;
    this.outbox = outbox;
  }

  public void onSubmission(int senderIndex, BlockBody items) {
    if (isUpcomingLeader()) {
      addRejoins(senderIndex, items.rejoins());
      mempool.proposals.addProposals(senderIndex, items.proposals());
      if (!items.withdrawals().isEmpty() || !items.evidence().isEmpty()) {
        LedgerState tip = tree.getTipState();
        mempool.addWithdrawals(senderIndex, items.withdrawals(), tip);
        mempool.addEvidence(senderIndex, items.evidence(), tip);
      }
    }
  }

  private boolean isUpcomingLeader() {
    return context.leadsWithin(certificates.getCurrentWindow(), Tuning.UPCOMING_WINDOW_COUNT);
  }

  private void addRejoins(int senderIndex, List<Rejoin> rejoins) {
    for (Rejoin rejoin : rejoins) {
      if (!mempool.rejoinLimiter.isObsolete(rejoin)) {
        if (!rejoin.verify(context.replica.scheme(), context.epoch)) {
          context.ignoreNode(senderIndex, "invalid signature on a rejoin record");
          return;
        }
        mempool.addRejoin(rejoin);
      }
    }
  }

  /** A rejoined node signs again only in the next window, so the end of this one counts as work. */
  public void onCommitted(Block block, Optional<Head> head) {
    mempool.proposals.onCommitted(block);
    for (Rejoin rejoin : block.getBody().rejoins()) {
      hasUncoveredRejoin |= mempool.rejoinLimiter.onCommitted(rejoin);
    }
    if (hasUncoveredRejoin && head.isPresent()) {
      hasUncoveredRejoin = false;
      pacemaker.requestWindowEnd(Views.getWindow(head.get().header().view()));
    }
  }

  LeaderTargets getTargets() {
    return context.getTargets();
  }

  LedgerState getTipState() {
    return tree.getTipState();
  }

  void submitToLeaders(long sentWindow, BlockBody items) {
    context.send(
        context.getTargets().streamLeadersAfter(sentWindow, context.schedule),
        new Message.Submission(context.getEpochNumber(), items));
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

package coop.cirrane.consensus.mempool;

import coop.cirrane.consensus.dissemination.LeaderRoute;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.pacing.LeaderTargets;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Moves submissions between this node, relays and leaders. */
public final class SubmissionRouter {

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Pacemaker pacemaker;
  private final Mempool mempool;
  private final Outbox outbox;
  private final LeaderRoute leaderRoute;
  private final Map<Integer, Rejoin> committedRejoins = new HashMap<>();
  private boolean hasUncoveredRejoin;

  public SubmissionRouter(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Pacemaker pacemaker,
      Mempool mempool,
      Outbox outbox,
      LeaderRoute leaderRoute) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.pacemaker = pacemaker;
    this.mempool = mempool;
    this.outbox = outbox;
    this.leaderRoute = leaderRoute;
  }

  public void onSubmission(int senderIndex, BlockBody items) {
    LeaderTargets targets = LeaderTargets.create(certificates, tree);
    boolean isLeader =
        context.leadsWithin(certificates.getCurrentWindow(), Pacemaker.UPCOMING_WINDOW_COUNT);
    for (Rejoin rejoin : items.rejoins()) {
      if (rejoin.equals(committedRejoins.get(rejoin.nodeIndex()))
          || !(isLeader || rejoin.nodeIndex() == senderIndex)) {
        continue;
      }
      if (!rejoin.verify(context.replica.scheme(), context.epoch)) {
        context.ignoreNode(senderIndex, "invalid signature on a rejoin record");
        return;
      }
      if (isLeader) {
        mempool.addRejoin(rejoin);
      } else {
        outbox.addRejoin(rejoin);
      }
    }
    if (!context.leadsWithin(
        certificates.getCurrentWindow(), targets.lastWindow() - targets.currentWindow())) {
      leaderRoute.onProposals(senderIndex, items.proposals());
    }
    if (isLeader) {
      mempool.addProposals(senderIndex, items.proposals());
      if (!items.withdrawals().isEmpty() || !items.evidence().isEmpty()) {
        LedgerState tip = tree.getTipState();
        mempool.addWithdrawals(senderIndex, items.withdrawals(), tip);
        mempool.addEvidence(senderIndex, items.evidence(), tip);
      }
    }
  }

  /** A rejoined node signs again only in the next window, so the end of this one counts as work. */
  public void onCommitted(Block block, Optional<Head> head) {
    for (Rejoin rejoin : block.getBody().rejoins()) {
      committedRejoins.put(rejoin.nodeIndex(), rejoin);
      hasUncoveredRejoin = true;
    }
    if (hasUncoveredRejoin && head.isPresent()) {
      hasUncoveredRejoin = false;
      pacemaker.requestWindowEnd(Views.getWindow(head.get().header().view()));
    }
  }

  LeaderTargets getTargets() {
    return LeaderTargets.create(certificates, tree);
  }

  LedgerState getTipState() {
    return tree.getTipState();
  }

  void submitToLeaders(long sentWindow, BlockBody items) {
    context.send(
        LeaderTargets.create(certificates, tree).streamLeadersAfter(sentWindow, context.schedule),
        new Message.Submission(context.getEpochNumber(), items));
  }

  /** Sends proposals that no leader has been sent yet. */
  void submitNewProposals(BlockBody items) {
    leaderRoute
        .findProposalRelay(items.proposals().size())
        .ifPresentOrElse(
            relayIndex ->
                context.send(relayIndex, new Message.Submission(context.getEpochNumber(), items)),
            () -> submitToLeaders(-1, items));
  }

  public void submitRejoin(Rejoin rejoin, boolean isForAllNodes) {
    outbox.addRejoin(rejoin);
    if (isForAllNodes) {
      context.send(
          context.streamPeers(),
          new Message.Submission(
              context.getEpochNumber(),
              new BlockBody(0, List.of(), List.of(), List.of(), List.of(), List.of(rejoin))));
    }
  }
}

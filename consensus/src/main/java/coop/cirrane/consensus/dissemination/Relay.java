package coop.cirrane.consensus.dissemination;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.Availability;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Views;
import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Forwards a leader's blocks as that leader has assigned, up to two groups' worth per view. */
public final class Relay {
  private static final int MAX_GROUPS_PER_VIEW = 2;

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final LeaderRoute leaderRoute;
  private final Availability availability;
  private final NavigableMap<Long, Message.RelayAssignment> assignmentsByWindow = new TreeMap<>();
  private final NavigableMap<Long, BitSet> recipientsByView = new TreeMap<>();

  public Relay(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      LeaderRoute leaderRoute,
      Availability availability) {
    this.availability = availability;
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.leaderRoute = leaderRoute;
  }

  public void onAssignment(int senderIndex, Message.RelayAssignment assignment) {
    long window = Views.getWindow(assignment.firstView());
    long windowOffset = window - certificates.getCurrentWindow();
    if (windowOffset < 0
        || windowOffset > Tuning.UPCOMING_WINDOW_COUNT
        || senderIndex != context.schedule.getLeader(window)
        || assignment.relays().nodeCount() != context.getNodeCount()
        || assignment.targets().nodeCount() != context.getNodeCount()
        || certificates.isLagging()) {
      return;
    }
    assignmentsByWindow.put(window, assignment);
    // A slow node lets the leader replace it, and forwards until then.
    if (availability.findDeclineReason().isEmpty()) {
      context.send(
          senderIndex, new Message.RelayAck(context.getEpochNumber(), assignment.firstView() - 1));
    }
    // A block can overtake the assignment.
    tree.getBlocksFrom(assignment.firstView()).forEach(pending -> forwardBlock(pending.signed));
  }

  /** Requires a block that its leader signed. Each node is sent one block per view. */
  public void forwardBlock(SignedBlock signed) {
    BlockHeader header = signed.block().header();
    Message.RelayAssignment assignment = assignmentsByWindow.get(Views.getWindow(header.view()));
    if (assignment == null) {
      return;
    }
    BitSet recipients = recipientsByView.computeIfAbsent(header.view(), _ -> new BitSet());
    int maxCount =
        MAX_GROUPS_PER_VIEW
            * (RelayTree.getGroupSize(context.getNodeCount()) + RelayTree.MAX_FED_RELAY_COUNT);
    int[] newRecipients =
        IntStream.concat(
                assignment.relays().stream(),
                context.streamPeers().filter(assignment.targets()::contains))
            .filter(nodeIndex -> nodeIndex != context.selfIndex && !recipients.get(nodeIndex))
            .limit(maxCount - recipients.cardinality())
            .toArray();
    Arrays.stream(newRecipients).forEach(recipients::set);
    leaderRoute.onBlockRelayed(signed.block().hash(), Arrays.stream(newRecipients));
    context.send(
        header.leaderIndex(), new Message.RelayAck(context.getEpochNumber(), header.view()));
    context.send(
        Arrays.stream(newRecipients),
        new Message.BlockProposal(
            context.getEpochNumber(), signed, certificates.getJustification(header)));
  }

  public void prune() {
    recipientsByView.headMap(certificates.getCommittedView()).clear();
    assignmentsByWindow.headMap(certificates.getCurrentWindow() - 1).clear();
  }
}

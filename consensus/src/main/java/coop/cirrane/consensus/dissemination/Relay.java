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
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Forwards one block per view of the current window: as the leader's gateway to the relays of this
 * node's zone, and as one of those relays to its group.
 */
public final class Relay {
  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final LeaderRoute leaderRoute;
  private final Availability availability;
  private final NavigableSet<Long> gatewayWindows = new TreeSet<>();
  private final NavigableSet<Long> gatewayViews = new TreeSet<>();
  private final NavigableSet<Long> relayedViews = new TreeSet<>();

  public Relay(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      LeaderRoute leaderRoute,
      Availability availability) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.leaderRoute = leaderRoute;
    this.availability = availability;
  }

  public void onAssignment(int senderIndex, Message.RelayAssignment assignment) {
    long window = Views.getWindow(assignment.firstView());
    long windowOffset = window - certificates.getCurrentWindow();
    if (windowOffset >= 0
        && windowOffset <= Tuning.UPCOMING_WINDOW_COUNT
        && senderIndex == context.schedule.getLeader(window)) {
      if (gatewayWindows.add(window)) {
        // A block can overtake the assignment.
        tree.getBlocksFrom(assignment.firstView())
            .forEach(pending -> forwardBlock(pending.signed, true));
      }
      acknowledge(senderIndex, assignment.firstView() - 1);
    }
  }

  /** A slow node lets the leader replace it, and forwards until then. */
  private void acknowledge(int leaderIndex, long view) {
    if (availability.findDeclineReason().isEmpty()) {
      context.send(leaderIndex, new Message.RelayAck(context.getEpochNumber(), view));
    }
  }

  /**
   * Requires a block that its leader signed and that this node admits.
   *
   * @param isFromLeader whether the leader sent it without a request
   */
  public void forwardBlock(SignedBlock signed, boolean isFromLeader) {
    BlockHeader header = signed.block().header();
    long view = header.view();
    boolean isGateway = isFromLeader && gatewayWindows.contains(Views.getWindow(view));
    // A leader of few nodes sends its blocks to each of them.
    if (context.selfIndex < 0
        || (isFromLeader && !isGateway)
        || Views.getWindow(view) != certificates.getCurrentWindow()) {
      return;
    }
    RelayTree relays = new RelayTree(context, context.schedule.getZone(context.selfIndex), view);
    IntStream.Builder builder = IntStream.builder();
    if (isGateway && gatewayViews.add(view)) {
      relays.streamRelays().filter(index -> index != context.selfIndex).forEach(builder);
      acknowledge(header.leaderIndex(), view);
    }
    if (relays.isRelay(context.selfIndex) && relayedViews.add(view)) {
      relays.streamTargets(context.selfIndex).forEach(builder);
    }
    int[] recipients = builder.build().toArray();
    if (recipients.length > 0) {
      leaderRoute.onBlockRelayed(signed.block().hash(), Arrays.stream(recipients));
      context.send(
          Arrays.stream(recipients),
          new Message.BlockProposal(
              context.getEpochNumber(), signed, certificates.getJustification(header)));
    }
  }

  public void prune() {
    long firstView = Views.getFirstView(certificates.getCurrentWindow());
    gatewayViews.headSet(firstView).clear();
    relayedViews.headSet(firstView).clear();
    gatewayWindows.headSet(certificates.getCurrentWindow()).clear();
  }
}

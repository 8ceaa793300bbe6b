package coop.cirrane.consensus.dissemination;

import com.google.common.primitives.Ints;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Views;
import java.util.Arrays;
import java.util.List;

/**
 * Sends a leader's blocks: directly, or to a gateway in each zone, which passes them to the view's
 * {@link RelayTree}. A zone's gateways take turns, and stay for the window, so that their wide-area
 * connections leave slow start once. A gateway that does not acknowledge is replaced.
 */
public final class Disseminator {
  private static final int GATEWAYS_PER_ZONE = 3;
  private static final int MAX_ATTEMPT_COUNT = 3;

  private final EpochContext context;
  private final Pacemaker pacemaker;
  private final BlockGossip gossip;
  private final long[] acknowledgedViews;

  /** By zone and turn, the gateway, or -1 if the zone has too few nodes. */
  private final int[] gateways;

  private long assignedWindow = -1;

  public Disseminator(EpochContext context, Pacemaker pacemaker, BlockGossip gossip) {
    this.context = context;
    this.pacemaker = pacemaker;
    this.gossip = gossip;
    gateways = new int[context.schedule.getZones().size() * GATEWAYS_PER_ZONE];
    acknowledgedViews = new long[context.getNodeCount()];
    Arrays.fill(acknowledgedViews, Long.MIN_VALUE);
  }

  static boolean usesRelays(EpochContext context) {
    return context.getNodeCount() > context.replica.config().directSendLimit();
  }

  public void onAcknowledged(int senderIndex, long view) {
    acknowledgedViews[senderIndex] = Math.max(acknowledgedViews[senderIndex], view);
  }

  /** Assigns gateways ahead of a window of this node, so that its first block meets no dead one. */
  public void prepareWindow(long window) {
    if (usesRelays(context) && window > assignedWindow) {
      assignedWindow = window;
      Arrays.fill(gateways, -1);
      for (int slot = 0; slot < gateways.length; slot++) {
        assignGateway(slot, Views.getFirstView(window));
        superviseGateway(slot, Views.getFirstView(window) - 1, 1);
      }
    }
  }

  public void disseminate(SignedBlock signed, List<Certificate> justification) {
    Message message = new Message.BlockProposal(context.getEpochNumber(), signed, justification);
    context.load.onBlock(signed.block());
    if (!usesRelays(context)) {
      context.send(context.streamPeers(), message);
      return;
    }
    long view = signed.block().view();
    prepareWindow(Views.getWindow(view));
    // One gateway per zone keeps the links free. A relay that withholds is worth more copies.
    boolean usesAllGateways =
        gossip.hasMissedBlocks() || signed.block().getBodyByteCount() < Tuning.SMALL_BLOCK_BYTES;
    for (int slot = 0; slot < gateways.length; slot++) {
      int turn = (int) (view % countGateways(slot - slot % GATEWAYS_PER_ZONE));
      if (gateways[slot] >= 0 && (usesAllGateways || slot % GATEWAYS_PER_ZONE == turn)) {
        context.send(gateways[slot], message);
        superviseGateway(slot, view, 1);
      }
    }
    if (gossip.hasMissedBlocks()) {
      gossip.onBlockAdded(signed, false); // Otherwise a leader has no time to serve requests.
    }
  }

  private int countGateways(int firstSlot) {
    return (int)
        Math.max(
            1,
            Arrays.stream(gateways, firstSlot, firstSlot + GATEWAYS_PER_ZONE)
                .filter(index -> index >= 0)
                .count());
  }

  /** Keeps the slot's gateway if the zone has no other candidate. */
  private void assignGateway(int slot, long firstView) {
    int candidate =
        RelayTree.drawNode(
            context,
            context.schedule.getZones().get(slot / GATEWAYS_PER_ZONE),
            context.replica.host().getRandom(),
            index ->
                index != context.selfIndex
                    && !context.isIgnored(index)
                    && !Ints.contains(gateways, index));
    if (candidate >= 0) {
      gateways[slot] = candidate;

      context.send(candidate, new Message.RelayAssignment(context.getEpochNumber(), firstView));
    }
  }

  /** Replaces the gateway unless it acknowledges {@code view} in time. */
  private void superviseGateway(int slot, long view, int attempt) {
    int gateway = gateways[slot];
    long window = assignedWindow;
    if (gateway < 0 || attempt > MAX_ATTEMPT_COUNT) {
      return;
    }
    context.runLater(
        pacemaker.getTimeoutMs() * 2 / 5,
        () -> {
          if (window == assignedWindow
              && gateways[slot] == gateway
              && acknowledgedViews[gateway] < view) {
            // The block is not sent again: gossip delivers it, and this node's link may be the
            // cause.
            long nextView = Math.min(view + 1, Views.getLastView(window));
            assignGateway(slot, nextView);
            superviseGateway(slot, nextView - 1, attempt + 1);
          }
        });
  }
}

package coop.cirrane.consensus.dissemination;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.pacing.Availability;
import coop.cirrane.consensus.pacing.CatchUpRules;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Views;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A follower's part in spreading blocks. As a gateway it passes a block to one path's relays in its
 * zone, and as a relay it sends or announces the block to each member of its group, each once per
 * view.
 */
public final class Relay {
  /** An announcement costs about as much as a smaller block, so both relays send that to all. */
  private static final int MIN_ANNOUNCED_BYTES = 8 << 10;

  /** Blocks and parts further ahead are dropped, and fetched when they are due. */
  private static final int MAX_VIEW_LEAD = 12;

  private record ViewPath(long view, int path) {}

  private final EpochContext context;
  private final CertificateStore certificates;
  private final Availability availability;
  private final Supplier<RelayGroups> groups;
  private final BlockGossip gossip;
  private final BlockPuller puller;
  private final Set<ViewPath> gatewayViews = new HashSet<>();
  private final Set<Long> relayedViews = new HashSet<>();

  public Relay(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      Availability availability) {
    this.context = context;
    this.certificates = certificates;
    this.availability = availability;
    groups = Suppliers.memoize(() -> new RelayGroups(context));
    gossip = new BlockGossip(context, certificates);
    puller = new BlockPuller(context, certificates, tree);
  }

  /** Returns whether a leader can have reached {@code view} by now. */
  public boolean isWithinLead(long view) {
    long currentWindow = certificates.getCurrentWindow();
    long leadStartView =
        Views.getWindow(view) > currentWindow
            ? Views.getFirstView(currentWindow + 1)
            : certificates.getCurrentView();
    return view < leadStartView + MAX_VIEW_LEAD && isLeaderDue(Views.getWindow(view));
  }

  /** A successor must not occupy the views of a window into which the term will be continued. */
  boolean isLeaderDue(long window) {
    return window <= Math.max(certificates.getCurrentWindow(), context.getTargets().lastWindow())
        || context.isContinued(window);
  }

  /** Returns the nodes that a leader sends a small block to, besides its gateways. */
  IntStream streamAllPrimaryRelays(long view) {
    return selectFollowers(groups.get().streamAllPrimaryRelays(view), context.selfIndex);
  }

  public void onAnnouncement(int senderIndex, Message.BlockAnnouncement announcement) {
    long view = announcement.view();
    if (context.selfIndex < 0 || !puller.isMissing(view)) {
      return;
    }
    boolean isFromRelay = groups.get().isOwnRelay(senderIndex, view);
    if (isFromRelay || gossip.isSource(senderIndex)) {
      // While the relays deliver, a request at once would only bring a second copy.
      puller.addSource(senderIndex, announcement, gossip.hasMissedBlocks());
    }
  }

  /** Takes a further copy of a block that the tree holds. */
  public void onDuplicate(int senderIndex, Message.BlockProposal proposal, SignedBlock known) {
    if (context.selfIndex >= 0) {
      long view = known.block().view();
      puller.onBlock(senderIndex, known.block());
      forwardAsGateway(senderIndex, proposal.gatewayPath(), known);
      if (!Disseminator.usesRelays(context) && !isDirect(senderIndex, proposal)) {
        forwardAsRelay(known, false);
      }
      if (gossip.hasMissedBlocks() && isOnPath(senderIndex, view)) {
        gossip.onBlockRelayed(view);
      }
    }
  }

  /**
   * Takes a block that its leader signed and that enters the tree.
   *
   * @param isFetched whether this node knew of the block from a certificate or a child
   */
  public void onNewBlock(int senderIndex, Message.BlockProposal proposal, boolean isFetched) {
    if (context.selfIndex < 0 || CatchUpRules.isLagging(certificates)) {
      return;
    }
    SignedBlock signed = proposal.block();
    long view = signed.block().view();
    boolean isPulled = puller.onBlock(senderIndex, signed.block());
    forwardAsGateway(senderIndex, proposal.gatewayPath(), signed);
    if (Disseminator.usesRelays(context)) {
      forwardAsRelay(signed, isPulled);
      gossip.onBlockAdded(signed, (isPulled || isFetched) && !isOnPath(senderIndex, view));
    } else if (!isDirect(senderIndex, proposal) && !isFetched) {
      forwardAsRelay(signed, isPulled); // The leader has a lower direct_send_limit.
    }
  }

  /** A leader of few nodes sends its blocks to each of them. */
  private static boolean isDirect(int senderIndex, Message.BlockProposal proposal) {
    return proposal.gatewayPath() < 0
        && senderIndex == proposal.block().block().header().leaderIndex();
  }

  /** Takes a block that enters the tree, and that this node has built or assembled from parts. */
  public void onLocalBlock(SignedBlock signed) {
    if (Disseminator.usesRelays(context) && !CatchUpRules.isLagging(certificates)) {
      puller.updateDelay(signed.block());
      gossip.onBlockAdded(signed, false);
    }
  }

  /** Notes that the paths have delivered a block, although after another source. */
  void onBlockRelayed(long view) {
    gossip.onBlockRelayed(view);
  }

  /**
   * Forwards an authenticated part with inputs, and returns the recipients. A relay sends it to its
   * half of the group, and to the other relay, whose gateway may be late.
   *
   * @param gatewayPath the path for which this node is a gateway, or -1
   * @param isFirstCopy whether a relay's half may still lack the part
   */
  int[] forwardInputs(int senderIndex, BlockPart part, int gatewayPath, boolean isFirstCopy) {
    long view = part.id().getRouteView();
    IntStream recipients = IntStream.empty();
    if (gatewayPath >= 0) {
      recipients = groups.get().streamRelays(view, gatewayPath);
    }
    if (isFirstCopy && groups.get().isOwnRelay(context.selfIndex, view)) {
      recipients =
          Streams.concat(
              recipients,
              groups.get().streamOwnRelays(view),
              Arrays.stream(groups.get().listOwnHalf(context.selfIndex, view)));
    }
    return sendPart(recipients.filter(index -> index != senderIndex), part, List.of());
  }

  /** Like {@link #forwardInputs}, but both relays send it to the whole group. */
  int[] forwardOutline(BlockPart part, BlockHeader header, int gatewayPath, boolean isFirstCopy) {
    long view = header.view();
    boolean isRelay = isFirstCopy && groups.get().isOwnRelay(context.selfIndex, view);
    if (gatewayPath < 0 && !isRelay) {
      return new int[0];
    }
    IntStream recipients = IntStream.empty();
    if (gatewayPath >= 0) {
      recipients = groups.get().streamRelays(view, gatewayPath);
    }
    if (isRelay) {
      relayedViews.add(view);
      recipients = IntStream.concat(recipients, groups.get().streamOwnGroup());
    }
    int[] served = sendPart(recipients, part, certificates.getJustification(header));
    if (gatewayPath >= 0) {
      acknowledgeBlock(header);
    }
    return served;
  }

  private int[] sendPart(IntStream nodeIndexes, BlockPart part, List<Certificate> justification) {
    int leaderIndex = context.schedule.getLeader(Views.getWindow(part.id().view()));
    int[] recipients =
        CatchUpRules.isLagging(certificates)
            ? new int[0]
            : selectFollowers(nodeIndexes, leaderIndex).toArray();
    context.send(
        Arrays.stream(recipients),
        new Message.Part(context.getEpochNumber(), part, justification, -1));
    return recipients;
  }

  /** A relay does not know the gateways, so any sender counts for it. */
  boolean isOnPath(int senderIndex, long view) {
    return groups.get().isOwnRelay(senderIndex, view)
        || groups.get().isOwnRelay(context.selfIndex, view);
  }

  private void forwardAsGateway(int senderIndex, int path, SignedBlock signed) {
    BlockHeader header = signed.block().header();
    if (path >= 0
        && senderIndex == header.leaderIndex()
        && gatewayViews.add(new ViewPath(header.view(), path))) {
      sendBlock(groups.get().streamRelays(header.view(), path), signed);
      acknowledgeBlock(header);
    }
  }

  /** A slow gateway lets the leader replace it, and forwards until then. */
  private void acknowledgeBlock(BlockHeader header) {
    if (availability.findDeclineReason().isEmpty() && !CatchUpRules.isLagging(certificates)) {
      context.send(
          header.leaderIndex(), new Message.RelayAck(context.getEpochNumber(), header.view()));
    }
  }

  /**
   * Sends the block to this relay's half of the group, and announces it to the other half. A block
   * that this relay had to pull is only announced, since its half has pulled it too.
   */
  private void forwardAsRelay(SignedBlock signed, boolean isPulled) {
    BlockHeader header = signed.block().header();
    long view = header.view();
    if (!groups.get().isOwnRelay(context.selfIndex, view) || !relayedViews.add(view)) {
      return;
    }
    int[] recipients;
    if (signed.block().getBodyByteCount() < MIN_ANNOUNCED_BYTES) {
      recipients = groups.get().streamOwnGroup().toArray();
    } else {
      recipients = isPulled ? new int[0] : groups.get().listOwnHalf(context.selfIndex, view);
    }
    sendBlock(Arrays.stream(recipients), signed);
    context.send(
        selectFollowers(groups.get().streamOwnGroup(), header.leaderIndex())
            .filter(index -> !Ints.contains(recipients, index)),
        gossip.createAnnouncement(signed.block()));
  }

  private void sendBlock(IntStream nodeIndexes, SignedBlock signed) {
    BlockHeader header = signed.block().header();
    context.send(
        selectFollowers(nodeIndexes, header.leaderIndex()),
        new Message.BlockProposal(
            context.getEpochNumber(), signed, certificates.getJustification(header)));
  }

  private IntStream selectFollowers(IntStream nodeIndexes, int leaderIndex) {
    return nodeIndexes.filter(index -> index != context.selfIndex && index != leaderIndex);
  }

  void runTick() {
    long committedView = certificates.getCommittedView();
    gatewayViews.removeIf(forwarded -> forwarded.view() <= committedView);
    relayedViews.removeIf(view -> view <= committedView);
    puller.prune();
    gossip.tick();
  }
}

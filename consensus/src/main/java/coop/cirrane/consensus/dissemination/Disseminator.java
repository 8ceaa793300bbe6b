package coop.cirrane.consensus.dissemination;

import com.google.common.collect.Maps;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.pacing.Pacemaker;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Views;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Sends a leader's blocks: directly, or through its {@link RelayTree}. A relay that does not
 * acknowledge its assignment or a block is replaced. Nodes behind a relay that acknowledges and
 * withholds fetch the block from peers.
 */
public final class Disseminator {
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** Feeding every relay with a smaller block costs the leader less than the extra hop. */
  private static final int MIN_FED_BLOCK_BYTES = 16 << 10;

  private final EpochContext context;
  private final Pacemaker pacemaker;
  private final RelayTree relayTree;
  private final long[] acknowledgedViews;
  private Map<Integer, RelayTree.Assignment> sentAssignments = Map.of();
  private long assignedWindow = -1;
  private boolean isRedrawDue;
  private long largeBlockMs = ReplicaContext.NEVER_MS;

  public Disseminator(EpochContext context, Pacemaker pacemaker) {
    this.context = context;
    this.pacemaker = pacemaker;
    relayTree = new RelayTree(context);
    acknowledgedViews = new long[context.getNodeCount()];
    Arrays.fill(acknowledgedViews, Long.MIN_VALUE);
  }

  public void onMessage(int senderIndex) {
    relayTree.onMessage(senderIndex);
  }

  public void onAcknowledged(int senderIndex, long view) {
    acknowledgedViews[senderIndex] = Math.max(acknowledgedViews[senderIndex], view);
  }

  /** Sends the blocks that stall through backup relays, and draws new relays for the next block. */
  public void onStalled(List<Message.BlockProposal> proposals) {
    isRedrawDue = true;
    if (!proposals.isEmpty()
        && Views.getWindow(proposals.getFirst().block().block().view()) == assignedWindow) {
      List<RelayTree.Group> backups = relayTree.drawBackupRelays(assignedWindow);
      sendChangedAssignments(proposals.getFirst().block().block().view());
      proposals.forEach(
          proposal -> context.send(backups.stream().mapToInt(group -> group.relayIndex), proposal));
    }
  }

  /** Assigns relays ahead of a window of this node, so that its first block meets no dead one. */
  public void prepareWindow(long window) {
    if (usesRelays() && window > assignedWindow) {
      long firstView = Views.getFirstView(window);
      drawRelays(firstView);
      superviseRelays(relayTree.getGroups(), firstView, Optional.empty(), 1);
    }
  }

  public void disseminate(SignedBlock signed, List<Certificate> justification) {
    Message message = new Message.BlockProposal(context.getEpochNumber(), signed, justification);
    if (!usesRelays()) {
      context.send(context.streamPeers(), message);
      return;
    }
    long view = signed.block().view();
    if (isRedrawDue || Views.getWindow(view) > assignedWindow) {
      drawRelays(view);
    }
    if (signed.block().getBodyByteCount() >= MIN_FED_BLOCK_BYTES) {
      largeBlockMs = context.getNowMs();
    }
    // A block that overtook its parent would only make nodes fetch the parent.
    boolean feedsAllRelays = context.getNowMs() - largeBlockMs > pacemaker.getTimeoutMs();
    context.send(
        relayTree.getGroups().stream()
            .filter(group -> feedsAllRelays || group.parent == null)
            .mapToInt(group -> group.relayIndex),
        message);
    superviseRelays(relayTree.getGroups(), view, Optional.of(message), 1);
  }

  private boolean usesRelays() {
    return context.getNodeCount() > context.replica.config().directSendLimit();
  }

  private void drawRelays(long view) {
    if (Views.getWindow(view) != assignedWindow) {
      assignedWindow = Views.getWindow(view);
      sentAssignments = Map.of();
    }
    relayTree.drawRelays(assignedWindow);
    if (isRedrawDue || pacemaker.getTimeoutMs() > context.replica.config().viewTimeoutMs()) {
      relayTree.drawBackupRelays(assignedWindow);
    }
    isRedrawDue = false;
    sendChangedAssignments(view);
  }

  private void sendChangedAssignments(long firstView) {
    Map<Integer, RelayTree.Assignment> assignments = relayTree.computeAssignments();
    NodeSet noNodes = NodeSet.of(context.getNodeCount(), IntStream.empty());
    sentAssignments
        .keySet()
        .forEach(
            relayIndex ->
                assignments.putIfAbsent(relayIndex, new RelayTree.Assignment(noNodes, noNodes)));
    assignments.forEach(
        (relayIndex, assignment) -> {
          if (!assignment.equals(sentAssignments.get(relayIndex))) {
            context.send(
                relayIndex,
                new Message.RelayAssignment(
                    context.getEpochNumber(),
                    firstView,
                    assignment.relays(),
                    assignment.targets()));
          }
        });
    sentAssignments = assignments;
  }

  /** Without a {@code block}, the relays have to acknowledge only their assignments. */
  private void superviseRelays(
      List<RelayTree.Group> groups, long view, Optional<Message> block, int attempt) {
    long expectedView = block.isPresent() ? view : view - 1;
    Map<RelayTree.Group, Integer> relaysByGroup = Maps.toMap(groups, group -> group.relayIndex);
    context.runLater(
        pacemaker.getTimeoutMs() * 2 / 5,
        () -> {
          List<RelayTree.Group> lateGroups =
              groups.stream()
                  .filter(group -> acknowledgedViews[group.relayIndex] < expectedView)
                  .toList();
          if (lateGroups.isEmpty()
              || attempt > MAX_ATTEMPT_COUNT
              || Views.getWindow(view) != assignedWindow
              || (block.isPresent() && isOwnLinkSuspect(lateGroups))) {
            return;
          }
          // The relay behind a late parent is not at fault.
          lateGroups.stream()
              .filter(group -> Objects.equals(relaysByGroup.get(group), group.relayIndex))
              .filter(group -> group.parent == null || !lateGroups.contains(group.parent))
              .toList()
              .forEach(group -> relayTree.replaceRelay(group, assignedWindow));
          sendChangedAssignments(view);
          block.ifPresent(
              message ->
                  context.send(lateGroups.stream().mapToInt(group -> group.relayIndex), message));
          superviseRelays(lateGroups, view, block, attempt + 1);
        });
  }

  /** If this node's own link delays the block, resending would congest it further. */
  private boolean isOwnLinkSuspect(List<RelayTree.Group> lateGroups) {
    return 2 * lateGroups.size() > relayTree.getGroups().size();
  }
}

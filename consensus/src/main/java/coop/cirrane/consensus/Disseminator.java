package coop.cirrane.consensus;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Views;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Sends a leader's blocks: directly, or through one relay for each group of about sqrt(n) near
 * nodes. A relay that does not acknowledge a block is replaced. Nodes behind a relay that
 * acknowledges and withholds fetch the block from peers.
 */
final class Disseminator {
  private static final long RESPONSIVE_INTERVAL_MS = 1_000;
  private static final int MAX_RELAY_DRAW_COUNT = 32;
  private static final int MAX_RELAY_ATTEMPT_COUNT = 3;

  private static final class Group {
    final Schedule.Zone zone;
    final NodeSet members;
    int relayIndex = -1;

    Group(Schedule.Zone zone, NodeSet members) {
      this.zone = zone;
      this.members = members;
    }
  }

  private final EpochContext context;
  private final Pacemaker pacemaker;
  private final Uplink uplink;
  private final int groupSize;
  private final List<Group> groups = new ArrayList<>();
  private final long[] lastMessageMs;
  private final long[] acknowledgedViews;
  private final NavigableMap<Long, Integer> forwardCountsByView = new TreeMap<>();

  Disseminator(EpochContext context, Pacemaker pacemaker, Uplink uplink) {
    this.context = context;
    this.uplink = uplink;
    this.pacemaker = pacemaker;
    int nodeCount = context.getNodeCount();
    groupSize = (int) Math.ceil(Math.sqrt(nodeCount));
    lastMessageMs = new long[nodeCount];
    acknowledgedViews = new long[nodeCount];
    Arrays.fill(lastMessageMs, Environment.NEVER_MS);
    Arrays.fill(acknowledgedViews, Views.BASE_VIEW);
    // Each group gets an equal share of its zone's heavy nodes, and the zones take turns.
    for (int groupIndex = 0; groupIndex < groupSize; groupIndex++) {
      for (Schedule.Zone zone : context.schedule.getZones()) {
        int[] nodes = zone.nodesByWeight();
        int groupCount = Math.ceilDiv(nodes.length, groupSize);
        if (groupIndex < groupCount) {
          IntStream members =
              IntStream.iterate(groupIndex, rank -> rank < nodes.length, rank -> rank + groupCount)
                  .map(rank -> nodes[rank]);
          groups.add(
              new Group(
                  zone,
                  NodeSet.of(nodeCount, members.filter(index -> index != context.selfIndex))));
        }
      }
    }
  }

  void onMessage(int senderIndex) {
    lastMessageMs[senderIndex] = context.getNowMs();
  }

  void onAcknowledged(int senderIndex, long view) {
    acknowledgedViews[senderIndex] = Math.max(acknowledgedViews[senderIndex], view);
  }

  /** Draws new relays for the next block. */
  void replaceRelays() {
    groups.forEach(group -> group.relayIndex = -1);
  }

  void disseminate(SignedBlock block, List<Certificate> justification) {
    if (context.getNodeCount() <= context.environment.config().directSendLimit()) {
      context.send(
          context.streamPeers(),
          new Message.BlockProposal(
              context.getEpochNumber(), block, justification, Optional.empty()));
    } else {
      sendToRelays(groups, block, justification, 1);
    }
  }

  /**
   * Forwards a block that its leader sent. A leader gets the work of two groups per view at most.
   */
  void relay(Message.BlockProposal proposal, NodeSet targets, List<Certificate> justification) {
    BlockHeader header = proposal.block().block().header();
    if (targets.nodeCount() != context.getNodeCount()
        || targets.size() > groupSize
        || forwardCountsByView.merge(header.view(), 1, Integer::sum) > 2) {
      return;
    }
    uplink.onBlockRelayed(proposal.block().block().hash(), targets);
    context.send(
        header.leaderIndex(), new Message.RelayAck(context.getEpochNumber(), header.view()));
    context.send(
        context.streamPeers().filter(targets::contains),
        new Message.BlockProposal(
            context.getEpochNumber(), proposal.block(), justification, Optional.empty()));
  }

  void prune(long committedView) {
    forwardCountsByView.headMap(committedView).clear();
  }

  private void sendToRelays(
      List<Group> targetGroups, SignedBlock block, List<Certificate> justification, int attempt) {
    Map<Group, Integer> relaysByGroup = new LinkedHashMap<>();
    for (Group group : targetGroups) {
      if (group.members.size() > 0) {
        if (group.relayIndex < 0) {
          group.relayIndex = selectRelay(group);
        }
        relaysByGroup.put(group, group.relayIndex);
        context.send(
            group.relayIndex,
            new Message.BlockProposal(
                context.getEpochNumber(), block, justification, Optional.of(group.members)));
      }
    }
    context.runLater(
        pacemaker.getTimeoutMs() * 2 / 5,
        () -> {
          relaysByGroup
              .values()
              .removeIf(relayIndex -> acknowledgedViews[relayIndex] >= block.block().view());
          if (2 * relaysByGroup.size() > groups.size()) {
            return; // This node's own link is the likely cause, and resending would congest it
            // further.
          }
          relaysByGroup.forEach(
              (group, relayIndex) -> {
                lastMessageMs[relayIndex] = Environment.NEVER_MS;
                if (group.relayIndex == relayIndex) {
                  group.relayIndex = -1;
                }
              });
          if (!relaysByGroup.isEmpty() && attempt < MAX_RELAY_ATTEMPT_COUNT) {
            sendToRelays(List.copyOf(relaysByGroup.keySet()), block, justification, attempt + 1);
          }
        });
  }

  /** Prefers a node of the group's zone that was heard from recently and has no other group. */
  private int selectRelay(Group group) {
    int fallback = group.members.stream().findFirst().orElseThrow();
    for (int draw = 0; draw < MAX_RELAY_DRAW_COUNT; draw++) {
      int candidate = group.zone.dutySampler().sample(context.nextRandomLong());
      if (candidate != context.selfIndex
          && !context.isIgnored(candidate)
          && groups.stream().noneMatch(other -> other.relayIndex == candidate)) {
        if (context.getNowMs() - lastMessageMs[candidate] <= RESPONSIVE_INTERVAL_MS) {
          return candidate;
        }
        fallback = candidate;
      }
    }
    return fallback;
  }
}

package coop.cirrane.simulation.command;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.CostModel;
import coop.cirrane.simulation.cluster.EventQueue;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.Slowdowns;
import coop.cirrane.simulation.cluster.VotePattern;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * After an outage, one leader drains a backlog that is far older than any limit on an input's wait.
 * The cluster has relays, weights from 1 to 9,000, delayed votes and little headroom, and its
 * clients repeat what a node refuses. See journal/marked-inputs.md.
 */
class BacklogRecoveryTest {
  private static final int NODE_COUNT = 20;
  private static final int RATE = 700;
  private static final int CPU_PERCENT = 14;
  private static final long RETRY_DELAY_MS = 1_000;

  private SimulatedCluster cluster;
  private SimulatedClient client;
  private DelayedVotes votes;
  private long openedCount;
  private long offeredCount;

  @Test
  void noNodeObjectsWhileTheBacklogOfAnOutageDrains() {
    Set<SimulatedNode> objectors = runOutage(RulesVersion.FOURTH);
    SimulatedNode leader = cluster.getLeader();
    for (int step = 0; step < 3; step++) {
      long backlogCount = offeredCount - openedCount;
      assertTrue(backlogCount > 2 * RATE, "a backlog of only " + backlogCount + " proposals");
      offerLoad(4);
      assertEquals(Set.of(), objectors);
      assertEquals(leader, cluster.getLeader());
      assertTrue(offeredCount - openedCount < backlogCount, "the backlog must fall");
    }
  }

  /**
   * Expected: the same leader. The version draws the leaders, and this one's replica thread sends
   * no heartbeat for a view timeout. See journal/rules-version-5.md.
   */
  @Test
  @Tag("known-issue")
  void knownIssueALeaderThatIsBusyWithABacklogCountsAsSilent() {
    Set<SimulatedNode> objectors = runOutage(RulesVersion.FIFTH);
    SimulatedNode leader = cluster.getLeader();
    offerLoad(12);
    assertEquals(Set.of(), objectors);
    assertNotEquals(leader, cluster.getLeader());
  }

  /** Returns 3 s after the outage, with a set that collects the nodes that object from then on. */
  private Set<SimulatedNode> runOutage(int rulesVersion) {
    startCluster(rulesVersion);
    offerLoad(3);
    cluster.getNetwork().setFilter((_, _, _) -> false);
    offerLoad(12);
    cluster.getNetwork().heal();
    offerLoad(3);

    Set<SimulatedNode> objectors = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (message instanceof Message.Objection) {
                objectors.add(sender);
              }
              return true;
            });
    return objectors;
  }

  private void startCluster(int rulesVersion) {
    List<Integer> weights =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(index -> index < 14 ? 27_000 / (index + 3) : NODE_COUNT - index)
            .toList();
    cluster =
        new ClusterOptions(1, weights)
            .setRulesVersion(rulesVersion)
            .setConfig(Configs.create(true))
            .setCosts(CostModel.ONE_CORE)
            .setVotePattern(VotePattern.EXTERNAL)
            .start();
    // The invariants would need memory for every ballot of every node.
    cluster.getInvariants().disable();
    cluster.runUntilReady(Duration.ofSeconds(10));
    client = new SimulatedClient(cluster);
    votes = new DelayedVotes(cluster, IntStream.range(0, NODE_COUNT).toArray());
    cluster.advanceTime(Duration.ofSeconds(3));
    cluster.getNodes().forEach(node -> Slowdowns.setCpuPercent(node, CPU_PERCENT));
    cluster.addCommitListener(
        (node, executed, _) ->
            openedCount += node.getIndex() == 0 ? executed.block().header().batchSize() : 0);
  }

  /** Each node serves one member, and a few nodes take most of the load. */
  private void offerLoad(int durationSeconds) {
    EventQueue events = cluster.getEvents();
    SplittableRandom random = cluster.getRandom();
    for (int count = 0; count < RATE * durationSeconds; count++, offeredCount++) {
      events.advanceTo(events.getTimeUs() + 1_000_000 / RATE);
      int nodeIndex = (int) Math.pow(NODE_COUNT + 1, random.nextDouble()) - 1;
      KeyChange change =
          new KeyChange(
              ProposalType.DISPATCH_RULE,
              "key-" + offeredCount,
              "1".repeat(random.nextInt(64, 512)));
      SignedProposal proposal =
          client.createProposal(
              nodeIndex % SimulatedCluster.MEMBER_COUNT,
              List.of(change),
              "",
              Duration.ofMinutes(1));
      votes.addProposal(proposal, DelayedVotes.drawKind(random));
      submitUntilAccepted(cluster.getNode(nodeIndex), proposal);
    }
  }

  private void submitUntilAccepted(SimulatedNode node, SignedProposal proposal) {
    Runnable retry = () -> submitUntilAccepted(node, proposal);
    node.execute(
        replica ->
            replica
                .submitProposal(proposal)
                .ifPresent(_ -> cluster.getEvents().schedule(RETRY_DELAY_MS, retry)));
  }
}

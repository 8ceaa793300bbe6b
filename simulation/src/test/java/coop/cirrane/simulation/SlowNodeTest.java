package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.CostModel;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.Slowdowns;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An honest node that is slow leaves its windows to others, unless every node is slow. */
class SlowNodeTest extends ClusterTest {
  enum Slowness {
    SLOW_SIGNER,
    PAUSED_SIGNER,
    DISK,
    LINK,
    CPU,
    THROTTLE,
    CLOCK;

    void apply(SimulatedCluster cluster, SimulatedNode node) {
      switch (this) {
        case SLOW_SIGNER -> node.setSignerDelayMs(300);
        case PAUSED_SIGNER -> node.setSignerDelayMs(600_000);
        case DISK -> node.setMaxStallMs(1_000);
        case LINK -> cluster.getNetwork().setSendDelayMs(node, 500);
        case CPU -> Slowdowns.setCpuPercent(node, 5);
        case THROTTLE -> Slowdowns.throttle(cluster, node, 60);
        case CLOCK -> node.setClockOffsetMs(-60_000);
      }
    }
  }

  private final SetMultimap<Integer, Long> scheduledWindows = HashMultimap.create();

  /**
   * Keeps all terms short. Submits to {@code node} every 20 ms, and returns the longest time to a
   * decision's block. A refusal counts as infinite.
   */
  private long measureMaxLatencyMs(SimulatedNode node, Duration duration) {
    Map<SignedProposal, Long> submittedMs = new LinkedHashMap<>();
    List<Rejection> rejections = new ArrayList<>();
    for (long elapsedMs = 0; elapsedMs < duration.toMillis(); elapsedMs += 20) {
      SignedProposal proposal =
          client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
      long startMs = cluster.getWallTimeMs();
      node.execute(
          replica ->
              replica
                  .submitProposal(proposal)
                  .ifPresentOrElse(rejections::add, () -> submittedMs.put(proposal, startMs)));
      objectToTerm();
      scheduledWindows.put(
          cluster.getLeader().getIndex(), Views.getWindow(cluster.getNewestStatus().view()));
      cluster.advanceTime(Duration.ofMillis(20));
    }
    long maxLatencyMs = rejections.isEmpty() ? 0 : Long.MAX_VALUE;
    for (Map.Entry<SignedProposal, Long> entry : submittedMs.entrySet()) {
      assertOutcome(Outcome.PASSED, entry.getKey());
      maxLatencyMs =
          Math.max(maxLatencyMs, getEntry(entry.getKey()).timestampMs() - entry.getValue());
    }
    return maxLatencyMs;
  }

  @ParameterizedTest
  @EnumSource
  void theWindowsOfASlowNodeAreSkippedWithoutATimeout(Slowness slowness) {
    start(new ClusterOptions(1, List.of(25, 15, 15, 15, 15, 15)).setCosts(CostModel.ONE_CORE));
    SimulatedNode slowNode = cluster.getNode(0);
    slowness.apply(cluster, slowNode);
    measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(12));
    long height = getCommittedHeight();

    long maxLatencyMs = measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(20));

    assertTrue(maxLatencyMs < 600, "a decision took " + maxLatencyMs + " ms");
    assertEquals(
        0,
        cluster.getInvariants().getBlocks().stream()
            .skip(height)
            .map(Block::header)
            .filter(header -> header.leaderIndex() == 0 && Views.isWindowStart(header.view()))
            // It has to lead a window that follows several without a block.
            .filter(
                header ->
                    header.view() - header.parentView()
                        <= Tuning.MAX_SKIPPED_WINDOW_COUNT * Views.WINDOW_LENGTH)
            .count());
    assertTrue(slowNode.getStatus().declineReason().isPresent());
  }

  @Test
  void aNodeThatIsMuchBusierThanItsPeersLeavesThemMostOfItsWindows() {
    start(new ClusterOptions(1, List.of(25, 15, 15, 15, 15, 15)).setCosts(CostModel.ONE_CORE));
    Slowdowns.setCpuPercent(cluster.getNode(0), 35);
    measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(4));
    long height = getCommittedHeight();
    measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(20));

    List<Long> windows =
        cluster.getInvariants().getBlocks().stream()
            .skip(height)
            .map(block -> Views.getWindow(block.view()))
            .distinct()
            .toList();
    List<Long> ownWindows =
        LongStream.range(windows.getFirst(), windows.getLast())
            .filter(window -> scheduledWindows.containsEntry(0, window))
            .boxed()
            .toList();
    long ledCount = ownWindows.stream().filter(windows::contains).count();
    assertTrue(2 * ledCount < ownWindows.size(), "it led " + ledCount + " of " + ownWindows);
  }

  @Test
  void aLeaderWhoseSignerStopsEndsItsWindowWithoutASignature() {
    start(createOptions(1, 4));
    SimulatedNode node = getFollowers().getFirst();
    cluster.getLeader().setSignerDelayMs(600_000);
    long maxLatencyMs = measureMaxLatencyMs(node, Duration.ofSeconds(3));
    assertTrue(maxLatencyMs < 700, "a decision took " + maxLatencyMs + " ms");
  }

  @ParameterizedTest(name = "leadsNextWindow={0}, staysDisconnected={1}")
  @CsvSource({"false, false", "false, true", "true, true"})
  void aLeaderWhoseConnectionsCloseIsReplacedWithoutATimeout(
      boolean leadsNextWindow, boolean staysDisconnected) {
    start(createOptions(1, 7));
    rotateLeaderUntil(leader -> isNextLeader(leader) == leadsNextWindow);
    SimulatedNode leader = cluster.getLeader();
    SimulatedNode node = getFollowers().getFirst();
    leader.crash();
    if (staysDisconnected) {
      cluster.getNetwork().closeConnections(leader);
    }
    cluster
        .getNodes()
        .forEach(peer -> peer.execute(replica -> replica.onPeerDisconnected(leader.getId())));
    long maxLatencyMs = measureMaxLatencyMs(node, Duration.ofSeconds(1));
    assertTrue(maxLatencyMs < 400, "a decision took " + maxLatencyMs + " ms");
  }

  @Test
  void overloadedLeadersKeepTheirWindowsAndLatencyRecoversWithinThreeSeconds() {
    start(createOptions(1, 7).setCosts(CostModel.ONE_CORE));
    cluster.getNodes().forEach(node -> Slowdowns.setCpuPercent(node, 15));
    for (int elapsedMs = 0; elapsedMs < 8_000; elapsedMs += 10) {
      for (int index = 0; index < 28; index++) {
        SignedProposal proposal =
            client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
        cluster.getNode(index % 7).execute(replica -> replica.submitProposal(proposal));
      }
      cluster.advanceTime(Duration.ofMillis(10));
    }
    long nullifiedCount = cluster.getNode(0).getStatus().nullifiedWindowCount();
    assertTrue(nullifiedCount <= 4, "nullified windows: " + nullifiedCount);

    cluster.getNodes().forEach(node -> Slowdowns.setCpuPercent(node, 100));
    measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(3));
    long maxLatencyMs = measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(3));
    assertTrue(maxLatencyMs < 600, "a decision took " + maxLatencyMs + " ms");
  }

  @Test
  void aNodeLeadsAgainWhenItIsNoLongerSlow() {
    start(new ClusterOptions(1, List.of(25, 15, 15, 15, 15, 15)));
    cluster.getNode(0).setMaxStallMs(1_000);
    measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(5));
    assertTrue(cluster.getNode(0).getStatus().declineReason().isPresent());
    cluster.getNode(0).setMaxStallMs(0);
    measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(12));
    long height = getCommittedHeight();
    measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(10));
    assertTrue(
        cluster.getInvariants().getBlocks().stream()
            .skip(height)
            .anyMatch(block -> block.header().leaderIndex() == 0));
  }

  @Test
  void noWindowIsSkippedWhileAllLeadersDecline() {
    start(createOptions(1, 4));
    cluster.getNodes().forEach(node -> node.setSignerDelayMs(150));
    measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(8));
    long height = getCommittedHeight();
    measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(12));

    assertTrue(
        cluster.getNodes().stream().allMatch(node -> node.getStatus().declineReason().isPresent()));
    List<Long> windows =
        cluster.getInvariants().getBlocks().stream()
            .skip(height)
            .map(block -> Views.getWindow(block.view()))
            .distinct()
            .toList();
    assertTrue(windows.size() >= 4, "windows with blocks: " + windows);
    assertEquals(
        LongStream.rangeClosed(windows.getFirst(), windows.getLast()).boxed().toList(), windows);
  }

  @Test
  void aClusterOfSlowNodesKeepsCommittingAndRecoversWithThem() {
    start(createOptions(1, 4));
    cluster.getNodes().forEach(node -> node.setMaxStallMs(600));
    measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(10));
    cluster.getNodes().forEach(node -> node.setMaxStallMs(0));
    measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(3));

    long maxLatencyMs = measureMaxLatencyMs(cluster.getNode(1), Duration.ofSeconds(5));
    assertTrue(maxLatencyMs < 600, "a decision took " + maxLatencyMs + " ms");
  }
}

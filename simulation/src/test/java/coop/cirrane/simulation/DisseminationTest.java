package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.Network;
import coop.cirrane.simulation.scenario.Configs;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The two paths of a block from its leader to a node. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class DisseminationTest extends ClusterTest {
  private static final int NODE_COUNT = 48;

  private static final ReplicaConfig WHOLE_BLOCKS =
      Configs.create(
          true,
          ReplicaConfig.DEFAULT.pipelineDepth(),
          ReplicaConfig.DEFAULT.minBallotGroupSize(),
          0);

  @Parameter boolean allowsParts;

  private final Multiset<Class<?>> messageCounts = HashMultiset.create();

  private ReplicaConfig getConfig() {
    return allowsParts ? Configs.create(true) : WHOLE_BLOCKS;
  }

  private void startWithRelays(long seed) {
    start(createOptions(seed, NODE_COUNT).setConfig(getConfig()));
    assertProposalPasses();
    advanceSeconds(1);
  }

  private void countMessages(Network.Filter filter) {
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (!(message instanceof Message.BlockProposal) || isLargeBlock(message)) {
                messageCounts.add(message.getClass());
              }
              return filter.allows(sender, receiver, message);
            });
  }

  private static boolean isLargeBlock(Message message) {
    return message instanceof Message.BlockProposal proposal
        && proposal.block().block().getBodyByteCount() > 12_000;
  }

  /** Returns the longest time until all nodes have committed a proposal that fills a block. */
  private long measureWorstLatencyMs(int proposalCount) {
    long worstMs = 0;
    for (int count = 0; count < proposalCount; count++) {
      long startMs = cluster.getWallTimeMs();
      assertOutcome(
          Outcome.PASSED,
          client.submit(ProposalType.DISPATCH_RULE, "key", "1".repeat(12_000), LIFETIME));
      long height = getCommittedHeight();
      cluster.runUntil(
          "all nodes have committed",
          TIMEOUT,
          () -> cluster.getNodes().stream().allMatch(node -> node.getHeadHeight() >= height));
      worstMs = Math.max(worstMs, cluster.getWallTimeMs() - startMs);
    }
    return worstMs;
  }

  @Test
  void withoutFaultsANodeGetsALargeBlockAboutOnceAndRequestsNone() {
    startWithRelays(1);
    countMessages((_, _, _) -> true);
    measureWorstLatencyMs(10);

    assertEquals(0, messageCounts.count(Message.BlockRequest.class));
    // Three zones have two gateways and three groups each, and a group has two relays.
    assertTrue(messageCounts.count(Message.BlockProposal.class) <= 10 * (NODE_COUNT + 3 * 5));
    assertTrue(messageCounts.count(Message.BlockAnnouncement.class) <= 10 * NODE_COUNT);
  }

  @Test
  void aSmallBlockReachesEveryNodeWithoutItsGateways() {
    startWithRelays(1);
    countMessages(
        (_, _, message) ->
            !(message instanceof Message.BlockProposal proposal && proposal.gatewayPath() >= 0));
    assertProposalPasses();
    advanceSeconds(1);

    assertEquals(0, messageCounts.count(Message.BlockRequest.class));
  }

  @ParameterizedTest(name = "seed={0}, path={1}")
  @CsvSource({"1, 0", "2, 0", "3, 1"})
  void theLossOfOnePathInEveryZoneCostsLittleTime(long seed, int lostPath) {
    startWithRelays(seed);
    long usualMs = measureWorstLatencyMs(6);
    countMessages(
        (_, _, message) ->
            !(message instanceof Message.BlockProposal proposal
                && proposal.gatewayPath() == lostPath));

    long worstMs = measureWorstLatencyMs(6);
    assertTrue(worstMs <= usualMs + 60, worstMs + " ms, against " + usualMs);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void thePathsReachEveryNodeOfAnyWeightsAndZones(long seed) {
    Random random = new Random(seed);
    List<Integer> weights =
        IntStream.concat(IntStream.of(7, 7, 7, 7), random.ints(random.nextInt(30), 0, 8))
            .mapToObj(exponent -> 1 << exponent)
            .toList();
    int[] regions = random.ints(weights.size(), 0, 8).map(draw -> Math.max(0, draw - 5)).toArray();
    start(
        new ClusterOptions(seed, weights)
            .setRegionIndexes(index -> regions[index])
            .setConfig(getConfig()));
    countMessages((_, _, _) -> true);
    measureWorstLatencyMs(4);

    assertEquals(0, messageCounts.count(Message.BlockRequest.class));
  }
}

package coop.cirrane.simulation.command;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.CostModel;
import coop.cirrane.simulation.cluster.EventQueue;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.Slowdowns;
import coop.cirrane.simulation.cluster.VotePattern;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * An overload must cause no change of leader, and one that happens anyway no further one. The cores
 * are slow, so that few nodes at a low rate are as busy as 600 under delayed votes. See
 * journal/leader-terms.md.
 */
class OverloadRecoveryTest {
  private static final int NODE_COUNT = 16;
  private static final int NORMAL_RATE = 1_400;
  private static final int CPU_PERCENT = 40;

  /** A new leader's speed rises from this value to {@link #CPU_PERCENT}, as its JIT warms up. */
  private static final int COLD_CPU_PERCENT = 24;

  private static final long WARM_UP_MS = 4_000;

  private SimulatedCluster cluster;
  private SimulatedClient client;
  private DelayedVotes votes;
  private SimulatedNode leader;
  private long termStartMs;
  private int leaderChangeCount;
  private int refusedCount;

  @Test
  void anOverloadEndsNoTermAndLeavesNoBacklog() {
    runOverload(false);
    assertEquals(0, leaderChangeCount, "changes of leader");
  }

  /** Its slow blocks cause escalations, which must not keep commits from renewing its term. */
  @Test
  void aLeaderThatTakesOverInAnOverloadKeepsItsTerm() {
    runOverload(true);
    assertEquals(1, leaderChangeCount, "changes of leader");
  }

  private void runOverload(boolean leaderYields) {
    startCluster();
    offerLoad(NORMAL_RATE, Duration.ofSeconds(4));
    offerLoad(3 * NORMAL_RATE, Duration.ofSeconds(4));
    if (leaderYields) {
      leader.execute(Replica::yieldLeadership);
    }
    offerLoad(3 * NORMAL_RATE, Duration.ofSeconds(4));
    assertTrue(refusedCount > 0, "the rate caused no overload");
    offerLoad(NORMAL_RATE, Duration.ofSeconds(5));

    offerLoad(NORMAL_RATE, Duration.ofSeconds(4));

    assertEquals(0, refusedCount, "refusals from 5 to 9 s after the overload");
  }

  private void startCluster() {
    cluster =
        new ClusterOptions(
                1, IntStream.range(0, NODE_COUNT).mapToObj(index -> 1_000 / (index + 4)).toList())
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
    leader = cluster.getLeader();
    termStartMs = cluster.getEvents().getTimeMs() - WARM_UP_MS;
    updateLeaderSpeed();
  }

  private void updateLeaderSpeed() {
    long nowMs = cluster.getEvents().getTimeMs();
    if (!cluster.getLeader().equals(leader)) {
      Slowdowns.setCpuPercent(leader, CPU_PERCENT);
      leader = cluster.getLeader();
      termStartMs = nowMs;
      leaderChangeCount++;
    }
    long gainedPercent = (CPU_PERCENT - COLD_CPU_PERCENT) * (nowMs - termStartMs) / WARM_UP_MS;
    Slowdowns.setCpuPercent(leader, (int) Math.min(CPU_PERCENT, COLD_CPU_PERCENT + gainedPercent));
    cluster.getEvents().schedule(20, this::updateLeaderSpeed);
  }

  /** Resets the count of refusals, and submits {@code rate} proposals per second. */
  private void offerLoad(int rate, Duration duration) {
    refusedCount = 0;
    EventQueue events = cluster.getEvents();
    SplittableRandom random = cluster.getRandom();
    long endUs = events.getTimeUs() + duration.toMillis() * 1_000;
    while (events.getTimeUs() < endUs) {
      events.advanceTo(events.getTimeUs() + (long) (random.nextExponential() * 1e6 / rate));
      SignedProposal proposal = createProposal(random);
      // The index is log-uniform, so a few nodes take most of the load.
      cluster
          .getNode((int) Math.pow(NODE_COUNT + 1, random.nextDouble()) - 1)
          .execute(replica -> replica.submitProposal(proposal).ifPresent(_ -> refusedCount++));
    }
  }

  private SignedProposal createProposal(SplittableRandom random) {
    DelayedVotes.Kind kind = DelayedVotes.drawKind(random);
    int sizeDraw = random.nextInt(100);
    int valueLength = random.nextInt(64, sizeDraw < 90 ? 256 : sizeDraw < 99 ? 1_024 : 8_192);
    int typeDraw = random.nextInt(10);
    SignedProposal proposal =
        client.createProposal(
            typeDraw < 7
                ? ProposalType.DISPATCH_RULE
                : typeDraw < 9
                    ? ProposalType.TARIFF_PARAMETER
                    : SimulatedCluster.SUPERMAJORITY_TYPE,
            "key-" + random.nextInt(100_000),
            '"' + "v".repeat(valueLength) + '"',
            Duration.ofMillis(
                kind == DelayedVotes.Kind.EXPIRING ? DelayedVotes.SHORT_LIFETIME_MS : 60_000));
    votes.addProposal(proposal, kind);
    return proposal;
  }
}

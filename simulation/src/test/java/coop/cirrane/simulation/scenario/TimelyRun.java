package coop.cirrane.simulation.scenario;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.Network;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.DelayInvariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A run in which only the Byzantine nodes misbehave, so that delays have bounds. It ends with the
 * rollback of an honest node, which the other nodes can expose in time.
 */
final class TimelyRun {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration LIFETIME = Duration.ofMinutes(1);

  /** More positions than a signer has tokens. */
  private static final int LARGE_BURST_COUNT = 300;

  private static final String APPROVED_KEY = "approved";

  /** Honest nodes approve these within a second of their deadlines, or never. */
  private static final String LATE_KEY = "late";

  /** One node opposes these, often after their outcome. */
  private static final String DISSENT_KEY = "dissent";

  private static final Duration DISSENT_LIFETIME = Duration.ofSeconds(20);
  private static final int MAX_DISSENT_DELAY_MS = 4_000;

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final SplittableRandom random;

  TimelyRun(SimulatedCluster cluster, SimulatedClient client, SplittableRandom random) {
    this.cluster = cluster;
    this.client = client;
    this.random = random;
  }

  static Choice decide(int nodeIndex, SignedProposal proposal, long nowMs) {
    if (proposal.proposal().key().equals(DISSENT_KEY)
        && nodeIndex == Math.floorMod(proposal.id().word0(), 4)) {
      long ageMs = nowMs - proposal.proposal().deadlineMs() + DISSENT_LIFETIME.toMillis();
      return ageMs < Math.floorMod(proposal.id().word1(), MAX_DISSENT_DELAY_MS)
          ? Choice.BLANK
          : Choice.NO;
    }
    long approvalMs =
        proposal.proposal().deadlineMs()
            + Math.floorMod(proposal.id().word0(), 2_000)
            - 1_500
            + 10L * nodeIndex;
    return proposal.proposal().key().startsWith(LATE_KEY) && nowMs < approvalMs
        ? Choice.BLANK
        : Choice.YES;
  }

  /** Offers load until every offense has had the time for its proof. */
  DelayInvariant offerLoad() {
    cluster.runUntilReady(TIMEOUT);
    // Nodes that start together have not yet heard their first leaders.
    cluster.advanceTime(Duration.ofSeconds(1));
    DelayInvariant delays = cluster.getInvariants().startDelayChecks();
    int meanIntervalMs = 40 << random.nextInt(5);
    long endMs =
        cluster.getEvents().getTimeMs() + random.nextInt(4_000, 6_000 + 20 * meanIntervalMs);
    long maxEndMs = endMs + 20_000;
    while (cluster.getEvents().getTimeMs() < (delays.isExpectingProof() ? maxEndMs : endMs)) {
      submitRequest(delays);
      cluster.advanceTime(Duration.ofMillis(random.nextInt(2 * meanIntervalMs)));
    }
    client.waitUntilSettled(TIMEOUT);
    return delays;
  }

  private void submitRequest(DelayInvariant delays) {
    int draw = random.nextInt(60);
    if (draw == 0) {
      List<SimulatedNode> nodes = cluster.getActiveNodes();
      SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
      int weight = cluster.getGenesis().snapshot().getWeight(node.getIndex());
      client.submitWeightChange(node, Math.min(Limits.MAX_WEIGHT, weight + 1), LIFETIME);
    } else if (draw >= 56) {
      client.submit(ProposalType.DISPATCH_RULE, DISSENT_KEY, "1", DISSENT_LIFETIME);
      for (long delayMs = 500; delayMs <= MAX_DISSENT_DELAY_MS; delayMs += 500) {
        cluster.getEvents().schedule(delayMs, this::reevaluateBallots);
      }
    } else if (draw < 6) {
      // A burst opens as one large batch, which stays open until its deadline.
      int count =
          draw != 1 ? 1 : random.nextInt(4) == 0 ? LARGE_BURST_COUNT : random.nextInt(40, 80);
      Duration lifetime = Duration.ofMillis(random.nextInt(1_000, 5_000));
      SimulatedNode node = cluster.getActiveNodes().getFirst();
      for (int index = 0; index < count; index++) {
        SignedProposal proposal =
            client.createProposal(
                ProposalType.DISPATCH_RULE, index == 0 ? LATE_KEY : APPROVED_KEY, "1", lifetime);
        node.execute(replica -> replica.submitProposal(proposal));
        delays.expectOutcome(proposal);
      }
      for (long delayMs = lifetime.toMillis() - 1_000;
          delayMs < lifetime.toMillis() + 1_000;
          delayMs += 250) {
        cluster.getEvents().schedule(delayMs, this::reevaluateBallots);
      }
    } else {
      delays.expectPassed(
          client.submit(
              ProposalType.DISPATCH_RULE,
              APPROVED_KEY,
              "1",
              random.nextBoolean() ? LIFETIME : Duration.ofSeconds(random.nextInt(5, 12))));
    }
  }

  private void reevaluateBallots() {
    cluster.getNodes().forEach(node -> node.reevaluateBallots());
  }

  /**
   * Lets a node time out alone, so that one other node holds its vote, and restores its disk. With
   * the faulty nodes it can hold a third of the weight, so nothing is expected to progress.
   */
  void rollBackHonestNode() {
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getActiveNodes());
    Collections.shuffle(nodes, random);
    SimulatedNode node = nodes.getFirst();
    SimulatedNode witness = nodes.getLast();
    SimulatedDisk image = node.getDisk().copy();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, _) ->
                !receiver.equals(node) && (!sender.equals(node) || receiver.equals(witness)));
    cluster.advanceTime(Duration.ofSeconds(2));
    node.rollBackDisk(image);
    cluster.getNetwork().heal();
    cluster.getNetwork().setConditions(new Network.Conditions(0, 0, 0.3, 150));
    node.start();
    cluster.advanceTime(Duration.ofMillis(500));
  }
}

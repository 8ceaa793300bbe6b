package coop.cirrane.simulation.scenario;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.RecordForger;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.DurableProofInvariant;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * In each epoch, node 0 sends conflicting ballots and votes once, to random nodes. Most honest
 * nodes crash or lose power soon after, at times during an epoch change. A random run rarely hits
 * that.
 */
public final class HolderCrashScenario {
  private static final int NODE_COUNT = 7;
  private static final int ROUND_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration LIFETIME = Duration.ofMinutes(10);

  private final SplittableRandom random;
  private final SimulatedCluster cluster;
  private final SimulatedClient client;

  public HolderCrashScenario(long seed) {
    random = new SplittableRandom(seed).split();
    Behavior dropsForwardedVotes =
        new Behavior() {
          @Override
          public void receive(NodeProcess process, String peerId, Message message) {
            if (!(message instanceof Message.ForwardedVotes)) {
              Behavior.super.receive(process, peerId, message);
            }
          }
        };
    cluster =
        new ClusterOptions(seed, Collections.nCopies(NODE_COUNT, 10))
            .setBehavior(0, dropsForwardedVotes)
            .setVotePattern((index, _) -> index == 0 ? Choice.BLANK : Choice.YES)
            .start();
    client = new SimulatedClient(cluster);
  }

  /** Throws a violation if an offense gets no entry. */
  public void run() {
    DurableProofInvariant proofs =
        cluster.getInvariants().startProofChecks(DurableProofInvariant.IDLE_STORE_DELAY_MS);
    for (int round = 0; round < ROUND_COUNT; round++) {
      cluster.runUntilReady(TIMEOUT);
      sendConflictingSignatures();
      // The next epoch makes the same offenses new.
      int weight = 11 + round;
      long changeDelayMs = random.nextBoolean() ? 0 : 8_000;
      cluster
          .getEvents()
          .schedule(
              changeDelayMs, () -> client.submitWeightChange(cluster.getNode(1), weight, LIFETIME));
      cluster.advanceTime(Duration.ofMillis(10L << random.nextInt(9)));
      restartHonestNodes();
      cluster.runUntilReady(TIMEOUT);
      long epochNumber = round + 1L;
      cluster.runUntil(
          "the epoch ends",
          TIMEOUT,
          () -> cluster.getInvariants().getEpoch().number() >= epochNumber);
      proofs.waitForProofs();
      cluster.runUntilCaughtUp(TIMEOUT);
    }
  }

  private void sendConflictingSignatures() {
    SignedProposal proposal = client.submit(ProposalType.DISPATCH_RULE, LIFETIME);
    client.waitForOutcome(proposal, TIMEOUT);

    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    long view = Views.getLastView(Views.getWindow(cluster.getNewestStatus().view()));
    List<SimulatedNode> nodes = cluster.getHonestNodes();
    RecordForger forger = RecordForger.find(adversary).orElseThrow();
    Entry entry = cluster.getInvariants().findDecision(proposal.id()).orElseThrow();
    long number = ((Entry.Decision) entry.content()).count().orElseThrow().proposalNumber();
    Anchor anchor = forger.findAnchor(forger.state().findPage(number).orElseThrow());
    for (Choice choice : List.of(Choice.YES, Choice.NO)) {
      for (Message message :
          List.of(
              forger.createMessage(
                  forger.signRecord(anchor, RangeChoices.of(Map.of(number, choice)))),
              adversary.signVote(new Statement(VoteKind.NOTARIZE, view, adversary.drawDigest())))) {
        adversary
            .process()
            .transmit(List.of(nodes.get(random.nextInt(nodes.size())).getId()), message);
      }
    }
  }

  private void restartHonestNodes() {
    for (SimulatedNode node : cluster.getHonestNodes()) {
      switch (random.nextInt(5)) {
        case 0 -> node.pause();
        case 1, 2 -> node.crash();
        default -> node.losePower();
      }
    }
    cluster.advanceTime(Duration.ofMillis(random.nextInt(3_000)));
    cluster.getHonestNodes().forEach(SimulatedNode::start);
  }
}

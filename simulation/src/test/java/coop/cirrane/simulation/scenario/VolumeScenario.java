package coop.cirrane.simulation.scenario;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A ledger that starts on empty volumes, and then has a few incidents of one honest node at a time:
 * a lost volume, a restored or wiped ledger under a surviving journal, a rollback, or an outage of
 * hours. One faulty node shows old state to the nodes that have missed the most.
 */
public final class VolumeScenario {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration LIFETIME = Duration.ofDays(1);
  private static final int INCIDENT_COUNT = 3;

  /** The faulty node goes on voting, whatever its peers show of its other disk's votes. */
  private final Behavior faultyBehavior =
      new Behavior() {
        @Override
        public boolean allowsSigning(NodeProcess process, SigningRequest request) {
          return !signsOnlyNullify
              || !(request instanceof SigningRequest.SignVote vote)
              || vote.statement().kind() == VoteKind.NULLIFY;
        }

        @Override
        public void receive(NodeProcess process, String peerId, Message message) {
          if (message instanceof Message.ForwardedVotes) {
            return;
          }
          process.deliver(
              peerId,
              message instanceof Message.RecoveryReply reply
                  ? new Message.RecoveryReply(
                      reply.epoch(),
                      reply.nonce(),
                      reply.isReady(),
                      reply.highestWindow(),
                      reply.certificates(),
                      List.of())
                  : message);
        }
      };

  public enum Incident {
    LOST_VOLUME,
    RESTORED_LEDGER,
    WIPED_LEDGER,
    ROLLBACK,
    OUTAGE
  }

  private final SplittableRandom random;
  private final List<Integer> weights = new ArrayList<>();
  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final SimulatedNode faultyNode;
  private boolean signsOnlyNullify;

  public VolumeScenario(long seed) {
    random = new SplittableRandom(seed);
    weights.add(random.nextInt(22, 33));
    // Three or four honest nodes share the rest, each with less than a third.
    while (weights.stream().mapToInt(Integer::intValue).sum() < 100) {
      weights.add(random.nextInt(12, 33));
    }
    ClusterOptions options = new ClusterOptions(seed, weights).setBehavior(0, faultyBehavior);
    cluster =
        (Boolean.getBoolean("cirrane.trace") ? options.setTraceSink(System.out::println) : options)
            .start();
    client = new SimulatedClient(cluster);
    faultyNode = cluster.getNode(0);
  }

  /** Draws each incident from {@code incidents}. */
  public void run(Incident... incidents) {
    cluster.getNodes().forEach(SimulatedNode::wipeDisk);
    // A first loss of a disk precedes the first fences, so that a node can miss every block.
    cluster.getNetwork().setFilter((_, _, message) -> !(message instanceof Message.BlockProposal));
    for (SimulatedNode node : cluster.getNodes()) {
      node.start();
      node.execute(Replica::allowFirstStart);
    }
    Incident incident = null;
    // A node that has resumed after a rollback counts as faulty, which leaves no margin.
    for (int count = 0; count < INCIDENT_COUNT && incident != Incident.ROLLBACK; count++) {
      incident = incidents[random.nextInt(incidents.length)];
      if (count == 0 && incident == Incident.LOST_VOLUME) {
        cluster.runUntil(
            "all nodes vote",
            TIMEOUT,
            () -> cluster.getNodes().stream().allMatch(SimulatedNode::isVoting));
      } else {
        cluster.getNetwork().heal();
        cluster.runUntilReady(TIMEOUT);
      }
      // A new journal reaches the disk just after its node is ready to vote.
      cluster.advanceTime(Duration.ofMillis(50));
      List<SimulatedNode> honestNodes = new ArrayList<>(cluster.getHonestNodes());
      Collections.shuffle(honestNodes, random);
      String description = "starts " + incident;
      cluster.getTrace().log("scenario", () -> description);
      switch (incident) {
        case OUTAGE -> runOutage(honestNodes.get(0));
        case ROLLBACK -> runRollback(honestNodes.get(0), honestNodes.get(1));
        default -> runDiskLoss(incident, honestNodes.get(0), honestNodes.get(1));
      }
      cluster.getNetwork().heal();
      cluster.getNodes().forEach(SimulatedNode::start);
      decideProposal();
    }
    cluster.runUntilReady(TIMEOUT);
    cluster.getHonestNodes().forEach(node -> node.readUntilComplete(TIMEOUT));
  }

  private void decideProposal() {
    client.waitForOutcome(client.submit(ProposalType.DISPATCH_RULE, LIFETIME), TIMEOUT);
  }

  private void advanceSeconds(int seconds) {
    cluster.advanceTime(Duration.ofSeconds(seconds));
  }

  private void runDiskLoss(Incident incident, SimulatedNode node, SimulatedNode laggingNode) {
    SimulatedDisk backup = node.getDisk().copy();
    SimulatedDisk oldImage = faultyNode.getDisk().copy();
    laggingNode.crash();
    cluster.getNetwork().heal();
    if (random.nextBoolean()) {
      long epochNumber = cluster.getInvariants().getEpoch().number();
      int weight = cluster.getInvariants().getEpoch().snapshot().getWeight(0);
      client.submitWeightChange(faultyNode, weight - 1, LIFETIME);
      // The proposal needs a higher threshold than the running nodes may reach.
      for (int second = 0;
          second < 10 && cluster.getInvariants().getEpoch().number() == epochNumber;
          second++) {
        advanceSeconds(1);
      }
    }
    decideProposal();
    advanceSeconds(2);
    switch (incident) {
      case LOST_VOLUME -> node.wipeDisk();
      case RESTORED_LEDGER -> node.restoreLedger(backup);
      default -> node.restoreLedger(new SimulatedDisk());
    }
    SimulatedDisk currentImage = faultyNode.getDisk().copy();
    faultyNode.rollBackDisk(oldImage);
    List<SimulatedNode> side = List.of(faultyNode, node, laggingNode);
    cluster.getNetwork().partition(side);
    side.forEach(SimulatedNode::start);
    advanceSeconds(10);
    laggingNode.startBarrier(_ -> {});
    submitDirectly(laggingNode);
    advanceSeconds(10);
    faultyNode.rollBackDisk(currentImage);
  }

  private void submitDirectly(SimulatedNode node) {
    SignedProposal proposal =
        client.createProposal(
            ProposalType.DISPATCH_RULE, "key" + random.nextLong(), "1", Duration.ofMinutes(1));
    node.execute(replica -> replica.submitProposal(proposal));
  }

  /** The node's last votes reach only one peer, whose answer is late. Its rejoin cannot commit. */
  private void runRollback(SimulatedNode node, SimulatedNode holder) {
    decideProposal();
    advanceSeconds(2);
    SimulatedDisk image = node.getDisk().copy();

    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !(message instanceof Message.Vote || message instanceof Message.ForwardedVotes)
                    || (sender.equals(node) && receiver.equals(holder)));
    submitDirectly(cluster.getLeader());
    advanceSeconds(random.nextInt(1, 20));
    node.rollBackDisk(image);
    long answerTimeMs = cluster.getWallTimeMs() + random.nextInt(15_000);
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                message instanceof Message.RecoveryQuery
                    || message instanceof Message.BarrierQuery
                    || (message instanceof Message.RecoveryReply
                        && (!sender.equals(holder) || cluster.getWallTimeMs() > answerTimeMs)));
    node.start();
    advanceSeconds(25);
    holder.startBarrier(_ -> {});
    advanceSeconds(1);
  }

  /** The running nodes are a quorum only for nullify votes. */
  private void runOutage(SimulatedNode absentNode) {
    absentNode.crash();
    signsOnlyNullify = true;
    client.submit(ProposalType.DISPATCH_RULE, LIFETIME);
    cluster.advanceTime(Duration.ofMinutes(random.nextInt(1, 12)));
    signsOnlyNullify = false;
    faultyNode.crash();
    if (random.nextInt(4) == 0) {
      // All nodes but one stop. Simulating more of them for hours would take minutes.
      List<SimulatedNode> stoppedNodes = cluster.getActiveNodes().stream().skip(1).toList();
      stoppedNodes.forEach(SimulatedNode::pause);
      cluster.advanceTime(Duration.ofMinutes(random.nextInt(60, 180)));
      stoppedNodes.forEach(SimulatedNode::start);
    }
    absentNode.start();
    decideProposal();
  }
}

package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 0 to 2 send only the votes that the test signs, while the ledger is under load. */
class VoteForwardingTest extends OffenseTest {
  private static final int FAULTY_COUNT = 3;

  private boolean isStarted;
  private SimulatedNode holder;
  private SimulatedNode otherHolder;

  @BeforeEach
  void startCluster() {
    ClusterOptions options = new ClusterOptions(1, List.of(1, 1, 1, 1, 1, 9, 9, 9, 9, 9, 9, 9));
    for (int index = 0; index < FAULTY_COUNT; index++) {
      options.setBehavior(
          index,
          new Behavior() {
            @Override
            public void send(NodeProcess process, List<String> peerIds, Message message) {
              if (!isStarted) {
                process.transmit(peerIds, message);
              }
            }
          });
    }
    start(options);
    isStarted = true;
    holder = cluster.getNode(3);
    otherHolder = cluster.getNode(4);
  }

  private void submitProposals(int seconds) {
    for (int count = 0; count < 25 * seconds; count++) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(40));
    }
  }

  private void sendVote(int signerIndex, SimulatedNode receiver, Statement statement) {
    var adversary = new Adversary(cluster.getNode(signerIndex).getProcess());
    adversary.process().transmit(List.of(receiver.getId()), adversary.signVote(statement));
  }

  private void sendConflictingVotes() {
    Block block = cluster.getInvariants().getBlocks().getLast();
    sendVote(0, holder, Statement.createNullify(block.view()));
    sendVote(0, otherHolder, new Statement(VoteKind.FINALIZE, block.view(), block.hash()));
  }

  private void assertProved() {
    assertEquals(
        List.of(OffenseKind.FINALIZE_AND_NULLIFY),
        cluster.getInvariants().getOffenses().stream()
            .filter(offense -> offense.nodeId().equals(cluster.getNode(0).getId()))
            .map(Entry.Offense::kind)
            .toList());
  }

  private Stream<Long> streamCommittedViews() {
    return cluster.getInvariants().getBlocks().stream().map(Block::view);
  }

  @Test
  void theNullifyVotesOfOtherSignersDelayNoProof() {
    submitProposals(15);
    for (long view : streamCommittedViews().toList()) {
      sendVote(1, holder, Statement.createNullify(view));
      sendVote(2, holder, Statement.createNullify(view));
    }
    submitProposals(1);
    sendConflictingVotes();
    submitProposals(4);
    assertProved();
  }

  @Test
  void onlyASignersLowestNullifyVoteOfAWindowIsForwarded() {
    submitProposals(3);
    Set<Long> forwardedViews = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (sender.equals(holder) && message instanceof Message.ForwardedVotes forwarded) {
                forwarded.votes().stream()
                    .filter(vote -> vote.attestation().hasSigner(1))
                    .forEach(vote -> forwardedViews.add(vote.statement().view()));
              }
              return true;
            });
    List<Long> views = streamCommittedViews().toList();
    views.reversed().forEach(view -> sendVote(1, holder, Statement.createNullify(view)));
    submitProposals(5);
    assertEquals(Set.copyOf(views.stream().filter(Views::isWindowStart).toList()), forwardedViews);
  }

  @Test
  void aRepeatedForwardDuringOneTermGoesToOtherNodes() {
    submitProposals(3);
    Set<SimulatedNode> firstReceivers = new HashSet<>();
    long endMs = cluster.getEvents().getTimeMs() + 2_000;
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (!(message instanceof Message.ForwardedVotes) || !sender.equals(holder)) {
                return true;
              }
              if (cluster.getEvents().getTimeMs() < endMs) {
                firstReceivers.add(receiver);
              }
              return !firstReceivers.contains(receiver);
            });
    sendConflictingVotes();
    submitProposals(25);
    assertProved();
  }
}

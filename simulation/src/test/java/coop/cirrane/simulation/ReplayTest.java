package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 (22%) returns after it has missed several segments, and 80% proposals wait for it. */
class ReplayTest extends ClusterTest {
  private static final List<Integer> WEIGHTS = List.of(22, 13, 13, 13, 13, 13, 13);
  private static final String LARGE_VALUE = '"' + "x".repeat(15_000) + '"';

  private final List<SignedProposal> waitingProposals = new ArrayList<>();
  private SimulatedNode node;

  private void missBlocks(ClusterOptions options) {
    start(options);
    node = cluster.getNode(0);
    cluster.getNetwork().partition(List.of(node));
    node.pause();
    for (int count = 0; count < 200; count++) {
      for (int index = 0; index < 3; index++) {
        client.submit(ProposalType.DISPATCH_RULE, count + "/" + index, LARGE_VALUE, LIFETIME);
      }
      if (count % 10 == 0) {
        waitingProposals.add(client.submit(SimulatedCluster.SUPERMAJORITY_TYPE, LIFETIME));
      }
      cluster.advanceTime(Duration.ofMillis(100));
    }
    advanceSeconds(2);
    cluster.getNetwork().heal();
  }

  @Test
  void fetchesFromSeveralPeersAtOnceAndVotesRightAfterwards() {
    missBlocks(new ClusterOptions(1, WEIGHTS));
    long missedHeight = getCommittedHeight();
    Set<SimulatedNode> awaitedPeers = new HashSet<>();
    List<Integer> awaitedCounts = new ArrayList<>();

    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (message instanceof Message.ChainResponse && receiver.equals(node)) {
                awaitedPeers.remove(sender);
              } else if (message instanceof Message.ChainRequest && sender.equals(node)) {
                awaitedPeers.add(receiver);
                awaitedCounts.add(awaitedPeers.size());
              }
              return true;
            });
    node.start();
    cluster.runUntil(
        "the node catches up", Duration.ofSeconds(2), () -> node.getHeadHeight() >= missedHeight);
    advanceSeconds(1);
    waitingProposals.forEach(
        proposal -> assertEquals(Optional.of(Outcome.PASSED), client.findOutcome(proposal)));
    assertTrue(Collections.max(awaitedCounts) >= 3, "concurrent requests: " + awaitedCounts);
  }

  @Test
  void requestsForConsecutiveSegmentsDoNotOverlap() {
    missBlocks(new ClusterOptions(1, WEIGHTS));
    long missedHeight = getCommittedHeight();
    List<Long> receivedHeights = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) -> {
              if (message instanceof Message.ChainResponse response && receiver.equals(node)) {
                response.segment().stream()
                    .flatMap(segment -> segment.blocks().stream())
                    .forEach(block -> receivedHeights.add(block.header().height()));
              }
              return true;
            });
    node.start();
    cluster.runUntil(
        "the node catches up", Duration.ofSeconds(2), () -> node.getHeadHeight() >= missedHeight);

    assertEquals(Set.copyOf(receivedHeights).size(), receivedHeights.size());
  }

  /** After a long pause, the connections that bring new certificates can be the last to reopen. */
  @Test
  void learnsTheLengthOfItsReplayFromThePeersThatServeIt() {
    missBlocks(new ClusterOptions(1, WEIGHTS));
    long missedHeight = getCommittedHeight();
    long missedView = cluster.getInvariants().getBlocks().getLast().view();
    Set<SimulatedNode> servers = new HashSet<>();
    List<Long> knownViews = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (message instanceof Message.ChainRequest
                  && sender.equals(node)
                  && node.getHeadHeight() > missedHeight / 4) {
                knownViews.add(node.getStatus().view());
              } else if (message instanceof Message.ChainResponse && receiver.equals(node)) {
                servers.add(sender);
              }
              return !receiver.equals(node) || (servers.contains(sender) && isReply(message));
            });
    node.start();
    node.execute(
        replica ->
            replica.onMessage(
                "n0001", new Message.Status(0, missedHeight, List.of(), Optional.empty())));
    cluster.runUntil(
        "the node catches up", Duration.ofSeconds(3), () -> node.getHeadHeight() >= missedHeight);

    assertTrue(
        Collections.min(knownViews) >= missedView,
        "expected views from " + missedView + " on, got " + knownViews);
  }

  private static boolean isReply(Message message) {
    return message instanceof Message.ChainResponse || message instanceof Message.Certificates;
  }

  @Test
  void aSlowReplayDoesNotTakeTheLeadersForSilent() {
    missBlocks(new ClusterOptions(1, WEIGHTS));
    long missedHeight = getCommittedHeight();
    AtomicBoolean acceptsSegment = new AtomicBoolean(true);
    List<Long> nullifiedViews = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (message instanceof Message.Vote vote
                  && sender.equals(node)
                  && vote.statement().kind() == VoteKind.NULLIFY
                  && node.getHeadHeight() < missedHeight) {
                nullifiedViews.add(vote.statement().view());
              }
              return !(message instanceof Message.ChainResponse response)
                  || response.segment().stream()
                      .noneMatch(
                          segment ->
                              segment.blocks().getFirst().header().height()
                                      > node.getHeadHeight() + 1
                                  || !acceptsSegment.getAndSet(false));
            });
    node.start();
    int count = 0;
    for (; node.getHeadHeight() < missedHeight && count < 500; count++) {
      client.submit(ProposalType.DISPATCH_RULE, LIFETIME);
      cluster.advanceTime(Duration.ofMillis(150));
      acceptsSegment.compareAndSet(false, count % 2 == 1);
    }

    assertTrue(count > 10 && count < 500, "steps of 150 ms: " + count);
    assertEquals(List.of(), nullifiedViews);
  }

  @ParameterizedTest(name = "servesOneBlock={0}")
  @ValueSource(booleans = {false, true})
  void peersThatWithholdOrShortenSegmentsOnlyDelayIt(boolean servesOneBlock) {
    ClusterOptions options = new ClusterOptions(2, WEIGHTS);
    for (int index = 1; index <= 2; index++) {
      options.setBehavior(index, new PoorServer(servesOneBlock));
    }
    missBlocks(options);
    long missedHeight = getCommittedHeight();
    node.start();

    cluster.runUntil(
        "the node catches up", Duration.ofSeconds(2), () -> node.getHeadHeight() >= missedHeight);
    waitingProposals.forEach(proposal -> assertOutcome(Outcome.PASSED, proposal));
  }

  /** The other signers of the finalization withhold the blocks or are down. */
  @Test
  void aNodeFetchesBlocksFromPeersOutsideTheirCertificate() {
    start(
        new ClusterOptions(1, List.of(30, 30, 10, 30))
            .setBehavior(1, SCRIPTED)
            .setRegionIndexes(index -> index / 3));
    node = cluster.getNode(0);
    SimulatedNode holder = cluster.getNode(3);
    rotateLeaderUntil(leader -> leader.getIndex() == 2);
    cluster.getNetwork().partition(List.of(node));
    node.pause();
    assertProposalPasses();
    advanceSeconds(2);
    Block last = cluster.getInvariants().getBlocks().getLast();
    Statement statement = new Statement(VoteKind.FINALIZE, last.view(), last.hash());
    Certificate finalization =
        new Certificate(
            statement,
            NodeSet.of(4, IntStream.range(0, 3)),
            aggregateVotes(statement, getEpoch().id(), 3));
    cluster.getNetwork().heal();
    node.start();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !receiver.equals(node)
                    || (sender.equals(holder)
                        && (message instanceof Message.ChainResponse
                            || message instanceof Message.BlockProposal)));

    node.execute(
        replica -> replica.onMessage("n0001", new Message.Certificates(0, List.of(finalization))));
    cluster.runUntil(
        "the node catches up",
        Duration.ofSeconds(5),
        () -> node.getHeadHeight() >= last.header().height());
  }

  /** A faulty leader sends the node no block, and its zone's other nodes serve none. */
  @Test
  void aNodeDoesNotKeepAskingNeighborsThatWithholdBlocks() {
    start(
        createOptions(1, 9)
            .setBehavior(1, SCRIPTED)
            .setBehavior(2, SCRIPTED)
            .setRegionIndexes(index -> index / 3));
    node = cluster.getNode(0);
    rotateLeaderUntil(leader -> !leader.isHonest());
    List<SimulatedNode> askedNodes = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (sender.equals(node) && message instanceof Message.BlockRequest) {
                askedNodes.add(receiver);
              }
              return sender.isHonest()
                  || !receiver.equals(node)
                  || !(message instanceof Message.BlockProposal
                      || message instanceof Message.ChainResponse);
            });
    for (int count = 0; count < 8; count++) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(120));
    }

    long wastedCount = askedNodes.stream().filter(asked -> !asked.isHonest()).count();
    assertTrue(
        askedNodes.size() >= 10 && 3 * wastedCount < askedNodes.size(), "asked: " + askedNodes);
  }

  private record PoorServer(boolean servesOneBlock) implements Behavior {
    @Override
    public void receive(NodeProcess process, String peerId, Message message) {
      if (!(message instanceof Message.ChainRequest request)) {
        process.deliver(peerId, message);
      } else if (servesOneBlock) {
        process.transmit(
            List.of(peerId),
            new Message.ChainResponse(0, process.getLedger().readChain(request.fromHeight(), 0)));
      }
    }
  }
}

package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replica applies the rules that VotingRulesTest checks one by one. */
class SigningGuardTest extends ClusterTest {
  private record Sent(SimulatedNode sender, Message message) {}

  private final List<Sent> sentMessages = new ArrayList<>();

  @Test
  void aBlockIsOnDiskBeforeTheVoteForItLeaves() {
    start(createOptions(1, 4));
    SimulatedNode node = getFollowers().getFirst();
    node.setMaxStallMs(100);
    Map<Digest, Boolean> isStoredByVotedHash = new HashMap<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (sender.equals(node)
                  && message instanceof Message.Vote vote
                  && carries(vote, VoteKind.NOTARIZE)) {
                Digest blockHash = vote.statement().blockHash();
                isStoredByVotedHash.putIfAbsent(blockHash, node.getDisk().hasBlock(blockHash));
              }
              return true;
            });

    for (int count = 0; count < 30; count++) {
      assertProposalPasses();
    }

    assertTrue(isStoredByVotedHash.size() > 30, isStoredByVotedHash.size() + " votes");
    assertFalse(isStoredByVotedHash.containsValue(false));
  }

  @ParameterizedTest(name = "from the leader: {0}")
  @ValueSource(booleans = {true, false})
  void aValidBlockGetsVotesOnlyIfItIsFromTheScheduledLeader(boolean isLeader) {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    rotateLeaderUntil(leader -> leader.isHonest() != isLeader);
    recordMessages();

    Block block = sendBlock(cluster.getNode(0).getStatus().view());
    advanceSeconds(1);

    assertEquals(isLeader, hasHonestVote(block));
  }

  @Test
  void aBlockOfTheNextWindowGetsNoBallotUntilThatWindowStarts() {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    rotateLeaderUntil(leader -> leader.isHonest() && getNextLeaderIndex() == 0);
    SimulatedNode leader = cluster.getLeader();
    // Nodes take a successor's block once the term ends. Its nullification forms only later.
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              sentMessages.add(new Sent(sender, message));
              return sender.equals(leader)
                  ? message instanceof Message.Vote
                  : !carries(message, VoteKind.NULLIFY);
            });
    leader.execute(Replica::yieldLeadership);
    cluster.advanceTime(Duration.ofMillis(100));

    Block block = sendBlock(Views.getFirstView(getCurrentWindow() + 1));
    cluster.advanceTime(Duration.ofMillis(300));
    assertFalse(hasHonestBallot());

    recordMessages();
    advanceSeconds(1);
    assertTrue(hasHonestVote(block));
    assertTrue(hasHonestBallot());
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void aLeaderDoesNotProposeInTheFirstWindowAfterItsRejoin(long seed) {
    start(createOptions(seed, 4));
    rotateLeaderUntil(leader -> leader.getIndex() != 0 && getNextLeaderIndex() == 0);
    long firstWindow = getCurrentWindow() + 1;
    SimulatedNode node = cluster.getNode(0);
    recordMessages();

    node.crash();
    node.start();
    cluster.runUntil("the node rejoins", TIMEOUT, node::isReady);
    assertEquals(firstWindow, Views.getWindow(node.getStatus().view()));
    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    node.execute(replica -> assertEquals(Optional.empty(), replica.submitProposal(proposal)));

    assertOutcome(Outcome.PASSED, proposal);
    assertFalse(
        sentMessages.stream()
            .anyMatch(
                sent ->
                    sent.message() instanceof Message.BlockProposal sentBlock
                        && Views.getWindow(sentBlock.block().block().view()) == firstWindow));
  }

  private void recordMessages() {
    cluster
        .getNetwork()
        .setFilter((sender, _, message) -> sentMessages.add(new Sent(sender, message)));
  }

  /** Node 0 sends all nodes a valid child of the committed block, which opens one proposal. */
  private Block sendBlock(long view) {
    NodeProcess process = cluster.getNode(0).getProcess();
    Ledger ledger = process.getLedger();
    BlockBuilder builder =
        ledger.startBlock(ledger.getFinalizedState(), view, 0, cluster.getWallTimeMs());
    assertTrue(
        builder.addProposal(
            client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME)));
    Block block = builder.build().block();
    Adversary adversary = new Adversary(process);
    process.transmit(adversary.getPeerIds(), adversary.signBlock(block, List.of()));
    return block;
  }

  private boolean hasHonestVote(Block block) {
    return sentMessages.stream()
        .anyMatch(
            sent ->
                sent.sender().isHonest()
                    && sent.message() instanceof Message.Vote vote
                    && vote.statement().blockHash().equals(block.hash()));
  }

  private boolean hasHonestBallot() {
    return sentMessages.stream()
        .anyMatch(sent -> sent.sender().isHonest() && sent.message() instanceof Message.Records);
  }

  private long getCurrentWindow() {
    return Views.getWindow(cluster.getLeader().getStatus().view());
  }

  private int getNextLeaderIndex() {
    return cluster.getSchedule().getLeader(getCurrentWindow() + 1);
  }
}

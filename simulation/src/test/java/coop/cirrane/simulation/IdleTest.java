package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.Submission;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleTest extends ClusterTest {
  @Test
  void anIdleClusterWritesNothingEvenWithReadsAndAnOpenProposal() {
    start(
        createOptions(1, 7)
            .setVotePattern((nodeIndex, _) -> nodeIndex < 3 ? Choice.YES : Choice.BLANK));
    submitProposal();
    advanceSeconds(15);
    long writeCount = cluster.countDiskWrites();
    for (SimulatedNode node : cluster.getNodes()) {
      assertTrue(runBarrier(node).isComplete());
      advanceSeconds(20);
    }
    assertEquals(writeCount, cluster.countDiskWrites());
  }

  @Test
  void anEscalatedSetThatNoLeaderWouldRecordEndsNoWindow() {
    start(createOptions(1, 7).setBehavior(0, SCRIPTED).setVotePattern((_, _) -> Choice.BLANK));
    SignedProposal proposal = submitProposal();
    advanceSeconds(10);
    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    LedgerState state = adversary.process().getLedger().getFinalizedState();
    List<Sheet> paddedSheets =
        Stream.concat(
                Stream.of(state.findOpenPosition(proposal.id()).orElseThrow().openingHash()),
                Stream.generate(adversary::drawDigest).limit(30))
            .map(hash -> new Sheet(hash, ChoiceVector.create(1, _ -> Choice.YES)))
            .toList();
    BallotSet set =
        Adversary.signSheets(getEpoch().id(), 0, cluster.getNode(0).getKeys(), paddedSheets).set();
    long view = cluster.getNewestStatus().view();

    adversary
        .process()
        .transmit(
            adversary.getPeerIds(),
            new Message.Escalation(0, BlockBody.ofBallotSets(List.of(set), List.of())));
    advanceSeconds(10);

    assertEquals(view, cluster.getNewestStatus().view());
  }

  /** Has {@code count} followers of 7 nodes miss the heartbeats for 3 s, and loses their votes. */
  private void nullifyIdleLeader(int count) {
    start(createOptions(1, 7));
    advanceSeconds(10);
    List<SimulatedNode> isolatedNodes = getFollowers().subList(0, count);
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, _) ->
                !isolatedNodes.contains(sender) && !isolatedNodes.contains(receiver));
    advanceSeconds(3);
    cluster.getNetwork().heal();
    advanceSeconds(5);
  }

  @Test
  void aMinorityResendsItsNullifyVotesAtABoundedRateWithoutWrites() {
    nullifyIdleLeader(2);
    long writeCount = cluster.countDiskWrites();
    List<Message> votes = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.Vote) {
                votes.add(message);
              }
              return true;
            });
    cluster.advanceTime(Duration.ofMillis(10 * Tuning.MAX_RESEND_DELAY_MS));
    assertTrue(votes.size() <= 10 * 2 * 6, votes.size() + " votes");
    assertEquals(writeCount, cluster.countDiskWrites());
  }

  /** The quorum of five needs a vote that was lost. */
  @ParameterizedTest(name = "nullifierCount={0}, crashesLeader={1}")
  @CsvSource({"2, true", "6, true", "3, false", "6, false"})
  void lostNullifyVotesAreResentWhenTheWindowNeedsThem(int nullifierCount, boolean crashesLeader) {
    nullifyIdleLeader(nullifierCount);
    if (crashesLeader) {
      cluster.getLeader().crash();
    }
    assertEquals(Outcome.PASSED, client.waitForOutcome(submitProposal(), Duration.ofSeconds(2)));
  }

  @Test
  void aDeadLeaderIsReplacedWhileTheClusterIsIdle() {
    start(createOptions(1, 7));
    cluster.getLeader().crash();
    advanceSeconds(3);
    assertTrue(cluster.getLeader().isRunning());
    assertEquals(Outcome.PASSED, client.waitForOutcome(submitProposal(), Duration.ofMillis(700)));
  }

  @Test
  void aLeaderWhoseFinalizationsArriveOnlyOnRequestStopsProposing() {
    start(createOptions(1, 7));
    SimulatedNode leader = cluster.getLeader();
    Set<SimulatedNode> askedNodes = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (sender.equals(leader) && message instanceof Message.CertificateRequest) {
                askedNodes.add(receiver);
              }
              return !receiver.equals(leader)
                  || !carries(message, VoteKind.FINALIZE)
                  || (message instanceof Message.Certificates && askedNodes.remove(sender));
            });

    assertProposalPasses();
    cluster.runUntilQuiescent(Duration.ofSeconds(5), TIMEOUT);
  }

  @Test
  void aRejoinRecordThatArrivesAfterItsCommitDoesNotKeepTheClusterBusy() {
    start(createOptions(1, 7));
    for (SimulatedNode node : cluster.getNodes()) {
      node.crash();
      node.start();
      cluster.runUntilReady(TIMEOUT);
    }
    Rejoin rejoin =
        cluster.getInvariants().getBlocks().stream()
            .flatMap(block -> block.getBody().rejoins().stream())
            .findFirst()
            .orElseThrow();
    Message message =
        new Submission(
            0, new BlockBody(0, List.of(), List.of(), List.of(), List.of(), List.of(rejoin)));
    cluster
        .getNode(0)
        .getProcess()
        .transmit(Lists.transform(cluster.getNodes(), SimulatedNode::getId), message);
    cluster.runUntilQuiescent(Duration.ofSeconds(10), TIMEOUT);
  }

  @Test
  void journalsAndStoredBlocksStayBoundedUnderLoad() {
    start(createOptions(1, 4));
    while (getCommittedHeight() < 600) {
      submitProposal();
      cluster.advanceTime(Duration.ofMillis(30));
    }
    for (SimulatedNode node : cluster.getNodes()) {
      assertTrue(
          node.getDisk().getStoredBlockCount() < 150,
          "stored blocks: " + node.getDisk().getStoredBlockCount());
      assertTrue(
          node.getDisk().load().size() < 600, "journal records: " + node.getDisk().load().size());
    }
  }
}

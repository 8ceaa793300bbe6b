package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.RecordForger;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"unknown anchor", "unopened number", "repeated"})
  void anEscalatedRecordThatNoLeaderWouldRecordEndsNoWindow(String defect) {
    start(
        createOptions(1, 7)
            .setBehavior(0, SCRIPTED)
            .setVotePattern(
                (index, _) -> index == 0 && defect.equals("repeated") ? Choice.YES : Choice.BLANK));
    SignedProposal proposal = submitProposal();
    advanceSeconds(10);
    RecordForger forger = getForger(0);
    SubmittedRecord record =
        defect.equals("unknown anchor")
            ? forger.signUnknownRecord(0)
            : forgeRecord(0, proposal, defect.equals("repeated") ? "y" : "yy");
    long view = cluster.getNewestStatus().view();
    cluster
        .getNode(0)
        .getProcess()
        .transmit(forger.adversary().getPeerIds(), forger.createEscalation(record));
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
  void aFenceThatArrivesAfterItsCommitDoesNotKeepTheClusterBusy() {
    start(createOptions(1, 7));
    for (SimulatedNode node : cluster.getNodes()) {
      node.crash();
      node.start();
      cluster.runUntilReady(TIMEOUT);
    }
    Message message =
        new Message.InputSubmission(0, Inputs.ofFence(listInputs(Fence.class, 0).getLast()));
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

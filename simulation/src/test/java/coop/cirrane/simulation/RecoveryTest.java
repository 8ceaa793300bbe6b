package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.ForwardedVotes;
import coop.cirrane.consensus.protocol.Message.RecoveryReply;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest extends ClusterTest {
  private void cutPowerEverywhere() {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNetwork().heal();
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void aFinalizationThatOnlyAClientHoldsSurvivesAPowerLossEverywhere(long seed) {
    start(createOptions(seed, 4));
    long height = getCommittedHeight();
    Predicate<Message> isDropped = matchNewFinalizations();
    cluster.getNetwork().setFilter((_, _, message) -> !isDropped.test(message));
    submitProposal();
    cluster.runUntil(
        "a quorum signs finalize",
        TIMEOUT,
        () -> cluster.getInvariants().getProvableHeight() > height);
    assertEquals(height, getCommittedHeight());

    cutPowerEverywhere();
    cluster.getNode(0).readUntilComplete(TIMEOUT);
    assertTrue(cluster.getNode(0).getHeadHeight() > height);
  }

  @ParameterizedTest(name = "{0} of 7 nodes")
  @ValueSource(ints = {1, 3, 5, 7})
  void anyNumberOfNodesCanRestartTogether(int restartCount) {
    start(createOptions(restartCount, 7));
    SignedProposal proposal = submitProposal();
    cluster.advanceTime(Duration.ofMillis(150));
    List<SimulatedNode> nodes = cluster.getNodes().subList(0, restartCount);
    nodes.forEach(SimulatedNode::losePower);
    nodes.forEach(SimulatedNode::start);
    assertOutcome(Outcome.PASSED, proposal);
    cluster.runUntilReady(TIMEOUT);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void aViewEndsAlthoughItNeedsTheNullifyVoteOfARestartedCollector(long seed) {
    start(createOptions(seed, 4));
    List<SimulatedNode> followers = getFollowers();
    SimulatedNode leader = cluster.getLeader();
    Set<SimulatedNode> nullifiers = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (message instanceof Vote vote && carries(vote, VoteKind.NULLIFY)) {
                nullifiers.add(sender);
              }
              return !(message instanceof Vote);
            });
    leader.crash();
    cluster.runUntil("all followers sign nullify", TIMEOUT, () -> nullifiers.size() == 3);

    // With at most two nodes per region, every node is a collector.
    followers.getFirst().losePower();
    followers.getFirst().start();
    cluster.getNetwork().heal();
    assertProposalPasses();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void aNotarizationThatNoNodeFinalizedSurvivesAPowerLossEverywhere(long seed) {
    start(createOptions(seed, 4));
    long view = cluster.getLeader().getStatus().view();
    List<Runnable> delayedDeliveries = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (message instanceof Vote vote
                  && carries(vote, VoteKind.NOTARIZE)
                  && vote.statement().view() == view) {
                delayedDeliveries.add(
                    () -> receiver.execute(replica -> replica.onMessage(sender.getId(), vote)));
              }
              return !(message instanceof Vote);
            });
    SignedProposal proposal = submitProposal();
    advanceSeconds(3); // All sign notarize(view) and then nullify(view).
    List.copyOf(delayedDeliveries).forEach(Runnable::run);
    advanceSeconds(3); // All see the notarization, and sign nullify(view + 1).
    assertEquals(view + 1, cluster.getLeader().getStatus().view());

    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> !(message instanceof Vote vote && vote.statement().view() == view));
    cluster.getNodes().forEach(SimulatedNode::start);
    advanceSeconds(5); // Only a nullification of view + 1 can form.
    cluster.getNetwork().heal();
    assertOutcome(Outcome.PASSED, proposal);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void aRejoinedNodeCanEndTheWindowOfItsRejoinAgain(long seed) {
    start(createOptions(seed, 4));
    assertProposalPasses();
    cluster.getNode(0).wipeDisk();
    cluster.getNode(0).start();
    cluster.runUntilReady(TIMEOUT);
    cluster.runUntilQuiescent(Duration.ofSeconds(2), TIMEOUT);

    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes(0, 1, 2).forEach(SimulatedNode::start);
    assertProposalPasses();
  }

  /** Throws {@code CONFLICTING_SIGNATURES} if the leader forgets its block, the ledger's first. */
  private void proposeAroundPowerLoss() {
    create(createOptions(1, 4));
    // The power fails before the leader's vote, which its claim log would expose.
    cluster.getNodes().forEach(node -> node.setSignerDelayMs(80));
    boolean[] hasProposed = {false};
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              hasProposed[0] |= message instanceof Message.BlockProposal;
              return !hasProposed[0];
            });
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runUntil("the leader has sent a block", TIMEOUT, () -> hasProposed[0]);
    cutPowerEverywhere();
    cluster.runUntilReady(TIMEOUT);
    assertProposalPasses();
  }

  static void losePowerAfterProposing() {
    new RecoveryTest().proposeAroundPowerLoss();
  }

  @Test
  void aLeaderSignsNoSecondBlockForAViewAfterAPowerLoss() {
    assertDoesNotThrow(this::proposeAroundPowerLoss);
  }

  @Test
  void aCommittedBlockWhoseHeadWasLostReachesANodeWhoseVoteIsNeeded() {
    start(createOptions(1, 4));
    SimulatedNode absentNode = getFollowers().getFirst();
    List<SimulatedNode> others =
        cluster.getNodes().stream().filter(node -> !node.equals(absentNode)).toList();
    long view = cluster.getLeader().getStatus().view();
    long height = getCommittedHeight();
    absentNode.crash();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof Vote vote
                    && carries(vote, VoteKind.FINALIZE)
                    && vote.statement().view() == view));
    assertProposalPasses();
    cluster.runUntilCaughtUp(TIMEOUT);

    int laterCommitCount = (int) (getCommittedHeight() - height - 1);
    others.forEach(
        node -> node.losePower(node.getDisk().getUnsyncedCommitCount() - laterCommitCount));
    for (SimulatedNode node : others.subList(0, 2)) {
      node.start();
      assertEquals(height + 1, node.getStatus().finalizedHeight());
      assertEquals(height, node.getHeadHeight());
    }
    // The absent node must not complete the lost finalization again, since it needs no block for
    // that.
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof Vote vote
                    && carries(vote, VoteKind.FINALIZE)
                    && vote.statement().window() == Views.getWindow(view)));
    absentNode.start();

    assertProposalPasses();
  }

  @Test
  void aRejoinedLeaderThatRestartsAgainDoesNotProposeInItsFirstWindow() {
    start(createOptions(1, 4));
    Schedule schedule = cluster.getSchedule();
    rotateLeaderUntil(
        leader ->
            leader.getIndex() != 0
                && schedule.getLeader(Views.getWindow(leader.getStatus().view()) + 1) == 0);
    SimulatedNode node = cluster.getNode(0);
    long firstWindow = Views.getWindow(node.getStatus().view()) + 1;
    cluster
        .getNetwork()
        .setFilter((sender, _, message) -> !(sender.equals(node) && message instanceof Vote));
    node.wipeDisk();
    node.start();
    cluster.runUntil("the node has a journal", TIMEOUT, () -> !node.getDisk().load().isEmpty());
    assertEquals(Views.getFirstView(firstWindow), node.getStatus().view());

    // The crash falls between the journal's floor and its first vote.
    node.crash();
    node.getDisk().replace(node.getDisk().load().subList(0, 1));
    node.getDisk().deleteSignatures(); // They include that vote.
    cluster.getNode(1).pause(); // The node is needed, so it resumes from that journal.

    List<Message> proposals = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (sender.equals(node) && message instanceof BlockProposal) {
                proposals.add(message);
              }
              return !carries(message, VoteKind.NULLIFY) || !(message instanceof Vote);
            });
    node.start();
    cluster.runUntil("the node resumes", TIMEOUT, node::isVoting);
    SignedProposal proposal = submitProposal();
    advanceSeconds(5);

    assertEquals(Views.getFirstView(firstWindow), node.getStatus().view());
    assertEquals(List.of(), proposals);
    cluster.getNode(1).start();
    cluster.getNetwork().heal();
    assertOutcome(Outcome.PASSED, proposal);
  }

  @Test
  void everyDiskCanBeWipedInTurn() {
    start(createOptions(1, 4));
    for (SimulatedNode node : cluster.getNodes()) {
      assertProposalPasses();
      node.wipeDisk();
      node.start();
      node.readUntilComplete(TIMEOUT);
      cluster.runUntilReady(TIMEOUT);
    }
    assertProposalPasses();
  }

  @Test
  void aWipedNodeDoesNotVoteWhileItsRejoinCannotCommit() {
    start(createOptions(1, 4));
    cluster.getNode(0).pause();
    cluster.getNode(1).wipeDisk();
    cluster.getNode(1).start();
    long height = getCommittedHeight();
    submitProposal();
    advanceSeconds(30);
    assertEquals(height, getCommittedHeight());
    assertFalse(cluster.getNode(1).isVoting());

    cluster.getNode(0).start();
    cluster.runUntilReady(TIMEOUT);
    assertProposalPasses();
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void aRollbackThatTheChainExposesBlocksResumingFromTheJournal(long seed) {
    start(createOptions(seed, 4));
    SimulatedNode node = cluster.getNode(1);
    SimulatedDisk image = node.getDisk().copy();
    cluster.getNode(0).pause(); // Every later certificate holds the signature of node 1.
    assertProposalPasses();
    node.rollBackDisk(image);
    node.start();
    advanceSeconds(30);
    assertFalse(node.isVoting());

    cluster.getNode(0).start();
    cluster.runUntilReady(TIMEOUT);
    assertFalse(
        cluster.getInvariants().isFaulty(node.getId()), "the node signed from its old journal");
  }

  @ParameterizedTest(name = "wipesDisk={0}")
  @ValueSource(booleans = {false, true})
  void aNodeThatForgotItsBallotDoesNotCastAnother(boolean wipesDisk) {
    Choice[] choice = {Choice.YES};
    start(
        createOptions(1, 4)
            .setVotePattern((nodeIndex, _) -> nodeIndex == 0 ? choice[0] : Choice.BLANK));
    rotateLeaderUntil(leader -> leader.getIndex() != 0);
    SimulatedNode node = cluster.getNode(0);
    SimulatedDisk image = node.getDisk().copy();
    cluster.getNetwork().setFilter((_, _, message) -> !(message instanceof Message.Records));
    SignedProposal proposal = submitProposal();
    advanceSeconds(2);

    choice[0] = Choice.NO;
    node.rollBackDisk(wipesDisk ? new SimulatedDisk() : image);
    node.start();
    cluster.getNetwork().heal();
    cluster.runUntilReady(TIMEOUT);
    node.reevaluateBallots();
    advanceSeconds(5);
    assertTrue(cluster.getInvariants().isOpened(proposal.id()));
    assertFalse(
        cluster.getInvariants().isFaulty(node.getId()), "the node signed from its old journal");
  }

  private void assertOneBallotWithoutBlame(SimulatedNode node) {
    assertFalse(
        cluster.getInvariants().isFaulty(node.getId()), "the node signed from its old journal");
    assertEquals(1, listInputs(RangeRecord.class, 0).size());
    assertEquals(List.of(), cluster.getInvariants().getOffenses());
  }

  /** Node 0 is a follower and votes {@code choice[0]}. The others defer. */
  private void startWithOpenProposal(Choice[] choice) {
    start(
        createOptions(1, 7)
            .setVotePattern((nodeIndex, _) -> nodeIndex == 0 ? choice[0] : Choice.BLANK));
    submitProposal();
    advanceSeconds(2);
    rotateLeaderUntil(leader -> leader.getIndex() != 0);
  }

  @ParameterizedTest(name = "the peer answers after {0} ms")
  @ValueSource(ints = {0, 1_000, 4_000})
  void aRecordThatOnlyAPeerHoldsGetsARolledBackNodeNoBlame(int replyDelayMs) {
    Choice[] choice = {Choice.BLANK};
    startWithOpenProposal(choice);
    SimulatedNode node = cluster.getNode(0);
    SimulatedNode holder = getFollowers().getLast();
    long replyMs = cluster.getWallTimeMs() + replyDelayMs;
    SimulatedDisk image = node.getDisk().copy();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (message instanceof Message.Records && choice[0] == Choice.YES) {
                holder.execute(replica -> replica.onMessage(sender.getId(), message));
              }
              return !(message instanceof Message.Records
                  || message instanceof ForwardedVotes
                  || (message instanceof RecoveryReply
                      && sender.equals(holder)
                      && cluster.getWallTimeMs() < replyMs));
            });
    choice[0] = Choice.YES;
    node.reevaluateBallots();
    cluster.advanceTime(Duration.ofMillis(100));

    choice[0] = Choice.NO;
    node.rollBackDisk(image);
    node.start();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(10);

    assertOneBallotWithoutBlame(node);
  }

  @Test
  void aRecordThatOnlyAnUnfinalizedBlockHoldsBindsARolledBackNode() {
    Choice[] choice = {Choice.BLANK};
    startWithOpenProposal(choice);
    SimulatedNode node = cluster.getNode(0);
    SimulatedDisk image = node.getDisk().copy();
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !(message instanceof Vote
                    || (message instanceof BlockProposal && receiver.equals(node))));
    choice[0] = Choice.YES;
    node.reevaluateBallots();
    cluster.advanceTime(Duration.ofMillis(300));

    choice[0] = Choice.NO;
    node.rollBackDisk(image);
    node.start();
    advanceSeconds(2);
    cluster.getNetwork().heal();
    cluster.runUntilReady(TIMEOUT);
    advanceSeconds(10);

    assertOneBallotWithoutBlame(node);
  }

  @Test
  void anOwnRecordOfTheWrongSizeDoesNotStopItsSigner() {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED).setVotePattern((_, _) -> Choice.BLANK));
    SignedProposal proposal = submitProposal();
    advanceSeconds(2);
    SimulatedNode node = cluster.getNode(0);
    Adversary adversary = new Adversary(node.getProcess());
    node.getProcess()
        .transmit(
            adversary.getPeerIds(), getForger(0).createMessage(forgeRecord(0, proposal, "yy")));
    advanceSeconds(1);

    node.crash();
    node.start();
    advanceSeconds(10);

    assertTrue(node.isReady());
  }

  @Test
  void aPausedNodeCatchesUpBeforeItCompletesABarrier() {
    start(createOptions(1, 4));
    SimulatedNode reader = getFollowers().getFirst();
    reader.pause();
    cluster.getNetwork().partition(List.of(reader));
    for (int index = 0; index < 100; index++) {
      assertProposalPasses();
    }
    long height = getCommittedHeight();
    cluster.getNetwork().heal();
    reader.start();
    assertTrue(runBarrier(reader).isComplete());
    assertTrue(reader.getHeadHeight() >= height);
  }
}

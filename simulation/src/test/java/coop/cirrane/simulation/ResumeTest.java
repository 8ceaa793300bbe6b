package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.RecoveryReply;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedDisk;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 is rolled back. Node 1 is faulty, holds 27% and reports that it is recovering. */
class ResumeTest extends ClusterTest {
  private static final List<Integer> WEIGHTS = List.of(9, 27, 17, 17, 10, 10, 10);
  private static final int HOLDER_INDEX = 6;

  private boolean isLying;
  private SimulatedNode victim;
  private Message conflictingBlock;

  private final Behavior liar =
      new Behavior() {
        @Override
        public void send(NodeProcess process, List<String> peerIds, Message message) {
          process.transmit(
              peerIds,
              isLying && message instanceof RecoveryReply reply
                  ? new RecoveryReply(reply.epoch(), reply.nonce(), false, 0, List.of(), List.of())
                  : message);
        }
      };

  /** The faulty leader wins a notarize vote, which reaches only {@code holderIndex} and is lost. */
  private void rollBackAfterVote(int holderIndex) {
    rollBackAfterVote(WEIGHTS, holderIndex);
  }

  private void rollBackAfterVote(List<Integer> weights, int holderIndex) {
    start(new ClusterOptions(1, weights).setBehavior(1, liar));
    assertProposalPasses();
    advanceSeconds(2);
    rotateLeaderUntil(leader -> leader.getIndex() == 1);
    victim = cluster.getNode(0);
    Adversary leader = new Adversary(cluster.getNode(1).getProcess());
    conflictingBlock = createBlock(leader, 1);
    SimulatedDisk image = victim.getDisk().copy();
    List<Message> votes = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (sender.equals(victim) && message instanceof Message.Vote) {
                votes.add(message);
              }
              return !sender.equals(victim);
            });
    leader.process().transmit(List.of(victim.getId()), createBlock(leader, 0));
    cluster.runUntil("the victim votes", TIMEOUT, () -> !votes.isEmpty());
    cluster
        .getNode(holderIndex)
        .execute(replica -> replica.onMessage(victim.getId(), votes.getFirst()));
    victim.rollBackDisk(image);
    cluster.getNetwork().heal();
    isLying = true;
  }

  private Message createBlock(Adversary leader, int timeOffsetMs) {
    Ledger ledger = leader.process().getLedger();
    return leader.signBlock(
        ledger
            .startBlock(
                ledger.getFinalizedState(),
                victim.getStatus().view(),
                leader.getIndex(),
                cluster.getWallTimeMs() + timeOffsetMs)
            .build()
            .block(),
        List.of());
  }

  private void assertVictimRejoins() {
    cluster.getNode(1).getProcess().transmit(List.of(victim.getId()), conflictingBlock);
    cluster.getNetwork().heal();
    cluster.runUntilReady(TIMEOUT);
    assertProposalPasses();
    assertFalse(
        cluster.getInvariants().isFaulty(victim.getId()), "the node signed from its old journal");
  }

  /** Withholds the holder's answers until the wall time, and all fences. */
  private void delayHolderUntil(long answerTimeMs) {
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                !(message instanceof Message.InputSubmission
                        || message instanceof Message.InputEscalation)
                    && !(message instanceof RecoveryReply
                        && sender.getIndex() == HOLDER_INDEX
                        && cluster.getWallTimeMs() < answerTimeMs));
  }

  @ParameterizedTest(name = "the holder answers after {0} ms")
  @ValueSource(ints = {100, 1_000, 3_000})
  void reportsOfFaultyNodesDoNotEndTheWaitForAnswers(int delayMs) {
    rollBackAfterVote(HOLDER_INDEX);
    delayHolderUntil(cluster.getWallTimeMs() + delayMs);
    victim.start();
    advanceSeconds(8);
    assertFalse(victim.isVoting());
    assertVictimRejoins();
  }

  @ParameterizedTest(name = "the holder answers after {0} ms")
  @ValueSource(ints = {5_200, 20_000})
  void aLostVoteThatArrivesAfterTheResumeStopsTheNode(int delayMs) {
    // The node is too light for its nullify vote to end the window.
    rollBackAfterVote(
        Stream.concat(Stream.of(2, 27, 11, 10, 8, 6, 6), Stream.generate(() -> 3).limit(10))
            .toList(),
        HOLDER_INDEX);
    long answerTimeMs = cluster.getWallTimeMs() + delayMs;
    delayHolderUntil(answerTimeMs);
    victim.start();
    cluster.runUntil("the node resumes", Duration.ofMillis(5_100), victim::isVoting);
    cluster.runUntil(
        "the node stops", Duration.ofMillis(delayMs + 1_000), () -> !victim.isVoting());

    assertTrue(cluster.getWallTimeMs() >= answerTimeMs);
    assertTrue(victim.getProcess().getReplica().findRecoveryStatus().isPresent());
    cluster.getNode(1).getProcess().transmit(List.of(victim.getId()), conflictingBlock);
    advanceSeconds(1);
    cluster.getNetwork().heal();
    cluster.runUntilReady(TIMEOUT);
    assertProposalPasses();
    advanceSeconds(10);
    assertTrue(
        cluster.getInvariants().getOffenses().stream()
            .noneMatch(offense -> offense.nodeId().equals(victim.getId())));
  }

  @Test
  void reportsOfFaultyNodesThatGoOnVotingDoNotPreventARejoin() {
    rollBackAfterVote(1);
    victim.start();
    cluster.advanceTime(Duration.ofMillis(300));
    assertVictimRejoins();
  }

  @Test
  void aPauseDoesNotCountAsTimeToAnswer() {
    rollBackAfterVote(HOLDER_INDEX);
    delayHolderUntil(cluster.getWallTimeMs() + 11_000);
    victim.start();
    cluster.advanceTime(Duration.ofMillis(300));
    victim.pause();
    advanceSeconds(10);
    victim.start();
    advanceSeconds(8);
    assertFalse(victim.isVoting());
    assertVictimRejoins();
  }

  @Test
  void anOlderVoteThatArrivesLaterDoesNotHideTheLostOne() {
    rollBackAfterVote(HOLDER_INDEX);
    SimulatedNode holder = cluster.getNode(HOLDER_INDEX);
    long view = holder.getStatus().view();
    Statement older = new Statement(VoteKind.FINALIZE, view, new Digest(1, 2, 3, 4));
    Message.Vote olderVote =
        new Message.Vote(
            0, older, victim.getKeys().bls().sign(older.toSignedBytes(getEpoch().id())));
    holder.execute(replica -> replica.onMessage(victim.getId(), olderVote));
    List<VoteKind> exposedKinds = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (sender.equals(holder) && message instanceof RecoveryReply reply) {
                for (SignedClaim claim : reply.claims()) {
                  if (claim instanceof SignedClaim.OfVote vote && vote.statement().view() == view) {
                    exposedKinds.add(vote.statement().kind());
                  }
                }
              }
              return true;
            });
    victim.start();
    cluster.advanceTime(Duration.ofMillis(300));
    assertTrue(exposedKinds.contains(VoteKind.NOTARIZE), "exposed votes: " + exposedKinds);
  }

  @ParameterizedTest(name = "wipesDisk={0}")
  @ValueSource(booleans = {false, true})
  void aNodeWhoseRejoinIsFinalHelpsToEndItsWindowIfTheOthersCannot(boolean wipesDisk) {
    start(createOptions(1, 4));
    assertProposalPasses();
    List<SimulatedNode> followers = getFollowers();
    SimulatedNode node = followers.getFirst();
    cluster.getNetwork().setFilter((_, _, message) -> !carries(message, VoteKind.NULLIFY));
    node.rollBackDisk(wipesDisk ? new SimulatedDisk() : node.getDisk());
    node.start();
    cluster.runUntil(
        "the fence is final",
        TIMEOUT,
        () ->
            node.getHeadHeight() == getCommittedHeight()
                && cluster.getInvariants().getBlocks().getLast().hasPart(BodyPart.Fences.class));
    followers.getLast().crash();
    cluster.getNetwork().heal();
    assertProposalPasses();
  }

  @Test
  void aFloodOfQueriesGetsFewAnswers() {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    List<Message> replies = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof RecoveryReply) || replies.add(message));
    for (int nonce = 0; nonce < 100; nonce++) {
      cluster
          .getNode(0)
          .getProcess()
          .transmit(List.of(cluster.getNode(1).getId()), new Message.RecoveryQuery(0, nonce, true));
      cluster.advanceTime(Duration.ofMillis(9));
    }
    advanceSeconds(1);
    assertEquals(4, replies.size());
  }

  @Test
  void nodesThatAllRestartDoNotWaitForTheStallTimeout() {
    start(createOptions(1, 7));
    assertProposalPasses();
    cluster.runUntilQuiescent(Duration.ofSeconds(1), TIMEOUT);
    long height = getCommittedHeight();
    cluster.getNodes().forEach(SimulatedNode::crash);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runUntilReady(Duration.ofSeconds(1));
    assertEquals(7, listInputs(Fence.class, height).size());
  }
}

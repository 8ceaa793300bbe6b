package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.BallotEquivocator;
import coop.cirrane.simulation.byzantine.StallingLeader;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.Invariants;
import coop.cirrane.simulation.invariant.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EvidenceTest extends OffenseTest {
  private static final Duration EVIDENCE_TIMEOUT = Duration.ofSeconds(10);

  /** Sends none of its replica's votes. */
  private static class VoteWithholder implements Behavior {
    @Override
    public void send(NodeProcess process, List<String> peerIds, Message message) {
      if (!(message instanceof Vote)) {
        process.transmit(peerIds, message);
      }
    }
  }

  private List<Entry.Offense> getOffenses() {
    return cluster.getInvariants().getOffenses();
  }

  private void runUntilOffense(OffenseKind kind) {
    cluster.runUntil(
        kind + " is in the ledger",
        EVIDENCE_TIMEOUT,
        () -> getOffenses().stream().anyMatch(offense -> offense.kind() == kind));
  }

  /**
   * Node 0 sends each vote of {@code kind} as usual, and a conflicting one to the same or to one
   * other node.
   */
  @ParameterizedTest(name = "{0}, {1} nodes, toSameNodes={2}")
  @CsvSource({
    "DOUBLE_NOTARIZE, 4, true",
    "DOUBLE_FINALIZE, 4, true",
    "FINALIZE_AND_NULLIFY, 4, true",
    "DOUBLE_NOTARIZE, 30, true",
    "DOUBLE_FINALIZE, 30, true",
    "FINALIZE_AND_NULLIFY, 30, true",
    "DOUBLE_NOTARIZE, 30, false",
    "DOUBLE_FINALIZE, 30, false",
    "FINALIZE_AND_NULLIFY, 30, false"
  })
  void oneDoubleVoteIsInTheLedgerWithinTenSeconds(
      OffenseKind kind, int nodeCount, boolean toSameNodes) {
    boolean[] isArmed = {false};
    VoteKind voteKind = kind == OffenseKind.DOUBLE_NOTARIZE ? VoteKind.NOTARIZE : VoteKind.FINALIZE;
    start(
        createOptions(1, nodeCount)
            .setBehavior(
                0,
                new Behavior() {
                  @Override
                  public void send(NodeProcess process, List<String> peerIds, Message message) {
                    process.transmit(peerIds, message);
                    if (isArmed[0] && message instanceof Vote vote && carries(vote, voteKind)) {
                      isArmed[0] = false;
                      Adversary adversary = new Adversary(process);
                      long view = vote.statement().view();
                      process.transmit(
                          toSameNodes
                              ? peerIds
                              : adversary.getPeerIds().stream()
                                  .filter(peerId -> !peerIds.contains(peerId))
                                  .limit(1)
                                  .toList(),
                          adversary.signVote(
                              kind == OffenseKind.FINALIZE_AND_NULLIFY
                                  ? Statement.createNullify(view)
                                  : new Statement(voteKind, view, adversary.drawDigest())));
                    }
                  }
                }));
    isArmed[0] = true;
    submitProposal();
    runUntilOffense(kind);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void conflictingBallotsAreInTheLedgerWithinTenSeconds(long seed) {
    start(createOptions(seed, 7).setBehavior(0, new BallotEquivocator()));
    // BallotEquivocator contradicts the ballots that it sends, and a leader sends none.
    rotateLeaderUntil(SimulatedNode::isHonest);
    submitProposal();
    runUntilOffense(OffenseKind.CONFLICTING_BALLOTS);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void aLeadersConflictingBallotsAreInTheLedgerWithinTenSeconds(long seed) {
    start(createOptions(seed, 7).setBehavior(0, SCRIPTED));
    rotateLeaderUntil(leader -> !leader.isHonest());
    SignedProposal proposal = submitProposal();
    assertOutcome(Outcome.PASSED, proposal);

    Adversary adversary = new Adversary(cluster.getNode(0).getProcess());
    adversary
        .process()
        .transmit(
            List.of(cluster.getNode(1).getId()),
            signBallot(getDecision(proposal).openingHash(), Choice.NO));
    runUntilOffense(OffenseKind.CONFLICTING_BALLOTS);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void aDoubleProposalIsInTheLedgerWithinTenSeconds(long seed) {
    start(createOptions(seed, 7).setBehavior(0, SCRIPTED));
    rotateLeaderUntil(leader -> !leader.isHonest());
    proposeTwoBlocks(cluster.getNode(0), cluster.getNodes(1, 2, 3), cluster.getNodes(4, 5, 6));
    runUntilOffense(OffenseKind.DOUBLE_PROPOSE);
  }

  @Test
  void aStallingLeaderCannotDelayEvidenceByTenSeconds() {
    cluster =
        createOptions(1, 7).setBehavior(0, new StallingLeader()).setBehavior(1, SCRIPTED).start();
    cluster.runUntilReady(TIMEOUT);
    rotateLeaderUntil(leader -> leader.getIndex() == 0);
    Adversary adversary = new Adversary(cluster.getNode(1).getProcess());
    long view = cluster.getLeader().getStatus().view();
    for (int count = 0; count < 2; count++) {
      adversary
          .process()
          .transmit(
              List.of(cluster.getNode(2).getId()),
              adversary.signVote(new Statement(VoteKind.NOTARIZE, view, adversary.drawDigest())));
    }
    cluster.runUntil(
        "the offense is in the ledger", EVIDENCE_TIMEOUT, () -> !getOffenses().isEmpty());
  }

  /** Sends two different valid blocks for the leader's current view, and returns them. */
  private List<Block> proposeTwoBlocks(
      SimulatedNode leader, List<SimulatedNode> firstSide, List<SimulatedNode> secondSide) {
    NodeProcess process = leader.getProcess();
    List<Block> blocks = new ArrayList<>();
    for (List<SimulatedNode> side : List.of(firstSide, secondSide)) {
      blocks.add(
          process
              .getLedger()
              .startBlock(
                  process.getLedger().getFinalizedState(),
                  leader.getStatus().view(),
                  leader.getIndex(),
                  cluster.getWallTimeMs() + blocks.size())
              .build()
              .block());
      process.transmit(
          Lists.transform(side, SimulatedNode::getId),
          new Adversary(process).signBlock(blocks.getLast(), List.of()));
    }
    return blocks;
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void aDoubleVoteInTheLastViewOfAnEpochSeenInOppositeOrdersYieldsOneEntry(long seed) {
    start(
        createOptions(seed, 4)
            .setBehavior(
                0,
                new Behavior() {
                  @Override
                  public void receive(NodeProcess process, String peerId, Message message) {
                    if (message instanceof BlockProposal proposal
                        && proposal.block().block().header().closesEpoch()
                        && !proposal.block().block().header().isTail()) {
                      Adversary adversary = new Adversary(process);
                      Block block = proposal.block().block();
                      List<Vote> votes =
                          Stream.of(block.hash(), adversary.drawDigest())
                              .map(
                                  hash ->
                                      adversary.signVote(
                                          new Statement(VoteKind.NOTARIZE, block.view(), hash)))
                              .toList();
                      votes.forEach(
                          vote ->
                              process.transmit(List.of(SimulatedCluster.formatNodeId(1)), vote));
                      votes
                          .reversed()
                          .forEach(
                              vote ->
                                  process.transmit(
                                      List.of(SimulatedCluster.formatNodeId(2)), vote));
                    }
                    Behavior.super.receive(process, peerId, message);
                  }
                }));
    rotateLeaderUntil(SimulatedNode::isHonest);
    client.submitWeightChange(cluster.getNode(1), 11, LIFETIME);
    runUntilOffense(OffenseKind.DOUBLE_NOTARIZE);
    advanceSeconds(10);
    assertEquals(1, getEpoch().number());
    assertEquals(List.of(0L), Lists.transform(getOffenses(), Entry.Offense::offenseEpoch));
  }

  @ParameterizedTest(name = "{0}")
  @EnumSource(names = {"DOUBLE_NOTARIZE", "CONFLICTING_BALLOTS"})
  void signaturesThatDifferentNodesHoldAtTheEndOfAnEpochStillMeet(OffenseKind kind) {
    start(
        createOptions(1, 7)
            .setBehavior(
                0,
                new VoteWithholder() {
                  @Override
                  public void receive(NodeProcess process, String peerId, Message message) {
                    if (message instanceof BlockProposal proposal
                        && proposal.block().block().header().closesEpoch()
                        && !proposal.block().block().header().isTail()) {
                      Adversary adversary = new Adversary(process);
                      Block block = proposal.block().block();
                      for (int side = 0; side < 2; side++) {
                        Choice choice = side == 0 ? Choice.YES : Choice.NO;
                        process.transmit(
                            List.of(SimulatedCluster.formatNodeId(1 + side)),
                            kind == OffenseKind.DOUBLE_NOTARIZE
                                ? adversary.signVote(
                                    new Statement(
                                        VoteKind.NOTARIZE, block.view(), adversary.drawDigest()))
                                : signBallot(block.hash(), choice));
                      }
                    }
                    super.receive(process, peerId, message);
                  }
                }));
    rotateLeaderUntil(SimulatedNode::isHonest);
    client.submitWeightChange(cluster.getNode(1), 11, LIFETIME);
    runUntilOffense(kind);
  }

  @Test
  void aDoubleVoteAheadOfItsReceiverIsProvedWhenTheReceiverCatchesUp() {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    NodeProcess process = cluster.getNode(0).getProcess();
    Adversary adversary = new Adversary(process);
    long view = cluster.getNode(1).getStatus().view() + 3 * Views.WINDOW_LENGTH;
    for (int count = 0; count < 2; count++) {
      process.transmit(
          List.of(cluster.getNode(1).getId()),
          adversary.signVote(new Statement(VoteKind.FINALIZE, view, adversary.drawDigest())));
    }
    rotateLeaderUntil(leader -> leader.getStatus().view() >= view);
    runUntilOffense(OffenseKind.DOUBLE_FINALIZE);
  }

  @Test
  void finalizeAndNullifyMeetAlthoughOnlyALaterWindowCommitsTheBlock() {
    List<Block> blocks = new ArrayList<>();
    start(
        createOptions(1, 7)
            .setBehavior(
                0,
                new VoteWithholder() {
                  @Override
                  public void receive(NodeProcess process, String peerId, Message message) {
                    if (message instanceof BlockProposal proposal
                        && blocks.isEmpty()
                        && proposal.block().block().header().batchSize() > 0) {
                      Block block = proposal.block().block();
                      blocks.add(block);
                      Adversary adversary = new Adversary(process);
                      process.transmit(
                          List.of(SimulatedCluster.formatNodeId(1)),
                          adversary.signVote(
                              new Statement(VoteKind.FINALIZE, block.view(), block.hash())));
                      process.transmit(
                          List.of(SimulatedCluster.formatNodeId(2)),
                          adversary.signVote(Statement.createNullify(block.view())));
                    }
                    super.receive(process, peerId, message);
                  }
                }));
    rotateLeaderUntil(SimulatedNode::isHonest);
    long window = Views.getWindow(cluster.getLeader().getStatus().view());
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) ->
                !(sender.isHonest()
                    && message instanceof Vote vote
                    && vote.statement().kind() == VoteKind.FINALIZE
                    && vote.statement().window() == window));
    submitProposal();
    runUntilOffense(OffenseKind.FINALIZE_AND_NULLIFY);
  }

  @Test
  void conflictingRecordsMeetAlthoughTheirAnchorNeverBecomesFinal() {
    start(createOptions(1, 7).setBehavior(0, SCRIPTED));
    rotateLeaderUntil(SimulatedNode::isHonest);
    NodeProcess process = cluster.getNode(0).getProcess();
    Adversary adversary = new Adversary(process);
    Digest openingHash = adversary.drawDigest();
    for (Choice choice : List.of(Choice.YES, Choice.NO)) {
      process.transmit(
          List.of(SimulatedCluster.formatNodeId(choice == Choice.YES ? 1 : 2)),
          signBallot(openingHash, choice));
    }
    runUntilOffense(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void notarizeFollowedByNullifyIsNotEvidence() {
    start(createOptions(1, 4));
    Set<VoteKind> kinds = new HashSet<>();
    long view = cluster.getLeader().getStatus().view();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (message instanceof Vote vote
                  && vote.statement().view() == view
                  && sender.getIndex() == 0) {
                kinds.add(vote.statement().kind());
              }
              return !(message instanceof Vote);
            });

    SignedProposal proposal = submitProposal();
    advanceSeconds(5);
    assertEquals(Set.of(VoteKind.NOTARIZE, VoteKind.NULLIFY), kinds);
    cluster.getNetwork().heal();
    assertOutcome(Outcome.PASSED, proposal);
    advanceSeconds(10);
    assertEquals(List.of(), getOffenses());
  }

  @Test
  void aForkByHalfOfTheWeightViolatesTheChainInvariant() {
    Violation violation = assertThrows(Violation.class, () -> createFork(true));
    assertTrue(violation.getMessage().startsWith("FORK"), violation.getMessage());
  }

  @Test
  void aReplicaThatSeesAForkHaltsAndNamesItsSigners() {
    createFork(false);
    cluster.getNetwork().heal();
    cluster.runUntil(
        "both honest nodes halt", TIMEOUT, () -> cluster.getInvariants().getForks().size() == 2);
    for (Invariants.Fork fork : cluster.getInvariants().getForks()) {
      assertEquals(ReplicaStatus.Phase.HALTED, fork.node().getStatus().phase());
      assertFalse(runBarrier(fork.node()).isComplete());
      Evidence evidence = fork.first().findEvidence(fork.second()).orElseThrow();
      assertTrue(((Evidence.OfClaims) evidence).verify(cluster.getScheme(), fork.first().epoch()));
      assertEquals(List.of(0, 1), evidence.streamOffenders().boxed().toList());
    }
  }

  /** Nodes 0 and 1 finalize one block with node 2 and another with node 3, and then crash. */
  private void createFork(boolean checksInvariants) {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED).setBehavior(1, SCRIPTED));
    rotateLeaderUntil(leader -> leader.getIndex() == 0);
    if (!checksInvariants) {
      cluster.getInvariants().disable();
    }
    cluster.getNetwork().setFilter((sender, _, _) -> !sender.isHonest());
    cluster.getNodes(0, 1).forEach(SimulatedNode::pause);
    List<Block> blocks =
        proposeTwoBlocks(cluster.getNode(0), cluster.getNodes(2), cluster.getNodes(3));
    for (SimulatedNode faulty : cluster.getNodes(0, 1)) {
      for (int side = 0; side < 2; side++) {
        for (VoteKind kind : List.of(VoteKind.NOTARIZE, VoteKind.FINALIZE)) {
          faulty
              .getProcess()
              .transmit(
                  List.of(cluster.getNode(2 + side).getId()),
                  new Adversary(faulty.getProcess())
                      .signVote(
                          new Statement(kind, blocks.get(side).view(), blocks.get(side).hash())));
        }
      }
    }
    advanceSeconds(2);
    cluster.getNodes(0, 1).forEach(SimulatedNode::crash);
    assertEquals(
        Lists.transform(blocks, Block::hash),
        Lists.transform(
            cluster.getNodes(2, 3),
            node -> node.getProcess().getLedger().getFinalizedState().blockHash()));
  }
}

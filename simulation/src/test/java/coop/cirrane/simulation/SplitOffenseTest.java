package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 0 sends the two claims of an offense to different nodes, and a fault keeps them apart. */
class SplitOffenseTest extends ClusterTest {
  /** For each sheet that node 0 has sent, a conflicting one that it has not sent. */
  private final List<Message> conflictingSheets = new ArrayList<>();

  private Adversary adversary;

  @BeforeEach
  void startCluster() {
    start(
        createOptions(1, 7)
            .setBehavior(
                0,
                new Behavior() {
                  @Override
                  public void send(NodeProcess process, List<String> peerIds, Message message) {
                    for (Sheet sheet : new Adversary(process).listOwnSheets(message)) {
                      conflictingSheets.add(signSheet(sheet.openingHash(), Choice.NO));
                    }
                    process.transmit(peerIds, message);
                  }

                  @Override
                  public void receive(NodeProcess process, String peerId, Message message) {
                    if (!(message instanceof Message.Claims)) {
                      Behavior.super.receive(process, peerId, message);
                    }
                  }
                }));
    adversary = new Adversary(cluster.getNode(0).getProcess());
    rotateLeaderUntil(SimulatedNode::isHonest);
  }

  @ParameterizedTest(name = "{0}, {1} s")
  @CsvSource({"CONFLICTING_BALLOTS, 6", "CONFLICTING_BALLOTS, 90", "DOUBLE_NOTARIZE, 90"})
  void claimsMeetAfterAPartitionWithoutAQuorum(OffenseKind kind, int partitionSeconds) {
    sendClaims(signClaims(kind));
    cluster.getNetwork().setFilter((_, _, _) -> false);
    advanceSeconds(partitionSeconds);
    cluster.getNetwork().heal();
    assertOffenseIsProved(kind);
  }

  @ParameterizedTest(name = "{0}, {1} s")
  @CsvSource({"CONFLICTING_BALLOTS, 2", "CONFLICTING_BALLOTS, 90", "DOUBLE_NOTARIZE, 90"})
  void claimsOfAClosedEpochMeetAfterAPartition(OffenseKind kind, int partitionSeconds) {
    List<Message> claims = signClaims(kind);
    closeEpoch();
    sendClaims(claims);
    cluster.getNetwork().setFilter((_, _, _) -> false);
    advanceSeconds(partitionSeconds);
    cluster.getNetwork().heal();
    assertOffenseIsProved(kind);
  }

  @Test
  void sheetsMeetAfterTheirHoldersWerePaused() {
    List<SimulatedNode> holders = sendClaims(signClaims(OffenseKind.CONFLICTING_BALLOTS));
    advanceSeconds(1);
    holders.forEach(SimulatedNode::pause);
    advanceSeconds(60);
    holders.forEach(SimulatedNode::start);
    assertOffenseIsProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void aSheetThatArrivesAfterItsEpochHasClosedIsComparedWithTheChain() {
    assertProposalPasses();
    advanceSeconds(1);
    closeEpoch();
    sendClaims(List.of(conflictingSheets.getFirst()));
    assertOffenseIsProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void aSheetThatArrivesAfterItsBatchHasClosedIsComparedWithTheChain() {
    assertProposalPasses();
    advanceSeconds(15);
    assertProposalPasses();
    advanceSeconds(1);
    Message claim = conflictingSheets.getFirst();
    assertTrue(
        adversary
            .process()
            .getLedger()
            .getFinalizedState()
            .findBatch(adversary.listOwnSheets(claim).getFirst().openingHash())
            .isEmpty());
    sendClaims(List.of(claim));
    assertOffenseIsProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void aSheetThatOnlyAnAbandonedBlockRecordedMeetsItsRival() {
    SimulatedNode leader = cluster.getLeader();
    boolean[] isLeaderIsolated = {false};
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (sender.equals(leader)) {
                isLeaderIsolated[0] |=
                    message instanceof Message.BlockProposal proposal
                        && proposal.block().block().getBody().ballotSets().stream()
                            .anyMatch(set -> set.signerIndex() == 0);
                return !isLeaderIsolated[0];
              }
              return sender.isHonest()
                  || !(message instanceof Message.Ballots)
                  || (receiver.equals(leader) && !isLeaderIsolated[0]);
            });
    submitProposal();
    advanceSeconds(3);
    assertTrue(isLeaderIsolated[0]);
    cluster.getNode(0).pause();
    cluster.getNetwork().heal();
    SimulatedNode holder =
        getFollowers().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    adversary.process().transmit(List.of(holder.getId()), conflictingSheets.getFirst());
    assertOffenseIsProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  private Message signSheet(Digest openingHash, Choice choice) {
    return adversary.signSheet(
        adversary.getEpoch().id(), new Sheet(openingHash, ChoiceVector.create(1, _ -> choice)));
  }

  private List<Message> signClaims(OffenseKind kind) {
    Digest hash = adversary.drawDigest();
    // No block is proposed in this view, so each claim conflicts with the other only.
    long view = cluster.getLeader().getStatus().view() + Views.WINDOW_LENGTH - 1;
    return kind == OffenseKind.CONFLICTING_BALLOTS
        ? List.of(signSheet(hash, Choice.YES), signSheet(hash, Choice.NO))
        : List.of(
            adversary.signVote(new Statement(VoteKind.NOTARIZE, view, hash)),
            adversary.signVote(new Statement(VoteKind.NOTARIZE, view, adversary.drawDigest())));
  }

  /** Sends each claim to another follower, and returns those nodes. */
  @CanIgnoreReturnValue
  private List<SimulatedNode> sendClaims(List<Message> claims) {
    List<SimulatedNode> holders = getFollowers().subList(0, claims.size());
    for (int index = 0; index < claims.size(); index++) {
      adversary.process().transmit(List.of(holders.get(index).getId()), claims.get(index));
    }
    return holders;
  }

  private void closeEpoch() {
    client.submitWeightChange(cluster.getNode(1), 11, LIFETIME);
    runUntilEpoch(1);
    advanceSeconds(1);
  }

  /** A holder forwards every 10 s, so the first attempt after a fault can be that late. */
  private void assertOffenseIsProved(OffenseKind kind) {
    advanceSeconds(12);
    assertEquals(
        List.of(kind), Lists.transform(cluster.getInvariants().getOffenses(), Entry.Offense::kind));
  }
}

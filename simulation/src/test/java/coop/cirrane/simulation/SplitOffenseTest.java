package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.RecordForger;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Node 0 sends the two signatures of an offense to different nodes, and a fault keeps them apart.
 */
class SplitOffenseTest extends OffenseTest {
  /** For each record that node 0 has sent, a conflicting one that it has not sent. */
  private final List<Message> conflictingRecords = new ArrayList<>();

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
                    RecordForger forger = RecordForger.find(new Adversary(process)).orElseThrow();
                    for (RangeRecord record : forger.listOwnRecords(message)) {
                      conflictingRecords.add(forger.createMessage(forger.signOpposite(record)));
                    }
                    process.transmit(peerIds, message);
                  }

                  @Override
                  public void receive(NodeProcess process, String peerId, Message message) {
                    if (!(message instanceof Message.ForwardedVotes)) {
                      Behavior.super.receive(process, peerId, message);
                    }
                  }
                }));
    adversary = new Adversary(cluster.getNode(0).getProcess());
    rotateLeaderUntil(SimulatedNode::isHonest);
  }

  @ParameterizedTest(name = "{0}, {1} s")
  @CsvSource({"CONFLICTING_BALLOTS, 6", "CONFLICTING_BALLOTS, 90", "DOUBLE_NOTARIZE, 90"})
  void signaturesMeetAfterAPartitionWithoutAQuorum(OffenseKind kind, int partitionSeconds) {
    sendSignatures(signSignatures(kind));
    cluster.getNetwork().setFilter((_, _, _) -> false);
    advanceSeconds(partitionSeconds);
    cluster.getNetwork().heal();
    assertOffenseIsProved(kind);
  }

  @ParameterizedTest(name = "{0}, {1} s")
  @CsvSource({"CONFLICTING_BALLOTS, 2", "CONFLICTING_BALLOTS, 90", "DOUBLE_NOTARIZE, 90"})
  void signaturesOfAClosedEpochMeetAfterAPartition(OffenseKind kind, int partitionSeconds) {
    List<Message> signatures = signSignatures(kind);
    closeEpochs(1);
    sendSignatures(signatures);
    cluster.getNetwork().setFilter((_, _, _) -> false);
    advanceSeconds(partitionSeconds);
    cluster.getNetwork().heal();
    assertOffenseIsProved(kind);
  }

  @Test
  void recordsMeetAfterTheirHoldersWerePaused() {
    List<SimulatedNode> holders = sendSignatures(signSignatures(OffenseKind.CONFLICTING_BALLOTS));
    advanceSeconds(1);
    holders.forEach(SimulatedNode::pause);
    advanceSeconds(60);
    holders.forEach(SimulatedNode::start);
    assertOffenseIsProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void aRecordThatArrivesAfterItsEpochHasClosedIsComparedWithTheChain() {
    assertProposalPasses();
    advanceSeconds(1);
    closeEpochs(1);
    sendSignatures(List.of(conflictingRecords.getFirst()));
    assertOffenseIsProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void aRecordThatArrivesAfterItsPageIsRemovedIsComparedWithTheChain() {
    assertProposalPasses();
    cluster.advanceTime(LIFETIME.plusSeconds(11));
    assertProposalPasses();
    advanceSeconds(1);
    Message signature = conflictingRecords.getFirst();
    assertEquals(1, getForger(0).state().findPage(0).orElseThrow().layout().firstNumber());
    sendSignatures(List.of(signature));
    assertOffenseIsProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  @Test
  void aRecordThatOnlyAnAbandonedBlockRecordedMeetsTheConflictingOne() {
    SimulatedNode leader = cluster.getLeader();
    boolean[] isLeaderIsolated = {false};
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (sender.equals(leader)) {
                isLeaderIsolated[0] |=
                    message instanceof Message.BlockProposal proposal
                        && proposal.block().block().listRecords().stream()
                            .anyMatch(
                                record ->
                                    record.attestation().listNodeIndexes(getEpoch().snapshot())[0]
                                        == 0);
                return !isLeaderIsolated[0];
              }
              return sender.isHonest()
                  || !(message instanceof Message.Records)
                  || (receiver.equals(leader) && !isLeaderIsolated[0]);
            });
    submitProposal();
    advanceSeconds(3);
    assertTrue(isLeaderIsolated[0]);
    cluster.getNode(0).pause();
    cluster.getNetwork().heal();
    SimulatedNode holder =
        getFollowers().stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    adversary.process().transmit(List.of(holder.getId()), conflictingRecords.getFirst());
    assertOffenseIsProved(OffenseKind.CONFLICTING_BALLOTS);
  }

  private List<Message> signSignatures(OffenseKind kind) {
    Digest hash = adversary.drawDigest();
    // No block is proposed in this view, so each signature conflicts with the other only.
    long view = cluster.getLeader().getStatus().view() + Views.WINDOW_LENGTH - 1;
    return kind == OffenseKind.CONFLICTING_BALLOTS
        ? List.of(signBallot(hash, Choice.YES), signBallot(hash, Choice.NO))
        : List.of(
            adversary.signVote(new Statement(VoteKind.NOTARIZE, view, hash)),
            adversary.signVote(new Statement(VoteKind.NOTARIZE, view, adversary.drawDigest())));
  }

  /** Sends each signature to another follower, and returns those nodes. */
  @CanIgnoreReturnValue
  private List<SimulatedNode> sendSignatures(List<Message> signatures) {
    List<SimulatedNode> holders = getFollowers().subList(0, signatures.size());
    for (int index = 0; index < signatures.size(); index++) {
      adversary.process().transmit(List.of(holders.get(index).getId()), signatures.get(index));
    }
    return holders;
  }

  /** A holder forwards every 10 s, so the first attempt after a fault can be that late. */
  private void assertOffenseIsProved(OffenseKind kind) {
    advanceSeconds(12);
    assertEquals(
        List.of(kind), Lists.transform(cluster.getInvariants().getOffenses(), Entry.Offense::kind));
  }
}

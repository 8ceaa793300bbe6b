package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.ImmutableMap;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.Message.BlockProposal;
import coop.cirrane.consensus.protocol.Message.Certificates;
import coop.cirrane.consensus.protocol.Message.Vote;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.EpochId;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.byzantine.InvalidBlockLeader;
import coop.cirrane.simulation.byzantine.RecordForger;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InvalidVoteTest extends ClusterTest {
  private Adversary getAdversary() {
    return new Adversary(cluster.getNode(0).getProcess());
  }

  private void broadcast(Message message) {
    cluster.getNode(0).getProcess().transmit(getAdversary().getPeerIds(), message);
  }

  @Test
  void aRepeatedVoteOrRecordAddsNoWeight() {
    start(
        createOptions(1, 4)
            .setBehavior(
                0,
                new Behavior() {
                  @Override
                  public void send(NodeProcess process, List<String> peerIds, Message message) {
                    IntStream.range(0, 5).forEach(_ -> process.transmit(peerIds, message));
                  }
                })
            .setVotePattern((nodeIndex, _) -> nodeIndex < 2 ? Choice.YES : Choice.BLANK));
    SignedProposal proposal = submitProposal();
    advanceSeconds(5);
    assertEquals(Optional.empty(), client.findOutcome(proposal));

    cluster.getNodes(2, 3).forEach(SimulatedNode::pause);
    long view = cluster.getNode(1).getStatus().view();
    submitProposal();
    advanceSeconds(20);
    assertEquals(view, cluster.getNode(1).getStatus().view());
  }

  /** Each forgery starts from a real quorum's signatures, and would commit a notarized block. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "notarization",
        "nullification",
        "longer bitmap",
        "shorter bitmap",
        "other ledger",
        "two signers"
      })
  void aForgedFinalizationCommitsNothing(String forgery) {
    start(createOptions(1, 4).setBehavior(0, SCRIPTED));
    List<Block> blocks = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof BlockProposal proposal) {
                blocks.add(proposal.block().block());
              }
              return !(message instanceof Vote && carries(message, VoteKind.FINALIZE));
            });
    long height = getCommittedHeight();
    submitProposal();
    advanceSeconds(1);
    Statement finalize =
        new Statement(VoteKind.FINALIZE, blocks.getFirst().view(), blocks.getFirst().hash());
    Statement signed =
        switch (forgery) {
          case "notarization" ->
              new Statement(VoteKind.NOTARIZE, finalize.view(), finalize.blockHash());
          case "nullification" -> Statement.createNullify(finalize.view());
          default -> finalize;
        };
    EpochId epochId =
        forgery.equals("other ledger")
            ? new EpochId(Digest.ZERO, 0, getEpoch().snapshot().hash())
            : getEpoch().id();
    int signerCount = forgery.equals("two signers") ? 2 : 3;
    int bitmapLength =
        forgery.equals("longer bitmap") ? 5 : forgery.equals("shorter bitmap") ? 3 : 4;
    broadcast(
        new Certificates(
            0,
            List.of(
                new Certificate(
                    finalize,
                    NodeSet.of(bitmapLength, IntStream.range(0, signerCount)),
                    aggregateVotes(signed, epochId, signerCount)))));
    advanceSeconds(1);
    assertEquals(height, getCommittedHeight());

    Message valid =
        new Certificates(
            0,
            List.of(
                new Certificate(
                    finalize,
                    NodeSet.of(4, IntStream.range(0, 3)),
                    aggregateVotes(finalize, getEpoch().id(), 3))));
    cluster.getNode(1).getProcess().transmit(List.of(cluster.getNode(2).getId()), valid);
    advanceSeconds(1);
    assertTrue(getCommittedHeight() > height);
  }

  @ParameterizedTest(name = "field {0}")
  @ValueSource(strings = {"blockHash", "view", "kind", "snapshotHash"})
  void aVoteThatDiffersInOneFieldAndThenAnUndecodableOneStopNobody(String fieldName) {
    Behavior behavior =
        new Behavior() {
          @Override
          public void send(NodeProcess process, List<String> peerIds, Message message) {
            if (!(message instanceof Vote vote) || !carries(vote, VoteKind.NOTARIZE)) {
              process.transmit(peerIds, message);
              return;
            }
            Adversary adversary = new Adversary(process);
            Statement statement = vote.statement();
            process.transmit(
                peerIds,
                switch (fieldName) {
                  case "blockHash" ->
                      adversary.signVote(
                          new Statement(
                              statement.kind(), statement.view(), adversary.drawDigest()));
                  case "view" ->
                      adversary.signVote(
                          new Statement(
                              statement.kind(), statement.view() + 1, statement.blockHash()));
                  case "kind" ->
                      adversary.signVote(
                          new Statement(VoteKind.PROPOSE, statement.view(), statement.blockHash()));
                  default ->
                      adversary.signVote(
                          new EpochId(adversary.getEpoch().id().ledgerId(), 0, Digest.ZERO),
                          statement);
                });
            byte[] invalidPoint = new byte[BlsSignature.UNCOMPRESSED_LENGTH];
            Arrays.fill(invalidPoint, (byte) 0x11);
            process.transmit(
                peerIds, new Vote(vote.epoch(), statement, BlsSignature.fromBytes(invalidPoint)));
          }
        };
    start(
        new ClusterOptions(1, List.of(14, 10, 10, 10))
            .setBehavior(0, behavior)
            .useRealSignatures());
    assertProposalPasses();
  }

  @Test
  void forgedBallotsInAnInvalidBlockDoNotBecomeANodesOwnChoice() {
    Choice[] choice = {Choice.BLANK};
    start(createOptions(1, 4).setBehavior(0, SCRIPTED).setVotePattern((_, _) -> choice[0]));
    SignedProposal proposal = submitProposal();
    advanceSeconds(2);
    rotateLeaderUntil(leader -> !leader.isHonest());
    SimulatedNode leader = cluster.getNode(0);
    Ledger ledger = leader.getProcess().getLedger();
    BlockBuilder builder =
        ledger.startBlock(
            ledger.getFinalizedState(), leader.getStatus().view(), 0, cluster.getWallTimeMs());
    InvalidBlockLeader.addForgedBallots(getAdversary(), builder);
    broadcast(getAdversary().signBlock(builder.build().block(), List.of()));
    cluster.advanceTime(Duration.ofMillis(100));

    choice[0] = Choice.NO;
    cluster.getHonestNodes().forEach(node -> node.reevaluateBallots());
    assertOutcome(Outcome.REJECTED, proposal);
  }

  @Test
  void aRecordCannotBeReplayedOntoAnotherPage() {
    Choice[] choice = {Choice.YES};
    start(createOptions(1, 4).setVotePattern((_, _) -> choice[0]));
    Map<SimulatedNode, Message.Records> records = new LinkedHashMap<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (message instanceof Message.Records vote) {
                records.putIfAbsent(sender, vote);
              }
              return true;
            });
    assertProposalPasses();
    choice[0] = Choice.BLANK;
    SignedProposal proposal = submitProposal();
    advanceSeconds(2);
    RangeRecord target = forgeRecord(0, proposal, "y").record();
    assertTrue(records.size() >= 3);
    // The transport authenticates senders, so only the signers themselves can replay their records.
    records.keySet().forEach(sender -> cluster.getInvariants().addFaultyNode(sender.getId()));
    ImmutableMap.copyOf(records)
        .forEach(
            (sender, vote) ->
                cluster
                    .getLeader()
                    .execute(
                        replica ->
                            replica.onMessage(
                                sender.getId(),
                                RecordForger.replaceRecords(
                                    vote,
                                    each ->
                                        new SubmittedRecord(
                                            new RangeRecord(
                                                target.anchor(),
                                                target.choices(),
                                                each.record().attestation()),
                                            each.blsSignature())))));
    advanceSeconds(5);
    assertEquals(Optional.empty(), client.findOutcome(proposal));
  }
}

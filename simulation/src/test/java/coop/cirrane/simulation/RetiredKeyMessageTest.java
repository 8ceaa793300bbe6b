package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Attestation;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.SimulatedKeys;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A compromised node leaves an invalid signature at its peers, and its keys are then rotated. */
class RetiredKeyMessageTest extends OffenseTest {
  private static final int NODE_COUNT = 7;
  private static final int NODE_INDEX = 6;

  enum Wrapper {
    NEXT_EPOCH_CERTIFICATE,
    NEXT_EPOCH_VOTE,
    NEXT_EPOCH_FORWARDED_VOTE,
    HELD_VOTE
  }

  @ParameterizedTest(name = "{0}, restartsPeers={1}")
  @CsvSource({
    "NEXT_EPOCH_CERTIFICATE, false",
    "NEXT_EPOCH_VOTE, false",
    "NEXT_EPOCH_VOTE, true",
    "NEXT_EPOCH_FORWARDED_VOTE, false",
    "HELD_VOTE, false"
  })
  void peersDoNotIgnoreTheHolderOfTheNewKeys(Wrapper wrapper, boolean restartsPeers) {
    start(createOptions(1, NODE_COUNT).setBehavior(NODE_INDEX, SCRIPTED));
    SimulatedNode retired = cluster.getNode(NODE_INDEX);
    Adversary adversary = new Adversary(retired.getProcess());
    Message message = createInvalidMessage(wrapper, adversary);
    adversary.process().transmit(adversary.getPeerIds(), message);
    advanceSeconds(1);
    retired.crash();
    if (restartsPeers) {
      cluster.getHonestNodes().forEach(SimulatedNode::crash);
      cluster.getHonestNodes().forEach(SimulatedNode::start);
      cluster.runUntilReady(TIMEOUT);
    }
    SimulatedNode successor =
        cluster.addNode(
            retired.getId(),
            SimulatedKeys.derive(cluster.getScheme(), "successor"),
            Behavior.HONEST);
    assertOutcome(Outcome.PASSED, client.submitNode(successor, 10, LIFETIME));
    runUntilEpoch(1);
    successor.start();
    advanceSeconds(15);

    cluster.getNodes(0, 1).forEach(SimulatedNode::crash);
    assertProposalPasses();
    assertEquals(List.of(), listOffenseKinds());
  }

  private Message createInvalidMessage(Wrapper wrapper, Adversary adversary) {
    long view =
        wrapper == Wrapper.HELD_VOTE
            ? Views.getLastView(Views.getWindow(cluster.getNewestStatus().view()))
            : 0;
    Statement statement = new Statement(VoteKind.NOTARIZE, view, adversary.drawDigest());
    BlsSignature signature = adversary.signVote(Statement.createNullify(view)).signature();
    return switch (wrapper) {
      case NEXT_EPOCH_CERTIFICATE ->
          new Message.Certificates(1, List.of(adversary.forgeCertificate(statement)));
      case NEXT_EPOCH_VOTE -> new Message.Vote(1, statement, signature);
      case NEXT_EPOCH_FORWARDED_VOTE ->
          new Message.ForwardedVotes(
              1,
              List.of(
                  new SignedClaim.OfVote(
                      statement,
                      new Attestation.Aggregate(
                          NodeSet.of(NODE_COUNT, IntStream.of(NODE_INDEX)),
                          adversary.aggregate(List.of(signature))))));
      case HELD_VOTE -> new Message.Vote(0, statement, signature);
    };
  }
}

package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A follower holds two executed blocks, and reads their certificates at once. */
class CertificateQueueTest extends ClusterTest {
  private static final int FAULTY_INDEX = 0;
  private static final Duration STEP_DURATION = Duration.ofMillis(20);

  private final List<Message.Vote> sentVotes = new ArrayList<>();
  private SimulatedNode follower;
  private SimulatedNode honestSender;
  private Block firstBlock;
  private Block secondBlock;

  @BeforeEach
  void withholdCertificates() {
    start(createOptions(1, 4).setBehavior(FAULTY_INDEX, SCRIPTED));
    follower = getFollowers().getFirst();
    honestSender = getFollowers().getLast();
    List<Message> proposals = new ArrayList<>();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (sender.equals(follower) && message instanceof Message.Vote vote) {
                sentVotes.add(vote);
              }
              if (receiver.equals(follower) && message instanceof Message.BlockProposal proposal) {
                proposals.add(new Message.BlockProposal(0, proposal.block(), List.of()));
              }
              return !receiver.equals(follower);
            });
    int height = (int) getCommittedHeight();
    submitProposal();
    cluster.runUntil("two blocks are final", TIMEOUT, () -> getCommittedHeight() >= height + 2);
    firstBlock = cluster.getInvariants().getBlocks().get(height);
    secondBlock = cluster.getInvariants().getBlocks().get(height + 1);
    proposals.forEach(proposal -> deliverMessage(cluster.getLeader(), proposal));
    cluster.advanceTime(STEP_DURATION);
    sentVotes.clear();
  }

  private void deliverMessage(SimulatedNode sender, Message message) {
    follower.execute(replica -> replica.onMessage(sender.getId(), message));
  }

  /** Names all nodes but the follower as signers. A forged one lacks the first signature. */
  private Message createCertificate(VoteKind kind, Block block, boolean isForged) {
    Statement statement = new Statement(kind, block.view(), block.hash());
    int[] signerIndexes =
        IntStream.range(0, 4).filter(index -> index != follower.getIndex()).toArray();
    List<BlsSignature> signatures =
        cluster.getNodes(signerIndexes).stream()
            .skip(isForged ? 1 : 0)
            .map(node -> node.getKeys().bls().sign(statement.toSignedBytes(getEpoch().id())))
            .toList();
    return new Message.Certificates(
        0,
        List.of(
            new Certificate(
                statement,
                NodeSet.of(4, IntStream.of(signerIndexes)),
                cluster.getScheme().aggregate(signatures).orElseThrow())));
  }

  private void deliverCertificate(VoteKind kind, Block block) {
    deliverMessage(honestSender, createCertificate(kind, block, /* isForged= */ false));
  }

  @Test
  void theHighestFinalizationReplacesTheEarlierChecksAndVotes() {
    long checkCount = follower.getProcess().getSignatureCheckCount();
    for (Block block : List.of(firstBlock, secondBlock)) {
      deliverCertificate(VoteKind.NOTARIZE, block);
      deliverCertificate(VoteKind.FINALIZE, block);
    }
    cluster.advanceTime(STEP_DURATION);
    assertEquals(secondBlock.header().height(), follower.getHeadHeight());
    assertEquals(1, follower.getProcess().getSignatureCheckCount() - checkCount);
    assertEquals(List.of(), sentVotes);
  }

  @Test
  void aSkippedCertificateWithAVoteThatTheJournalLacksStopsTheVoting() {
    Statement forgotten = new Statement(VoteKind.FINALIZE, firstBlock.view(), firstBlock.hash());
    Certificate certificate =
        new Certificate(
            forgotten,
            NodeSet.of(4, IntStream.range(0, 4)),
            aggregateVotes(forgotten, getEpoch().id(), 4));
    deliverMessage(honestSender, new Message.Certificates(0, List.of(certificate)));
    deliverCertificate(VoteKind.FINALIZE, secondBlock);
    cluster.advanceTime(STEP_DURATION);
    assertEquals(secondBlock.header().height(), follower.getHeadHeight());
    assertFalse(follower.isVoting());
  }

  @Test
  void aNotarizationAboveTheFinalizationGetsItsVote() {
    deliverCertificate(VoteKind.FINALIZE, firstBlock);
    deliverCertificate(VoteKind.NOTARIZE, secondBlock);
    cluster.advanceTime(STEP_DURATION);
    assertEquals(firstBlock.header().height(), follower.getHeadHeight());
    assertEquals(
        new Statement(VoteKind.FINALIZE, secondBlock.view(), secondBlock.hash()),
        sentVotes.getFirst().statement());
  }

  @ParameterizedTest
  @EnumSource(names = {"NOTARIZE", "FINALIZE"})
  void aForgedCertificateHasNoEffectAndHidesNoValidOne(VoteKind forgedKind) {
    deliverMessage(
        cluster.getNode(FAULTY_INDEX),
        createCertificate(forgedKind, secondBlock, /* isForged= */ true));
    deliverCertificate(VoteKind.FINALIZE, firstBlock);
    cluster.advanceTime(STEP_DURATION);
    assertEquals(firstBlock.header().height(), follower.getHeadHeight());
    assertEquals(secondBlock.view(), follower.getStatus().view());
    assertEquals(List.of(), sentVotes);
  }
}

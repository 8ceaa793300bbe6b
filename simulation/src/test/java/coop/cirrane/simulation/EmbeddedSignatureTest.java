package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.protocol.BlockOutline;
import coop.cirrane.consensus.protocol.BlockPart;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.PartId;
import coop.cirrane.consensus.protocol.StreamKey;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Domain;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.Views;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 hides one signature of an offense in a message that its receiver does not need. */
class EmbeddedSignatureTest extends OffenseTest {
  private static final int NODE_COUNT = 7;

  private boolean isMuted;
  private Adversary adversary;
  private Block block;
  private SimulatedNode holder;

  enum Wrapper {
    CERTIFICATES,
    STATUS,
    BARRIER_REPLY,
    HEAD_ANNOUNCEMENT
  }

  enum Order {
    VOTE_FIRST,
    RESTART_BETWEEN,
    EPOCH_CHANGE_BEFORE,
    VOTE_AT_ANOTHER_NODE
  }

  /** No honest node has a signature of node 0 on {@link #block}. */
  @BeforeEach
  void startCluster() {
    start(
        createOptions(1, NODE_COUNT)
            .setBehavior(
                0,
                new Behavior() {
                  @Override
                  public void send(NodeProcess process, List<String> peerIds, Message message) {
                    if (!isMuted) {
                      process.transmit(peerIds, message);
                    }
                  }
                })
            .setBehavior(1, SCRIPTED));
    adversary = new Adversary(cluster.getNode(0).getProcess());
    rotateLeaderUntil(SimulatedNode::isHonest);
    isMuted = true;
    assertProposalPasses();
    advanceSeconds(1);
    block = cluster.getInvariants().getBlocks().getLast();
    holder = getFollowers().getFirst();
  }

  private Certificate createFinalization() {
    Statement statement = new Statement(VoteKind.FINALIZE, block.view(), block.hash());
    return new Certificate(
        statement,
        NodeSet.of(NODE_COUNT, IntStream.range(0, 5)),
        aggregateVotes(statement, getEpoch().id(), 5));
  }

  private Message wrapFinalization(Wrapper wrapper) {
    Certificate certificate = createFinalization();
    return switch (wrapper) {
      case CERTIFICATES -> new Message.Certificates(0, List.of(certificate));
      case STATUS -> new Message.Status(0, 0, List.of(certificate), Optional.empty());
      case BARRIER_REPLY -> new Message.BarrierReply(0, 0, Optional.of(certificate));
      case HEAD_ANNOUNCEMENT ->
          new Message.HeadAnnouncement(Head.create(block.header(), certificate));
    };
  }

  private Message signRivalVote() {
    return adversary.signVote(
        new Statement(VoteKind.FINALIZE, block.view(), adversary.drawDigest()));
  }

  private void sendMessage(SimulatedNode receiver, Message message) {
    adversary.process().transmit(List.of(receiver.getId()), message);
    advanceSeconds(1);
  }

  private void assertProved(OffenseKind kind) {
    advanceSeconds(8);
    assertEquals(List.of(kind), listOffenseKinds());
    assertEquals(
        cluster.getNode(0).getId(), cluster.getInvariants().getOffenses().getFirst().nodeId());
  }

  @ParameterizedTest(name = "{0}")
  @EnumSource
  void aSecondFinalizationIsComparedInAnyMessage(Wrapper wrapper) {
    sendMessage(holder, wrapFinalization(wrapper));
    sendMessage(holder, signRivalVote());
    assertProved(OffenseKind.DOUBLE_FINALIZE);
  }

  @ParameterizedTest(name = "{0}")
  @EnumSource
  void aSecondFinalizationMeetsTheVoteInAnyOrder(Order order) {
    Message certificate = wrapFinalization(Wrapper.CERTIFICATES);
    Message vote = signRivalVote();
    if (order == Order.EPOCH_CHANGE_BEFORE) {
      closeEpochs(1);
    }
    sendMessage(holder, order == Order.VOTE_FIRST ? vote : certificate);
    if (order == Order.RESTART_BETWEEN) {
      holder.losePower();
      holder.start();
      advanceSeconds(3);
    }
    sendMessage(
        order == Order.VOTE_AT_ANOTHER_NODE ? getFollowers().getLast() : holder,
        order == Order.VOTE_FIRST ? certificate : vote);
    assertProved(OffenseKind.DOUBLE_FINALIZE);
  }

  @Test
  void forgedCertificatesAreCheckedAtAFixedRateAndHideNoValidOne() {
    Adversary forger = new Adversary(cluster.getNode(1).getProcess());
    long checkCount = holder.getProcess().getSignatureCheckCount();
    for (int count = 0; count < 500; count++) {
      Certificate forged =
          new Certificate(
              new Statement(VoteKind.NOTARIZE, block.view(), forger.drawDigest()),
              NodeSet.of(NODE_COUNT, IntStream.range(0, NODE_COUNT)),
              createFinalization().signature());
      forger
          .process()
          .transmit(List.of(holder.getId()), new Message.Certificates(0, List.of(forged)));
    }
    advanceSeconds(1);
    long addedCount = holder.getProcess().getSignatureCheckCount() - checkCount;
    assertTrue(addedCount <= 48, addedCount + " checks in one second");

    sendMessage(holder, wrapFinalization(Wrapper.CERTIFICATES));
    sendMessage(holder, signRivalVote());
    assertProved(OffenseKind.DOUBLE_FINALIZE);
  }

  @Test
  void aCertificateWithoutAConflictCostsNoCheck() {
    long checkCount = holder.getProcess().getSignatureCheckCount();
    sendMessage(holder, wrapFinalization(Wrapper.CERTIFICATES));
    assertEquals(checkCount, holder.getProcess().getSignatureCheckCount());
  }

  @ParameterizedTest(name = "isOutline={0}")
  @ValueSource(booleans = {false, true})
  void aSecondProposalOfACommittedViewIsCompared(boolean isOutline) {
    isMuted = false;
    rotateLeaderUntil(leader -> leader.getIndex() == 0);
    assertProposalPasses();
    advanceSeconds(1);
    BlockHeader committed = cluster.getInvariants().getBlocks().getLast().header();
    assertEquals(0, committed.leaderIndex());
    byte[] body = {0};
    BlockHeader header =
        adversary.createHeader(
            committed.view(),
            committed.parentView(),
            committed.parentHash(),
            Domain.BODY.hash(Digest.hash(body)));
    Block rival =
        ByteReader.decode(new ByteWriter().write(header).writeBytes(body).toBytes(), Block::read);
    Message.BlockProposal proposal = adversary.signBlock(rival, List.of());
    sendMessage(getFollowers().getFirst(), isOutline ? createOutline(proposal.block()) : proposal);
    assertProved(OffenseKind.DOUBLE_PROPOSE);
  }

  /** Only the signature of the block is valid. */
  private Message createOutline(SignedBlock signed) {
    BlockOutline outline =
        new BlockOutline(signed.block().header(), signed.signature(), 0, 1, List.of());
    return new Message.Part(
        0,
        new BlockPart(
            new PartId(signed.block().view(), PartId.OUTLINE_INDEX),
            outline.encode(),
            new StreamKey(
                cluster.getNode(0).getKeys().ed25519().getPublicKey(), signed.signature()),
            signed.signature()));
  }

  @Test
  void votesMeetInAnIdleWindowWhoseDrawnNodesPassNothingOn() {
    List<SimulatedNode> holders = List.of();
    while (holders.size() < 2) {
      cluster.getLeader().execute(Replica::yieldLeadership);
      advanceSeconds(1);
      long window = Views.getWindow(cluster.getNewestStatus().view());
      Set<Integer> drawn =
          IntStream.rangeClosed(3, 5)
              .mapToObj(offset -> cluster.getSchedule().drawLeader(window + offset))
              .collect(Collectors.toSet());
      holders = Set.of(0, 1).containsAll(drawn) ? getFollowers() : List.of();
    }
    cluster
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver.isHonest() || !(message instanceof Message.ForwardedVotes));
    sendMessage(holders.getFirst(), signRivalVote());
    sendMessage(holders.getLast(), signRivalVote());
    advanceSeconds(10);
    assertProved(OffenseKind.DOUBLE_FINALIZE);
  }
}

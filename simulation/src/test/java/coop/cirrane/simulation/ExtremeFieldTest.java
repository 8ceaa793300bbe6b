package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.Sheet;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.MemoryInvariant;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 sends well-formed messages whose fields are at their limits. */
class ExtremeFieldTest extends ClusterTest {
  private Adversary adversary;

  private void startCluster(int nodeCount) {
    start(
        createOptions(1, nodeCount)
            .setBehavior(0, SCRIPTED)
            .setVotePattern((index, _) -> index == 0 ? Choice.BLANK : Choice.YES));
    adversary = new Adversary(cluster.getNode(0).getProcess());
  }

  /** Returns a set that node 0 signed, with one ballot at {@code position} of unknown batches. */
  private BallotSet signSet(int signerIndex, int leafCount, int position) {
    SparseChoices choices =
        SparseChoices.of(
            ChoiceVector.create(
                position + 1, index -> index == position ? Choice.YES : Choice.BLANK));
    List<BallotLeaf> leaves =
        Stream.generate(adversary::drawDigest)
            .limit(leafCount)
            .sorted()
            .map(hash -> new BallotLeaf(hash, choices))
            .toList();
    byte[] signedBytes = BallotSet.toSignedBytes(getEpoch().id(), leaves);
    return new BallotSet(
        signerIndex, leaves, adversary.process().getKeys().ed25519().sign(signedBytes));
  }

  /** The receiver decodes its own copy, as on a real network. */
  private void sendTo(SimulatedNode receiver, Message message) {
    adversary
        .process()
        .transmit(List.of(receiver.getId()), ByteReader.decode(message.encode(), Message::read));
  }

  private void sendSet(SimulatedNode receiver, BallotSet set) {
    sendTo(receiver, new Message.Claims(0, List.of(), List.of(set)));
  }

  private static Message createBallots(BallotSet set) {
    return new Message.Ballots(0, true, List.of(new SharedSet(set, List.of())));
  }

  private Message signBallot(Adversary signer, Digest openingHash, Choice choice) {
    return signer.signSheet(
        getEpoch().id(), new Sheet(openingHash, ChoiceVector.create(1, _ -> choice)));
  }

  /** Returns the followers that are not among the nodes to which holders forward sets. */
  private List<SimulatedNode> listOrdinaryHolders() {
    List<String> aggregatorIds = IntStream.range(0, 12).mapToObj(adversary::getLeaderId).toList();
    return getFollowers().stream().filter(node -> !aggregatorIds.contains(node.getId())).toList();
  }

  /** Holders forward a set after 3 s. */
  private void waitUntilProved() {
    cluster.runUntil(
        "the offense is proved",
        Duration.ofSeconds(5),
        () -> !cluster.getInvariants().getOffenses().isEmpty());
  }

  private void assertGrowthAtMost(long maxByteCount, SimulatedNode node, Runnable sendMessages) {
    long initialByteCount = MemoryInvariant.measure(node).byteCount();
    sendMessages.run();
    cluster.advanceTime(Duration.ofMillis(200));
    long growth = MemoryInvariant.measure(node).byteCount() - initialByteCount;
    assertTrue(growth <= maxByteCount, "the node holds " + growth + " more bytes");
  }

  /** Returns a child of the finalized block, whose hashes match no execution. */
  private Message signBlock(BlockBody body, long timestampMs) {
    LedgerState parent = adversary.process().getLedger().getFinalizedState();
    Digest zero = Digest.ZERO;
    Block block =
        Block.create(
            body,
            bodyHash ->
                new BlockHeader(
                    0,
                    getEpoch().snapshot().hash(),
                    adversary.getStatus().view(),
                    parent.height() + 1,
                    parent.view(),
                    parent.blockHash(),
                    0,
                    timestampMs,
                    bodyHash,
                    0,
                    zero,
                    0,
                    zero,
                    zero,
                    zero,
                    zero));
    return adversary.signBlock(block, List.of());
  }

  @Test
  void forgedSetsExceedNoSignersBudget() {
    startCluster(16);
    SimulatedNode holder = cluster.getNode(1);
    assertGrowthAtMost(
        16 * (48 << 10),
        holder,
        () ->
            IntStream.range(1, 16)
                .mapToObj(index -> signSet(index, BallotSet.MAX_LEAF_COUNT, 0))
                .forEach(set -> sendSet(holder, set)));
  }

  @ParameterizedTest(name = "isEpochClosed={0}")
  @ValueSource(booleans = {false, true})
  void onePeerCannotFillTheBudgetsOfOtherSigners(boolean isEpochClosed) {
    int nodeCount = 40;
    startCluster(nodeCount);
    SimulatedNode holder = cluster.getNode(1);
    if (isEpochClosed) {
      client.submitWeightChange(holder, 11, LIFETIME);
      runUntilEpoch(1);
      advanceSeconds(5);
    }
    assertGrowthAtMost(
        48 << 10,
        holder,
        () -> {
          for (int count = 0; count < 100 * (nodeCount - 1); count++) {
            BallotSet set = signSet(1 + count % (nodeCount - 1), 1, 0);
            if (isEpochClosed) {
              sendTo(holder, createBallots(set));
            } else {
              sendSet(holder, set);
            }
          }
        });
  }

  @Test
  void theMemoryOfAHeldSetDoesNotGrowWithItsPositions() {
    startCluster(4);
    SimulatedNode holder = cluster.getNode(1);
    assertGrowthAtMost(
        200 << 10,
        holder,
        () -> sendSet(holder, signSet(0, BallotSet.MAX_LEAF_COUNT, Limits.MAX_BATCH_SIZE - 1)));
  }

  /** Sets of 200 leaves fit into a budget, so a holder does not verify them on arrival. */
  @ParameterizedTest(name = "leafCount={0}")
  @ValueSource(ints = {200, BallotSet.MAX_LEAF_COUNT})
  void setsInTheNamesOfOtherNodesDoNotHideASplitOffense(int leafCount) {
    int nodeCount = 70;
    startCluster(nodeCount);
    Digest openingHash = adversary.drawDigest();
    List<SimulatedNode> holders = listOrdinaryHolders();
    Set<Integer> forwardedSigners = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.Claims claims) {
                claims.sets().forEach(set -> forwardedSigners.add(set.signerIndex()));
              }
              return true;
            });
    for (int index = 0; index < 2; index++) {
      SimulatedNode holder = holders.get(index);
      for (int signerIndex = 1; signerIndex < nodeCount; signerIndex++) {
        // Later sets displace the first from the recent sets, into the held ones.
        for (int count = 0; count <= BallotSet.MAX_LEAF_COUNT / leafCount; count++) {
          BallotSet set = signSet(signerIndex, leafCount, Limits.MAX_BATCH_SIZE - 1);
          sendTo(holder, createBallots(set));
        }
      }
    }
    cluster.advanceTime(Duration.ofMillis(1));
    for (int index = 0; index < 2; index++) {
      sendTo(
          holders.get(index),
          signBallot(adversary, openingHash, index == 0 ? Choice.YES : Choice.NO));
    }
    waitUntilProved();
    assertEquals(Set.of(0), forwardedSigners);
  }

  @Test
  void aForgingSenderCannotTakeBackASetThatAnotherNodeSentToo() {
    start(
        createOptions(1, 40)
            .setBehavior(0, SCRIPTED)
            .setBehavior(1, SCRIPTED)
            .setVotePattern((index, _) -> index <= 1 ? Choice.BLANK : Choice.YES));
    adversary = new Adversary(cluster.getNode(0).getProcess());
    Adversary offender = new Adversary(cluster.getNode(1).getProcess());
    Digest openingHash = adversary.drawDigest();
    for (int index = 0; index < 2; index++) {
      SimulatedNode holder = listOrdinaryHolders().get(index);
      sendTo(holder, createBallots(signSet(2, 1, 0)));
      Message ballot = signBallot(offender, openingHash, index == 0 ? Choice.YES : Choice.NO);
      sendTo(holder, ballot);
      cluster.advanceTime(Duration.ofMillis(200));
      offender.process().transmit(List.of(holder.getId()), ballot);
    }
    waitUntilProved();
  }

  @Test
  void aPendingBlockHoldsLittleMoreThanItsEncoding() {
    startCluster(4);
    rotateLeaderUntil(leader -> !leader.isHonest());
    SimulatedNode receiver = cluster.getNode(1);
    BlockBody body =
        BlockBody.ofBallotSets(
            Collections.nCopies(1_000, signSet(0, BallotSet.MAX_LEAF_COUNT, 0)), List.of());
    assertGrowthAtMost(
        2L * body.encode().length,
        receiver,
        () -> sendTo(receiver, signBlock(body, cluster.getWallTimeMs())));
  }

  @ParameterizedTest(name = "timestampMs={0}")
  @ValueSource(longs = {1L << 42, Limits.MAX_JSON_INTEGER, 1L << 62, Long.MAX_VALUE})
  void aBlockWithAnExtremeTimeStopsNoNode(long timestampMs) {
    startCluster(7);
    rotateLeaderUntil(SimulatedNode::isHonest);
    assertProposalPasses();
    rotateLeaderUntil(leader -> !leader.isHonest());
    Digest nonce = Rejoin.EPOCH_REQUEST_NONCE;
    Rejoin rejoin =
        new Rejoin(
            0,
            nonce,
            adversary
                .process()
                .getKeys()
                .ed25519()
                .sign(Rejoin.toSignedBytes(getEpoch().id(), nonce)));
    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    List<BlockBody> bodies =
        List.of(
            BlockBody.EMPTY,
            BlockBody.ofProposals(List.of(proposal)),
            BlockBody.ofBallotSets(List.of(signSet(0, 1, 0)), List.of()),
            BlockBody.ofOtherInputs(List.of(), List.of(), List.of(rejoin)));
    // One block per receiver, since a node takes only the first of a view.
    for (int index = 0; index < bodies.size(); index++) {
      sendTo(cluster.getNode(1 + index), signBlock(bodies.get(index), timestampMs));
    }
    advanceSeconds(2);
    assertProposalPasses();
  }
}

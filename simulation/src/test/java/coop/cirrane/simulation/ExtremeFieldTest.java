package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Maps;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.simulation.byzantine.Adversary;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.MemoryInvariant;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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

  /** Returns a record that node 0 signed, with ballots {@code stride} numbers apart. */
  private RangeRecord signRecord(int voterNumber, int ballotCount, int stride) {
    RangeChoices choices =
        RangeChoices.of(
            Maps.toMap(
                LongStream.range(0, ballotCount).map(index -> index * stride).boxed().toList(),
                _ -> Choice.YES));
    Anchor anchor = new Anchor(getCommittedHeight() + 1, adversary.drawDigest());
    return getForger(0)
        .signRecord(anchor, choices, voterNumber, adversary.process().getKeys())
        .record();
  }

  /** The receiver decodes its own copy, as on a real network. */
  private void sendTo(SimulatedNode receiver, Message message) {
    adversary
        .process()
        .transmit(List.of(receiver.getId()), ByteReader.decode(message.encode(), Message::read));
  }

  /** Sends it on each path that a record can take. */
  private void sendRecord(SimulatedNode receiver, RangeRecord record) {
    sendTo(receiver, new Message.Records(0, false, List.of(new SubmittedRecord(record))));
    sendTo(receiver, new Message.Records(0, true, List.of(new SubmittedRecord(record))));
    sendTo(receiver, new Message.InputEscalation(0, Inputs.ofRecord(record)));
  }

  private void assertGrowthAtMost(long maxByteCount, SimulatedNode node, Runnable sendMessages) {
    long initialByteCount = MemoryInvariant.measure(node).byteCount();
    sendMessages.run();
    cluster.advanceTime(Duration.ofMillis(200));
    long growth = MemoryInvariant.measure(node).byteCount() - initialByteCount;
    assertTrue(growth <= maxByteCount, "the node holds " + growth + " more bytes");
  }

  /** Returns a child of the finalized block, whose hashes match no execution. */
  private Message signBlock(List<BodyPart> body, long timestampMs) {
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
                    zero,
                    adversary.createExtension()));
    return adversary.signBlock(block, List.of());
  }

  @Test
  void forgedRecordsExceedNoSignersBudget() {
    startCluster(16);
    SimulatedNode holder = cluster.getNode(1);
    assertGrowthAtMost(
        16 * (48 << 10),
        holder,
        () ->
            IntStream.range(1, 16)
                .mapToObj(index -> signRecord(index, 600, 64))
                .forEach(record -> sendRecord(holder, record)));
  }

  @ParameterizedTest(name = "isEpochClosed={0}")
  @ValueSource(booleans = {false, true})
  void onePeerFillsOnlyItsOwnBudget(boolean isEpochClosed) {
    int nodeCount = 40;
    startCluster(nodeCount);
    SimulatedNode holder = cluster.getNode(1);
    if (isEpochClosed) {
      client.submitWeightChange(holder, 11, LIFETIME);
      runUntilEpoch(1);
      advanceSeconds(5);
    }
    // A relay may forward 1 MiB, by an estimate of its memory, and at most 32 KiB per signer.
    assertGrowthAtMost(
        1_280 << 10,
        holder,
        () -> {
          for (int count = 0; count < 400 * (nodeCount - 1); count++) {
            sendRecord(holder, signRecord(1 + count % (nodeCount - 1), 1, 1));
          }
        });
  }

  @Test
  void theMemoryOfAHeldRecordDoesNotGrowWithItsSpan() {
    startCluster(4);
    SimulatedNode holder = cluster.getNode(1);
    assertGrowthAtMost(200 << 10, holder, () -> sendRecord(holder, signRecord(0, 600, 1 << 22)));
  }

  @Test
  void aPendingBlockHoldsLittleMoreThanItsEncoding() {
    startCluster(4);
    rotateLeaderUntil(leader -> !leader.isHonest());
    SimulatedNode receiver = cluster.getNode(1);
    List<BodyPart> body =
        List.of(new BodyPart.Records(Collections.nCopies(300, signRecord(0, 600, 64))));
    assertGrowthAtMost(
        2L * body.getFirst().encode().length,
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

    SignedProposal proposal =
        client.createProposal(ProposalType.DISPATCH_RULE, "key", "1", LIFETIME);
    List<List<BodyPart>> bodies =
        List.of(
            List.of(),
            List.of(new BodyPart.Proposals(List.of(proposal))),
            List.of(
                new BodyPart.Records(
                    List.of(forgeRecord(0, client.getProposals().getFirst(), "y").record()))),
            List.of(new BodyPart.Fences(List.of(getForger(0).signFence()))));
    // One block per receiver, since a node takes only the first of a view.
    for (int index = 0; index < bodies.size(); index++) {
      sendTo(cluster.getNode(1 + index), signBlock(bodies.get(index), timestampMs));
    }
    advanceSeconds(2);
    assertProposalPasses();
  }
}

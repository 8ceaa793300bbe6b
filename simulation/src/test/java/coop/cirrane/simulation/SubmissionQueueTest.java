package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The limits on the proposals that wait in one node for a block. */
class SubmissionQueueTest extends ClusterTest {
  private List<SignedProposal> createProposals(int memberIndex, int count, String value) {
    return Stream.generate(
            () ->
                client.createProposal(
                    ProposalType.DISPATCH_RULE, "key", value, Duration.ofHours(1)))
        .filter(
            signed ->
                signed.proposal().memberId().equals(SimulatedCluster.formatMemberId(memberIndex)))
        .limit(count)
        .toList();
  }

  /** Submits proposals of one member at one instant, and returns how many the node accepted. */
  private long countAccepted(int memberIndex, int count, String value) {
    List<SignedProposal> proposals = createProposals(memberIndex, count, value);
    List<Optional<Rejection>> results = new ArrayList<>();
    cluster
        .getNode(0)
        .execute(
            replica -> proposals.forEach(signed -> results.add(replica.submitProposal(signed))));
    cluster.runUntil("the replica has answered", TIMEOUT, () -> !results.isEmpty());
    results.stream()
        .flatMap(Optional::stream)
        .forEach(rejection -> assertEquals(Rejection.Code.OVERLOADED, rejection.code()));
    return results.stream().filter(Optional::isEmpty).count();
  }

  private void startWithoutQuorum() {
    start(createOptions(1, 4));
    cluster.getNodes(1, 2, 3).forEach(SimulatedNode::pause);
  }

  @Test
  void aMemberGetsHalfOfTheFreeBytes() {
    startWithoutQuorum();
    String sample = "1".repeat(1_000);
    int headerByteCount =
        client
                .createProposal(ProposalType.DISPATCH_RULE, "key", sample, LIFETIME)
                .proposal()
                .byteCount()
            - sample.length();
    // The queue holds 1,024 of these.
    String value = "1".repeat((16 << 10) - 512 - headerByteCount);
    assertEquals(512, countAccepted(0, 513, value));
    assertEquals(256, countAccepted(1, 257, value));
  }

  @Test
  void aDelayedMemberMayQueueEightProposals() {
    startWithoutQuorum();
    assertEquals(1, countAccepted(0, 1, "1"));
    assertEquals(1, countAccepted(1, 1, "1"));
    cluster.advanceTime(Duration.ofMillis(1_450));
    assertEquals(20, countAccepted(0, 20, "1"));
    cluster.advanceTime(Duration.ofMillis(100));
    assertEquals(0, countAccepted(0, 1, "1"));
    assertEquals(7, countAccepted(1, 8, "1"));
    assertEquals(20, countAccepted(2, 20, "1"));
  }

  @Test
  void aMemberDoesNotWaitBehindAnotherMembersBacklogAtTheSameNode() {
    start(createOptions(1, 4));
    assertEquals(6_000, countAccepted(0, 6_000, "1"));
    assertEquals(1, countAccepted(1, 1, "2"));
    advanceSeconds(5);

    List<String> values =
        cluster.getInvariants().getBlocks().stream()
            .flatMap(block -> block.getBody().proposals().stream())
            .map(signed -> signed.proposal().value())
            .toList();
    assertEquals(6_001, values.size());
    assertTrue(values.indexOf("2") < 3_000, "position " + values.indexOf("2"));
  }

  @Test
  void aMemberWithABacklogAtEveryNodeGetsOnlyItsShareOfEachBlock() {
    start(createOptions(1, 4));
    for (SimulatedNode node : cluster.getNodes()) {
      List<SignedProposal> proposals = createProposals(0, 2_000, "1");
      node.execute(replica -> proposals.forEach(replica::submitProposal));
    }
    cluster.advanceTime(Duration.ofMillis(300));
    SignedProposal other = createProposals(1, 1, "2").getFirst();
    cluster.getNode(0).execute(replica -> replica.submitProposal(other));

    assertEquals(Outcome.PASSED, client.waitForOutcome(other, Duration.ofMillis(500)));
    advanceSeconds(5);
    List<Block> blocks = cluster.getInvariants().getBlocks();
    assertEquals(8_001, blocks.stream().mapToInt(block -> block.header().batchSize()).sum());
    assertEquals(
        Tuning.MEMBER_PROPOSALS_PER_BLOCK + 1,
        blocks.stream().mapToInt(block -> block.header().batchSize()).max().orElseThrow());
  }

  @Test
  void aMemberIsNotRefusedForAnotherMembersBacklog() {
    startWithoutQuorum();
    assertEquals(1_000, countAccepted(0, 1_000, "1"));
    assertEquals(10, countAccepted(1, 10, "1"));
    advanceSeconds(2);
    assertEquals(0, countAccepted(0, 1, "1"));
    assertEquals(100, countAccepted(1, 100, "1"));
  }
}

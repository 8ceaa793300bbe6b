package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Inputs;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.simulation.cluster.Messages;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.scenario.Configs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** Commits then take too long for a member to exceed its share. */
  private void startWithSlowCommits() {
    start(createOptions(1, 4));
    cluster.getNodes().forEach(node -> cluster.getNetwork().setSendDelayMs(node, 20));
  }

  /** The members from 0 to {@code memberCount - 1} take turns. */
  private List<SignedProposal> createLargestProposals(int count, int memberCount) {
    List<KeyChange> changes =
        IntStream.range(0, 8)
            .mapToObj(
                index ->
                    new KeyChange(ProposalType.DISPATCH_RULE, "key" + index, "1".repeat(16_000)))
            .toList();
    return IntStream.range(0, count)
        .mapToObj(
            index -> client.createProposal(index % memberCount, changes, "", Duration.ofHours(1)))
        .toList();
  }

  @Test
  void aMemberDoesNotWaitBehindAnotherMembersLargeProposals() {
    start(createOptions(1, 4));
    SimulatedNode node = getFollowers().getFirst();
    List<SignedProposal> proposals = new ArrayList<>(createLargestProposals(64, 1));
    SignedProposal other = createProposals(1, 1, "2").getFirst();
    proposals.add(other);
    node.execute(replica -> proposals.forEach(replica::submitProposal));
    cluster.advanceTime(Duration.ofMillis(10));
    cluster.runUntil(
        "the queue is empty", TIMEOUT, () -> node.getStatus().pendingProposalCount() == 0);

    List<Digest> openedIds =
        cluster.getInvariants().getBlocks().stream()
            .flatMap(block -> block.listProposals().stream())
            .map(SignedProposal::id)
            .toList();
    assertEquals(proposals.size(), openedIds.size());
    assertTrue(openedIds.indexOf(other.id()) < 4, "position " + openedIds.indexOf(other.id()));
  }

  @Test
  void sendsALeaderOnlyThisNodesShareOfABacklog() {
    int nodeCount = 32;
    start(createOptions(1, nodeCount));
    SimulatedNode node = getFollowers().getFirst();
    Set<SignedProposal> sentProposals = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.InputSubmission submission) {
                sentProposals.addAll(submission.inputs().proposals());
              }
              return false;
            });
    List<SignedProposal> proposals = createLargestProposals(40, SimulatedCluster.MEMBER_COUNT);
    node.execute(replica -> proposals.forEach(replica::submitProposal));
    advanceSeconds(2);

    assertEquals(
        Math.ceilDiv((16 << 20) / nodeCount, proposals.getFirst().byteCount()),
        sentProposals.size());
    cluster.getNetwork().heal();
    cluster.runUntil(
        "the queue is empty", TIMEOUT, () -> node.getStatus().pendingProposalCount() == 0);
  }

  @Test
  void resendsAFullQueueOfTheLargestProposalsWithinTheMessageLimit() {
    startWithoutQuorum();
    List<SignedProposal> proposals = createLargestProposals(120, SimulatedCluster.MEMBER_COUNT);
    SimulatedNode node = cluster.getNode(0);
    node.execute(replica -> proposals.forEach(replica::submitProposal));
    advanceSeconds(1);
    assertTrue(
        (long) node.getStatus().pendingProposalCount() * proposals.getFirst().byteCount()
            > Message.MAX_BYTE_COUNT);

    cluster.getNodes(1, 2, 3).forEach(SimulatedNode::start);
    cluster.runUntil(
        "the queue is empty", TIMEOUT, () -> node.getStatus().pendingProposalCount() == 0);
    assertEquals(Outcome.PASSED, client.waitForOutcome(proposals.getFirst(), TIMEOUT));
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

  /** A new member has 16 proposals, 500 for half a second, and 1,000 for each second of a stall. */
  @ParameterizedTest(name = "stallMs={0}")
  @CsvSource({"1000, 12000", "1001, 1517", "2000, 2516", "10000, 10516", "15000, 10516"})
  void aDelayedMemberIsRefusedExactlyAtItsLimit(long stallMs, int expectedCount) {
    startWithoutQuorum();
    assertEquals(1, countAccepted(0, 1, "1"));
    cluster.advanceTime(Duration.ofMillis(stallMs));
    assertEquals(expectedCount, 1 + countAccepted(0, 11_999, "1"));
    assertEquals(100, countAccepted(1, 100, "1"));
  }

  @Test
  void queuesAMembersRateThroughAStallOfTenSecondsAndRefusesTheExcess() {
    start(createOptions(1, 4));
    // The assumed rate of a new member decays to the measured one meanwhile.
    for (int step = 0; step < 120; step++) {
      assertEquals(10, countAccepted(0, 10, "1"));
      assertEquals(10, countAccepted(1, 10, "1"));
      cluster.advanceTime(Duration.ofMillis(250));
    }
    cluster.getNodes(1, 2, 3).forEach(SimulatedNode::pause);
    long excessiveCount = 0;
    for (int step = 0; step < 40; step++) {
      assertEquals(10, countAccepted(0, 10, "1"));
      excessiveCount += countAccepted(1, 30, "1");
      cluster.advanceTime(Duration.ofMillis(250));
    }
    assertTrue(excessiveCount >= 400 && excessiveCount < 600, excessiveCount + " of 1,200");
    advanceSeconds(5);
    assertTrue(countAccepted(0, 400, "1") < 200);
    assertTrue(countAccepted(1, 400, "1") < 30);
    assertEquals(20, countAccepted(2, 20, "1"));

    cluster.getNodes(1, 2, 3).forEach(SimulatedNode::start);
    cluster.runUntil(
        "the queue is empty",
        TIMEOUT,
        () -> cluster.getNode(0).getStatus().pendingProposalCount() == 0);
  }

  @Test
  void proposalsThatOnlyAwaitAFinalizationCauseNoRefusal() {
    start(createOptions(1, 4));
    for (int step = 0; step < 40; step++) {
      assertEquals(10, countAccepted(0, 10, "1"));
      cluster.advanceTime(Duration.ofMillis(250));
    }
    Predicate<Message> isDropped = matchNewFinalizations();
    cluster.getNetwork().setFilter((_, _, message) -> !isDropped.test(message));
    assertEquals(250, countAccepted(0, 250, "1"));
    cluster.advanceTime(Duration.ofMillis(1_100));

    assertEquals(250, cluster.getNode(0).getStatus().pendingProposalCount());
    assertEquals(10, countAccepted(0, 10, "1"));
  }

  @Test
  void anOverdueBacklogGetsMoreTurnsThanNewerOnes() {
    start(createOptions(1, 4).setConfig(Configs.createWithInterval(300)));
    for (int memberIndex = 0; memberIndex < SimulatedCluster.MEMBER_COUNT; memberIndex++) {
      for (SimulatedNode node : cluster.getNodes()) {
        List<SignedProposal> proposals = createProposals(memberIndex, 250, "1");
        node.execute(replica -> proposals.forEach(replica::submitProposal));
      }
      cluster.advanceTime(Duration.ofMillis(memberIndex == 0 ? 400 : 0));
    }
    advanceSeconds(2);

    List<SignedProposal> secondFullBatch =
        cluster.getInvariants().getBlocks().stream()
            .map(Block::listProposals)
            .filter(batch -> batch.size() > 1_000)
            .skip(1)
            .findFirst()
            .orElseThrow();
    long overdueCount =
        secondFullBatch.stream()
            .filter(
                signed -> signed.proposal().memberId().equals(SimulatedCluster.formatMemberId(0)))
            .count();
    assertTrue(
        overdueCount > secondFullBatch.size() / 5 && overdueCount < secondFullBatch.size() / 2,
        overdueCount + " of " + secondFullBatch.size());
  }

  @Test
  void sendsAProposalToEachLeaderOnceAndThenWithAGrowingDelay() {
    start(createOptions(1, 4));
    SimulatedNode node = getFollowers().getFirst();
    List<Long> sendTimesMs = new ArrayList<>();
    SimulatedNode leader = cluster.getLeader();
    cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (receiver.equals(leader) && message instanceof Message.InputSubmission) {
                sendTimesMs.add(cluster.getWallTimeMs());
              }
              return !sender.equals(node);
            });
    SignedProposal proposal = createProposals(0, 1, "1").getFirst();
    node.execute(replica -> replica.submitProposal(proposal));
    advanceSeconds(10);

    assertEquals(4, sendTimesMs.size(), sendTimesMs.toString());
    cluster.getNetwork().heal();
    assertEquals(Outcome.PASSED, client.waitForOutcome(proposal, Duration.ofSeconds(5)));
  }

  @Test
  void aMemberDoesNotWaitBehindAnotherMembersBacklogAtTheSameNode() {
    start(createOptions(1, 4));
    assertEquals(6_000, countAccepted(0, 6_000, "1"));
    assertEquals(1, countAccepted(1, 1, "2"));
    advanceSeconds(5);

    List<String> values =
        cluster.getInvariants().getBlocks().stream()
            .flatMap(block -> block.listProposals().stream())
            .map(signed -> signed.proposal().value())
            .toList();
    assertEquals(6_001, values.size());
    assertTrue(values.indexOf("2") < 3_000, "position " + values.indexOf("2"));
  }

  /** Later proposals keep opening, so only their order shows that the leader lacks the first. */
  @Test
  void aBacklogResendsTheProposalsThatLaterOnesHaveOvertaken() {
    startWithSlowCommits();
    SimulatedNode node = getFollowers().getFirst();
    List<SignedProposal> lost = createProposals(0, 50, "2");
    cluster.getNetwork().setFilter((_, _, message) -> Messages.listProposals(message).isEmpty());
    node.execute(replica -> lost.forEach(replica::submitProposal));
    cluster.advanceTime(Duration.ofMillis(20));
    cluster.getNetwork().heal();
    List<SignedProposal> backlog = createProposals(0, 10_000, "1");
    node.execute(replica -> backlog.forEach(replica::submitProposal));
    advanceSeconds(2);

    assertTrue(node.getStatus().pendingProposalCount() > 1_000, "the backlog must last");
    assertTrue(lost.stream().allMatch(signed -> cluster.getInvariants().isOpened(signed.id())));
  }

  @Test
  void aMarkedProposalPassesItsMembersBacklogAtTheLeader() {
    startWithSlowCommits();
    String senderId = getFollowers().getFirst().getId();
    List<SignedProposal> backlog = createProposals(0, 2_000, "1");
    SignedProposal marked = backlog.getLast();
    long height = getCommittedHeight();
    cluster
        .getLeader()
        .execute(
            replica -> {
              replica.onMessage(
                  senderId, new Message.InputSubmission(0, Inputs.ofProposals(backlog)));
              replica.onMessage(
                  senderId, new Message.InputEscalation(0, Inputs.ofProposals(List.of(marked))));
            });
    cluster.runUntil("a block", TIMEOUT, () -> getCommittedHeight() > height);

    assertEquals(marked, listInputs(SignedProposal.class, height).getFirst());
  }

  @Test
  void aMemberExceedsItsShareWhileCommitsArePrompt() {
    start(createOptions(1, 4).setRegionIndexes(_ -> 0));
    for (SimulatedNode node : cluster.getNodes()) {
      List<SignedProposal> proposals = createProposals(0, 2_000, "1");
      node.execute(replica -> proposals.forEach(replica::submitProposal));
    }
    advanceSeconds(5);
    List<Block> blocks = cluster.getInvariants().getBlocks();
    assertEquals(8_000, blocks.stream().mapToInt(block -> block.header().batchSize()).sum());
    int maxSize = blocks.stream().mapToInt(block -> block.header().batchSize()).max().orElseThrow();
    assertTrue(maxSize > 2 * Tuning.MEMBER_PROPOSALS_PER_BLOCK, maxSize + " proposals");
  }

  @Test
  void blocksGrowUnderALongConfiguredInterval() {
    var config =
        new ReplicaConfig(300, 0, 400, 32, 4, 16, ReplicaConfig.DEFAULT.partBytes(), List.of());
    start(createOptions(1, 4).setConfig(config));
    for (int memberIndex = 0; memberIndex < SimulatedCluster.MEMBER_COUNT; memberIndex++) {
      List<SignedProposal> proposals = createProposals(memberIndex, 1_500, "1");
      cluster
          .getNode(memberIndex % 4)
          .execute(replica -> proposals.forEach(replica::submitProposal));
    }
    advanceSeconds(8);
    int maxSize =
        cluster.getInvariants().getBlocks().stream()
            .mapToInt(block -> block.header().batchSize())
            .max()
            .orElseThrow();
    assertTrue(maxSize > Tuning.MIN_OPENING_WINDOW, maxSize + " proposals");
  }

  @Test
  void aMemberWithABacklogAtEveryNodeGetsOnlyItsShareOfEachBlock() {
    startWithSlowCommits();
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
    assertEquals(4_000, countAccepted(0, 4_000, "1"));
    assertEquals(10, countAccepted(1, 10, "1"));
    advanceSeconds(2);
    assertEquals(0, countAccepted(0, 1, "1"));
    assertEquals(100, countAccepted(1, 100, "1"));
  }

  @Test
  void aClientWithALowRateIsNotRefusedForItsMembersBacklog() {
    startWithSlowCommits();
    assertEquals(12_000, countAccepted(0, 12_000, "1"));
    cluster.advanceTime(Duration.ofMillis(1_100));
    assertEquals(0, countAccepted(0, 1, "1"));
    SignedProposal other = createProposals(0, 1, "2").getFirst();
    SimulatedNode node = cluster.getNode(0);
    node.execute(replica -> assertEquals(Optional.empty(), replica.submitProposal(other, true)));
    assertEquals(Outcome.PASSED, client.waitForOutcome(other, Duration.ofSeconds(2)));
  }

  /** Blocks count by their bytes too, so large ones leave little beyond the reserve of 256. */
  @ParameterizedTest
  @CsvSource({"1, 1000, 1280, 1280", "4000, 300, 256, 400"})
  void aBacklogOfAllMembersEntersBlocksOnlyAsEarlierOnesBecomeFinal(
      int valueLength, int countPerMember, int minCount, int maxCount) {
    start(createOptions(1, 4));
    Predicate<Message> isDropped = matchNewFinalizations();
    Map<Digest, Integer> sizesByBlock = new HashMap<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof Message.BlockProposal proposal) {
                Block block = proposal.block().block();
                sizesByBlock.put(block.hash(), block.header().batchSize());
              }
              return !isDropped.test(message);
            });
    for (int memberIndex = 0; memberIndex < SimulatedCluster.MEMBER_COUNT; memberIndex++) {
      assertEquals(
          countPerMember, countAccepted(memberIndex, countPerMember, "1".repeat(valueLength)));
    }
    advanceSeconds(1);
    int openedCount = sizesByBlock.values().stream().mapToInt(size -> size).sum();
    assertTrue(openedCount >= minCount && openedCount <= maxCount, openedCount + " proposals");
    cluster.getNetwork().heal();
    cluster.runUntil(
        "the queue is empty",
        TIMEOUT,
        () -> cluster.getNode(0).getStatus().pendingProposalCount() == 0);
  }
}

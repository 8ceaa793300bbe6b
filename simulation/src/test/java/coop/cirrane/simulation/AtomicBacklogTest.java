package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes vote at once on a plain proposal and on newer atomic ones, 5 s before one deadline. */
class AtomicBacklogTest extends ClusterTest {
  private static final long MARGIN_MS = 5_000;

  private final List<SignedProposal> atomicProposals = new ArrayList<>();
  private Choice choice = Choice.BLANK;
  private SignedProposal plain;

  private void startCluster() {
    start(
        createOptions(1, 4).setRegionIndexes(index -> index % 3).setVotePattern((_, _) -> choice));
  }

  private static List<KeyChange> createChanges(int changeCount) {
    return IntStream.range(0, changeCount)
        .mapToObj(index -> new KeyChange(ProposalType.DISPATCH_RULE, "k" + index, "1"))
        .toList();
  }

  private void voteOnBacklog(int atomicCount) {
    voteOnBacklog(atomicCount, 1_100, 0);
  }

  /** All atomic proposals but the first have a deadline that is {@code extensionMs} later. */
  private void voteOnBacklog(int atomicCount, int changeCount, long extensionMs) {
    startCluster();
    plain = client.submit(ProposalType.DISPATCH_RULE, Duration.ofMinutes(2));
    long deadlineMs = plain.proposal().deadlineMs();
    advanceSeconds(1);
    List<KeyChange> changes = createChanges(changeCount);
    for (int index = 0; index < atomicCount; index++) {
      Duration lifetime =
          Duration.ofMillis(deadlineMs + (index == 0 ? 0 : extensionMs) - cluster.getWallTimeMs());
      atomicProposals.add(client.submit(client.createProposal(0, changes, "r" + index, lifetime)));
      cluster.advanceTime(Duration.ofMillis(200));
    }
    voteBeforeDeadline(deadlineMs, atomicCount + 1);
    client.waitUntilSettled(TIMEOUT);
  }

  private void voteBeforeDeadline(long deadlineMs, int expectedOpenCount) {
    cluster.advanceTime(Duration.ofMillis(deadlineMs - MARGIN_MS - cluster.getWallTimeMs()));
    assertEquals(expectedOpenCount, cluster.getInvariants().countOpenProposals());
    // This spaces the blocks as a delay of 50 ms between the nodes does.
    cluster.getNodes().forEach(node -> node.setSignerDelayMs(50));
    choice = Choice.YES;
    cluster.getNodes().forEach(SimulatedNode::reevaluateBallots);
  }

  @Test
  void aPlainProposalDoesNotWaitForNewerAtomicOnes() {
    voteOnBacklog(40);
    assertTrue(getEntry(plain).index() < 10, "index " + getEntry(plain).index());
  }

  @Test
  void aRefusedRecordKeepsTheOrderOfItsPages() {
    startCluster();
    plain = client.submit(ProposalType.DISPATCH_RULE, Duration.ofMinutes(2));
    advanceSeconds(1);
    for (int index = 0; index < 40; index++) {
      client.submit(client.createProposal(0, createChanges(1_100), "r" + index, LIFETIME));
      cluster.advanceTime(Duration.ofMillis(200));
    }
    Set<SimulatedNode> refusingNodes = new HashSet<>();
    for (SimulatedNode node : cluster.getNodes()) {
      node.getProcess()
          .setSignerRefusals(request -> isMergedRecord(request) && refusingNodes.add(node));
    }
    voteBeforeDeadline(plain.proposal().deadlineMs(), 41);
    client.waitUntilSettled(TIMEOUT);
    assertEquals(4, refusingNodes.size());
    assertTrue(getEntry(plain).index() < 10, "index " + getEntry(plain).index());
  }

  /** Returns whether the request holds the ballot on the plain proposal, among others. */
  private static boolean isMergedRecord(BallotRequest.SignRecord request) {
    return request.choices().firstNumber() == 0 && request.choices().countBallots() > 1;
  }

  private long countExpired() {
    return atomicProposals.stream()
        .filter(proposal -> getDecision(proposal).outcome() == Outcome.EXPIRED)
        .count();
  }

  @Test
  void hundredsOfAtomicProposalsPassWithinTheMargin() {
    voteOnBacklog(300);
    assertEquals(0, countExpired());
  }

  @Test
  void anOldProposalDoesNotExpireBehindABacklogWithLaterDeadlines() {
    voteOnBacklog(200, 1_100, 600_000);
    assertEquals(0, countExpired());
  }

  @Test
  void aPlainProposalDoesNotWaitForLaterDeadlinesInItsBatch() {
    startCluster();
    long deadlineMs = cluster.getWallTimeMs() + 120_000;
    List<KeyChange> changes = createChanges(2_048);
    List<SignedProposal> plainProposals = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      client.submit(client.createProposal(0, changes, "r" + index, Duration.ofHours(1)));
      if (index % 2 == 1) {
        Duration lifetime = Duration.ofMillis(deadlineMs - cluster.getWallTimeMs());
        plainProposals.add(
            client.submit(client.createProposal(0, createChanges(1), "p" + index, lifetime)));
        cluster.advanceTime(Duration.ofMillis(400));
      }
    }
    voteBeforeDeadline(deadlineMs, 750);
    client.waitUntilSettled(Duration.ofMinutes(2));
    assertEquals(
        250,
        plainProposals.stream()
            .filter(proposal -> getDecision(proposal).outcome() == Outcome.PASSED)
            .count());
  }

  @ParameterizedTest
  @ValueSource(longs = {13_000, 3_600_000})
  void anExpiringProposalPassesBesideThePlainBacklogOfItsPage(long extensionMs) {
    startCluster();
    long deadlineMs = cluster.getWallTimeMs() + 30_000;

    for (int index = 1; index <= 10_000; index++) {
      client.submit(
          ProposalType.DISPATCH_RULE,
          Duration.ofMillis(deadlineMs + extensionMs - cluster.getWallTimeMs()));
      if (index % 250 == 0) {
        Duration lifetime = Duration.ofMillis(deadlineMs - cluster.getWallTimeMs());
        client.submit(ProposalType.DISPATCH_RULE, lifetime);
        cluster.advanceTime(Duration.ofMillis(400));
      }
    }
    voteBeforeDeadline(deadlineMs, 10_040);
    client.waitUntilSettled(TIMEOUT);
    client.getProposals().forEach(each -> assertOutcome(Outcome.PASSED, each));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 250})
  void staggeredPlainDeadlinesDoNotStarveAnAtomicProposal(int signerDelayMs) {
    startCluster();
    long deadlineMs = cluster.getWallTimeMs() + 200_000;
    SignedProposal atomic =
        client.submit(client.createProposal(1, createChanges(2), "", Duration.ofSeconds(200)));
    for (int batchIndex = 0; batchIndex < 1_200; batchIndex++) {
      cluster.advanceTime(Duration.ofMillis(120));
      for (int second = 0; second < 12; second++) {
        long lifetimeMs = deadlineMs + 1_000L * second + batchIndex - cluster.getWallTimeMs();
        client.submit(ProposalType.DISPATCH_RULE, Duration.ofMillis(lifetimeMs));
      }
    }
    voteBeforeDeadline(deadlineMs - 4_000, 14_401);
    cluster.getNodes().forEach(node -> node.setSignerDelayMs(signerDelayMs));
    client.waitUntilSettled(TIMEOUT);
    assertEquals(Outcome.PASSED, getDecision(atomic).outcome());
  }

  @Test
  void aTimelyBallotDoesNotWaitForOverdueOnes() {
    long controlMs = measureCommitDelayMs(0);
    long delayMs = measureCommitDelayMs(1_500);
    assertTrue(
        delayMs < controlMs + 400, delayMs + " ms, and " + controlMs + " ms without a backlog");
  }

  /** A block has the timestamp of its first input, so only the commit shows the whole delay. */
  private long measureCommitDelayMs(int overdueCount) {
    choice = Choice.BLANK;
    startCluster();
    long deadlineMs = cluster.getWallTimeMs() + 120_000;
    SignedProposal timely =
        client.submit(client.createProposal(1, createChanges(2), "", Duration.ofSeconds(125)));
    List<KeyChange> changes = createChanges(2_048);
    for (int index = 0; index < overdueCount; index++) {
      cluster.advanceTime(Duration.ofMillis(index % 4 == 0 ? 200 : 0));
      Duration lifetime = Duration.ofMillis(deadlineMs - cluster.getWallTimeMs());
      client.submit(client.createProposal(0, changes, "r" + index, lifetime));
    }

    voteBeforeDeadline(deadlineMs + MARGIN_MS - 200, overdueCount + 1);

    long castMs = cluster.getWallTimeMs();
    assertOutcome(Outcome.PASSED, timely);
    long commitDelayMs = cluster.getWallTimeMs() - castMs;
    client.waitUntilSettled(TIMEOUT);
    // Its ballots were cast 200 ms before the others' deadline.
    long delayMs = getDecision(timely).count().orElseThrow().countedMs() - (deadlineMs - 200);
    assertTrue(delayMs < 500, "counted after " + delayMs + " ms");
    return commitDelayMs;
  }

  @Test
  void aMillionChangesPassWithinTheMargin() {
    voteOnBacklog(500, 2_048, 0);
    assertEquals(0, countExpired());
  }
}

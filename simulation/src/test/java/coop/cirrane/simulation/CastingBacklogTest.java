package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Votes on a large backlog arrive about 5 s before its one deadline. */
class CastingBacklogTest extends CastingClusterTest {
  private void assertNoneExpires() {
    client.waitUntilSettled(Duration.ofMinutes(2));
    assertEquals(
        0,
        client.getProposals().stream()
            .filter(each -> getDecision(each).outcome() != Outcome.PASSED)
            .count());
  }

  @Test
  void twentyThousandPagesPassAfterABoundary() {
    int pageCount = 20_000;
    startCluster(4);
    setChoice(Choice.BLANK, 2, 3);
    long deadlineMs = cluster.getWallTimeMs() + 60L * pageCount + 10_000;
    for (int count = 0; count < pageCount; count++) {
      client.submit(
          ProposalType.DISPATCH_RULE, Duration.ofMillis(deadlineMs - cluster.getWallTimeMs()));
      cluster.advanceTime(Duration.ofMillis(60));
    }
    advanceSeconds(4);
    assertEquals(pageCount, cluster.getInvariants().countOpenProposals());
    endEpoch();
    assertTrue(deadlineMs - cluster.getWallTimeMs() >= 5_000);
    cluster.getNodes(2, 3).forEach(node -> castDeferred(node, Choice.YES));
    assertNoneExpires();
  }

  @Test
  void aMillionChangesPassAlthoughTheirEntriesFollowTheDeadline() {
    startCluster(4);
    setChoice(Choice.BLANK, 0, 1, 2, 3);
    List<KeyChange> changes =
        IntStream.range(0, 1_100)
            .mapToObj(index -> new KeyChange(ProposalType.DISPATCH_RULE, "k" + index, "1"))
            .toList();
    long deadlineMs = cluster.getWallTimeMs() + 120_000;
    for (int index = 0; index < 1_000; index++) {
      client.submit(
          client.createProposal(
              0, changes, "r" + index, Duration.ofMillis(deadlineMs - cluster.getWallTimeMs())));
      cluster.advanceTime(Duration.ofMillis(100));
    }
    cluster.advanceTime(Duration.ofMillis(deadlineMs - 5_000 - cluster.getWallTimeMs()));
    assertEquals(1_000, cluster.getInvariants().countOpenProposals());
    // This spaces the blocks as a delay of 50 ms between the nodes does.
    cluster.getNodes().forEach(node -> node.setSignerDelayMs(50));
    cluster.getNodes().forEach(node -> castDeferred(node, Choice.YES));
    assertNoneExpires();
  }
}

package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.simulation.cluster.Messages;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outcome other than passed reads no proposal. Here 150 of them have 16 MiB. */
class LargeDecisionsTest extends ClusterTest {
  private static final int PROPOSAL_COUNT = 150;

  private long initialReadByteCount;

  /** Returns the common deadline. Member 1 has the last proposal, and member 0 the others. */
  private long openBacklog() {
    start(createOptions(1, 4).setRegionIndexes(_ -> 0).setVotePattern((_, _) -> Choice.BLANK));
    String value = "1".repeat(Limits.MAX_VALUE_BYTES);
    List<KeyChange> changes =
        IntStream.range(0, 7)
            .mapToObj(index -> new KeyChange(ProposalType.DISPATCH_RULE, "k" + index, value))
            .toList();
    long deadlineMs = cluster.getWallTimeMs() + 60_000;
    for (int index = 1; index <= PROPOSAL_COUNT; index++) {
      Duration lifetime = Duration.ofMillis(deadlineMs - cluster.getWallTimeMs());
      client.submit(client.createProposal(index / PROPOSAL_COUNT, changes, "r" + index, lifetime));
      cluster.advanceTime(Duration.ofMillis(200));
    }
    initialReadByteCount = countReadBytes();
    return deadlineMs;
  }

  private long countReadBytes() {
    return cluster.getNodes().stream()
        .mapToLong(node -> node.getDisk().getStore().getReadBlockByteCount())
        .max()
        .orElseThrow();
  }

  private void assertNoProposalIsRead() {
    assertEquals(initialReadByteCount, countReadBytes());
  }

  private void voteAndWaitForExpiries() {
    Set<Long> sentNumbers = new HashSet<>();
    cluster
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              Messages.listRecords(message)
                  .forEach(record -> sentNumbers.addAll(record.choices().toMap().keySet()));
              return true;
            });
    getFollowers().getFirst().castChoices(client.getProposals(), Choice.YES);
    client.getProposals().forEach(proposal -> assertOutcome(Outcome.EXPIRED, proposal));
    advanceSeconds(2);
    assertEquals(PROPOSAL_COUNT, sentNumbers.size());
    assertNoProposalIsRead();
  }

  @Test
  void largeWithdrawalsReadNoProposalAndNeedNoResend() {
    openBacklog();
    List<SignedProposal> proposals = client.getProposals();
    long nullifiedCount = cluster.getLeader().getStatus().nullifiedWindowCount();
    cluster
        .getLeader()
        .execute(
            replica ->
                proposals.forEach(each -> replica.submitWithdrawal(client.signWithdrawal(each))));
    cluster.advanceTime(Duration.ofMillis(900));

    assertEquals(0, cluster.getInvariants().countOpenProposals());
    assertNoProposalIsRead();
    proposals.forEach(proposal -> assertOutcome(Outcome.WITHDRAWN, proposal));

    assertEquals(nullifiedCount, cluster.getLeader().getStatus().nullifiedWindowCount());
  }

  @ParameterizedTest(name = "marginMs={0}")
  @ValueSource(ints = {0, 100})
  void ballotsAtTheDeadlineMakeNoExpiryReadAProposal(int marginMs) {
    long deadlineMs = openBacklog();
    cluster.advanceTime(Duration.ofMillis(deadlineMs - marginMs - cluster.getWallTimeMs()));
    cluster.getNodes().forEach(node -> node.setSignerDelayMs(110));

    voteAndWaitForExpiries();
  }

  @Test
  void aDelayedRecordMakesNoExpiryReadAProposal() {
    long deadlineMs = openBacklog();
    cluster.advanceTime(Duration.ofMillis(deadlineMs - 1_200 - cluster.getWallTimeMs()));
    cluster.getNodes().forEach(node -> node.setSignerDelayMs(110));

    getFollowers().getFirst().setSignerDelayMs(1_300);
    voteAndWaitForExpiries();
  }
}

package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.engine.BlockOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A member whose values make the rules costly delays no other member and no thread. */
class CostlyRulesTest {
  private static final String POLICY =
      """
      version: 2
      rules: [{when: 'value.exists(row, row in value && row > 500)', vote: no}]
      default: yes
      """;

  @TempDir Path directory;
  private PolicyFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new PolicyFixture(directory, POLICY);
  }

  @AfterEach
  void closeFixture() throws IOException {
    fixture.close();
  }

  /** The rule takes about half the square of {@code rowCount} steps. */
  private static String createValue(int rowCount) {
    return IntStream.range(-rowCount, 0).boxed().toList().toString();
  }

  private List<SignedProposal> createProposals(int memberIndex, int count, int rowCount) {
    return IntStream.range(0, count)
        .mapToObj(_ -> fixture.createProposal(memberIndex, createValue(rowCount)))
        .toList();
  }

  private long countBallots(List<SignedProposal> proposals) {
    return proposals.stream().filter(found -> fixture.getBallot(found) == Choice.YES).count();
  }

  @Test
  void theReplicaThreadSkipsCostlyProposalsButNotThoseOfAnotherMember() {
    List<SignedProposal> costly = createProposals(0, 40, 200);
    List<SignedProposal> ordinary = createProposals(1, 20, 10);
    List<SignedProposal> page = new ArrayList<>(costly);
    page.addAll(ordinary);

    BlockOutcome block = fixture.receiveBlock(page);
    assertTrue(countBallots(costly) < 10, "ballotCount=" + countBallots(costly));
    assertEquals(20, countBallots(ordinary));

    fixture.chain.commit(block);
    fixture.reportBlocks();
    assertTrue(countBallots(costly) < 40);
    fixture.advanceTime(1_000);
    assertEquals(40, countBallots(costly));
  }

  @Test
  void membersTakeTurnsByTheirSteps() {
    List<SignedProposal> flood = createProposals(0, 12, 1_000);
    List<SignedProposal> later = createProposals(1, 2, 700);
    fixture.commitPage(flood);
    fixture.commitPage(later);

    while (countBallots(later) < 2) {
      fixture.advanceTime(1);
    }
    assertTrue(countBallots(flood) <= 3, "ballotCount=" + countBallots(flood));
    fixture.advanceTime(2_000);
    assertEquals(12, countBallots(flood));
  }

  @Test
  void aProposalAboveTheMaximumIsManual() {
    SignedProposal excessive =
        fixture.createProposal(
            IntStream.range(0, 6)
                .mapToObj(
                    index -> new KeyChange(PolicyFixture.TYPE, "k" + index, createValue(2_000)))
                .toArray(KeyChange[]::new));
    fixture.commitPage(List.of(excessive));
    fixture.advanceTime(1_000);

    assertEquals(Choice.BLANK, fixture.getBallot(excessive));
    String reason = fixture.listAwaiting().getFirst().path("reason").asText();
    assertTrue(reason.contains("the rules take over 10000000 steps"), reason);
  }

  @Test
  void aReleasedHoldIsJudgedWhileItsPageHasCostlyProposals() throws IOException {
    fixture.reload(POLICY.replace("[{", "[{when: value.size() == 1, vote: manual}, {"));
    SignedProposal held = fixture.createProposal(1, "[1]");
    List<SignedProposal> page = new ArrayList<>(createProposals(0, 60, 1_000));
    page.add(held);
    fixture.commitPage(page);
    fixture.reload(POLICY);
    assertTrue(countBallots(page) < 60);

    assertTrue(fixture.releaseHold(held));
    assertEquals(Choice.YES, fixture.getBallot(held));
  }

  @Test
  void theOperatorListsAnotherMembersProposalWhileCostlyOnesWait() {
    List<SignedProposal> flood = createProposals(0, 12, 1_000);
    SignedProposal failing = fixture.createProposal(1, "1");
    fixture.commitPage(flood);
    fixture.commitPage(List.of(failing));

    assertEquals(
        List.of(failing.id().toHex()),
        fixture.listAwaiting().stream()
            .map(ballot -> ballot.path("proposal_id").asText())
            .toList());
    assertTrue(countBallots(flood) < 12, "ballotCount=" + countBallots(flood));
  }
}

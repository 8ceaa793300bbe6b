package coop.cirrane.node.policy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.node.policy.rules.RuleBudget;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  private SignedProposal createTable(String rationale) {
    return fixture.network.createProposal(
        IntStream.range(0, 2_000)
            .mapToObj(index -> new KeyChange(PolicyFixture.TYPE, "k" + index, "1"))
            .toList(),
        rationale,
        OptionalLong.empty(),
        fixture.chain.getTimeMs() + 60_000);
  }

  /** Decoding the changes for each read would allocate over 20 MiB. */
  @Test
  void theRationaleOfALargeProposalIsCheapToRead() throws IOException {
    String rule = "{when: 'rationale.contains(\"urgent\")', vote: no},";
    fixture.reload("version: 2\nrules: [%s]\ndefault: yes".formatted(rule.repeat(10)));
    SignedProposal table = createTable("é".repeat(2_000));
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startByteCount = threads.getCurrentThreadAllocatedBytes();
    for (int count = 0; count < 100; count++) {
      assertEquals(2_000, table.proposal().rationale().length());
    }
    assertTrue(threads.getCurrentThreadAllocatedBytes() - startByteCount < 2 << 20);

    fixture.commitPage(List.of(table));
    fixture.advanceTime(1_000);
    assertEquals(Choice.YES, fixture.getBallot(table));
  }

  @ParameterizedTest
  @ValueSource(strings = {"rationale", "value.text"})
  void aRegularExpressionIsChargedByItsText(String operand) throws IOException {
    fixture.reload("version: 2\nrules: [{when: '%s.matches(\"y\")', vote: no}]".formatted(operand));
    String text = "x".repeat(4_000);
    SignedProposal proposal =
        fixture.network.createProposal(
            List.of(new KeyChange(PolicyFixture.TYPE, "k", "{\"text\":\"" + text + "\"}")),
            text,
            OptionalLong.empty(),
            fixture.chain.getTimeMs() + 60_000);
    var budget = new RuleBudget();
    var view = new LedgerViews.BlockView(fixture.chain.getState());
    var _ = fixture.engine.getRules().evaluate(proposal.proposal(), proposal.id(), view, budget);

    long parsingStepCount = operand.equals("rationale") ? 0 : 2_000;
    assertTrue(
        budget.getStepCount() > parsingStepCount + 2_000, "stepCount=" + budget.getStepCount());
  }

  @Test
  void aPassEndsAtItsDurationWhateverItsSteps() {
    List<SignedProposal> proposals = createProposals(0, 20, 1);
    BlockOutcome block = fixture.receiveBlock(proposals);
    PageView page = block.state().findPage(0).orElseThrow();
    var blanks = new BlankPositions(page, page.listOpenPositions(), block.state());
    AtomicLong clockMs = new AtomicLong();

    int ballotCount =
        blanks
            .applyRules(fixture.engine.getRules(), block.state(), () -> clockMs.addAndGet(30))
            .countBallots();
    assertTrue(ballotCount > 0 && ballotCount < 7, "ballotCount=" + ballotCount);
    assertEquals(20 - ballotCount, blanks.positions.cardinality());
  }

  @Test
  void aManualVoteOnAHeldProposalReadsNoBlockWithoutABoard() throws IOException {
    fixture.reload("version: 2");
    long height = fixture.chain.getState().height() + 1;
    SignedProposal proposal = fixture.commitProposal();
    fixture.advanceTime(1_000);
    fixture.commitUntilPagesAreCold();
    fixture.restart();
    fixture.advanceTime(1_000);
    fixture.chain.advanceTime(60_000);
    fixture.commitEmptyBlock();
    fixture.missingHeights.add(height);

    assertEquals(ManualVoting.Result.ACCEPTED, fixture.castVote(proposal, Choice.YES));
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

  /** Returns a decided page of one proposal that reads an earlier value, and three costly ones. */
  private List<SignedProposal> passPageDuringBackfill() throws IOException {
    fixture.reload(
        POLICY.replace(
            "[{", "[{when: value.size() == 1 && current_version >= 0, vote: abstain}, {"));
    List<SignedProposal> page = new ArrayList<>(createProposals(0, 3, 1_000));
    page.addFirst(fixture.createProposal(1, "[1]"));
    long number = fixture.passUnasked(page.toArray(SignedProposal[]::new));
    fixture.hasHistoryGap = true;
    fixture.askAboutPage(number);
    return page;
  }

  @Test
  void costlyLateBallotsAreCastWhileAnotherPositionAwaitsTheBackfill() throws IOException {
    List<SignedProposal> page = passPageDuringBackfill();
    fixture.advanceTime(30_000);
    assertEquals(3, countBallots(page));
    fixture.hasHistoryGap = false;
    fixture.advanceTime(11_000);
    assertEquals(Choice.ABSTAIN, fixture.getBallot(page.getFirst()));
  }

  /** The unsent choice keeps the page in memory. */
  @Test
  void aPageWithCostlyPositionsHasOneRetryAtATime() throws IOException {
    fixture.reload(
        POLICY
            .replace("[{", "[{when: value.size() == 1, vote: yes}, {")
            .replace("row > 500)", "row > 500) || current_version > 5"));
    List<SignedProposal> page = new ArrayList<>(createProposals(0, 3, 1_000));
    page.add(fixture.createProposal(1, "[1]"));
    long number = fixture.passUnasked(page.toArray(SignedProposal[]::new));
    fixture.hasHistoryGap = true;
    fixture.acceptedPageLimit = 0;
    fixture.askAboutPage(number);
    fixture.advanceTime(22_000);
    assertEquals(5 * 3, fixture.missingValueReadCount);
  }

  @Test
  void eachPolicyThatMayHaveBeenInForceAtTheOpeningHasItsOwnBudget() throws IOException {
    fixture.isIsolated = true;
    Files.writeString(fixture.policyFile, POLICY + "# second");
    fixture.chain.advanceTime(1_000);
    fixture.restartEngine();
    fixture.advanceTime(1_000);
    SignedProposal proposal = fixture.createProposal(0, createValue(1_500));
    var budget = new RuleBudget();
    var view = new LedgerViews.BlockView(fixture.chain.getState());
    var _ = fixture.engine.getRules().evaluate(proposal.proposal(), proposal.id(), view, budget);
    assertTrue(
        budget.getStepCount() > RuleBudget.MAX_STEP_COUNT / 2 && !budget.isExceeded(),
        "stepCount=" + budget.getStepCount());
    fixture.chain.openProposals(proposal);
    fixture.advanceTime(1_000);
    Files.writeString(fixture.policyFile, POLICY + "# third");
    fixture.isIsolated = false;
    fixture.restart();
    fixture.advanceTime(2_000);
    assertEquals(Choice.YES, fixture.getBallot(proposal));
  }
}

package coop.cirrane.ledger.engine;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How members share a block's decisions. The limits allow about 30 scheduled changes per block. */
class MemberQueuesTest {
  private static final String TYPE = ProposalType.DISPATCH_RULE;
  private static final long DAY_MS = 86_400_000;

  private EngineChain chain;

  private void startChain(int rulesVersion) {
    chain =
        new EngineChain(
            TestNetwork.createModelled(25, 25, 25, 25).withRulesVersion(rulesVersion),
            new InMemoryLedgerStore(),
            new WorkLimits(4_096, 240, 8_192, 4_096));
    chain.commitFences(chain.listNodeIndexes());
  }

  /** Returns member 0's proposals of versions of {@code key} for the given days. */
  private Stream<SignedProposal> createVersions(String key, int firstDay, int dayCount) {
    long timeMs = chain.getTimeMs();
    return IntStream.range(firstDay, firstDay + dayCount)
        .mapToObj(
            day ->
                chain
                    .network()
                    .createProposal(
                        List.of(new KeyChange(TYPE, key, "1")),
                        "",
                        OptionalLong.of(timeMs + day * DAY_MS),
                        timeMs + 60_000));
  }

  private Stream<SignedProposal> createPlainProposals(int memberIndex, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            index ->
                chain
                    .network()
                    .createProposal(
                        TestNetwork.getMemberId(memberIndex),
                        TYPE,
                        "plain-" + index,
                        "1",
                        chain.getTimeMs() + 60_000,
                        Proposal.ANY_VERSION));
  }

  /** Opens one page, and returns the decisions of the block that records its votes. */
  private List<DecidedProposal> approvePage(Stream<SignedProposal> stream) {
    chain.advanceTime(100);
    SignedProposal[] proposals = stream.toArray(SignedProposal[]::new);
    return chain
        .vote(chain.openProposals(proposals), "y".repeat(proposals.length), 0, 1, 2)
        .decisions();
  }

  private List<DecidedProposal> listAllDecisions() {
    return chain.listOutcomes().stream().flatMap(block -> block.decisions().stream()).toList();
  }

  private static long countDecisions(List<DecidedProposal> decisions, int memberIndex) {
    return decisions.stream()
        .filter(
            decided ->
                decided
                    .proposal()
                    .proposal()
                    .memberId()
                    .equals(TestNetwork.getMemberId(memberIndex)))
        .count();
  }

  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {4, 5})
  void aBlockCancelsFewerLongSchedulesThanShortOnes(int rulesVersion) {
    startChain(rulesVersion);
    for (int index = 0; index < 12; index++) {
      var _ = approvePage(createVersions("long-" + index, 1, 300));
      var _ = approvePage(createVersions("short-" + index, 1, 2));
      chain.commitQueuedWork();
    }
    int[] counts = new int[2];
    for (int kind = 0; kind < counts.length; kind++) {
      String prefix = kind == 0 ? "short-" : "long-";
      counts[kind] =
          approvePage(
                  IntStream.range(0, 12)
                      .boxed()
                      .flatMap(index -> createVersions(prefix + index, 2, 1)))
              .size();
      chain.commitQueuedWork();
    }
    assertEquals(12, counts[0]);
    assertEquals(rulesVersion < RulesVersion.FIFTH ? 12 : 6, counts[1]);
  }

  @ParameterizedTest(name = "rulesVersion={0}")
  @ValueSource(ints = {4, 5})
  void anApprovedProposalDoesNotWaitForAnotherMembersBacklog(int rulesVersion) {
    startChain(rulesVersion);
    var _ = approvePage(createVersions("backlog", 1, 300));
    List<DecidedProposal> decisions = approvePage(createPlainProposals(1, 1));
    assertEquals(rulesVersion < RulesVersion.FIFTH ? 0 : 1, countDecisions(decisions, 1));
    assertTrue(chain.commitQueuedWork().size() > 150);
  }

  private SignedProposal createTable(int day) {
    return chain
        .network()
        .createProposal(
            IntStream.range(0, 20).mapToObj(key -> new KeyChange(TYPE, "k" + key, "1")).toList(),
            "",
            OptionalLong.of(TestChain.START_TIME_MS + day * DAY_MS),
            chain.getTimeMs() + 60_000);
  }

  /** The appends are not charged by the length of the schedules, and the correction is. */
  @Test
  void onlyTheMemberOfAProposalFarBeyondTheBudgetPauses() {
    startChain(RulesVersion.FIFTH);
    var _ = approvePage(IntStream.rangeClosed(1, 200).mapToObj(this::createTable));
    chain.commitQueuedWork();
    chain.advanceTime(1);
    assertEquals(1, approvePage(Stream.of(createTable(200), createTable(201))).size());

    chain.restart();
    assertEquals(List.of(), chain.commitEmptyBlock().decisions());
    SignedProposal[] others = createPlainProposals(1, 50).toArray(SignedProposal[]::new);
    List<DecidedProposal> decisions =
        chain.vote(chain.openProposals(others), "y".repeat(50), 0, 1, 2).decisions();
    assertEquals(List.of(50, 50L), List.of(decisions.size(), countDecisions(decisions, 1)));
    chain.advanceTime(20);
    assertEquals(1, chain.commitQueuedWork().size());
  }

  @Test
  void aBacklogDoesNotDelayAnotherMemberOnItsOwnPage() {
    startChain(RulesVersion.FIFTH);
    List<DecidedProposal> decisions =
        approvePage(Stream.concat(createVersions("backlog", 1, 300), createPlainProposals(1, 5)));
    assertEquals(5, countDecisions(decisions, 1));
  }

  @Test
  void twoBacklogsAlternateAcrossRestarts() {
    startChain(RulesVersion.FIFTH);
    var _ = approvePage(Stream.concat(createVersions("key", 1, 300), createPlainProposals(1, 300)));
    for (int count = 0; count < 4; count++) {
      chain.restart();
      List<DecidedProposal> decisions = chain.commitEmptyBlock().decisions();
      assertFalse(decisions.isEmpty());
      assertEquals(decisions.size(), countDecisions(decisions, 1 - count % 2));
    }
    chain.commitQueuedWork();
    assertEquals(600, listAllDecisions().size());
  }

  /** In another order, an earlier day would cancel the later ones. */
  @Test
  void aMembersProposalsPassInOrderAlsoAfterTheirDeadlineAndABoundary() {
    startChain(RulesVersion.FIFTH);
    for (int page = 0; page < 4; page++) {
      var _ = approvePage(createVersions("key", 1 + 100 * page, 100));
    }
    chain.advanceTime(61_000);
    chain.applyGovernance(
        chain.createProposal(ProposalType.WEIGHT_CHANGE, TestNetwork.getNodeId(3), "36"));
    chain.advanceTime(1_000);
    assertFalse(chain.commitQueuedWork().isEmpty());

    List<DecidedProposal> decisions = new ArrayList<>(listAllDecisions());
    decisions.removeIf(decided -> !decided.proposal().proposal().type().equals(TYPE));
    assertEquals(
        IntStream.range(0, 400).boxed().toList(),
        Lists.transform(
            decisions, decided -> (int) decided.decision().count().orElseThrow().proposalNumber()));
    for (DecidedProposal decided : decisions) {
      assertEquals(Outcome.PASSED, decided.decision().outcome());
      assertEquals(0, decided.decision().count().orElseThrow().weightEpoch());
    }
  }

  @Test
  void anOverdueBacklogDoesNotDelayAnotherMembersExpiry() {
    startChain(RulesVersion.FIFTH);
    var _ = approvePage(createVersions("backlog", 1, 300));
    chain.openProposals(createPlainProposals(1, 1).toArray(SignedProposal[]::new));
    chain.advanceTime(61_000);
    assertEquals(1, countDecisions(chain.commitEmptyBlock().decisions(), 1));
    assertTrue(chain.getState().getOpenProposalCount() > 150);
  }

  @Test
  void aBacklogOfVersion4IsDecidedInOrderAfterTheUpgrade() {
    startChain(RulesVersion.FOURTH);
    var _ = approvePage(createVersions("backlog", 1, 300));
    chain.applyGovernance(
        chain.createProposal(
            ProposalType.CHARTER_CHANGE, "rules_version", "{\"rules_version\":5}"));
    assertEquals(1, countDecisions(approvePage(createPlainProposals(1, 1)), 1));
    chain.commitQueuedWork();
    assertEquals(300, chain.getState().findValue(TYPE, "backlog").orElseThrow().version());
    assertEquals(
        chain.store().listEntries().size() - chain.getState().epoch().number(),
        EngineProofs.verifyAll(chain));
  }
}

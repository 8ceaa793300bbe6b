package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.quota.ByteBudgets;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "rulesVersion={0}")
@ValueSource(ints = {3, 4})
class ByteBudgetTest {
  private static final String RULE = ProposalType.DISPATCH_RULE;
  private static final String LARGE_VALUE = "1".repeat(Limits.MAX_VALUE_BYTES);
  private static final long DAY_MS = 86_400_000;

  private final TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10, 10);
  private final int rulesVersion;
  private ProposalChain chain;

  ByteBudgetTest(int rulesVersion) {
    this.rulesVersion = rulesVersion;
  }

  private SignedProposal createProposal(int memberIndex, String type, String value) {
    return chain
        .network()
        .createProposal(
            TestNetwork.getMemberId(memberIndex),
            type,
            "node-0000",
            value,
            chain.getTimeMs() + DAY_MS,
            Proposal.ANY_VERSION);
  }

  private Optional<Rejection> check(int memberIndex, String type, String value) {
    return chain
        .getState()
        .checkProposal(createProposal(memberIndex, type, value), chain.getTimeMs());
  }

  /** Returns how many such proposals one block opens. */
  private int fillBlock(int memberIndex, String type, String value) {
    return chain.openUntilRefused(Stream.generate(() -> createProposal(memberIndex, type, value)));
  }

  @Test
  void rejectedProposalsEmptyOnlyTheirMembersBudgetWhichRefillsInBlockTime() {
    chain = ProposalChain.create(network.withQuotas(new Quotas(1 << 20, 2 << 20)), rulesVersion);
    int cost =
        LedgerLimits.getByteCount(createProposal(1, RULE, LARGE_VALUE))
            + ByteBudgets.OVERHEAD_BYTES_PER_PROPOSAL;
    int fittingCount = (1 << 20) / cost;
    assertEquals(fittingCount, fillBlock(1, RULE, LARGE_VALUE));
    chain.vote(chain.getState().blockHash(), "n".repeat(fittingCount), 0, 1, 2);
    assertEquals(0, chain.getState().getOpenProposalCount());
    chain.restart();

    Rejection rejection = check(1, RULE, LARGE_VALUE).orElseThrow();
    assertEquals(Rejection.Code.QUOTA_EXCEEDED, rejection.code());
    assertTrue(rejection.message().contains("budget_bytes"), rejection.message());
    assertEquals(fittingCount, fillBlock(2, RULE, LARGE_VALUE));
    chain.advanceTime(DAY_MS / 4);
    assertEquals((3 << 19) / cost - fittingCount, fillBlock(1, RULE, LARGE_VALUE));
    chain.advanceTime(400 * DAY_MS);
    assertEquals(fittingCount, fillBlock(1, RULE, LARGE_VALUE));
  }

  @Test
  void emptyBudgetAdmitsAFewGovernanceProposalsEachDay() {
    chain = ProposalChain.create(network.withQuotas(new Quotas(1 << 20, 1 << 20)), rulesVersion);
    for (int day = 0; day < 2; day++) {
      fillBlock(1, RULE, LARGE_VALUE);
      fillBlock(1, RULE, "1");
      assertEquals(
          ByteBudgets.FREE_GOVERNANCE_PROPOSALS_PER_DAY,
          fillBlock(1, ProposalType.WEIGHT_CHANGE, "11"));
      chain.restart();
      assertTrue(check(1, ProposalType.WEIGHT_CHANGE, "11").isPresent());
      chain.advanceTime(DAY_MS);
    }
  }
}

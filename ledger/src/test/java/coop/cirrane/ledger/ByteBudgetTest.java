package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.quota.ByteBudgets;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "rulesVersion={0}")
@ValueSource(ints = {3, 4, 5})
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

  private void applyChange(String type, String key, String value) {
    chain.advanceTime(100);
    chain.approveProposals(
        chain.network().createProposal(type, key, value, chain.getTimeMs() + DAY_MS));
    chain.commitEmptyBlock();
  }

  /** Earlier versions must keep their refusal, or their blocks would not replay. */
  private Optional<Rejection.Code> getRefusalBeforeVersion5() {
    return rulesVersion < RulesVersion.FIFTH
        ? Optional.of(Rejection.Code.QUOTA_EXCEEDED)
        : Optional.empty();
  }

  @Test
  void aLowerRefillRateKeepsTheRefilledBytes() {
    chain = ProposalChain.create(network.withQuotas(new Quotas(1 << 20, 1 << 30)), rulesVersion);
    fillBlock(1, RULE, LARGE_VALUE);
    chain.advanceTime(40_000);
    assertEquals(Optional.empty(), check(1, RULE, LARGE_VALUE));

    applyChange(ProposalType.CHARTER_CHANGE, "quotas", "{\"refill_bytes_per_day\":1048576}");
    assertEquals(getRefusalBeforeVersion5(), check(1, RULE, LARGE_VALUE).map(Rejection::code));
  }

  @Test
  void aHigherRefillRateRefillsNothingForThePast() {
    chain = ProposalChain.create(network.withQuotas(new Quotas(1 << 20, 1 << 20)), rulesVersion);
    fillBlock(1, RULE, LARGE_VALUE);
    fillBlock(1, RULE, "1");
    chain.advanceTime(40_000);
    applyChange(ProposalType.CHARTER_CHANGE, "quotas", "{\"refill_bytes_per_day\":1073741824}");
    assertEquals(rulesVersion < RulesVersion.FIFTH, check(1, RULE, LARGE_VALUE).isEmpty());
    chain.advanceTime(2_000);
    assertEquals(Optional.empty(), check(1, RULE, LARGE_VALUE));
  }

  @Test
  void aMemberWithAReusedIdStartsWithAFullBudget() {
    chain = ProposalChain.create(network.withQuotas(new Quotas(1 << 20, 1 << 20)), rulesVersion);
    String addition =
        "{\"action\":\"add_member\",\"key\":\"%s\"}"
            .formatted(network.getEd25519Signer(TestNetwork.getMemberId(9)).getPublicKey());
    applyChange(ProposalType.MEMBERSHIP_CHANGE, TestNetwork.getMemberId(9), addition);
    assertTrue(fillBlock(9, RULE, LARGE_VALUE) > 0);

    applyChange(
        ProposalType.MEMBERSHIP_CHANGE,
        TestNetwork.getMemberId(9),
        "{\"action\":\"remove_member\"}");
    assertTrue(
        chain.getState().epoch().snapshot().findMember(TestNetwork.getMemberId(9)).isEmpty());
    applyChange(ProposalType.MEMBERSHIP_CHANGE, TestNetwork.getMemberId(9), addition);
    assertEquals(getRefusalBeforeVersion5(), check(9, RULE, LARGE_VALUE).map(Rejection::code));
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

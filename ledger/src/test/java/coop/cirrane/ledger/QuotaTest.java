package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Quotas;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.quota.OpenLimits;
import coop.cirrane.ledger.quota.OpenUsage.Count;
import coop.cirrane.ledger.quota.OpenUsage.Scope;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QuotaTest {
  private static final String RULE = ProposalType.DISPATCH_RULE;
  private static final String STALLED = TestNetwork.CHARTER_TYPE;
  private static final String LARGE_VALUE = "1".repeat(Limits.MAX_VALUE_BYTES);
  private static final long DAY_MS = 86_400_000;

  private final TestNetwork network = TestNetwork.createModelled(10, 10, 10, 10, 10);
  private ProposalChain chain = new TestChain(network);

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
  void stalledTypeAtItsBatchLimitBlocksNoOtherTypeOrMember() {
    Digest firstBatch = chain.openBatch(createProposal(1, STALLED, "1"));
    for (int count = 1; count < OpenLimits.BATCHES.perMemberAndType(); count++) {
      chain.openBatch(createProposal(1, STALLED, "1"));
    }
    chain.restart();
    assertEquals(
        "member member-1 has 8192 batches with open proposals of type charter_amendment, which is"
            + " the limit per member and type; withdraw some, or wait for their outcomes",
        check(1, STALLED, "1").orElseThrow().message());
    assertEquals(0, fillBlock(1, STALLED, "1"));
    assertEquals(Optional.empty(), check(1, RULE, "1"));
    assertEquals(Optional.empty(), check(1, ProposalType.NODE_BAN, "\"unreachable\""));
    assertEquals(Optional.empty(), check(2, STALLED, "1"));
    chain.approveBatch(firstBatch);
    assertEquals(Optional.empty(), check(1, STALLED, "1"));
  }

  /** Rules version 3 keeps its limits on batches, and version 4 has none. */
  @ParameterizedTest(name = "rulesVersion={0}")
  @CsvSource({"3, true", "4, false"})
  void twoMembersLimitAnothersBatchesOnlyBeforeVersion4(int rulesVersion, boolean expectsLimit) {
    chain = ProposalChain.create(network, rulesVersion);
    for (String type : List.of(RULE, STALLED, ProposalType.TARIFF_PARAMETER)) {
      for (int count = 0; count < OpenLimits.BATCHES.perMemberAndType(); count++) {
        chain.advanceTime(1_000);
        chain.openBatch(createProposal(1, type, "1"));
        chain.openBatch(createProposal(2, type, "1"));
      }
    }
    int share = OpenLimits.BATCHES.getReservedShare(chain.getState().epoch());
    int batchCount = 0;
    while (batchCount < 2 * share
        && chain.openUntilRefused(Stream.of(createProposal(3, RULE, "1"))) == 1) {
      batchCount++;
    }
    assertEquals(expectsLimit ? share : 2 * share, batchCount);
  }

  @ParameterizedTest(name = "countsBatches={0}")
  @ValueSource(booleans = {false, true})
  void appliesEachLimitOnlyBeyondTheReservedShare(boolean countsBatches) {
    OpenLimits.Limit limit = countsBatches ? OpenLimits.BATCHES : OpenLimits.PROPOSALS;
    IntFunction<Count> toCount = count -> countsBatches ? new Count(1, count) : new Count(count, 1);
    Epoch epoch = chain.getState().epoch();
    Scope scope = new Scope("member-1", RULE);
    int share = limit.getReservedShare(epoch);
    assertEquals(limit.reservedTotal() / (8 * 8), share);
    int[][] admittedCounts = {
      {share - 1, limit.perType(), limit.total()},
      {limit.perMemberAndType() - 1, limit.perType() - 1, limit.total() - 1}
    };
    int[][] refusedCounts = {
      {limit.perMemberAndType(), 0, 0}, {share, limit.perType(), 0}, {share, 0, limit.total()}
    };
    for (int[] counts : Stream.of(admittedCounts, refusedCounts).flatMap(Stream::of).toList()) {
      Map<Scope, Count> usage =
          Map.of(
              scope,
              toCount.apply(counts[0]),
              scope.forAnyMember(),
              toCount.apply(counts[1]),
              Scope.ALL,
              toCount.apply(counts[2]));
      assertEquals(
          List.of(refusedCounts).contains(counts),
          new OpenLimits(epoch, usage::get).checkProposal(scope).isPresent());
    }
  }

  @Test
  void countsTheProposalsOfTheBlockItself() {
    Scope scope = new Scope("member-1", RULE);
    Count count = new Count(OpenLimits.PROPOSALS.perMemberAndType() - 1, 1);
    OpenLimits limits = new OpenLimits(chain.getState().epoch(), _ -> count);
    assertEquals(Optional.empty(), limits.checkProposal(scope));
    limits.addProposal(scope);
    assertTrue(limits.checkProposal(scope).isPresent());
  }

  @Test
  void followerRefusesABlockBeyondTheBudget() {
    TestChain follower = new TestChain(network.withQuotas(new Quotas(1 << 20, 1 << 20)));
    chain = follower;
    BlockHeader header = follower.startBlock(chain.getState()).build().block().header();
    Block block =
        Block.create(
            BlockBody.ofProposals(
                Stream.generate(() -> createProposal(1, RULE, LARGE_VALUE)).limit(64).toList()),
            _ -> header);
    String message =
        assertThrows(
                InvalidBlockException.class,
                () -> follower.ledger().execute(chain.getState(), block))
            .getMessage();
    assertTrue(message.contains("budget_bytes"), message);
  }

  @Test
  void version1KeepsItsLimitPerMemberAcrossTypes() {
    chain = TestChain.createVersion1(network);
    for (int count = 0; count < 8_192; count++) {
      chain.openBatch(createProposal(1, count % 2 == 0 ? RULE : STALLED, "1"));
    }
    assertTrue(check(1, ProposalType.TARIFF_PARAMETER, "1").isPresent());
    assertFalse(check(2, RULE, "1").isPresent());
  }
}

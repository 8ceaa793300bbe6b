package coop.cirrane.ledger;

import static coop.cirrane.ledger.TallyRulesTest.listOutcomes;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.reads.SnapshotSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The last blocks of rules version 1, and the boundary that ends it. */
class UpgradeRulesTest {
  private static final String RULE = ProposalType.DISPATCH_RULE;

  private final TestChain chain =
      TestChain.createVersion1(TestNetwork.createModelled(10, 10, 10, 10, 10));

  @Test
  void newReleaseBuildsOnlyAnEmptyBoundary() throws InvalidBlockException {
    SignedProposal open = chain.createProposal(RULE, "key", "1");
    Digest batch = chain.openBatch(open);
    Epoch last = chain.getState().epoch();
    assertFalse(chain.getState().hasQueuedWork());
    chain.installRelease(RulesVersion.SECOND);
    assertTrue(chain.getState().needsUpgrade() && chain.getState().hasQueuedWork());

    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertFalse(builder.addProposal(chain.createProposal(RULE, "key", "2")));
    assertFalse(builder.addBallots(batch, chain.signSheet(batch, "y", 0, 1, 2, 3, 4)));
    assertFalse(builder.addWithdrawal(chain.network().createWithdrawal(open)));
    Block boundary = builder.build().block();
    assertEquals(BlockBody.EMPTY, boundary.getBody());
    Block filled = Block.create(BlockBody.ofProposals(List.of(open)), _ -> boundary.header());
    assertThrows(
        InvalidBlockException.class, () -> chain.ledger().execute(chain.getState(), filled));

    chain.installRelease(RulesVersion.FIRST);
    assertThrows(
        InvalidBlockException.class, () -> chain.ledger().execute(chain.getState(), boundary));
    chain.installRelease(RulesVersion.SECOND);
    chain.commit(chain.ledger().execute(chain.getState(), boundary));
    chain.restart();
    Epoch next = chain.getState().epoch();
    assertEquals(RulesVersion.SECOND, next.rulesVersion());
    assertFalse(chain.getState().needsUpgrade());
    assertEquals(80, next.getType(ProposalType.CHARTER_CHANGE).thresholdPercent());
    assertTrue(next.types().containsAll(last.types()));
    assertEquals(
        next,
        chain
            .store()
            .findTransition(0)
            .orElseThrow()
            .verifyAndApply(chain.network().scheme(), last));
  }

  @Test
  void aCharterValueOfRulesVersion1IsNeverOverridden() {
    TestChain upgraded = new TestChain(TestNetwork.createModelled(10, 10, 10, 10, 10));
    for (TestChain each : List.of(chain, upgraded)) {
      for (String value : List.of("\"text\"", "{\"a\":1,\"a\":2}")) {
        assertTrue(
            SnapshotSettings.hasSetting(
                each.getState().epoch().snapshot(), ProposalType.CHARTER_CHANGE, "key", value));
      }
    }
  }

  @Test
  void upgradeAppliesPendingChangesAndKeepsOpenProposalsAndOpenedIds() {
    SignedProposal open = chain.createProposal(RULE, "open", "1");
    SignedProposal decided = chain.createProposal(RULE, "decided", "1");
    chain.vote(chain.openBatch(open), "y", 0, 1, 2);
    chain.approveProposals(
        decided, chain.createProposal(ProposalType.WEIGHT_CHANGE, "node-0001", "19"));
    chain.installRelease(RulesVersion.SECOND);
    chain.commitEmptyBlock();
    chain.restart();

    assertEquals(1, chain.getState().epoch().number());
    assertEquals(19, chain.getState().epoch().snapshot().getWeight(1));
    for (SignedProposal opened : List.of(open, decided)) {
      assertEquals(
          Rejection.Code.DUPLICATE,
          chain.getState().checkProposal(opened, chain.getTimeMs()).orElseThrow().code());
    }
    Digest batch = chain.getState().findOpenPosition(open.id()).orElseThrow().openingHash();
    assertEquals(List.of(), chain.vote(batch, "y", 3, 4).entries());
    assertEquals(List.of(Outcome.PASSED), listOutcomes(chain.vote(batch, "y", 0, 1)));
  }

  @Test
  void executesANotarizedVersion1BlockAndThenExpiresWhatIsOverdue() throws InvalidBlockException {
    Digest passing = chain.openBatch(chain.createProposal(RULE, "late", "1"));
    chain.openBatch(chain.createProposal(RULE, "overdue", "1"));
    chain.advanceTime(61_000);
    LegacyBlockBuilder builder = chain.startBlock(chain.getState());
    assertTrue(builder.addBallots(passing, chain.signSheet(passing, "y", 0, 1, 2, 3, 4)));
    Block notarized = builder.build().block();

    chain.installRelease(RulesVersion.SECOND);
    ExecutedBlock executed = chain.ledger().execute(chain.getState(), notarized);
    assertEquals(List.of(Outcome.PASSED), listOutcomes(executed));
    assertTrue(executed.state().needsUpgrade());
    ExecutedBlock boundary = chain.startBlock(executed.state()).build();
    assertEquals(List.of(), boundary.decisions());
    chain.commit(executed);
    chain.commit(boundary);
    assertEquals(List.of(Outcome.EXPIRED), listOutcomes(chain.commitEmptyBlock()));
  }

  @Test
  void carriesBatchesThatVersion1CopiedOrHadYetToCopy() {
    SignedProposal copied = chain.createProposal(RULE, "copied", "1");
    chain.openBatch(copied);
    for (String weight : List.of("11", "12")) {
      chain.approveProposals(chain.createProposal(ProposalType.WEIGHT_CHANGE, "node-0000", weight));
      chain.commitEmptyBlock();
      if (weight.equals("11")) {
        assertEquals(1, chain.commitEmptyBlock().block().getBody().carryOverCount());
      }
    }
    assertTrue(chain.getState().hasQueuedWork());
    chain.installRelease(RulesVersion.SECOND);
    chain.commitEmptyBlock();
    chain.restart();
    Digest batch = chain.getState().findOpenPosition(copied.id()).orElseThrow().openingHash();
    assertEquals(copied, chain.approveBatch(batch).decisions().getFirst().proposal());
  }

  @Test
  void version1ExpiresOnlyAfterThreeLeadersPastTheDeadline() {
    chain.openBatch(chain.createProposal(RULE, "key", "1"));
    chain.advanceTime(60_001);
    for (int leaderIndex : new int[] {0, 1, 0, 1}) {
      chain.setLeader(leaderIndex);
      assertEquals(List.of(), chain.commitEmptyBlock().entries());
    }
    chain.restart();
    chain.setLeader(4);
    assertEquals(List.of(Outcome.EXPIRED), listOutcomes(chain.commitEmptyBlock()));
  }

  @Test
  void version1ExpiresAfterTwoLeadersWithMoreThanHalfOfTheWeight() {
    for (int leaderIndex : new int[] {1, 2}) {
      TestChain weighted = TestChain.createVersion1(TestNetwork.createModelled(30, 30, 20, 20));
      weighted.openBatch(weighted.createProposal(RULE, "key", "1"));
      weighted.advanceTime(60_001);
      weighted.commitEmptyBlock();
      weighted.setLeader(leaderIndex);
      assertEquals(
          leaderIndex == 1 ? List.of(Outcome.EXPIRED) : List.of(),
          listOutcomes(weighted.commitEmptyBlock()));
    }
  }

  @Test
  void version1GivesACopiedProposalThreeLeadersAfterItsDeadline() {
    chain.openBatch(chain.createProposal(RULE, "key", "1"));
    chain.approveProposals(chain.createProposal(ProposalType.WEIGHT_CHANGE, "node-0000", "11"));
    chain.commitEmptyBlock();
    chain.advanceTime(61_000);
    for (int leaderIndex = 0; leaderIndex < 4; leaderIndex++) {
      chain.setLeader(leaderIndex);
      assertEquals(
          leaderIndex < 3 ? List.of() : List.of(Outcome.EXPIRED),
          listOutcomes(chain.commitEmptyBlock()));
      chain.advanceTime(1);
    }
  }
}

package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import com.google.common.collect.Lists;
import coop.cirrane.core.api.QuotaStatus;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A leader builds a random chain with forks and delayed commits. A follower that restarts at random
 * must accept each block, and the decisions must equal those of {@link ReferenceLedger}.
 */
class ReferenceComparisonTest {
  private static final int BLOCK_COUNT = 300;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void matchesReferenceAcrossForksAndRestarts(long seed) throws InvalidBlockException {
    Random random = new Random(seed);
    RandomInputs inputs = new RandomInputs(seed);
    // With these limits, every block evicts and spills. They must not change a result.
    MemoryLimits tinyLimits = new MemoryLimits(16, 8 << 10, 8 << 10, 2 << 10, 4 << 10, 6, 20);
    InMemoryLedgerStore followerStore =
        seed % 2 == 0 ? new InMemoryLedgerStore(tinyLimits) : new InMemoryLedgerStore();
    TestChain leader =
        new TestChain(
            inputs.network(),
            new InMemoryLedgerStore(seed % 3 == 0 ? tinyLimits : MemoryLimits.DEFAULT));
    TestChain follower = new TestChain(inputs.network(), followerStore);
    ReferenceLedger reference = new ReferenceLedger();
    Deque<ExecutedBlock> unfinalized = new ArrayDeque<>();
    Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
    LedgerState tip = leader.getState();
    for (int height = 1; height <= BLOCK_COUNT; height++) {
      ExecutedBlock built = inputs.buildBlock(leader.ledger(), tip);
      if (random.nextInt(4) == 0) {
        inputs.buildBlock(leader.ledger(), inputs.buildBlock(leader.ledger(), tip).state());
      }
      tip = built.state();
      unfinalized.add(built);
      while (!unfinalized.isEmpty() && random.nextInt(5) < 3) {
        leader.commit(unfinalized.remove());
      }

      if (random.nextInt(8) == 0) {
        follower.restart();
      }
      Block block = ByteReader.decode(built.block().encode(), Block::read);
      ExecutedBlock executed =
          follower.commit(follower.ledger().execute(follower.getState(), block));
      assertTrue(follower.ledger().verifySignatures(executed.epoch(), block));
      assertEquals(built.entries(), executed.entries());
      assertEquals(
          reference.applyBlock(block, executed.epoch()),
          Lists.transform(executed.decisions(), ReferenceComparisonTest::dropReason));
      assertEquals(reference.getOpenProposalCount(), executed.state().getOpenProposalCount());
      for (QuotaStatus.Member member : tip.getQuotaStatus(0).members()) {
        assertEquals(reference.countOpenProposals(member.memberId()), Set.copyOf(member.open()));
      }
      if (height % 10 == 0) {
        for (Digest id : reference.getOpenedIds()) {
          assertEquals(reference.findOpenPosition(id), executed.state().findOpenPosition(id));
          assertEquals(reference.findOpenPosition(id), tip.findOpenPosition(id));
        }
      }
      outcomes.addAll(TallyRulesTest.listOutcomes(executed));
    }
    assertEquals(EnumSet.allOf(Outcome.class), outcomes);
    assertTrue(tip.epoch().number() > 0);

    follower.advanceTime(1_000_000);
    while (follower.getState().getOpenProposalCount() > 0) {
      follower.commitEmptyBlock();
      follower.advanceTime(1);
    }
    StateTable.openActive(followerStore)
        .scanState(
            StateKeys.forOpenProposal(Digest.ZERO),
            StateKeys.forTerms(Long.MAX_VALUE),
            (key, _) -> fail("an index row is left: " + Arrays.toString(key)));

    List<Entry> entries = followerStore.listEntries();
    assertEquals(
        new MerkleTree(entries).computeRoot(),
        followerStore.findLatestHead().orElseThrow().header().ledgerRoot());
    for (int index = 0; index < entries.size(); index++) {
      assertEquals(index, entries.get(index).index());
      assertEquals(
          index == 0 ? inputs.network().genesis().ledgerId() : entries.get(index - 1).computeHash(),
          entries.get(index).previousHash());
    }
  }

  private static Entry.Decision dropReason(DecidedProposal decided) {
    Entry.Decision decision = decided.decision();
    assertEquals(decision.outcome() == Outcome.SUPERSEDED, !decision.reason().isEmpty());
    return new Entry.Decision(
        decision.proposalId(),
        decision.outcome(),
        "",
        decision.openingHash(),
        decision.position(),
        decision.ballotsHash(),
        decision.yesWeight(),
        decision.noWeight(),
        decision.abstainWeight(),
        decision.keyVersion(),
        decision.furtherKeyVersions());
  }
}

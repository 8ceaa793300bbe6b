package coop.cirrane.consensus.safety;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A faulty leader proposes small valid blocks that expire much of a backlog. */
class ExecutionLimitsTest {
  private final TestChain chain = new TestChain(TestNetwork.createModelled(10, 10, 10, 10));

  @ParameterizedTest(name = "isChildNotarized={0}")
  @ValueSource(booleans = {false, true})
  void aBlockBeyondTheExpiryLimitIsExecutedOnlyOnceItIsCertified(boolean isChildNotarized) {
    List<Withdrawal> withdrawals = chain.openWithdrawableBatches(65);
    chain.advanceTime(120_000);
    SafetyFixture fixture = new SafetyFixture(chain);
    long view = fixture.certificates.getCurrentView();
    ExecutedBlock block =
        fixture.buildBlock(
            chain.getState(),
            view,
            builder -> {
              TestChain.liftLeaderLimits(builder);
              withdrawals.forEach(withdrawal -> assertTrue(builder.addWithdrawal(withdrawal)));
            });
    PendingBlock pending = fixture.addBlock(block);
    PendingBlock child = fixture.addBlock(fixture.buildBlock(block, view + 1));
    assertNull(pending.getExecuted());
    assertTrue(pending.exceedsExpiryLimit());

    fixture.addNotarization(isChildNotarized ? child.block() : pending.block());
    fixture.executeBlocks();

    assertEquals(List.of(pending, child), fixture.tree.getExecutedPath(child.hash()));
    assertEquals(List.of(), fixture.invalidBlockCauses);
  }

  /** The ballots of each block expire 16 batches, which count as 16 MiB. */
  @Test
  void blocksAheadOfTheCurrentViewWaitWhileTheTreeHoldsManyDecisions() {
    List<Digest> hashes = Stream.generate(this::openLargeBatch).limit(64).toList();
    chain.advanceTime(120_000);
    SafetyFixture fixture = new SafetyFixture(chain);
    List<PendingBlock> blocks = new ArrayList<>();
    LedgerState parent = chain.getState();
    for (int index = 0; index < 4; index++) {
      List<Digest> voted = hashes.subList(16 * index, 16 * index + 16);
      ExecutedBlock block =
          fixture.buildBlock(
              parent,
              parent.view() + 1,
              builder ->
                  voted.forEach(
                      hash ->
                          assertTrue(
                              builder.addBallots(hash, chain.signSheet(hash, "y".repeat(64), 0)))));
      blocks.add(fixture.addBlock(block));
      parent = block.state();
    }
    assertEquals(2, countExecuted(blocks));
    assertTrue(blocks.stream().noneMatch(PendingBlock::exceedsExpiryLimit));
    assertNotNull(fixture.addBlock(fixture.buildBlock(blocks.getFirst().view())).getExecuted());

    fixture.addNotarization(blocks.get(1).block());
    fixture.executeBlocks();
    assertEquals(3, countExecuted(blocks));

    PendingBlock rival =
        fixture.addBlock(fixture.buildBlock(requireNonNull(blocks.get(1).getExecuted()), 128));
    assertNull(rival.getExecuted());
    fixture.addNotarization(rival.block());
    fixture.executeBlocks();
    assertNotNull(rival.getExecuted());
    assertEquals(3, countExecuted(blocks));
  }

  private Digest openLargeBatch() {
    int minByteCount =
        512
            + LedgerLimits.getByteCount(
                chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1"));
    String value = "1".repeat(1 + (16 << 10) - minByteCount);
    return chain.openBatch(
        Stream.generate(() -> chain.createProposal(ProposalType.DISPATCH_RULE, "key", value))
            .limit(64)
            .toArray(SignedProposal[]::new));
  }

  private static long countExecuted(List<PendingBlock> blocks) {
    return blocks.stream().filter(block -> block.getExecuted() != null).count();
  }
}

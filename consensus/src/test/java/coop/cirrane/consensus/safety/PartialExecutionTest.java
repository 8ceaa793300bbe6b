package coop.cirrane.consensus.safety;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InvalidBlockException;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.table.StateChange;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** How the tree continues an execution that began with a block's first parts, and what it holds. */
class PartialExecutionTest {
  private final SafetyFixture fixture =
      new SafetyFixture(
          new TestChain(
              TestNetwork.createModelled(10, 10, 10, 10).withRulesVersion(RulesVersion.FOURTH)));
  private final BlockTree tree = fixture.tree;

  /** Returns a block of two parts, whose proposals expire in its child. */
  private BlockOutcome buildBlock(LedgerState parent, long view) {
    return (BlockOutcome)
        fixture.buildBlock(
            parent,
            view,
            builder -> {
              for (int count = 0; count < 2; count++) {
                long deadlineMs = TestChain.START_TIME_MS + view + 1;
                assertTrue(
                    builder.addProposal(
                        fixture.network.createProposal(
                            ProposalType.DISPATCH_RULE, "key", "1", deadlineMs)));
                assertEquals(1, ((EngineBuilder) builder).executor().sealParts().size());
              }
            });
  }

  private PartialExecution executeFirstPart(LedgerState parent, Block block)
      throws InvalidBlockException {
    EngineBuilder builder =
        (EngineBuilder)
            fixture
                .chain
                .ledger()
                .startBlock(parent, block.view(), 0, block.header().timestampMs());
    builder.executor().addPart(block.getParts().getFirst());
    return new PartialExecution(builder.parent(), builder.executor(), 1);
  }

  private PendingBlock receiveBlock(Block block, PartialExecution execution) {
    PendingBlock pending = PendingBlock.createReceived(fixture.signBlock(block));
    tree.add(pending);
    tree.attachExecution(block.hash(), execution);
    assertEquals(Optional.of(pending), tree.executeNext());
    assertEquals(block, requireNonNull(pending.getExecuted()).block());
    return pending;
  }

  @Test
  void continuesAnAttachedExecutionOnce() throws InvalidBlockException {
    Block block = buildBlock(fixture.chain.getState(), 0).block();
    PartialExecution execution = executeFirstPart(fixture.chain.getState(), block);
    tree.attachExecution(block.hash(), execution);

    PendingBlock pending = receiveBlock(block, execution);

    assertThrows(IllegalStateException.class, () -> execution.executor().build(0, 0));
    tree.attachExecution(block.hash(), execution);
    assertNull(pending.partialExecution);
  }

  @Test
  void ignoresAnExecutionOnAnotherParent() throws InvalidBlockException {
    LedgerState otherParent = fixture.buildBlock(0).state();
    Block block = buildBlock(fixture.chain.getState(), 32).block();
    PartialExecution execution = executeFirstPart(otherParent, block);

    receiveBlock(block, execution);

    assertEquals(1, execution.executor().build(1, 0).block().header().batchSize());
  }

  @Test
  void sumsWhatTheBlocksOfAPathRetain() {
    BlockOutcome first = buildBlock(fixture.chain.getState(), 0);
    SignedProposal open = fixture.chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
    ExecutedBlock second =
        fixture.buildBlock(first.state(), 1, builder -> assertTrue(builder.addProposal(open)));
    BlockOutcome third =
        (BlockOutcome)
            fixture.buildBlock(
                second.state(),
                2,
                builder ->
                    assertTrue(builder.addWithdrawal(fixture.network.createWithdrawal(open))));
    assertTrue(third.load() > 0 && second.entries().size() == 2);
    long expectedSum = 0;

    for (ExecutedBlock block : List.of(first, second, third)) {
      long expected = ((BlockOutcome) block).load() + 512L * block.entries().size();
      for (StateChange change : block.stateChanges()) {
        expected +=
            switch (change) {
              case StateChange.Put(byte[] key, byte[] value) -> 96 + key.length + value.length;
              case StateChange.Delete(byte[] key) -> 96 + key.length;
              case StateChange.DeleteRange(byte[] from, byte[] to) -> 96 + from.length + to.length;
            };
      }
      expectedSum += expected;
      PendingBlock pending = fixture.addBlock(block);
      assertEquals(expected, pending.retainedByteCount);
      assertEquals(expectedSum, tree.countRetainedBytes(pending.hash()));
    }
  }

  @Test
  void aBlockOfAnEarlierVersionRetainsNothing() {
    SafetyFixture earlier =
        new SafetyFixture(new TestChain(fixture.network.withRulesVersion(RulesVersion.THIRD)));

    assertEquals(
        0, earlier.tree.countRetainedBytes(earlier.addBlock(earlier.buildBlock(0)).hash()));
  }
}

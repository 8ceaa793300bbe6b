package coop.cirrane.consensus.safety;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.EngineBuilder;
import coop.cirrane.ledger.engine.EngineChain;
import coop.cirrane.ledger.engine.EngineState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The valid blocks that a node executes only once they are certified. */
class ExecutionLimitsTest {

  @ParameterizedTest(name = "isChildNotarized={0}")
  @ValueSource(booleans = {false, true})
  void inputsOfAnEarlierRulesVersionWaitForACertificate(boolean isChildNotarized) {
    TestChain chain =
        new TestChain(
            TestNetwork.createModelled(10, 10, 10, 10).withRulesVersion(RulesVersion.THIRD));
    SafetyFixture fixture = new SafetyFixture(chain);
    long view = fixture.certificates.getCurrentView();
    SignedProposal proposal = chain.createProposal(ProposalType.DISPATCH_RULE, "key", "1");
    ExecutedBlock block =
        fixture.buildBlock(
            chain.getState(), view, builder -> assertTrue(builder.addProposal(proposal)));
    assertNotNull(fixture.addBlock(fixture.buildBlock(view)).getExecuted());
    PendingBlock pending = fixture.addBlock(block);
    PendingBlock child = fixture.addBlock(fixture.buildBlock(block, view + 1));
    assertNull(pending.getExecuted());

    fixture.addNotarization(isChildNotarized ? child.block() : pending.block());
    fixture.executeBlocks();

    assertEquals(List.of(pending, child), fixture.tree.getExecutedPath(child.hash()));
    assertEquals(List.of(), fixture.invalidBlockCauses);
  }

  @Test
  void blocksAheadOfTheCurrentViewWaitWhileTheTreeRetains32MiB() {
    TestChain chain =
        new TestChain(
            TestNetwork.createModelled(10, 10, 10, 10).withRulesVersion(RulesVersion.LATEST));
    chain.commitAnyBlock(
        builder ->
            IntStream.range(0, 4)
                .forEach(
                    index ->
                        assertTrue(
                            ((EngineBuilder) builder)
                                .executor()
                                .addFence(Boundaries.signNextFence(chain, index)))));
    List<Consumer<BlockBuilder>> approvals =
        Stream.generate(() -> openLargePage(chain)).limit(40).toList();
    SafetyFixture fixture = new SafetyFixture(chain);
    List<ExecutedBlock> built = new ArrayList<>();
    LedgerState parent = chain.getState();
    for (long byteCount = 0; byteCount < 32 << 20; ) {

      built.add(fixture.buildBlock(parent, parent.view() + 1, approvals.get(built.size())));
      byteCount += BlockTree.countRetainedBytes(built.getLast());
      parent = built.getLast().state();
    }
    int fittingCount = built.size();
    ExecutedBlock lastFitting = built.getLast();
    for (int count = 0; count < 2; count++) {
      built.add(fixture.buildBlock(built.getLast(), built.getLast().block().view() + 1));
    }
    List<PendingBlock> blocks = built.stream().map(fixture::addBlock).toList();
    assertEquals(fittingCount, countExecuted(blocks));
    assertNotNull(fixture.addBlock(fixture.buildBlock(blocks.getFirst().view())).getExecuted());

    fixture.addNotarization(lastFitting.block());
    fixture.executeBlocks();
    assertEquals(fittingCount + 1, countExecuted(blocks));

    PendingBlock conflicting = fixture.addBlock(fixture.buildBlock(lastFitting, 128));
    assertNull(conflicting.getExecuted());
    fixture.addNotarization(conflicting.block());
    fixture.executeBlocks();
    assertNotNull(conflicting.getExecuted());
    assertEquals(fittingCount + 1, countExecuted(blocks));
  }

  /** Returns the inputs that pass the page's values, of about 1 MiB. */
  private static Consumer<BlockBuilder> openLargePage(TestChain chain) {
    long firstNumber = ((EngineState) chain.getState()).nextNumber();
    chain.commitAnyBlock(
        builder -> {
          for (long number = firstNumber; number < firstNumber + 64; number++) {
            assertTrue(
                builder.addProposal(
                    chain.createProposal(
                        ProposalType.DISPATCH_RULE, "key" + number, "1".repeat(15 << 10))));
          }
        });
    Anchor anchor = new Anchor(chain.getState().height(), chain.getState().blockHash());
    RangeChoices choices = EngineChain.parseChoices(firstNumber, "y".repeat(64));
    return builder ->
        IntStream.range(0, 4)
            .forEach(
                index ->
                    Boundaries.addRecord(chain, (EngineBuilder) builder, anchor, choices, index));
  }

  private static long countExecuted(List<PendingBlock> blocks) {
    return blocks.stream().filter(block -> block.getExecuted() != null).count();
  }
}

package coop.cirrane.consensus.sync;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.safety.SafetyFixture;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.ExecutedBlock;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockBudgetTest {
  private static final int FULL = Limits.MAX_BODY_BYTES;
  private static final Digest UNKNOWN_HASH = new Digest(1, 2, 3, 4);

  private final SafetyFixture fixture = new SafetyFixture();
  private final BlockBudget budget = new BlockBudget(fixture.certificates, fixture.tree);

  @Test
  void admitsFourFullBlocksPerWindow() {
    for (long view : new long[] {1, 2, 3, 4, 33, 34, 35, 36}) {
      assertTrue(offerBlock(forgeBlock(view, FULL)), "view " + view);
    }

    assertFalse(offerBlock(forgeBlock(5, 0)));
    assertFalse(offerBlock(forgeBlock(37, 0)));
  }

  @Test
  void admitsOneBlockAtTheCurrentViewOfAFullWindow() {
    LongStream.rangeClosed(1, 4).forEach(view -> offerBlock(forgeBlock(view, FULL)));

    assertTrue(offerBlock(forgeBlock(0, FULL)));
    assertFalse(offerBlock(forgeBlock(0, 0)));
  }

  @Test
  void admitsTwoBlocksPerViewAndNoneBeyondTheNextWindow() {
    assertTrue(offerBlock(forgeBlock(63, 0)));
    assertTrue(offerBlock(forgeBlock(63, 0)));

    assertFalse(offerBlock(forgeBlock(63, 0)));
    assertFalse(offerBlock(forgeBlock(64, 0)));
  }

  @Test
  void admitsANotarizedBlockAndItsAncestorsToAFullWindow() {
    Block parent = forgeBlock(0, FULL);
    Block child = fixture.forgeBlock(1, 0, parent.hash(), FULL);
    LongStream.rangeClosed(0, 3).forEach(view -> offerBlock(forgeBlock(view, FULL)));
    fixture.addNotarization(child);

    assertFalse(offerBlock(parent));
    assertTrue(offerBlock(child));
    assertTrue(offerBlock(parent));
  }

  @Test
  void keepsOneWindowBudgetForAllNullifiedWindows() {
    for (long window = 0; window < 3; window++) {
      long firstView = Views.getFirstView(window);
      LongStream.range(firstView, firstView + 3)
          .forEach(view -> offerBlock(forgeBlock(view, FULL)));
      fixture.addNullification(firstView);
    }
    budget.evictExcessBlocks();

    assertEquals(List.of(34L, 64L, 65L, 66L), fixture.listHeldViews());
  }

  @Test
  void keepsABlockThatMayHaveAVoteAndItsExecutedParent() {
    ExecutedBlock parent = fixture.buildBlock(0);
    fixture.addBlock(parent);
    fixture.tree.requestStorage(fixture.addBlock(fixture.buildBlock(parent, 1)));
    fixture.addBlock(forgeBlock(2, 0));
    fixture.addNullification(0);
    LongStream.range(32, 36).forEach(view -> offerBlock(forgeBlock(view, FULL)));
    fixture.addNullification(32);
    budget.evictExcessBlocks();

    assertEquals(List.of(0L, 1L, 32L, 33L, 34L, 35L), fixture.listHeldViews());
  }

  @ParameterizedTest
  @CsvSource({"0, 40, 32", "4194304, 9, 7"})
  void limitsTheFinalBlocksThatALaggingNodeCannotExecute(
      int byteCount, int offeredCount, int expectedCount) {
    for (long view = 1; view <= offeredCount; view++) {
      Block block = forgeBlock(view, byteCount);
      fixture.addFinalization(block);
      assertTrue(offerBlock(block));
    }

    assertEquals(
        LongStream.rangeClosed(offeredCount - expectedCount + 1, offeredCount).boxed().toList(),
        fixture.listHeldViews());
  }

  private Block forgeBlock(long view, int byteCount) {
    return fixture.forgeBlock(view, view - 1, UNKNOWN_HASH, byteCount);
  }

  private boolean offerBlock(Block block) {
    boolean hasSpace = budget.hasSpace(block);
    if (hasSpace) {
      fixture.addBlock(block);
      budget.evictExcessBlocks();
    }
    return hasSpace;
  }
}

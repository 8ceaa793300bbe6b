package coop.cirrane.consensus.safety;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.ExecutedBlock;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BlockTreeTest {
  private final SafetyFixture fixture = new SafetyFixture();
  private final BlockTree tree = fixture.tree;

  @Test
  void executesABlockOnceItsParentIsExecuted() {
    ExecutedBlock first = fixture.buildBlock(0);
    ExecutedBlock second = fixture.buildBlock(first, 1);
    ExecutedBlock third = fixture.buildBlock(second, 2);
    PendingBlock pendingThird = fixture.addBlock(third);
    PendingBlock pendingSecond = fixture.addBlock(second);
    assertNull(pendingThird.getExecuted());
    assertEquals(List.of(), tree.getExecutedPath(pendingThird.hash()));

    PendingBlock pendingFirst = PendingBlock.createReceived(fixture.signBlock(first.block()));
    tree.add(pendingFirst);

    List<PendingBlock> path = List.of(pendingFirst, pendingSecond, pendingThird);
    path.forEach(expected -> assertEquals(Optional.of(expected), tree.executeNext()));
    assertEquals(Optional.empty(), tree.executeNext());
    assertEquals(path, tree.getExecutedPath(pendingThird.hash()));
    assertFalse(pendingThird.isInvalid());
  }

  @Test
  void holdsABlockOnceAndKeepsItsProgress() {
    ExecutedBlock block = fixture.buildBlock(0);
    PendingBlock first = fixture.addBlock(block);
    fixture.addBlock(block);

    assertEquals(List.of(first), tree.getBlocksFrom(0));
    assertSame(first, tree.find(first.hash()));
    assertTrue(tree.hasBlockAt(0));
    assertFalse(tree.hasBlockAt(1));
  }

  @Test
  void marksABlockInvalidIfItsExecutionOrASignatureFails() {
    PendingBlock malformed =
        fixture.addBlock(fixture.forgeBlock(0, -1, fixture.chain.getState().blockHash(), 1));
    PendingBlock forged = fixture.addBlock(fixture.buildBlock(0));
    tree.onSignaturesVerified(forged, true);
    assertFalse(forged.isInvalid());
    tree.onSignaturesVerified(forged, false);

    assertTrue(malformed.isInvalid());
    assertTrue(forged.isInvalid());
    assertEquals(2, fixture.invalidBlockCauses.size());
  }

  @Test
  void aBlockMustNameTheViewOfItsParent() {
    PendingBlock parent = fixture.addBlock(fixture.buildBlock(0));
    Block wrongView = fixture.forgeBlock(32, 5, fixture.chain.getState().blockHash(), 0);

    assertFalse(tree.isChildOfCommitted(wrongView.header()));
    assertTrue(fixture.addBlock(fixture.forgeBlock(32, 5, parent.hash(), 0)).isInvalid());
    assertEquals(List.of("parentView is not the view of its parent"), fixture.invalidBlockCauses);
  }

  @Test
  void onlyATailBlockMayFollowABoundaryBlock() {
    PendingBlock boundary = fixture.addBlock(fixture.buildBoundaryBlock());

    PendingBlock tail =
        fixture.addBlock(TailBlocks.create(boundary.header(), 32, fixture.getLeader(32)));
    PendingBlock other =
        fixture.addBlock(fixture.forgeBlock(32, boundary.view(), boundary.hash(), 0));

    assertEquals(boundary.hash(), tail.header().computeChainHash());
    assertSame(boundary.getExecuted(), tail.getExecuted());
    assertTrue(tail.hasValidSignatures());
    assertTrue(other.isInvalid());
    assertNull(other.getExecuted());
  }

  @Test
  void reportsTheExecutionOfATailBlock() {
    PendingBlock boundary = fixture.addBlock(fixture.buildBoundaryBlock());
    Block tail = TailBlocks.create(boundary.header(), 32, fixture.getLeader(32));
    tree.add(PendingBlock.createReceived(fixture.signBlock(tail)));

    assertEquals(Optional.of(tail), tree.executeNext().map(PendingBlock::block));
  }

  @Test
  void requestsTheStorageOfABlockOnceAndNeverEvictsIt() {
    PendingBlock received = fixture.addBlock(fixture.buildBlock(0));
    PendingBlock stored = PendingBlock.createStored(received.signed);

    assertTrue(tree.requestStorage(received));
    assertFalse(tree.requestStorage(received));
    assertFalse(tree.requestStorage(stored));
    assertTrue(stored.isDurable());
    assertThrows(IllegalArgumentException.class, () -> tree.evict(received));
  }

  @Test
  void anOwnBlockIsExecutedButNotDurable() {
    ExecutedBlock executed = fixture.buildBlock(0);
    SignedBlock signed = fixture.signBlock(executed.block());
    PendingBlock own = PendingBlock.createOwn(signed, executed);

    assertSame(executed, own.getExecuted());
    assertFalse(own.isDurable());
    assertTrue(own.hasValidSignatures());
  }

  @Test
  void theCandidatesAreTheBlocksFromTheCurrentViewToTheEndOfItsWindow() {
    for (long view : new long[] {31, 32, 33, 63, 64}) {
      fixture.addBlock(fixture.forgeBlock(view, view - 1, Digest.ZERO, 0));
    }
    fixture.addNotarization(tree.getBlocksFrom(32).getFirst().block());

    assertEquals(1, tree.getCurrentWindow());
    assertEquals(List.of(33L, 63L), tree.getCandidates().stream().map(PendingBlock::view).toList());
  }

  @Test
  void theTipIsTheLastExecutedCandidateOrNotarizedBlock() {
    assertSame(fixture.chain.getState(), tree.getTipState());
    ExecutedBlock first = fixture.buildBlock(0);
    ExecutedBlock second = fixture.buildBlock(first, 1);
    fixture.addBlock(first);
    fixture.addBlock(second);
    fixture.addBlock(fixture.forgeBlock(3, 2, Digest.ZERO, 0));
    assertEquals(second.block().hash(), tree.getTipState().blockHash());

    fixture.addNotarization(first.block());
    fixture.addNullification(1);
    assertEquals(first.block().hash(), tree.getTipState().blockHash());

    Block third = fixture.buildBlock(second, 2).block();
    tree.add(PendingBlock.createReceived(fixture.signBlock(third)));
    fixture.addNotarization(third);
    assertEquals(second.block().hash(), tree.getTipState().blockHash());
  }

  @Test
  void aCommitDropsTheBlocksThatDoNotDescendFromIt() {
    ExecutedBlock committed = fixture.buildBlock(0);
    ExecutedBlock child = fixture.buildBlock(committed, 1);
    ExecutedBlock rival = fixture.buildBlock(0);
    ExecutedBlock rivalChild = fixture.buildBlock(rival, 32);
    List.of(
            committed,
            child,
            fixture.buildBlock(child, 2),
            rival,
            rivalChild,
            fixture.buildBlock(rivalChild, 33))
        .forEach(fixture::addBlock);
    fixture.addBlock(fixture.forgeBlock(64, 0, Digest.ZERO, 0));
    fixture.addBlock(fixture.forgeBlock(96, 1, Digest.ZERO, 0));

    fixture.commitBlock(committed);

    assertEquals(List.of(1L, 2L, 96L), fixture.listHeldViews());
    assertNull(tree.find(rival.block().hash()));
    assertFalse(tree.hasBlockAt(0));
  }

  @Test
  void evictingABlockKeepsItsRival() {
    PendingBlock evicted = fixture.addBlock(fixture.buildBlock(0));
    PendingBlock rival = fixture.addBlock(fixture.buildBlock(0));

    tree.evict(evicted);

    assertEquals(List.of(rival), tree.getBlocksFrom(0));
  }

  @Test
  void aNotarizationCertifiesItsBlockAndTheAncestors() {
    ExecutedBlock missing = fixture.buildBlock(0);
    ExecutedBlock parent = fixture.buildBlock(missing, 1);
    ExecutedBlock notarized = fixture.buildBlock(parent, 2);
    List.of(parent, notarized, fixture.buildBlock(0)).forEach(fixture::addBlock);
    fixture.addNotarization(notarized.block());

    assertEquals(
        Set.of(missing.block().hash(), parent.block().hash(), notarized.block().hash()),
        tree.computeCertifiedHashes());
  }
}

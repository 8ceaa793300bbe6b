package coop.cirrane.consensus.ballotsigning;

import static coop.cirrane.consensus.ballotsigning.BallotSignerFixture.assertRefused;
import static coop.cirrane.consensus.ballotsigning.BallotSignerFixture.parseChoices;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.ballotsigning.BallotResult.Refusal.Reason;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.core.range.VoterAttestation;
import coop.cirrane.ledger.TestBlock;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Anchors, openings and the rule of one choice. */
class RecordRulesTest {
  private final BallotSignerFixture fixture = BallotSignerFixture.createFenced();
  private final TestBlock base = fixture.head;

  private void assertContradicts(String expected, long firstNumber, BallotResult result) {
    assertEquals(new BallotResult.Contradiction(parseChoices(firstNumber, expected)), result);
  }

  private BallotResult addHeader(BlockHeader header) {
    return fixture.process(new BallotRequest.AddHeader(header));
  }

  @Test
  void signsOneMessageWithBothKeys() {
    TestBlock opening = fixture.addChild(base, 3, 0);
    RangeChoices choices = parseChoices(0, "y-n");
    var signed =
        (BallotResult.SignedRecord)
            fixture.process(new BallotRequest.SignRecord(opening.anchor(), choices, true));
    assertEquals(opening.anchor(), signed.record().anchor());
    assertEquals(choices, signed.record().choices());
    assertTrue(signed.record().verify(fixture.scheme, fixture.epoch));
    VoterAttestation aggregate =
        new VoterAttestation.Aggregate(
            NodeSet.of(5, IntStream.of(4)),
            fixture.scheme.aggregate(List.of(signed.blsSignature().orElseThrow())).orElseThrow());
    assertTrue(
        new RangeRecord(opening.anchor(), choices, aggregate)
            .verify(fixture.scheme, fixture.epoch));
    assertEquals(
        new BallotResult.SignedRecord(signed.record(), Optional.empty()),
        fixture.sign(opening, 0, "y-n"));
  }

  @Test
  void aContradictionBindsNoneOfItsOtherChoices() {
    TestBlock opening = fixture.addChild(base, 70, 0);
    fixture.expectSigned(opening, 30, "yna-y");
    assertContradicts("-na", 30, fixture.sign(opening, 30, "yyyyy"));
    assertEquals("yna-y", fixture.readChoices(opening, 30, 5));
    assertEquals("na", fixture.readChoices(opening, 31, 2));
  }

  @Test
  void aContradictionThatExceedsARecordListsTheLowestChoices() {
    TestBlock block = base;
    for (int count = 0; count < 10; count++) {
      block = fixture.addChild(block, Limits.MAX_BATCH_SIZE, 0);
      fixture.expectSigned(block, block.firstNumber(), "n".repeat(Limits.MAX_BATCH_SIZE));
    }
    block = fixture.addChild(block, 1, 0);
    fixture.expectSigned(block, block.firstNumber(), "n");
    // After the first word, the dense words leave space for the last one.
    String request = "y" + "-".repeat(31) + "y".repeat(40_929);
    RangeChoices held = ((BallotResult.Contradiction) fixture.sign(block, 0, request)).choices();
    assertEquals(held.lastNumber() + 1 - 31, held.countBallots());
    assertEquals(
        "n".repeat(BallotRequest.ReadChoices.MAX_COUNT),
        fixture.readChoices(block, 1, BallotRequest.ReadChoices.MAX_COUNT));
  }

  @Test
  void writesOnceForNewChoicesAndNeverForBlocksOrRepeats() {
    int writeCount = fixture.disk.journalWriteCount;
    TestBlock opening = fixture.addChild(base, 2, 0);
    var _ =
        fixture.signer.process(
            List.of(
                new BallotRequest.SignRecord(opening.anchor(), parseChoices(0, "y"), false),
                new BallotRequest.SignRecord(opening.anchor(), parseChoices(1, "n"), false)));
    assertEquals(writeCount + 1, fixture.disk.journalWriteCount);
    fixture.finalizeBlock(opening);
    fixture.expectSigned(opening, 0, "yn");
    assertEquals(writeCount + 1, fixture.disk.journalWriteCount);
  }

  @Test
  void aChoiceBelongsToItsOpeningAndNotToItsNumber() {
    TestBlock shared = fixture.addChild(base, 1, 0);
    TestBlock abandoned = fixture.addChild(shared, 2, 1);
    fixture.expectSigned(abandoned, 0, "yyy");
    TestBlock sibling = fixture.addChild(shared, 2, 2);
    assertEquals("y--", fixture.readChoices(sibling, 0, 3));
    assertContradicts("y", 0, fixture.sign(sibling, 0, "nn"));
    fixture.expectSigned(sibling, 0, "yn");
    assertEquals("yyy", fixture.readChoices(abandoned, 0, 3));

    fixture.finalizeBlock(sibling);
    assertEquals("yn-", fixture.readChoices(sibling, 0, 3));
    assertRefused(Reason.UNKNOWN_BLOCK, fixture.sign(abandoned, 2, "n"));
    assertRefused(Reason.UNKNOWN_BLOCK, addHeader(abandoned.header()));
    assertEquals(List.of(), fixture.getStatus().unresolvedHeights());
  }

  @Test
  void aFinalizationKeepsItsDescendantsAndDropsOtherBranches() {
    TestBlock first = fixture.addChild(base, 1, 1);
    TestBlock descendant = fixture.addChild(fixture.addChild(first, 1, 1), 1, 1);
    TestBlock otherBranch = fixture.addChild(fixture.addChild(base, 1, 2), 5, 2);
    fixture.expectDone(new BallotRequest.Finalize(fixture.signHead(first), List.of()));
    fixture.expectSigned(descendant, 0, "yyy");
    assertRefused(Reason.UNKNOWN_BLOCK, fixture.sign(otherBranch, 0, "y"));
    fixture.expectDone(new BallotRequest.AddHeader(first.header()));
    fixture.expectDone(new BallotRequest.Finalize(fixture.signHead(first), List.of()));
    fixture.expectDone(new BallotRequest.AddFinalHeader(first.header(), List.of()));
    fixture.finalizeBlock(base);
    assertEquals(first.height(), fixture.getStatus().headHeight());
  }

  @Test
  void refusesANumberThatTheAnchorHasNotOpenedAndAWrongHeight() {
    TestBlock opening = fixture.addChild(base, 2, 0);
    fixture.finalizeBlock(fixture.addChild(opening, 2, 0));
    assertRefused(Reason.INVALID, fixture.sign(opening, 2, "y"));
    assertRefused(
        Reason.INVALID, fixture.process(new BallotRequest.ReadChoices(opening.anchor(), 0, 3)));
    Anchor misstated = new Anchor(opening.height() + 1, opening.block().hash());
    assertRefused(
        Reason.UNKNOWN_BLOCK,
        fixture.process(new BallotRequest.SignRecord(misstated, parseChoices(0, "y"), false)));
  }

  @Test
  void refusesAHeaderThatMisstatesItsPosition() {
    TestBlock opening = fixture.addChild(base, 2, 1);
    BlockHeader sibling = base.openBatch(2, 2).header();
    HeaderExtension valid = sibling.extension().orElseThrow();
    for (HeaderExtension forged :
        List.of(
            TestBlock.createExtension(1, base.log()),
            new HeaderExtension(0, valid.headerCount() + 1, valid.headerRoot(), Digest.ZERO, true),
            new HeaderExtension(
                0, valid.headerCount(), opening.log().computeRoot(), Digest.ZERO, true))) {
      assertRefused(Reason.INVALID, addHeader(sibling.withExtension(Optional.of(forged))));
    }
    BlockHeader tooHigh =
        TestBlock.createHeader(
            fixture.epoch,
            base.height() + 2,
            base.block().hash(),
            0,
            Digest.ZERO,
            2,
            Digest.ZERO,
            Digest.ZERO);
    assertRefused(Reason.INVALID, addHeader(tooHigh.withExtension(Optional.of(valid))));
    assertRefused(Reason.INVALID, addHeader(sibling.withExtension(Optional.empty())));
  }

  @Test
  void refusesAForgedHeadAndWrongPeaks() {
    TestBlock block = base.openBatch(1, 0);
    Head other = fixture.signHead(base);
    Head forged = new Head(block.header(), other.signers(), other.signature());
    assertRefused(
        Reason.INVALID, fixture.process(new BallotRequest.Finalize(forged, block.peaks())));
    for (List<Digest> peaks : List.of(List.<Digest>of(), List.of(Digest.ZERO))) {
      assertRefused(
          Reason.UNKNOWN_BLOCK,
          fixture.process(new BallotRequest.Finalize(fixture.signHead(block), peaks)));
    }
    assertEquals(base.height(), fixture.getStatus().headHeight());
  }

  private static BlockHeader createTail(TestBlock boundary, long height, int batchSize) {
    BlockHeader header = boundary.header();
    return new BlockHeader(
        header.epoch(),
        header.snapshotHash(),
        header.view() + 1,
        height,
        header.view(),
        boundary.block().hash(),
        0,
        header.timestampMs(),
        header.bodyHash(),
        batchSize,
        header.batchRoot(),
        0,
        Digest.ZERO,
        Digest.ZERO,
        header.nextSnapshotHash(),
        boundary.block().hash(),
        header.extension());
  }

  @Test
  void theHeadOfATailBlockFinalizesItsBoundary() {
    var _ = fixture.createTransition();
    TestBlock boundary = fixture.head;
    Head tail =
        TestBlock.signHead(
            fixture.network, boundary.epoch(), createTail(boundary, boundary.height(), 0));
    fixture.expectDone(new BallotRequest.Finalize(tail, boundary.peaks()));
    fixture.expectSigned(fixture.addChild(boundary, 1, 0), 0, "y");
  }

  @Test
  void aForgedTailHeaderCannotUseTheLeafOfAFinalBlock() {
    TestBlock opening = base.openBatch(1, 0);
    fixture.finalizeBlock(opening.openBatch(1, 0));
    assertRefused(
        Reason.INVALID,
        fixture.process(
            new BallotRequest.AddFinalHeader(
                createTail(opening, opening.height() + 1, 9),
                fixture.head.proveLeaf(opening.leafIndex()))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOpeningThatAHeadSkipsBlocksItsNumbersUntilItIsResolved(boolean isFinal) {
    TestBlock opening = fixture.addChild(fixture.addChild(base, 1, 0), 2, 1);
    fixture.expectSigned(opening, 1, "y");
    TestBlock finalBlock = isFinal ? opening : requireNonNull(opening.parent()).openBatch(2, 2);
    fixture.head = finalBlock.openBatch(1, 0);
    fixture.restart();
    fixture.commitFence();

    TestBlock anchor = fixture.head;
    assertEquals(List.of(opening.height()), fixture.getStatus().unresolvedHeights());
    assertRefused(Reason.UNRESOLVED_OPENING, fixture.sign(anchor, 1, "n"));
    assertRefused(
        Reason.UNRESOLVED_OPENING,
        fixture.process(new BallotRequest.ReadChoices(anchor.anchor(), 0, 2)));
    fixture.expectSigned(anchor, 0, "a--a");
    assertEquals("a", fixture.readChoices(anchor, 0, 1));
    assertEquals("a", fixture.readChoices(anchor, 3, 1));
    assertRefused(
        Reason.INVALID,
        fixture.process(
            new BallotRequest.AddFinalHeader(
                requireNonNull(opening.parent()).openBatch(2, 3).header(),
                anchor.proveLeaf(opening.leafIndex()))));

    fixture.expectDone(fixture.proveFinal(finalBlock));
    assertEquals(isFinal ? "ay-a" : "a--a", fixture.readChoices(anchor, 0, 4));
  }

  @Test
  void aFinalBlockThatOpensItsNumbersDropsAnOpeningAtAnotherHeight() {
    fixture.expectSigned(fixture.addChild(base, 2, 1), 0, "yy");
    fixture.finalizeBlock(base.openBatch(0, 2).openBatch(1, 2));
    assertEquals("-", fixture.readChoices(fixture.head, 0, 1));
  }

  @Test
  void anEvictedAnchorNeedsItsPathAgainButTheFenceDoesNot() {
    TestBlock opening = fixture.addChild(base, 1, 0);
    fixture.finalizeBlock(opening);
    fixture.commitFence();
    TestBlock fenceBlock = fixture.head;
    TestBlock evicted = fixture.addChild(fenceBlock, 1, 0);
    TestBlock used = fixture.addChild(evicted, 1, 0);
    fixture.finalizeBlock(used);
    for (int count = 0; count < VerifiedChain.MAX_FINAL_BLOCK_COUNT; count++) {
      fixture.finalizeBlock(fixture.head.openBatch(0, 0));
      fixture.expectSigned(used, 2, "y");
    }
    fixture.expectSigned(fenceBlock, 0, "y");
    assertRefused(Reason.UNKNOWN_BLOCK, fixture.sign(evicted, 1, "y"));
    fixture.expectDone(fixture.proveFinal(evicted));
    fixture.expectSigned(evicted, 1, "y");
  }

  @Test
  void boundsTheBlocksAndOpeningsThatAreNotFinal() {
    TestBlock last = base;
    for (int variant = 0; variant < BallotResult.Status.MAX_OPENING_COUNT; variant++) {
      last = fixture.addChild(base, 2, variant);
      fixture.expectSigned(last, 0, "y");
    }
    TestBlock further = base.openBatch(2, -1);
    assertRefused(Reason.CAPACITY, addHeader(further.header()));
    fixture.expectSigned(last, 1, "y");

    fixture.finalizeBlock(further.openBatch(0, 0));
    TestBlock next = fixture.addChild(fixture.head, 1, 0);
    assertRefused(Reason.CAPACITY, fixture.sign(next, 2, "y"));
    fixture.expectDone(fixture.proveFinal(further));
    fixture.expectSigned(next, 2, "y");
  }

  @Test
  void provedAncestorsNeverEvictTheHead() {
    TestBlock block = base.openBatch(1, 0);
    for (int count = 0; count <= VerifiedChain.MAX_FINAL_BLOCK_COUNT; count++) {
      block = block.openBatch(0, 0);
    }
    fixture.finalizeBlock(block);
    List<TestBlock> ancestors = requireNonNull(block.parent()).listBranch();
    MerkleTree log = new MerkleTree(Lists.transform(ancestors, each -> each.header().toLogLeaf()));
    for (int index = 0; index < ancestors.size(); index++) {
      fixture.expectDone(
          new BallotRequest.AddFinalHeader(
              ancestors.get(index).header(), log.proveInclusion(index)));
    }
    fixture.expectSigned(ancestors.reversed().get(VerifiedChain.MAX_FINAL_BLOCK_COUNT - 1), 0, "y");
    fixture.expectSigned(block, 0, "y");
  }
}

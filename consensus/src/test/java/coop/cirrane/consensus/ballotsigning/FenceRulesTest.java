package coop.cirrane.consensus.ballotsigning;

import static coop.cirrane.consensus.ballotsigning.BallotSignerFixture.assertRefused;
import static coop.cirrane.consensus.ballotsigning.BallotSignerFixture.parseChoices;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ballotsigning.BallotResult.Refusal.Reason;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.TestBlock;
import coop.cirrane.ledger.TestNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fences, epochs and keys. */
class FenceRulesTest {
  private final BallotSignerFixture fixture = new BallotSignerFixture();

  private TestBlock createFenceBlock(Fence fence) {
    return fixture.createChild(fixture.head, 1, 0, new BodyPart.Fences(List.of(fence)));
  }

  private BallotResult confirmFence(TestBlock block) {
    return fixture.process(new BallotRequest.ConfirmFence(block.block()));
  }

  private void signYesOnNumberZero() {
    fixture.commitFence();
    fixture.finalizeBlock(fixture.createChild(fixture.head, 2, 0));
    fixture.expectSigned(fixture.head, 0, "y");
  }

  @Test
  void signsAValidFenceWithANewNonceEachTime() {
    Fence first = fixture.signFence();
    Fence second =
        ((BallotResult.SignedFence) fixture.process(new BallotRequest.SignFence(first.nonce())))
            .fence();
    assertTrue(second.verify(fixture.scheme, fixture.epoch));
    assertEquals(first.nonce(), second.previousNonce());
    assertNotEquals(first.nonce(), second.nonce());
  }

  @Test
  void signsAndReadsNothingUntilItsFenceIsFinal() {
    fixture.finalizeBlock(fixture.head);
    TestBlock block = createFenceBlock(fixture.signFence());
    fixture.expectDone(new BallotRequest.AddHeader(block.header()));
    assertRefused(Reason.UNKNOWN_BLOCK, confirmFence(block));
    fixture.finalizeBlock(block);
    assertRefused(Reason.NO_FENCE, fixture.sign(block, 0, "y"));
    assertRefused(
        Reason.NO_FENCE, fixture.process(new BallotRequest.ReadChoices(block.anchor(), 0, 1)));
    assertEquals(Optional.empty(), fixture.getStatus().fence());

    assertEquals(BallotSignerFixture.DONE, confirmFence(block));
    assertEquals(Optional.of(block.anchor()), fixture.getStatus().fence());
    fixture.expectSigned(block, 0, "y");
  }

  @Test
  void refusesTheFenceOfAnEarlierProcessOrRequest() {
    fixture.commitFence();
    fixture.restart();
    fixture.finalizeBlock(fixture.head);
    assertRefused(Reason.NO_FENCE, confirmFence(fixture.head));
    fixture.commitFence();
    var _ = fixture.signFence();
    assertEquals(Optional.empty(), fixture.getStatus().fence());
    assertRefused(Reason.NO_FENCE, confirmFence(fixture.head));
  }

  @Test
  void refusesAnAnchorBelowItsFence() {
    signYesOnNumberZero();
    TestBlock opening = fixture.head;
    fixture.commitFence();
    assertRefused(Reason.INVALID, fixture.sign(opening, 1, "y"));
    fixture.expectSigned(fixture.head, 1, "y");
  }

  @Test
  void catchesUpWithOneCheckPerEpochAndOneForTheHead() {
    List<BallotRequest> requests = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      for (int index = 0; index < 1_000; index++) {
        fixture.head = fixture.createChild(fixture.head, 200, 0);
      }
      requests.add(new BallotRequest.CloseEpoch(fixture.createTransition()));
    }
    fixture.head = fixture.createChild(fixture.head, 0, 0);
    requests.add(new BallotRequest.Finalize(fixture.signHead(fixture.head), fixture.head.peaks()));

    assertEquals(
        Collections.nCopies(4, BallotSignerFixture.DONE), fixture.signer.process(requests));
    assertEquals(1, fixture.disk.journalWriteCount);
    // One epoch, the voter, and the head's time.
    assertEquals(3, fixture.disk.records.size());
    fixture.commitFence();
    fixture.expectSigned(fixture.head, 599_999, "y");
  }

  @Test
  void takesTransitionsAndHeadsOnlyInOrder() {
    TestBlock early = fixture.head;
    EpochTransition first = fixture.createTransition();
    EpochTransition second = fixture.createTransition();
    assertRefused(Reason.UNKNOWN_EPOCH, fixture.process(new BallotRequest.CloseEpoch(second)));
    assertRefused(
        Reason.UNKNOWN_EPOCH,
        fixture.process(new BallotRequest.Finalize(second.closingHead(), fixture.head.peaks())));
    fixture.expectDone(new BallotRequest.CloseEpoch(first));
    fixture.expectDone(new BallotRequest.CloseEpoch(first));

    fixture.restart();
    fixture.expectDone(new BallotRequest.Finalize(second.closingHead(), fixture.head.peaks()));
    fixture.restart();
    assertEquals(1, fixture.getStatus().epoch());
    assertRefused(
        Reason.INVALID,
        fixture.process(new BallotRequest.Finalize(fixture.signHead(early), early.peaks())));
    fixture.compactJournal();
    fixture.restart();
    assertEquals(1, fixture.getStatus().epoch());
  }

  @Test
  void refusesATransitionWithOtherChanges() {
    EpochTransition forged =
        new EpochTransition(
            fixture.createTransition().closingHead(), List.of(fixture.putKeys("other")));
    assertRefused(Reason.INVALID, fixture.process(new BallotRequest.CloseEpoch(forged)));
    assertEquals(0, fixture.getStatus().epoch());
  }

  @Test
  void keepsItsFenceAndChoicesAcrossABoundary() {
    signYesOnNumberZero();
    TestBlock opening = fixture.head;
    fixture.closeEpoch(new SnapshotChange.PutNode(createNode("node-0005")));
    fixture.expectSigned(opening, 1, "n");
    assertEquals("yn", fixture.readChoices(opening, 0, 2));
  }

  private NodeInfo createNode(String nodeId) {
    return fixture.network.createNode(nodeId, TestNetwork.getMemberId(0), 1, "region-0");
  }

  @Test
  void newKeysAreBoundByTheChoicesOfTheOldOnes() {
    signYesOnNumberZero();
    EpochTransition rotation = fixture.createTransition(fixture.putKeys("next"));
    fixture.keyId = "next";
    fixture.restart();
    assertRefused(Reason.NOT_A_VOTER, fixture.process(new BallotRequest.SignFence(Digest.ZERO)));
    fixture.expectDone(new BallotRequest.CloseEpoch(rotation));
    fixture.commitFence();

    assertEquals(
        new BallotResult.Contradiction(parseChoices(0, "y")), fixture.sign(fixture.head, 0, "n"));
    RangeRecord record = ((BallotResult.SignedRecord) fixture.sign(fixture.head, 0, "y")).record();
    assertTrue(record.verify(fixture.scheme, fixture.epoch));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeOfEitherKeyEndsTheFenceAlsoIfTheKeyReturns(boolean changesBlsKey) {
    signYesOnNumberZero();
    TestBlock fenceBlock = requireNonNull(fixture.head.parent());
    NodeInfo own = fixture.epoch.snapshot().getNode(4);
    NodeInfo other = createNode("other");
    NodeInfo blsSource = changesBlsKey ? other : own;
    fixture.closeEpoch(
        new SnapshotChange.PutNode(
            new NodeInfo(
                own.nodeId(),
                own.memberId(),
                own.weight(),
                own.region(),
                own.address(),
                blsSource.blsKey(),
                blsSource.proofOfPossession(),
                (changesBlsKey ? own : other).ed25519Key(),
                own.tlsKeyHash())));
    fixture.closeEpoch(new SnapshotChange.PutNode(own));
    assertRefused(Reason.NO_FENCE, fixture.sign(fenceBlock, 0, "y"));
    assertRefused(Reason.NO_FENCE, confirmFence(fenceBlock));
  }

  @Test
  void aSuccessorWithinOneBoundaryInheritsNoChoice() {
    signYesOnNumberZero();
    TestBlock opening = fixture.addChild(fixture.head, 1, 0);
    fixture.expectSigned(opening, 2, "y");
    fixture.head = opening;
    fixture.closeEpoch(
        new SnapshotChange.RemoveNode(BallotSignerFixture.NODE_ID),
        fixture.putKeys(BallotSignerFixture.NODE_ID));
    assertEquals(Optional.empty(), fixture.getStatus().fence());
    assertEquals(5, fixture.signFence().voterNumber());

    fixture.restart();
    fixture.commitFence();
    assertEquals("---", fixture.readChoices(fixture.head, 0, 3));
  }

  @Test
  void theKeysOfAnotherVoterNeitherUseNorClearTheJournal() {
    signYesOnNumberZero();
    assertFalse(fixture.signer.hasJournalOfOtherVoter());
    assertFalse(new BallotSignerFixture(RulesVersion.THIRD).signer.hasJournalOfOtherVoter());
    fixture.keyId = "rotated";
    fixture.restart();
    assertFalse(fixture.signer.hasJournalOfOtherVoter());
    fixture.keyId = TestNetwork.getNodeId(3);
    fixture.restart();
    assertTrue(fixture.signer.hasJournalOfOtherVoter());
    assertRefused(Reason.NOT_A_VOTER, fixture.process(new BallotRequest.SignFence(Digest.ZERO)));
    fixture.compactJournal();

    fixture.keyId = BallotSignerFixture.NODE_ID;
    fixture.restart();
    fixture.commitFence();
    assertEquals("y", fixture.readChoices(fixture.head, 0, 1));
  }

  @Test
  void refusesTheJournalOfAnotherLedger() {
    fixture.commitFence();
    BallotSignerFixture other = new BallotSignerFixture(RulesVersion.THIRD);
    other.disk = fixture.disk;
    assertThrows(IllegalArgumentException.class, other::restart);
  }

  @Test
  void signsNoFenceWithKeysThatTheEpochLacks() {
    fixture.disk = new MemoryDisk();
    fixture.keyId = "other";
    fixture.restart();
    assertRefused(Reason.NOT_A_VOTER, fixture.process(new BallotRequest.SignFence(Digest.ZERO)));
    fixture.compactJournal();
    assertEquals(1, fixture.disk.records.size());
  }

  @Test
  void theVoterAtIndexZeroKeepsItsChoicesAcrossABoundary() {
    fixture.keyId = TestNetwork.getNodeId(0);
    fixture.restart();
    signYesOnNumberZero();
    fixture.closeEpoch();
    assertEquals("y", fixture.readChoices(requireNonNull(fixture.head.parent()), 0, 1));
  }
}

package coop.cirrane.consensus.ballotsigning;

import static coop.cirrane.consensus.ballotsigning.BallotSignerFixture.assertRefused;
import static coop.cirrane.consensus.ballotsigning.BallotSignerFixture.parseChoices;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ballotsigning.BallotResult.Refusal.Reason;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.core.block.UpgradeConsent;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeSet;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.TestBlock;
import coop.cirrane.ledger.TestNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The upgrade from rules version 3, which carries a batch of 3 proposals and one of 2. */
class CarriedChoicesTest {
  private final BallotSignerFixture fixture = new BallotSignerFixture(RulesVersion.THIRD);
  private final BlockHeader first = createOpening(1, 3);
  private final BlockHeader second = createOpening(2, 2);

  private BlockHeader createOpening(long height, int batchSize) {
    return TestBlock.createHeader(
        fixture.epoch, height, Digest.ZERO, 0, Digest.ZERO, batchSize, Digest.ZERO, Digest.ZERO);
  }

  private void upgrade() {
    fixture.disk.carriedChoices.put(first.computeHash(), TestNetwork.parseChoices("y-nyy"));
    fixture.closeEpoch(new SnapshotChange.SetRulesVersion(RulesVersion.FOURTH));
    fixture.head =
        TestBlock.createFirst(
            fixture.epoch,
            List.of(
                new HeaderLogLeaf(0, first.computeHash()),
                new HeaderLogLeaf(3, second.computeHash())),
            5);
  }

  private BallotResult importChoices(BlockHeader opening, long firstNumber, long leafIndex) {
    return fixture.process(
        new BallotRequest.ImportChoices(
            opening, firstNumber, leafIndex, fixture.head.proveLeaf(leafIndex)));
  }

  @Test
  void consentsToTheUpgradeOnlyBeforeItAndSignsFencesOnlyAfterIt() {
    BlsSignature signature =
        ((BallotResult.Consent) fixture.process(new BallotRequest.SignUpgradeConsent()))
            .signature();
    UpgradeConsent consent =
        new UpgradeConsent(
            NodeSet.of(5, IntStream.of(4)),
            fixture.scheme.aggregate(List.of(signature)).orElseThrow());
    assertTrue(consent.verify(fixture.scheme, fixture.epoch));
    assertRefused(Reason.NOT_A_VOTER, fixture.process(new BallotRequest.SignFence(Digest.ZERO)));
    upgrade();
    assertRefused(Reason.INVALID, fixture.process(new BallotRequest.SignUpgradeConsent()));
  }

  @Test
  void importsTheChoicesOfOneBatchAtItsProvedNumbers() {
    fixture.closeEpoch();
    upgrade();
    fixture.closeEpoch();
    assertRefused(Reason.NO_FENCE, importChoices(first, 0, 0));
    fixture.commitFence();
    assertRefused(Reason.INVALID, importChoices(first, 1, 0));
    assertRefused(Reason.INVALID, importChoices(first, 3, 1));
    assertEquals(BallotSignerFixture.DONE, importChoices(second, 3, 1));
    assertEquals(BallotSignerFixture.DONE, importChoices(first, 0, 0));

    fixture.restart();
    fixture.commitFence();
    assertEquals("y-n--", fixture.readChoices(fixture.head, 0, 5));
    assertEquals(
        new BallotResult.Contradiction(parseChoices(2, "n")), fixture.sign(fixture.head, 0, "yyy"));
  }

  @Test
  void aLateImportReplacesNoSignedChoice() {
    upgrade();
    fixture.disk.carriedChoices.put(second.computeHash(), TestNetwork.parseChoices("--y"));
    fixture.commitFence();
    fixture.expectSigned(fixture.head, 0, "n");
    assertEquals(BallotSignerFixture.DONE, importChoices(first, 0, 0));
    assertEquals(BallotSignerFixture.DONE, importChoices(second, 3, 1));
    assertEquals("n-n--", fixture.readChoices(fixture.head, 0, 5));
  }

  @Test
  void aSuccessorImportsNothing() {
    upgrade();
    fixture.closeEpoch(
        new SnapshotChange.RemoveNode(BallotSignerFixture.NODE_ID),
        fixture.putKeys(BallotSignerFixture.NODE_ID));
    fixture.commitFence();
    assertEquals(BallotSignerFixture.DONE, importChoices(first, 0, 0));
    assertEquals("---", fixture.readChoices(fixture.head, 0, 3));
  }
}

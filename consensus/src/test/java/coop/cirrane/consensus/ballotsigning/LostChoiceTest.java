package coop.cirrane.consensus.ballotsigning;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The signer has lost its disk, and its node is compromised. */
class LostChoiceTest {
  @Test
  @Tag("known-issue")
  void knownIssueASignerWithoutItsJournalContradictsABallotBeforeItsFence() {
    BallotSignerFixture fixture = BallotSignerFixture.createFenced();
    fixture.finalizeBlock(fixture.createChild(fixture.head, 1, 0));
    fixture.expectSigned(fixture.head, 0, "y");

    fixture.disk = new MemoryDisk();
    fixture.restart();
    fixture.commitFence();
    assertInstanceOf(
        BallotResult.SignedRecord.class,
        fixture.sign(fixture.head, 0, "n"),
        "once this is fixed, expect a refusal unless the tally is proved to be blank");
  }
}

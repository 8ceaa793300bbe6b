package coop.cirrane.consensus.signing;

import static coop.cirrane.consensus.signing.SignerFixture.createDigest;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class SigningHistoryTest {
  private final SigningHistory history = new SigningHistory(JournalRecord.NEW_JOURNAL);

  @Test
  void aMissingOrStaleJournalIsUnusableAndCoversNoView() {
    EpochView view = new EpochView(1, 0);
    assertTrue(history.isUsable());
    assertTrue(history.covers(view));

    history.add(new JournalRecord.Stale());

    assertFalse(history.isUsable());
    assertFalse(history.covers(view));
    assertFalse(new SigningHistory(List.of()).covers(view));
    assertFalse(new SigningHistory(List.of()).isUsable());
  }

  @Test
  void aMissingJournalHasNoRecordsAndNoUncoveredView() {
    SigningHistory missing = new SigningHistory(List.of());

    assertEquals(List.of(), missing.toRecords());
    assertEquals(OptionalLong.empty(), missing.findLastUncoveredView(0));
  }

  @Test
  void raisingTheFloorDropsTheVotesBelowIt() {
    JournalRecord.SignedVote kept = createNullifyVote(32);
    history.add(createNullifyVote(31));
    history.add(kept);

    history.raiseFloor(new EpochView(0, 32));

    assertEquals(List.of(kept), history.getVotes(0));
    assertFalse(history.covers(new EpochView(0, 31)));
    assertTrue(history.covers(new EpochView(0, 32)));
  }

  @Test
  void aRefusalNamesTheConflict() {
    history.add(createNotarizeVote(1));

    assertTrue(
        history.check(createNotarizeVote(2)).orElseThrow().contains(createDigest(1).toString()));
  }

  private static JournalRecord.SignedVote createNullifyVote(long view) {
    return new JournalRecord.SignedVote(0, Statement.createNullify(view), Optional.empty());
  }

  private static JournalRecord.SignedVote createNotarizeVote(long blockNumber) {
    return new JournalRecord.SignedVote(
        0, new Statement(VoteKind.NOTARIZE, 5, createDigest(blockNumber)), Optional.empty());
  }
}

package coop.cirrane.consensus.signing;

import static coop.cirrane.consensus.signing.SignerFixture.createVote;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.VoteKind;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What the signer writes to its journal, and what it returns, for the requests that it accepts. */
class SignerWritesTest {
  private static final SigningResult NO_SIGNATURE =
      new SigningResult(Optional.empty(), Optional.empty(), Optional.empty());

  private final SignerFixture fixture = new SignerFixture(JournalRecord.NEW_JOURNAL);

  @Test
  void aRepeatedRequestWritesNothing() {
    for (SigningRequest request :
        List.of(createVote(0, VoteKind.NOTARIZE, 0, 1), new SigningRequest.MarkStale())) {
      int syncCount = fixture.syncCount;
      assertTrue(fixture.isAccepted(request));
      assertTrue(fixture.isAccepted(request));

      assertEquals(syncCount + 1, fixture.syncCount);
    }
  }

  @Test
  void aReplacedJournalHoldsTheEarlierRequestsOfItsSyncOnce() {
    EpochView floor = new EpochView(0, 32);
    for (SigningRequest replacing :
        List.of(new SigningRequest.RaiseFloor(floor), new SigningRequest.ForceVoting(floor))) {
      SignerFixture fresh = new SignerFixture(JournalRecord.NEW_JOURNAL);

      List<SigningResult> results =
          fresh.signer.process(List.of(createVote(0, VoteKind.NOTARIZE, 40, 1), replacing));

      assertEquals(NO_SIGNATURE, results.getLast());
      assertEquals(1, fresh.syncCount);
      assertEquals(
          1, fresh.records.stream().filter(JournalRecord.SignedVote.class::isInstance).count());
    }
  }

  @Test
  void eachKindOfResultSurvivesItsEncoding() {
    for (SigningRequest request :
        List.of(
            createVote(0, VoteKind.PROPOSE, 0, 1),
            createVote(0, VoteKind.PROPOSE, 0, 2),
            createVote(0, VoteKind.NOTARIZE, 0, 1))) {
      SigningResult result = fixture.process(request);

      assertEquals(result, ByteReader.decode(result.encode(), SigningResult::read));
    }
  }
}

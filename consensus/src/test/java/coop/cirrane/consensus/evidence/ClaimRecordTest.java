package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.core.evidence.SignedClaim;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.ledger.BallotChecks;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClaimRecordTest {
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void everyRecordRoundTripsAndRejectsNonCanonicalBytes(long seed) {
    RandomValues values = new RandomValues(new Random(seed));
    long epoch = values.nextCounter();
    for (ClaimRecord record :
        List.of(
            new ClaimRecord.UnverifiedVote(
                epoch,
                7,
                values.nextCertificate().statement(),
                BlsSignature.fromBytes(values.nextBytes(BlsSignature.UNCOMPRESSED_LENGTH))),
            new ClaimRecord.VerifiedVote(
                epoch, SignedClaim.OfVote.fromCertificate(values.nextCertificate())),
            new ClaimRecord.Commit(epoch, values.nextCounter(), values.nextDigest(), seed == 1),
            new ClaimRecord.Ballots(epoch, values.nextBallotSet()),
            new ClaimRecord.Arrival(
                "n1", new Message.Claims(epoch, List.of(), List.of(values.nextBallotSet()))),
            new ClaimRecord.ClosedBatch(epoch, values.nextDigest()),
            new ClaimRecord.ChainCursor(epoch, BallotChecks.Kind.VOID_LEAF, values.nextCounter()),
            new ClaimRecord.Offense(epoch, values.nextEvidence()))) {
      CodecAssertions.assertRoundTrip(record, ClaimRecord::read, values.random());
      CodecAssertions.assertMutationsAreRejectedOrCanonical(
          record, ClaimRecord::read, values.random(), 500);
    }
  }
}

package coop.cirrane.ledger;

import coop.cirrane.core.codec.CodecAssertions;
import coop.cirrane.core.codec.RandomValues;
import coop.cirrane.ledger.BallotChecks.Target;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BallotChecksTest {
  @ParameterizedTest(name = "{0}")
  @EnumSource
  void roundTripsAndRejectsNonCanonicalBytes(BallotChecks.Kind kind) {
    RandomValues values = new RandomValues(new Random(kind.ordinal()));
    BallotChecks checks =
        new BallotChecks(
            kind,
            values.nextCounter(),
            List.of(
                new Target(0, values.nextDigest(), 17),
                new Target(599, values.nextDigest(), Target.ANY_POSITION)));
    CodecAssertions.assertRoundTrip(checks, BallotChecks::read, values.random());
    CodecAssertions.assertMutationsAreRejectedOrCanonical(
        checks, BallotChecks::read, values.random(), 500);
  }
}

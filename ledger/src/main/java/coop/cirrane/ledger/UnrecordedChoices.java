package coop.cirrane.ledger;

import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.SignedClaim;
import java.util.List;

/** Choices with a verified signature, which this node has received outside a final block. */
public sealed interface UnrecordedChoices {
  record OfBallots(long epoch, int signerIndex, SignedClaim.OfBallots claim)
      implements UnrecordedChoices {}

  record OfLateRecord(long epoch, LateBallots record) implements UnrecordedChoices {}

  /** A node's verified sets and late records, of any epoch. */
  record Rivals(List<SetOfEpoch> sets, List<OfLateRecord> records) {}

  record SetOfEpoch(long epoch, BallotSet set) {}

  /** What a later block can add to a comparison with the chain. */
  enum Status {
    /** Nothing: late records of the chain hold the same choices. */
    RECORDED,
    /** Only the signer's late records, and for ballots also those of another epoch. */
    COMPARED,
    /** Anything: the comparison awaits an outcome, a head or the end of a batch. */
    INCOMPLETE,
    /** Anything, and so can the earlier blocks that a backfill has yet to store. */
    AWAITS_BACKFILL
  }

  record Comparison(List<Evidence> evidence, Status status) {}
}

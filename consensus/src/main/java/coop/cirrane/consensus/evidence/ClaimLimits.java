package coop.cirrane.consensus.evidence;

/** The limits that the exchanges of all epochs share. No kind of claim displaces another. */
public final class ClaimLimits {
  final ClaimLimit votes = new ClaimLimit(64 << 20, 0);
  final ClaimLimit ballots = new ClaimLimit(96 << 20, BallotClaims.SHARED_BUDGET_BYTES);

  void removeEpoch(long epochNumber) {
    votes.removeEpoch(epochNumber);
    ballots.removeEpoch(epochNumber);
  }
}

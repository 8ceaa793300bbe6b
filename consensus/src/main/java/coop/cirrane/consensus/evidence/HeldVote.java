package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.vote.Statement;

/** Names a vote of a {@link VoteWindow} that may need forwarding. */
final class HeldVote {
  final int signerIndex;
  final Statement statement;
  final long retentionStartMs;

  /** The forwarding of a conflicting vote can have ended, so it goes even if the chain agrees. */
  final boolean isLate;

  long forwardedMs = ReplicaContext.NEVER_MS;

  /** The time of the {@link RetentionClock} at the last forward. */
  private long forwardedClockMs = -1;

  private long backoffMs;

  HeldVote(int signerIndex, Statement statement, long retentionStartMs, boolean isLate) {
    this.signerIndex = signerIndex;
    this.statement = statement;
    this.retentionStartMs = retentionStartMs;
    this.isLate = isLate;
  }

  /**
   * A stopped {@code clock} never ends the forwarding, as on a node that has timed out alone in an
   * idle cluster. The interval then doubles with each forward, until the clock runs again.
   */
  boolean isForwardDue(long nowMs, RetentionClock clock) {
    return nowMs - forwardedMs
        >= (clock.getTimeMs() == forwardedClockMs ? backoffMs : RetentionClock.FORWARD_INTERVAL_MS);
  }

  void markForwarded(long nowMs, RetentionClock clock) {
    backoffMs =
        clock.getTimeMs() == forwardedClockMs ? 2 * backoffMs : RetentionClock.FORWARD_INTERVAL_MS;
    forwardedMs = nowMs;
    forwardedClockMs = clock.getTimeMs();
  }
}

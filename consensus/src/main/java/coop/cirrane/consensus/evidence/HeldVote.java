package coop.cirrane.consensus.evidence;

import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.vote.EpochView;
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

  /** The window that drew the receivers of the last forward. */
  private EpochView forwardedWindow = EpochView.FIRST;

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

  /** Returns whether a forward now would repeat one while the retention period runs out. */
  boolean isRepeat(RetentionClock clock) {
    return forwardedClockMs >= 0 && clock.getTimeMs() != forwardedClockMs;
  }

  boolean wasForwardedIn(EpochView window) {
    return forwardedWindow.equals(window);
  }

  void markForwarded(long nowMs, RetentionClock clock, EpochView window) {
    forwardedWindow = window;
    backoffMs =
        clock.getTimeMs() == forwardedClockMs ? 2 * backoffMs : RetentionClock.FORWARD_INTERVAL_MS;
    forwardedMs = nowMs;
    forwardedClockMs = clock.getTimeMs();
  }
}

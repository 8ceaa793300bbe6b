package coop.cirrane.simulation.invariant;

/** A broken invariant. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  /** The invariants. docs/internals/simulation.md defines each. */
  public enum Kind {
    FORK,
    INVALID_HEAD,
    WRONG_OUTCOME,
    WRONG_EFFECT,
    CONFLICTING_SIGNATURES,
    CHANGED_CHOICE,
    UNJUSTIFIED_VOTE,
    FALSE_ACCUSATION,
    STALE_READ,
    LIVENESS,
    UNSAFE_RESUME,
    MEMORY,
    WORK,
    BALLOT_RATE,
    RECEIPT_COST,
    INVALID_RECEIPT,
    LATE_PASS,
    PROPOSAL_DELAY,
    EXPIRY_DELAY,
    EVIDENCE_DELAY,
    UNPROVED_CONFLICT,
    LOST_WINDOW,
    LOST_BALLOT,
    IDLE_WRITES
  }

  public Violation(Kind kind, String description) {
    super(kind + ": " + description);
  }

  /**
   * Throws unless {@code condition} holds. {@code format} is a {@link java.util.Formatter} string.
   */
  @com.google.errorprone.annotations.FormatMethod
  public static void check(boolean condition, Kind kind, String format, Object... arguments) {
    if (!condition) {
      throw new Violation(kind, String.format(format, arguments));
    }
  }
}

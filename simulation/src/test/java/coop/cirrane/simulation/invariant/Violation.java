package coop.cirrane.simulation.invariant;

import java.util.EnumSet;
import java.util.Set;

/** A broken invariant. */
public final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  /** The invariants. docs/simulation.md defines each. */
  public enum Kind {
    FORK,
    INVALID_HEAD,
    WRONG_OUTCOME,
    CONFLICTING_SIGNATURES,
    UNJUSTIFIED_VOTE,
    FALSE_ACCUSATION,
    STALE_READ,
    LIVENESS,
    UNSAFE_RESUME,
    MEMORY,
    WORK,
    RECEIPT_COST,
    INVALID_RECEIPT,
    LATE_PASS,
    PROPOSAL_DELAY,
    EXPIRY_DELAY,
    EVIDENCE_DELAY,
    LOST_WINDOW,
    IDLE_WRITES;

    /** Returns false for a known fault of the product, unless CIRRANE_KNOWN_FAULTS names it. */
    public boolean isEnforced() {
      return !KNOWN_FAULTS.contains(this)
          || REQUESTED_FAULTS.contains("ALL")
          || REQUESTED_FAULTS.contains(name());
    }
  }

  private static final Set<Kind> KNOWN_FAULTS = EnumSet.of(Kind.RECEIPT_COST);

  private static final String REQUESTED_FAULTS =
      System.getenv().getOrDefault("CIRRANE_KNOWN_FAULTS", "");

  public Violation(Kind kind, String description) {
    super(kind + ": " + description);
  }

  /**
   * Throws unless {@code condition} holds. {@code format} is a {@link java.util.Formatter} string.
   */
  @com.google.errorprone.annotations.FormatMethod
  public static void check(boolean condition, Kind kind, String format, Object... arguments) {
    if (!condition && kind.isEnforced()) {
      throw new Violation(kind, String.format(format, arguments));
    }
  }
}

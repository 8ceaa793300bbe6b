package coop.cirrane.ledger;

/** Why a submission cannot enter the ledger. {@code message} names the parameter and its value. */
public record Rejection(Code code, String message) {
  /** The causes of a rejection. */
  public enum Code {
    INVALID_SIGNATURE,
    UNKNOWN_MEMBER,
    UNKNOWN_TYPE,
    INVALID_VALUE,
    DEADLINE_PASSED,
    DEADLINE_TOO_FAR,
    /** The chain already holds the submission. */
    DUPLICATE,
    /** A withdrawal names no open proposal of its signer. */
    NOT_OPEN,
    /** The member is at a limit on open proposals or out of its byte budget. It can recover. */
    QUOTA_EXCEEDED,
    /** A queue is full. A retry can succeed. */
    OVERLOADED,
    /** This node cannot forward submissions. A retry can succeed. */
    UNAVAILABLE;

    public boolean isRetryable() {
      return this == QUOTA_EXCEEDED || this == OVERLOADED || this == UNAVAILABLE;
    }
  }
}

package coop.cirrane.core.api;

/** The causes of an API error. The order of the constants is part of the stream format. */
public enum ErrorCode {
  BAD_REQUEST(400),
  INVALID_SIGNATURE(400),
  UNKNOWN_MEMBER(400),
  UNKNOWN_TYPE(400),
  INVALID_VALUE(400),
  DEADLINE_PASSED(400),
  DEADLINE_TOO_FAR(400),
  DUPLICATE(409),
  NOT_OPEN(409),
  OVERLOADED(429),
  UNAVAILABLE(503),
  UNAUTHORIZED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  TOO_LARGE(413),
  INTERNAL(500);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns whether the same request can succeed later or at another node. */
  public boolean isRetryable() {
    return this == OVERLOADED || this == UNAVAILABLE || this == INTERNAL;
  }

  /**
   * Returns whether a refusal holds only for the present ledger or time. A node that gets the same
   * submission later can accept it.
   */
  public boolean isConditional() {
    return this == UNKNOWN_MEMBER
        || this == UNKNOWN_TYPE
        || this == DEADLINE_TOO_FAR
        || this == NOT_OPEN;
  }
}

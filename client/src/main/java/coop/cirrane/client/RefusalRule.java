package coop.cirrane.client;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import java.net.URI;

/** The effect of a node's error that no retry would change. */
enum RefusalRule {
  /** It ends the call once other nodes give the same code, and none answers. */
  CONFIRM,
  /**
   * It counts against its node, because the subject is proved to exist, unless the request is
   * malformed.
   */
  REJECT,
  /** Any failure ends the call, for a caller that reports it or asks the next node itself. */
  SINGLE_ATTEMPT;

  /** Returns whether {@code error} can become the result of a call before its timeout. */
  boolean isRefusal(ApiError error) {
    return this == REJECT ? error.code() == ErrorCode.BAD_REQUEST : !error.code().isRetryable();
  }

  /** Returns {@code error}, which is no refusal, in a form that a caller may retry. */
  static ApiError toFailure(URI node, ApiError error) {
    return error.code().isRetryable()
        ? error
        : new ApiError(
            ErrorCode.UNAVAILABLE,
            node + " denies what a verified head proves: " + error.message());
  }
}

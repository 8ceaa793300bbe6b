package coop.cirrane.client;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;

/**
 * Counts the copies of one submission that a node may have accepted. While there is one, another
 * node's {@linkplain ErrorCode#isConditional conditional} or overload refusal does not settle the
 * result.
 */
final class Deliveries {
  private int unrefusedCount;

  void recordSent() {
    unrefusedCount++;
  }

  boolean isUnsent() {
    return unrefusedCount == 0;
  }

  void recordUndelivered() {
    unrefusedCount--;
  }

  /** A node can answer UNAVAILABLE or INTERNAL after it has forwarded the submission. */
  void recordError(ApiError error) {
    if (error.code() != ErrorCode.UNAVAILABLE && error.code() != ErrorCode.INTERNAL) {
      unrefusedCount--;
    }
  }

  /** Returns {@code error}, or UNAVAILABLE if another copy can still take effect. */
  ApiError qualifyRefusal(ApiError error) {
    return (error.code().isConditional() || error.code() == ErrorCode.OVERLOADED)
            && unrefusedCount > 0
        ? new ApiError(
            ErrorCode.UNAVAILABLE,
            "the result is unknown, because a node may have accepted the submission that was refused with: "
                + error.message())
        : error;
  }
}

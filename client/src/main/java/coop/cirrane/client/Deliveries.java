package coop.cirrane.client;

import com.google.common.collect.Maps;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.json.Json;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Tracks the copies of one submission that a node may have accepted. While there is one, another
 * node's {@linkplain ErrorCode#isConditional conditional}, overload or unconfirmed refusal does not
 * settle the result.
 */
final class Deliveries {
  /** One element per unrefused copy. */
  private final List<URI> recipients = new ArrayList<>(1);

  void recordSent(URI node) {
    recipients.add(node);
  }

  boolean isUnsent() {
    return recipients.isEmpty();
  }

  boolean hasCopyOutside(URI node) {
    return !recipients.stream().allMatch(node::equals);
  }

  void recordUndelivered(URI node) {
    recipients.remove(node);
  }

  /** A node can answer UNAVAILABLE or INTERNAL after it has forwarded the submission. */
  void recordError(URI node, ApiError error) {
    if (error.code() != ErrorCode.UNAVAILABLE && error.code() != ErrorCode.INTERNAL) {
      recipients.remove(node);
    }
  }

  /**
   * Returns {@code refusal}, or UNAVAILABLE if {@code codesByNode} has another code too. No proof
   * covers a refusal, so the number of nodes that give one does not decide.
   */
  static ApiError requireAgreement(ApiError refusal, Map<URI, ErrorCode> codesByNode) {
    return codesByNode.values().stream().allMatch(code -> code == refusal.code())
        ? refusal
        : new ApiError(
            ErrorCode.UNAVAILABLE,
            "the result is unknown, because the nodes' refusals differ: %s; one of them is: %s"
                .formatted(Maps.transformValues(codesByNode, Json::toName), refusal.message()));
  }

  /** Returns {@code error}, or UNAVAILABLE if another copy can still take effect. */
  ApiError qualifyRefusal(ApiError error) {
    return (error.code().isConditional() || error.code() == ErrorCode.OVERLOADED) && !isUnsent()
        ? new ApiError(
            ErrorCode.UNAVAILABLE,
            "the result is unknown, because a node may have accepted the submission that was refused with: "
                + error.message())
        : error;
  }
}

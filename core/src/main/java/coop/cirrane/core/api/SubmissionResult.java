package coop.cirrane.core.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import coop.cirrane.core.codec.Digest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node's answer to a submission. Only a receipt shows that a proposal is committed. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SubmissionResult(
    Status status, @Nullable Digest proposalId, @Nullable ApiError error) {
  /** Whether the node holds the submission. */
  public enum Status {
    /** The node forwards it from memory. It is not committed, and a crash can lose it. */
    RECEIVED,
    REFUSED
  }

  public static SubmissionResult create(@Nullable Digest proposalId, Optional<ApiError> error) {
    return new SubmissionResult(
        error.isEmpty() ? Status.RECEIVED : Status.REFUSED, proposalId, error.orElse(null));
  }
}

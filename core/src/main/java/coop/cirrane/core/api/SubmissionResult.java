package coop.cirrane.core.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import coop.cirrane.core.codec.Digest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One node's answer to a submission. Only a receipt shows that a proposal is committed. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SubmissionResult(
    Status status, @Nullable Digest proposalId, @Nullable ApiError error) {
  /** A refusal with the code {@code unavailable} leaves the result unknown. */
  public enum Status {
    /**
     * A final block holds it, by that node's word. A proposal is then open, and not yet decided.
     */
    RECEIVED,
    REFUSED
  }

  public static SubmissionResult create(@Nullable Digest proposalId, Optional<ApiError> error) {
    return new SubmissionResult(
        error.isEmpty() ? Status.RECEIVED : Status.REFUSED, proposalId, error.orElse(null));
  }
}

package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts failures to the errors that clients see. */
final class ApiErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiErrors.class);

  private ApiErrors() {}

  static ApiError fromRejection(Rejection rejection) {
    if (rejection.code() == Rejection.Code.QUOTA_EXCEEDED) {
      return new ApiError(ErrorCode.OVERLOADED, rejection.message());
    }
    return new ApiError(ErrorCode.valueOf(rejection.code().name()), rejection.message());
  }

  /** For work on input that is already validated, whose failure must not blame the request. */
  static ApiError fromNodeFailure(Throwable failure) {
    ApiError error = fromFailure(failure);
    return error.code() == ErrorCode.BAD_REQUEST
        ? new ApiError(ErrorCode.INTERNAL, error.message())
        : error;
  }

  static ApiError fromFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException
            ? Objects.requireNonNullElse(failure.getCause(), failure)
            : failure;
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case ApiException e -> e.getError();
      case IllegalArgumentException _ -> new ApiError(ErrorCode.BAD_REQUEST, message);
      case HistoryUnavailableException _ -> new ApiError(ErrorCode.UNAVAILABLE, message);
      case TimeoutException _ ->
          new ApiError(ErrorCode.UNAVAILABLE, "the replica thread did not answer in time");
      case InterruptedException _, RejectedExecutionException _ ->
          new ApiError(ErrorCode.UNAVAILABLE, "the node is stopping");
      default -> {
        LOGGER.error("An API request failed", cause);
        yield new ApiError(ErrorCode.INTERNAL, "internal error; the node's log has the cause");
      }
    };
  }
}

package coop.cirrane.core.api;

/** Carries an {@link ApiError}: a route throws it, and a client's future fails with it. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient ApiError error;

  public ApiException(ApiError error) {
    super(error.message(), null, false, false);
    this.error = error;
  }

  public ApiException(ErrorCode code, String message) {
    this(new ApiError(code, message));
  }

  public ApiError getError() {
    return error;
  }
}

package coop.cirrane.core.codec;

/** Reports bytes that are not the canonical encoding of the expected type. */
public final class DecodingException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public DecodingException(String message) {
    super(message);
  }

  public DecodingException(String message, Throwable cause) {
    super(message, cause);
  }
}

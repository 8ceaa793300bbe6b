package coop.cirrane.core.json;

/** Reports JSON that is malformed or is not the expected form. The message names the field. */
public final class JsonFormatException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public JsonFormatException(String message) {
    super(message);
  }

  public JsonFormatException(String message, Throwable cause) {
    super(message, cause);
  }
}

package coop.cirrane.core.receipt;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Reports a proof that is not authentic. The message names the check that failed. */
public final class VerificationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public VerificationException(String message) {
    super(message);
  }

  /** Throws unless {@code condition} holds. Each {@code %s} takes one of {@code arguments}. */
  @FormatMethod
  public static void check(boolean condition, String template, @Nullable Object... arguments) {
    if (!condition) {
      throw new VerificationException(String.format(template, arguments));
    }
  }
}

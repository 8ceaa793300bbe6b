package coop.cirrane.consensus.ballotsigning;

import com.google.errorprone.annotations.FormatMethod;
import coop.cirrane.consensus.ballotsigning.BallotResult.Refusal.Reason;

/** Ends a request that has changed nothing yet. */
final class RefusalException extends Exception {
  private static final long serialVersionUID = 1;

  private final Reason reason;

  @FormatMethod
  RefusalException(Reason reason, String template, Object... arguments) {
    super(template.formatted(arguments), null, false, false);
    this.reason = reason;
  }

  BallotResult.Refusal toResult() {
    return new BallotResult.Refusal(reason, String.valueOf(getMessage()));
  }
}

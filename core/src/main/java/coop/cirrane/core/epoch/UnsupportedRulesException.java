package coop.cirrane.core.epoch;

/** An epoch has a later rules version than this software implements. It is not a verdict. */
public final class UnsupportedRulesException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public UnsupportedRulesException(long epochNumber, int rulesVersion) {
    super(
        "epoch %s has rules_version %s, which this software does not implement; install a newer release"
            .formatted(epochNumber, rulesVersion));
  }
}

package coop.cirrane.core.entry;

/** The result of a proposal. The order of the constants is part of the format. */
public enum Outcome {
  PASSED,
  REJECTED,
  EXPIRED,
  WITHDRAWN,
  SUPERSEDED
}

package coop.cirrane.core.evidence;

/** The signing rule that a node broke. The order of the constants is part of the format. */
public enum OffenseKind {
  DOUBLE_PROPOSE,
  DOUBLE_NOTARIZE,
  DOUBLE_FINALIZE,
  FINALIZE_AND_NULLIFY,
  CONFLICTING_BALLOTS
}

package coop.cirrane.core.ballot;

/** A node's ballot on one proposal. The order of the constants is part of the format. */
public enum Choice {
  /** No ballot yet. A later sheet may fill the position. */
  BLANK,
  YES,
  NO,
  ABSTAIN
}

package coop.cirrane.ledger;

/** A key's version and the entry that set it. */
record KeyVersion(long version, long ledgerIndex) {
  static final KeyVersion UNSET = new KeyVersion(0, -1);
}

package coop.cirrane.ledger.table;

/** A key's version and the entry that set it. */
public record KeyVersion(long version, long ledgerIndex) {
  public static final KeyVersion UNSET = new KeyVersion(0, -1);
}

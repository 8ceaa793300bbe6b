package coop.cirrane.ledger;

/** The current value of a key of one proposal type, and the entry that set it. */
public record KeyValue(String value, long version, long ledgerIndex) {}

package coop.cirrane.core.api;

import coop.cirrane.core.receipt.Receipt;

/**
 * The current value of a key, after a read barrier, with the receipt of the decision that set it.
 */
public record ValueResponse(String value, long version, long ledgerIndex, Receipt receipt) {}

package coop.cirrane.ledger;

import coop.cirrane.core.codec.Digest;

/** Where a proposal without an outcome is. */
public record OpenPosition(Digest openingHash, long openingHeight, int position) {}

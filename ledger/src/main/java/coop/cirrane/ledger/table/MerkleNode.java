package coop.cirrane.ledger.table;

import coop.cirrane.core.codec.Digest;

/** The root of the 2^{@code level} entries that start at {@code index} * 2^level. */
public record MerkleNode(int level, long index, Digest hash) {}

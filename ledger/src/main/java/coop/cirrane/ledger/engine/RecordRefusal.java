package coop.cirrane.ledger.engine;

/** Why a block cannot hold a record. */
public enum RecordRefusal {
  /** A signer is not in the snapshot, or the bitmap is that of another snapshot. */
  UNKNOWN_SIGNER,
  /** A signer has no fence, or one that is later than the anchor. */
  FENCED,
  /** The anchor is above the parent block, and may yet become an ancestor. */
  FUTURE_ANCHOR,
  /** The anchor is on another branch, has left the state, or is not that of the record. */
  UNUSABLE_ANCHOR,
  /** The record adds no ballot and yields no entry. */
  NOTHING_NEW,
  /** The record's pages exceed what one block may use. */
  TOO_LARGE,
  /** No signer that gains from the record has a token yet. */
  NO_TOKEN,
  /** A later block can have the capacity. */
  BLOCK_FULL
}

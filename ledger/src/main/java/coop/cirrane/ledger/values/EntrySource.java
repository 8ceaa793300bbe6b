package coop.cirrane.ledger.values;

import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.VersionEntry;

/** Reads a node's history for a proof. Both methods throw if the node lacks the entry. */
public interface EntrySource {
  /** Returns a decision with its path to the ledger root of the proof's head. */
  VersionEntry proveEntry(long ledgerIndex);

  /**
   * Returns the index of the entry that set {@code version}. It is asked for the first entry of a
   * later page, and below an entry of rules versions 1 to 3, which names no predecessor.
   */
  long getLedgerIndex(ValueKey key, long version);
}

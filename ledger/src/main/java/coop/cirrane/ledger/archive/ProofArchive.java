package coop.cirrane.ledger.archive;

import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.receipt.ConflictProof;
import coop.cirrane.core.receipt.RangeReceipt;
import java.util.List;

/**
 * The proofs of the entries of rules version 4. It is thread-safe, and throws like {@link
 * LedgerArchive}. A {@code head} is the latest head or any other of this ledger that covers the
 * entries, and a {@code knownEpoch} is one that the recipient has verified, at most the head's.
 */
public interface ProofArchive {

  /** With {@code addsLateRecords}, it also holds the ballots after the outcome up to the head. */
  RangeReceipt createReceipt(long ledgerIndex, Head head, long knownEpoch, boolean addsLateRecords);

  /** Returns the proof of an offense entry or a conflict entry. */
  ConflictProof createConflictProof(long ledgerIndex, Head head, long knownEpoch);

  /**
   * Returns the path from leaf {@code index} to the root of the first {@code size} logged headers.
   */
  List<Digest> proveHeader(long index, long size);

  /** Returns a decision's counted and late ballots, by the node indexes of its weight epoch. */
  EntryBallots readBallots(long ledgerIndex);
}

package coop.cirrane.ledger.archive;

import coop.cirrane.core.api.EntryBallots;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.evidence.EpochRecord;
import coop.cirrane.core.receipt.ConflictProof;
import coop.cirrane.core.receipt.RangeReceipt;
import java.util.Optional;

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

  /** Returns a decision's counted and late ballots, by the node indexes of its weight epoch. */
  EntryBallots readBallots(long ledgerIndex);

  /**
   * Returns the stored record that gave a voter its ballot on a proposal, open or decided: its
   * first one by the deadline under the keys that it has had without a change up to {@code
   * epochNumber}. A holder compares another record of that voter and epoch with it.
   */
  Optional<EpochRecord> findCountedRecord(long proposalNumber, int voterNumber, long epochNumber);
}

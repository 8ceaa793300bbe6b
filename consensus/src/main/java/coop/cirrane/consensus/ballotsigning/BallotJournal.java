package coop.cirrane.consensus.ballotsigning;

import java.util.List;
import java.util.function.Consumer;

/** The log of a {@link BallotSigner}. A write throws if it fails. */
public interface BallotJournal {
  /** Passes the records to {@code consumer} in order. A missing or damaged journal has none. */
  void replay(Consumer<BallotJournalRecord> consumer);

  /**
   * Appends atomically. The records must be durable before the results of the present {@link
   * BallotSigner#process} call are used, which lets a journal share the sync with votes.
   */
  void append(List<BallotJournalRecord> records);

  /** Returns whether the journal has grown so much that it needs {@link #replace}. */
  boolean isCompactionDue();

  /** Replaces all records atomically, and returns after the sync. */
  void replace(List<BallotJournalRecord> records);
}

package coop.cirrane.consensus.signing;

import java.util.List;

/** Durable storage for the signer. Both writes return only after a sync, and throw if it fails. */
public interface SigningJournal {
  /** Returns the records, or an empty list if the journal is missing or corrupt. */
  List<JournalRecord> load();

  /** Adds to a journal that {@link #load} found or {@link #replace} wrote. */
  void append(List<JournalRecord> records);

  /** Replaces the whole journal atomically, or creates it. */
  void replace(List<JournalRecord> records);
}

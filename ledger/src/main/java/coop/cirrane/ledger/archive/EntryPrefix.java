package coop.cirrane.ledger.archive;

import coop.cirrane.core.entry.Entry;
import java.util.List;

/** The first entries of the block at {@code height}. */
public record EntryPrefix(long height, List<Entry> entries) {
  public static final EntryPrefix EMPTY = new EntryPrefix(0, List.of());

  public boolean containsEntry(long ledgerIndex) {
    return !entries.isEmpty()
        && ledgerIndex >= entries.getFirst().index()
        && ledgerIndex <= entries.getLast().index();
  }

  public Entry getEntry(long ledgerIndex) {
    return entries.get(Math.toIntExact(ledgerIndex - entries.getFirst().index()));
  }
}

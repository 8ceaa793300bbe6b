package coop.cirrane.ledger.archive;

import coop.cirrane.core.entry.Entry;
import java.util.List;

/**
 * The first entries of the block at {@code height}.
 *
 * @param ledgerSize the size after all entries of that block
 */
public record EntryPrefix(long height, long ledgerSize, List<Entry> entries) {
  public static final EntryPrefix EMPTY = new EntryPrefix(0, 0, List.of());

  public boolean containsEntry(long ledgerIndex) {
    return !entries.isEmpty()
        && ledgerIndex >= entries.getFirst().index()
        && ledgerIndex <= entries.getLast().index();
  }

  /** Returns whether the block has that entry, inside or after this prefix. */
  public boolean isInBlock(long ledgerIndex) {
    return !entries.isEmpty()
        && ledgerIndex >= entries.getFirst().index()
        && ledgerIndex < ledgerSize;
  }

  public Entry getEntry(long ledgerIndex) {
    return entries.get(Math.toIntExact(ledgerIndex - entries.getFirst().index()));
  }
}

package coop.cirrane.node.policy;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.KeyValue;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads a key as it was just before a proposal's outcome. Thread-safe. */
final class EarlierValues {
  private EarlierValues() {}

  /** Throws {@link HistoryUnavailableException} if this node lacks the outcome or that version. */
  static Optional<KeyValue> findValue(
      LedgerArchive archive, Digest proposalId, String type, String key) {
    OptionalLong endIndex = archive.findDecisionIndex(proposalId);
    if (endIndex.isEmpty()) {
      throw new HistoryUnavailableException("this node holds no outcome of " + proposalId);
    }
    while (endIndex.isPresent()) {
      EntryPage page =
          archive.listLastEntries(EntryFilter.forKeyHistory(type, key), 0, endIndex.getAsLong(), 1);
      if (!page.entries().isEmpty()) {
        return Optional.of(page.entries().getFirst().toKeyValue(type, key));
      }
      endIndex = page.nextIndex();
    }
    return Optional.empty();
  }
}

package coop.cirrane.node.storage;

import com.google.common.primitives.Longs;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.table.KeyValue;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Finds the version of a key that is in force at a time. Versions without an effective time come
 * into force in ledger order, so a search backward finds them. Each other version has an index row.
 * Not thread-safe.
 */
final class ValueHistory {
  private final DiskLedgerStore store;
  private final EntryReader reader;
  private final String type;
  private final String key;
  private final long ledgerSize;

  ValueHistory(DiskLedgerStore store, String type, String key, long ledgerSize) {
    this.store = store;
    reader = new EntryReader(store);
    this.type = type;
    this.key = key;
    this.ledgerSize = ledgerSize;
  }

  /** See {@link LedgerArchive#findValueInForce}. {@code latest} is the key's highest version. */
  Optional<KeyValue> findInForce(KeyValue latest, long maxEntryTimeMs, long maxEffectiveMs) {
    boolean isInForce =
        latest.effectiveMs().isPresent()
            ? latest.effectiveMs().getAsLong() <= maxEffectiveMs
            : maxEntryTimeMs == Long.MAX_VALUE
                || (latest.changedMs() > 0 && latest.changedMs() <= maxEntryTimeMs);
    if (isInForce && latest.ledgerIndex() < ledgerSize) {
      return Optional.of(latest);
    }
    // A key whose only version is scheduled needs no history, which this node may lack.
    if (ledgerSize == 0 || (latest.version() == 1 && latest.effectiveMs().isPresent())) {
      return Optional.empty();
    }
    long datedIndex = findDatedIndex(maxEffectiveMs);
    long endIndex = Math.min(ledgerSize, latest.ledgerIndex() + 1);
    if (maxEntryTimeMs < Long.MAX_VALUE) {
      endIndex = Math.min(endIndex, reader.findFirstIndexAt(maxEntryTimeMs + 1, ledgerSize));
    }
    long ledgerIndex = Math.max(datedIndex, findUndatedIndex(datedIndex + 1, endIndex));
    // Missing history could hold a later version whose effective time has come.
    reader.checkHeld(Math.max(0, ledgerIndex), ledgerSize);
    return ledgerIndex < 0 ? Optional.empty() : Optional.of(readValue(ledgerIndex));
  }

  /** Returns the last entry whose effective time is at most {@code maxEffectiveMs}, or -1. */
  private long findDatedIndex(long maxEffectiveMs) {
    long[] ledgerIndex = {-1};
    store
        .getIndex()
        .scanState(
            IndexKeys.forDatedVersion(type, key, ledgerSize - 1),
            IndexKeys.forDatedVersion(type, key, -1),
            (rowKey, value) -> {
              if (Longs.fromByteArray(value) <= maxEffectiveMs) {
                ledgerIndex[0] = IndexKeys.readDatedIndex(rowKey);
              }
              return ledgerIndex[0] < 0;
            });
    return ledgerIndex[0];
  }

  /** Returns the last entry of the range that set the key without an effective time, or -1. */
  private long findUndatedIndex(long startIndex, long endIndex) {
    for (OptionalLong nextIndex = OptionalLong.of(endIndex); nextIndex.isPresent(); ) {
      EntryPage page =
          new ReverseEntrySearch(store, reader, EntryFilter.forKeyHistory(type, key), 1)
              .findPage(startIndex, nextIndex.getAsLong());
      for (EntryDetails details : page.entries()) {
        if (details.proposal().orElseThrow().proposal().effectiveMs().isEmpty()) {
          return details.entry().index();
        }
      }
      nextIndex = page.nextIndex();
    }
    return -1;
  }

  private KeyValue readValue(long ledgerIndex) {
    EntryDetails details = reader.getDetails(ledgerIndex);
    Proposal proposal = details.proposal().orElseThrow().proposal();
    KeyChange change = proposal.findChange(type, key).orElseThrow();
    return new KeyValue(
        change.value(),
        ((Entry.Decision) details.entry().content())
            .getKeyVersion(proposal.changes().indexOf(change)),
        ledgerIndex,
        details.entry().timestampMs(),
        proposal.effectiveMs());
  }
}

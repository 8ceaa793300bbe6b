package coop.cirrane.node.storage;

import com.google.common.primitives.Longs;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.archive.EntryDetails;
import coop.cirrane.ledger.archive.EntryFilter;
import coop.cirrane.ledger.archive.EntryPage;
import coop.cirrane.ledger.table.KeyValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;

/**
 * Finds when the versions of a key are in force. Versions without an effective time come into force
 * in ledger order, so a search backward finds them. Each other version has an index row. Not
 * thread-safe.
 */
final class ValueHistory {
  private static final int SEARCH_PAGE_SIZE = 16;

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
    // A key whose only version is scheduled or too new needs no history, which this node may lack.
    if (ledgerSize == 0
        || (latest.version() == 1
            && (latest.effectiveMs().isPresent() || latest.ledgerIndex() >= ledgerSize))) {
      return Optional.empty();
    }
    long endIndex = Math.min(ledgerSize, latest.ledgerIndex() + 1);
    long datedIndex = findDatedIndex(maxEffectiveMs, endIndex);
    if (maxEntryTimeMs < Long.MAX_VALUE) {
      endIndex = Math.min(endIndex, reader.findFirstIndexAt(maxEntryTimeMs + 1, ledgerSize));
    }
    long ledgerIndex = Math.max(datedIndex, findUndatedIndex(datedIndex + 1, endIndex));
    // Missing history could hold a later version whose effective time has come.
    reader.checkHeld(Math.max(0, ledgerIndex), ledgerSize);
    return ledgerIndex < 0 ? Optional.empty() : Optional.of(readValue(ledgerIndex));
  }

  /** See {@link LedgerArchive#readHistory}. */
  KeyHistory readPage(long endIndex, int maxCount, long nowMs) {
    EntryPage page =
        new ReverseEntrySearch(store, reader, EntryFilter.forKeyHistory(type, key), maxCount)
            .findPage(0, Math.min(endIndex, ledgerSize));
    List<KeyHistory.Version> versions = new ArrayList<>();
    Successors successors = page.entries().isEmpty() ? Successors.NONE : findSuccessors(endIndex);
    for (EntryDetails details : page.entries().reversed()) {
      KeyValue value = details.toKeyValue(type, key);
      SignedProposal signed = details.proposal().orElseThrow();
      versions.add(
          new KeyHistory.Version(
              value.version(),
              value.ledgerIndex(),
              successors.getStatus(value, nowMs),
              value.effectiveMs().orElse(value.changedMs()),
              successors.equals(Successors.NONE) ? null : successors.getStartMs(),
              signed.id(),
              signed.proposal().memberId(),
              value.value(),
              signed.proposal().rationale()));
      successors = successors.addVersion(value);
    }
    return new KeyHistory(
        versions, page.nextIndex().isPresent() ? page.nextIndex().getAsLong() : null);
  }

  /** The earliest times of the higher versions with and without an effective time. */
  private record Successors(long datedMs, long undatedMs) {
    static final Successors NONE = new Successors(Long.MAX_VALUE, Long.MAX_VALUE);

    long getStartMs() {
      return Math.min(datedMs, undatedMs);
    }

    Successors addVersion(KeyValue value) {
      return value.effectiveMs().isPresent()
          ? new Successors(Math.min(datedMs, value.effectiveMs().getAsLong()), undatedMs)
          : new Successors(datedMs, value.changedMs());
    }

    /** An undated version counts at once, even if its block's time is ahead of {@code nowMs}. */
    KeyHistory.Status getStatus(KeyValue value, long nowMs) {
      return KeyHistory.Status.fromPeriod(
          value.effectiveMs().orElse(value.changedMs()),
          getStartMs(),
          value.effectiveMs().orElse(0) <= nowMs,
          undatedMs < Long.MAX_VALUE || datedMs <= nowMs);
    }
  }

  private Successors findSuccessors(long startIndex) {
    if (startIndex >= ledgerSize) {
      return Successors.NONE;
    }
    reader.checkHeld(startIndex, ledgerSize);
    long[] datedMs = {Long.MAX_VALUE};
    scanDatedVersions(
        startIndex,
        ledgerSize,
        (_, effectiveMs) -> {
          datedMs[0] = Math.min(datedMs[0], effectiveMs);
          return true;
        });
    for (OptionalLong nextIndex = OptionalLong.of(startIndex); nextIndex.isPresent(); ) {
      EntryPage page =
          new EntrySearch(
                  store,
                  EntryFilter.forKeyHistory(type, key),
                  nextIndex.getAsLong(),
                  SEARCH_PAGE_SIZE)
              .findPage(ledgerSize);
      for (EntryDetails details : page.entries()) {
        // Times never fall, so no later entry can start earlier than this one.
        if (details.entry().timestampMs() > datedMs[0]) {
          return new Successors(datedMs[0], Long.MAX_VALUE);
        }
        if (details.proposal().orElseThrow().proposal().effectiveMs().isEmpty()) {
          return new Successors(datedMs[0], details.entry().timestampMs());
        }
      }
      nextIndex = page.nextIndex();
    }
    return new Successors(datedMs[0], Long.MAX_VALUE);
  }

  /** Returns the last entry whose effective time is at most {@code maxEffectiveMs}, or -1. */
  private long findDatedIndex(long maxEffectiveMs, long endIndex) {
    long[] foundIndex = {-1};
    scanDatedVersions(
        0,
        endIndex,
        (ledgerIndex, effectiveMs) -> {
          if (effectiveMs <= maxEffectiveMs) {
            foundIndex[0] = ledgerIndex;
          }
          return foundIndex[0] < 0;
        });
    return foundIndex[0];
  }

  /**
   * Passes ledger indexes and effective times, highest first, until {@code visitor} returns false.
   */
  private void scanDatedVersions(long startIndex, long endIndex, BiPredicate<Long, Long> visitor) {
    if (startIndex < endIndex) {
      store
          .getIndex()
          .scanState(
              IndexKeys.forDatedVersion(type, key, endIndex - 1),
              IndexKeys.forDatedVersion(type, key, startIndex - 1),
              (rowKey, value) ->
                  visitor.test(IndexKeys.readDatedIndex(rowKey), Longs.fromByteArray(value)));
    }
  }

  /** Returns the last entry of the range that set the key without an effective time, or -1. */
  private long findUndatedIndex(long startIndex, long endIndex) {
    for (OptionalLong nextIndex = OptionalLong.of(endIndex); nextIndex.isPresent(); ) {
      EntryPage page =
          new ReverseEntrySearch(
                  store, reader, EntryFilter.forKeyHistory(type, key), 1, this::isDated)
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

  private boolean isDated(long ledgerIndex) {
    return store.getIndex().getState(IndexKeys.forDatedVersion(type, key, ledgerIndex)) != null;
  }

  private KeyValue readValue(long ledgerIndex) {
    return reader.getDetails(ledgerIndex).toKeyValue(type, key);
  }
}

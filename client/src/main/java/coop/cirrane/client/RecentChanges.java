package coop.cirrane.client;

import com.google.common.collect.MapMaker;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.EntryList;
import coop.cirrane.core.api.HeadResponse;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.ValueSchedule;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The proved decisions that the ledger has committed during one call. Only they excuse a difference
 * between the lists of two nodes. It reads nothing until two answers differ. Thread-safe.
 */
final class RecentChanges {
  private final Supplier<CompletableFuture<HeadResponse>> getHead;
  private final Function<EntryQuery, CompletableFuture<EntryList>> listEntries;
  private final Set<Digest> decidedIds = ConcurrentHashMap.newKeySet();
  private final Map<Digest, Long> timesByVersionHash = new ConcurrentHashMap<>();
  private final Map<KeySchedule.Key, NavigableMap<Long, Long>> effectiveTimesByKey =
      new ConcurrentHashMap<>();

  /** The answers whose requests follow the first head. Weak keys compare by identity. */
  private final Set<Object> coveredAnswers =
      Collections.newSetFromMap(new MapMaker().weakKeys().makeMap());

  private final long callTimeMs = System.currentTimeMillis();
  private CompletableFuture<?> lastUpdate = CompletableFuture.completedFuture(null);
  private @Nullable Object lastAnswer;

  /** The height of the first head that was confirmed during the call, or -1. */
  private volatile long startHeight = -1;

  private volatile long nextIndex;

  /** Each decision from the first head up to this time has been read. */
  private volatile long readTimeMs;

  RecentChanges(
      Supplier<CompletableFuture<HeadResponse>> getHead,
      Function<EntryQuery, CompletableFuture<EntryList>> listEntries) {
    this.getHead = getHead;
    this.listEntries = listEntries;
  }

  /**
   * Returns {@code answer} once the decisions before it have been read. It never fails, because a
   * failure would discard the answer, and let the one that it contradicts stand.
   *
   * @param isAfterStart the result of {@link #hasStarted} before the request of {@code answer}
   */
  synchronized <T> CompletableFuture<T> updateForAnswer(T answer, boolean isAfterStart) {
    if (isAfterStart) {
      coveredAnswers.add(answer);
    }
    boolean isDifferent = lastAnswer != null && !lastAnswer.equals(answer);
    lastAnswer = answer;
    if (!isDifferent) {
      return CompletableFuture.completedFuture(answer);
    }
    CompletableFuture<T> update =
        lastUpdate.thenCompose(_ -> readDecisions()).handle((_, _) -> answer);
    lastUpdate = update;
    return update;
  }

  private CompletableFuture<?> readDecisions() {
    long requestTimeMs = System.currentTimeMillis();
    return getHead.get().thenCompose(this::applyHead).thenRun(() -> readTimeMs = requestTimeMs);
  }

  private CompletableFuture<?> applyHead(HeadResponse response) {
    if (startHeight < 0) {
      nextIndex = response.ledgerSize();
      startHeight = response.head() == null ? 0 : response.head().header().height();
    }
    return readEntries(response.ledgerSize());
  }

  private CompletableFuture<?> readEntries(long endIndex) {
    if (nextIndex >= endIndex) {
      return CompletableFuture.completedFuture(null);
    }
    int pageSize = (int) Math.min(endIndex - nextIndex, ApiLimits.MAX_PAGE_SIZE);
    return listEntries
        .apply(EntryQuery.forRange(nextIndex, pageSize))
        .thenCompose(
            page -> {
              page.entries().forEach(this::addEntry);
              nextIndex = page.entries().getLast().entry().index() + 1;
              return readEntries(endIndex);
            });
  }

  private void addEntry(ProvenEntry item) {
    Entry entry = item.entry();
    if (item.proposal() == null || !(entry.content() instanceof Entry.Decision decision)) {
      return;
    }
    decidedIds.add(decision.proposalId());
    if (decision.outcome() != Outcome.PASSED) {
      return;
    }
    Proposal proposal = item.proposal().proposal();
    Long effectiveMs =
        proposal.effectiveMs().isPresent() ? proposal.effectiveMs().getAsLong() : null;
    List<KeyChange> changes = proposal.changes();
    for (int index = 0; index < changes.size(); index++) {
      KeyChange change = changes.get(index);
      KeyList.Version version =
          new KeyList.Version(
              change.value(), decision.getKeyVersion(index), entry.index(), null, effectiveMs);
      timesByVersionHash.put(
          hashVersion(change.type(), change.key(), version), entry.timestampMs());
      effectiveTimesByKey
          .computeIfAbsent(
              new KeySchedule.Key(change.type(), change.key()), _ -> new ConcurrentSkipListMap<>())
          .put(entry.index(), Objects.requireNonNullElse(effectiveMs, entry.timestampMs()));
    }
  }

  /** Omits the time of the entry, which not every answer has. */
  private static Digest hashVersion(String type, String key, KeyList.Version version) {
    return Digest.hash(
        Json.toBytes(
            Arrays.asList(
                type,
                key,
                version.value(),
                version.version(),
                version.ledgerIndex(),
                version.effectiveMs())));
  }

  boolean hasVersion(String type, String key, KeyList.Version version) {
    Long timeMs = timesByVersionHash.get(hashVersion(type, key, version));
    return timeMs != null && (version.changedMs() == null || timeMs.equals(version.changedMs()));
  }

  boolean hasStarted() {
    return startHeight >= 0;
  }

  /** Returns whether no unread decision can lie between {@code answer} and the first head. */
  boolean coversAnswer(Object answer) {
    return coveredAnswers.contains(answer);
  }

  /** Returns whether the entry at {@code ledgerIndex} has been read or precedes the first head. */
  boolean hasReachedIndex(long ledgerIndex) {
    return ledgerIndex < nextIndex;
  }

  Set<KeySchedule.Key> getChangedKeys() {
    return effectiveTimesByKey.keySet();
  }

  /** Returns the times by ledger index. A version without one has the time of its entry. */
  NavigableMap<Long, Long> getEffectiveTimes(KeySchedule.Key key) {
    return effectiveTimesByKey.getOrDefault(key, Collections.emptyNavigableMap());
  }

  /** The lower bound keeps a local clock that is ahead from excusing every earlier time. */
  boolean isDuringCall(long timeMs) {
    return callTimeMs <= timeMs && timeMs <= readTimeMs;
  }

  /** Returns whether a decision cancels the version of {@code key} at {@code ledgerIndex}. */
  boolean isCancelled(KeySchedule.Key key, long ledgerIndex, long effectiveMs) {
    return getEffectiveTimes(key).tailMap(ledgerIndex, false).values().stream()
        .anyMatch(timeMs -> ValueSchedule.isCancelled(effectiveMs, timeMs));
  }

  boolean hasDecision(Digest proposalId) {
    return decidedIds.contains(proposalId);
  }

  /** Returns whether a block at {@code height} is known to follow the start of the call. */
  boolean isRecentHeight(long height) {
    return hasStarted() && height > startHeight;
  }
}

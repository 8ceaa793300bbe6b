package coop.cirrane.core.reads;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import coop.cirrane.core.api.KeyHistory;
import coop.cirrane.core.api.KeyList;
import coop.cirrane.core.api.KeySchedule;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.ValueSchedule;
import coop.cirrane.core.values.KeyLeaf;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueAnswer.KeyState;
import coop.cirrane.core.values.ValueAnswer.PassedVersion;
import coop.cirrane.core.values.ValueAnswer.VersionedValue;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Combines the answers of a source into a value, a list of keys or a history under one header. A
 * client, the offline verifier and a node differ only in their source. Not thread-safe.
 */
public final class ValueReader {
  private final AnswerSource source;
  private final KeyVersions versions;
  private final OptionalLong minTimeMs;
  private final SettingOverrides overrides;

  /** The present is the header's time, or {@code minTimeMs} if that is later. */
  public ValueReader(AnswerSource source, OptionalLong minTimeMs) {
    this.source = source;
    this.minTimeMs = minTimeMs;
    versions = new KeyVersions(source);
    overrides = new SettingOverrides(versions, Long.MAX_VALUE);
  }

  public static ValueQuery.Value createValueQuery(
      ValueKey key, OptionalLong atMs, OptionalLong minTimeMs) {
    return new ValueQuery.Value(key, atMs.isPresent() ? atMs : minTimeMs);
  }

  /** The page has {@code key} if it exists, and otherwise at most one that starts with it. */
  public static ValueQuery.Keys createScheduleQuery(ValueKey key, OptionalLong minTimeMs) {
    return new ValueQuery.Keys(Optional.of(key), Optional.empty(), 1, minTimeMs, true);
  }

  public static ValueQuery.History createHistoryQuery(ValueKey key, int pageSize) {
    return new ValueQuery.History(key, OptionalLong.empty(), pageSize);
  }

  /** Returns the epoch of the block after the header. */
  public Epoch getCurrentEpoch() {
    return source.getEpoch(versions.getCurrentEpochNumber());
  }

  /** Returns the version in force at {@code atMs}, or else at present, without its decision. */
  public ValueResult readValue(ValueKey key, OptionalLong atMs) {
    var answer = (ValueAnswer.Value) source.fetchAnswer(createValueQuery(key, atMs, minTimeMs));
    long timeMs = atMs.orElse(answer.timeMs());
    boolean isPast = timeMs < answer.timeMs();
    Optional<VersionedValue> value =
        answer
            .key()
            .flatMap(
                state ->
                    isPast
                        ? findPastVersion(state, timeMs)
                        : resolveState(state, timeMs).inForce());
    ValueResult.Status status;
    if (value.isEmpty()) {
      status =
          answer.key().isEmpty() ? ValueResult.Status.ABSENT : ValueResult.Status.NOT_YET_IN_FORCE;
    } else {
      SettingOverrides overridesAtTime =
          isPast ? new SettingOverrides(versions, timeMs) : overrides;
      status =
          isOverridden(overridesAtTime, key, value.get())
              ? ValueResult.Status.OVERRIDDEN
              : ValueResult.Status.IN_FORCE;
    }
    return new ValueResult(key, timeMs, status, value, Optional.empty());
  }

  /** Returns {@code result} with the decision that set its value. */
  public ValueResult addDecision(ValueResult result) {
    return new ValueResult(
        result.key(),
        result.timeMs(),
        result.status(),
        result.value(),
        result.value().map(value -> versions.fetchDecision(result.key(), value.version())));
  }

  private static boolean isOverridden(
      SettingOverrides overrides, ValueKey key, VersionedValue value) {
    return overrides.isOverridden(key, DecidedSetting.fromValue(value));
  }

  /** No version above the one in force at the header has started by an earlier time. */
  private Optional<VersionedValue> findPastVersion(KeyState state, long timeMs) {
    if (state.status() == ValueAnswer.Status.NOT_YET_IN_FORCE) {
      return Optional.empty();
    }
    VersionedValue inForce = state.inForce().orElse(null);
    if (inForce != null) {
      // The map lacks the time of an entry of rules version 1.
      ValueVersion version =
          inForce.version().changedMs() > 0
              ? inForce.version()
              : versions.fetchDecision(state.key(), inForce.version()).value().version();
      if (version.getStartMs() <= timeMs) {
        return Optional.of(new VersionedValue(version, inForce.value()));
      }
    }
    return Streams.stream(
            versions.iterateBelow(
                state.key(), inForce == null ? state.latest() : inForce.version()))
        .map(PassedVersion::value)
        .filter(value -> value.version().getStartMs() <= timeMs)
        .findFirst();
  }

  /** Takes the versions that an upgraded ledger's map lacks from the key's history. */
  private KeyState resolveState(KeyState state, long timeMs) {
    if (state.status() != ValueAnswer.Status.UNKNOWN) {
      return state;
    }
    Optional<VersionedValue> inForce = Optional.empty();
    List<VersionedValue> scheduled = new ArrayList<>();
    long endMs = state.latest().getStartMs();
    for (PassedVersion passed : versions.iterateBelow(state.key(), state.latest())) {
      long startMs = passed.value().version().getStartMs();
      if (startMs <= timeMs) {
        inForce = Optional.of(passed.value());
        break;
      }
      if (!ValueSchedule.isCancelled(startMs, endMs)) {
        scheduled.add(passed.value());
        endMs = startMs;
      }
    }
    return new KeyState(
        state.key(),
        inForce.isPresent() ? ValueAnswer.Status.IN_FORCE : ValueAnswer.Status.NOT_YET_IN_FORCE,
        inForce,
        state.latest(),
        state.latestValue(),
        OptionalLong.of(endMs),
        scheduled.reversed().stream().limit(KeyLeaf.MAX_SCHEDULED_COUNT).toList(),
        scheduled.size() <= KeyLeaf.MAX_SCHEDULED_COUNT);
  }

  /** Returns the first {@code limit} keys of {@code selection}, or all if it has fewer. */
  public KeyTable readKeys(KeySelection selection, int limit) {
    return readKeys(selection, limit, () -> true);
  }

  /** Ends the list after a page, with its cursor, once {@code hasCapacity} is false. */
  public KeyTable readKeys(KeySelection selection, int limit, BooleanSupplier hasCapacity) {
    checkArgument(limit >= 1, "limit must be >= 1, got %s", limit);
    List<KeySelection.Range> ranges = selection.listRanges(List.of());
    if (ranges.isEmpty()) {
      var _ = source.fetchAnswer(selection.createFirstQuery(limit, minTimeMs));
      ranges = selection.listRanges(Lists.transform(getCurrentEpoch().types(), ProposalType::name));
    }
    List<KeyList.Item> items = new ArrayList<>();
    List<KeySchedule> schedules = new ArrayList<>();
    for (KeySelection.Range range : ranges) {
      Optional<ValueKey> from = range.from();
      do {
        var page =
            (ValueAnswer.Keys)
                source.fetchAnswer(range.createQuery(from, limit - items.size(), minTimeMs));
        for (KeyState listed : page.keys()) {
          if (items.size() == limit) {
            return createTable(items, schedules, Optional.of(listed.key()));
          }
          KeyState state = resolveState(listed, page.timeMs());
          items.add(createItem(state));
          schedules.add(createSchedule(state));
        }
        from = page.nextKey();
        if (from.isPresent() && (items.size() == limit || !hasCapacity.getAsBoolean())) {
          return createTable(items, schedules, from);
        }
      } while (from.isPresent());
    }
    return createTable(items, schedules, Optional.empty());
  }

  private static KeyTable createTable(
      List<KeyList.Item> items, List<KeySchedule> schedules, Optional<ValueKey> nextKey) {
    return new KeyTable(
        new KeyList(items, nextKey.map(KeySelection::formatCursor).orElse(null)), schedules);
  }

  private KeyList.Item createItem(KeyState state) {
    Optional<VersionedValue> inForce =
        state.inForce().filter(value -> !isOverridden(overrides, state.key(), value));
    VersionedValue latest = new VersionedValue(state.latest(), state.latestValue().orElseThrow());
    return new KeyList.Item(
        state.key().type(),
        state.key().key(),
        inForce.map(ValueReader::toListedVersion).orElse(null),
        inForce.equals(Optional.of(latest)) ? null : toListedVersion(latest));
  }

  private static KeyList.Version toListedVersion(VersionedValue value) {
    ValueVersion version = value.version();
    return new KeyList.Version(
        value.value(),
        version.version(),
        version.ledgerIndex(),
        version.changedMs() == 0 ? null : version.changedMs(),
        version.effectiveMs().isPresent() ? version.effectiveMs().getAsLong() : null);
  }

  public KeySchedule readSchedule(ValueKey key) {
    var page = (ValueAnswer.Keys) source.fetchAnswer(createScheduleQuery(key, minTimeMs));
    return page.keys().stream()
        .filter(state -> state.key().equals(key))
        .map(state -> createSchedule(resolveState(state, page.timeMs())))
        .findAny()
        .orElse(KeySchedule.EMPTY);
  }

  private static KeySchedule createSchedule(KeyState state) {
    if (state.nextStartMs().isEmpty()) {
      return KeySchedule.EMPTY;
    }
    VersionedValue latest = new VersionedValue(state.latest(), state.latestValue().orElseThrow());
    return new KeySchedule(
        Stream.concat(state.scheduled().stream(), Stream.of(latest))
            .map(
                item ->
                    new KeySchedule.Version(
                        item.value(),
                        item.version().version(),
                        item.version().ledgerIndex(),
                        item.version().getStartMs()))
            .toList(),
        state.isScheduleComplete(),
        state.latest().version() == 1
            ? null
            : state.inForce().map(value -> value.version().version()).orElse(0L));
  }

  /**
   * Passes the versions of a key, highest first, to {@code visitor} until it returns false. Each
   * has its status at present.
   */
  public void readHistory(ValueKey key, int pageSize, Predicate<HistoryItem> visitor) {
    List<PassedVersion> firstPage =
        ((ValueAnswer.History) source.fetchAnswer(createHistoryQuery(key, pageSize))).versions();
    if (firstPage.isEmpty()) {
      return;
    }
    long timeMs = Math.max(source.getHeader().timestampMs(), minTimeMs.orElse(0));
    long endMs = Long.MAX_VALUE;
    for (PassedVersion passed :
        Iterables.concat(
            firstPage,
            versions.iterateBelow(key, firstPage.getLast().value().version(), pageSize))) {
      ValueVersion version = passed.value().version();
      long startMs = version.getStartMs();
      KeyHistory.Status status =
          KeyHistory.Status.fromPeriod(startMs, endMs, startMs <= timeMs, endMs <= timeMs);
      if (status == KeyHistory.Status.IN_FORCE && isOverridden(overrides, key, passed.value())) {
        status = KeyHistory.Status.REPLACED;
      }
      Proposal proposal = passed.proposal();
      KeyHistory.Version row =
          new KeyHistory.Version(
              version.version(),
              version.ledgerIndex(),
              status,
              startMs,
              endMs == Long.MAX_VALUE ? null : endMs,
              passed.proposalId(),
              proposal.memberId(),
              passed.value().value(),
              proposal.rationale());
      if (!visitor.test(
          new HistoryItem(row, passed.entry(), version.effectiveMs(), proposal.changeCount()))) {
        return;
      }
      endMs = Math.min(endMs, startMs);
    }
  }
}

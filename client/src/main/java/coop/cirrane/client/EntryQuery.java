package coop.cirrane.client;

import coop.cirrane.core.Limits;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.api.TimeRange;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.core.proposal.Proposal;
import org.jspecify.annotations.Nullable;

/**
 * Selects one page of entries. A null component matches everything. A proposal matches {@code type}
 * and {@code key} if one of its changes has both.
 *
 * @param fromIndex the first index; if {@code isBackward}, the index that the page ends before
 * @param kind what the matching entries record
 * @param isBackward whether pages go from the newest entries to the oldest; each is in ledger order
 * @param hasBallots whether each decision comes with the choice of every node
 * @param keyPrefix what the key of that change starts with; empty for any key
 */
public record EntryQuery(
    long fromIndex,
    int pageSize,
    Kind kind,
    @Nullable String memberId,
    @Nullable String type,
    @Nullable String key,
    @Nullable Outcome outcome,
    TimeRange period,
    boolean isBackward,
    boolean hasBallots,
    String keyPrefix) {
  /** A selection by the kind of entry. */
  public enum Kind {
    ANY,
    OFFENSE,
    CONFLICT
  }

  /** The {@code fromIndex} of the first backward page. */
  public static final long END_INDEX = Limits.MAX_JSON_INTEGER;

  /** Creates a query without a key prefix. */
  public EntryQuery(
      long fromIndex,
      int pageSize,
      Kind kind,
      @Nullable String memberId,
      @Nullable String type,
      @Nullable String key,
      @Nullable Outcome outcome,
      TimeRange period,
      boolean isBackward,
      boolean hasBallots) {
    this(
        fromIndex,
        pageSize,
        kind,
        memberId,
        type,
        key,
        outcome,
        period,
        isBackward,
        hasBallots,
        "");
  }

  /** Creates a forward query of all times, without ballots. */
  public EntryQuery(
      long fromIndex,
      int pageSize,
      boolean isOffenseOnly,
      @Nullable String memberId,
      @Nullable String type,
      @Nullable String key,
      @Nullable Outcome outcome) {
    this(
        fromIndex,
        pageSize,
        isOffenseOnly ? Kind.OFFENSE : Kind.ANY,
        memberId,
        type,
        key,
        outcome,
        TimeRange.ALL,
        false,
        false);
  }

  public static EntryQuery forRange(long fromIndex, int pageSize) {
    return new EntryQuery(fromIndex, pageSize, false, null, null, null, null);
  }

  public static EntryQuery forKind(Kind kind) {
    return new EntryQuery(
        0, ApiLimits.MAX_PAGE_SIZE, kind, null, null, null, null, TimeRange.ALL, false, false);
  }

  public EntryQuery withRange(long newFromIndex, int newPageSize) {
    return new EntryQuery(
        newFromIndex,
        newPageSize,
        kind,
        memberId,
        type,
        key,
        outcome,
        period,
        isBackward,
        hasBallots,
        keyPrefix);
  }

  public EntryQuery withPeriod(TimeRange newPeriod) {
    return new EntryQuery(
        fromIndex,
        pageSize,
        kind,
        memberId,
        type,
        key,
        outcome,
        newPeriod,
        isBackward,
        hasBallots,
        keyPrefix);
  }

  public EntryQuery withKeyPrefix(String newKeyPrefix) {
    return new EntryQuery(
        fromIndex,
        pageSize,
        kind,
        memberId,
        type,
        key,
        outcome,
        period,
        isBackward,
        hasBallots,
        newKeyPrefix);
  }

  public EntryQuery withBallots() {
    return new EntryQuery(
        fromIndex,
        pageSize,
        kind,
        memberId,
        type,
        key,
        outcome,
        period,
        isBackward,
        true,
        keyPrefix);
  }

  /** Returns the query of the newest page. */
  public EntryQuery reverse() {
    return new EntryQuery(
        END_INDEX,
        pageSize,
        kind,
        memberId,
        type,
        key,
        outcome,
        period,
        true,
        hasBallots,
        keyPrefix);
  }

  /** Returns whether the matches can have gaps between them. */
  public boolean isFiltered() {
    return kind != Kind.ANY || selectsDecisions();
  }

  /** Returns whether the query selects a range of indexes, and nothing else. */
  boolean isPlain() {
    return !isFiltered() && !hasBallots && period.equals(TimeRange.ALL);
  }

  private boolean selectsDecisions() {
    return memberId != null
        || type != null
        || key != null
        || outcome != null
        || !keyPrefix.isEmpty();
  }

  public boolean matches(ProvenEntry item) {
    if (!period.contains(item.entry().timestampMs())) {
      return false;
    }
    if (item.proposal() == null || !(item.entry().content() instanceof Entry.Decision decision)) {
      return !selectsDecisions()
          && switch (kind) {
            case ANY -> true;
            case OFFENSE ->
                item.evidence() != null && item.entry().content() instanceof Entry.Offense;
            case CONFLICT ->
                item.evidence() != null && item.entry().content() instanceof Entry.Conflict;
          };
    }
    return kind == Kind.ANY
        && (outcome == null || outcome == decision.outcome())
        && matchesProposal(item.proposal().proposal());
  }

  public boolean matchesProposal(Proposal proposal) {
    return (memberId == null || memberId.equals(proposal.memberId()))
        && proposal.hasChange(type, key, keyPrefix);
  }

  public boolean matchesChange(KeyChange change) {
    return change.matches(type, key) && change.key().startsWith(keyPrefix);
  }

  RequestTarget toTarget(String path) {
    return new RequestTarget(path)
        .add(isBackward ? "before" : "from", fromIndex)
        .add("limit", pageSize)
        .add("kind", kind == Kind.ANY ? null : Json.toName(kind))
        .add("member_id", memberId)
        .add("type", type)
        .add("key", key)
        .add("key_prefix", keyPrefix.isEmpty() ? null : keyPrefix)
        .add("outcome", outcome == null ? null : Json.toName(outcome))
        .add("since_ms", period.sinceMs() == 0 ? null : period.sinceMs())
        .add("until_ms", period.untilMs() == Long.MAX_VALUE ? null : period.untilMs())
        .add("ballots", hasBallots ? "true" : null);
  }
}

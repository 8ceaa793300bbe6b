package coop.cirrane.client;

import coop.cirrane.core.api.ProvenEntry;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import org.jspecify.annotations.Nullable;

/**
 * Selects one page of entries. A null component matches everything.
 *
 * @param isOffenseOnly whether only the entries that record evidence match
 */
public record EntryQuery(
    long fromIndex,
    int pageSize,
    boolean isOffenseOnly,
    @Nullable String memberId,
    @Nullable String type,
    @Nullable String key,
    @Nullable Outcome outcome) {
  public static EntryQuery forRange(long fromIndex, int pageSize) {
    return new EntryQuery(fromIndex, pageSize, false, null, null, null, null);
  }

  public EntryQuery withRange(long newFromIndex, int newPageSize) {
    return new EntryQuery(newFromIndex, newPageSize, isOffenseOnly, memberId, type, key, outcome);
  }

  boolean isFiltered() {
    return !equals(forRange(fromIndex, pageSize));
  }

  public boolean matches(ProvenEntry item) {
    if (item.proposal() == null || !(item.entry().content() instanceof Entry.Decision decision)) {
      return memberId == null
          && type == null
          && key == null
          && outcome == null
          && (!isOffenseOnly || item.evidence() != null);
    }
    return !isOffenseOnly
        && (outcome == null || outcome == decision.outcome())
        && matchesProposal(item.proposal().proposal());
  }

  boolean matchesProposal(Proposal proposal) {
    return (memberId == null || memberId.equals(proposal.memberId()))
        && (type == null || type.equals(proposal.type()))
        && (key == null || key.equals(proposal.key()));
  }

  RequestTarget toTarget(String path) {
    return new RequestTarget(path)
        .add("from", fromIndex)
        .add("limit", pageSize)
        .add("kind", isOffenseOnly ? "offense" : null)
        .add("member_id", memberId)
        .add("type", type)
        .add("key", key)
        .add("outcome", outcome == null ? null : Json.toName(outcome));
  }
}

package coop.cirrane.ledger.archive;

import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import org.jspecify.annotations.Nullable;

/**
 * Selects entries. A null component or an empty prefix matches everything; all but the first match
 * decisions only.
 */
public record EntryFilter(
    @Nullable Kind kind,
    @Nullable String memberId,
    @Nullable String type,
    @Nullable String key,
    @Nullable Outcome outcome,
    String keyPrefix) {
  public static final EntryFilter OFFENSES = new EntryFilter(Kind.OFFENSE, null, null, null, null);

  public EntryFilter(
      @Nullable Kind kind,
      @Nullable String memberId,
      @Nullable String type,
      @Nullable String key,
      @Nullable Outcome outcome) {
    this(kind, memberId, type, key, outcome, "");
  }

  /** The kinds of entry content. */
  public enum Kind {
    DECISION,
    OFFENSE,
    EPOCH_CHANGE,
    CONFLICT;

    public static Kind of(Entry entry) {
      return switch (entry.content()) {
        case Entry.Decision _ -> DECISION;
        case Entry.Offense _ -> OFFENSE;
        case Entry.EpochChange _ -> EPOCH_CHANGE;
        case Entry.Conflict _ -> CONFLICT;
      };
    }
  }

  /** Selects the decisions that set a key. */
  public static EntryFilter forKeyHistory(String type, String key) {
    return new EntryFilter(Kind.DECISION, null, type, key, Outcome.PASSED);
  }

  public boolean matches(EntryDetails details) {
    Proposal proposal = details.proposal().map(SignedProposal::proposal).orElse(null);
    return (kind == null || kind == Kind.of(details.entry()))
        && (memberId == null || (proposal != null && memberId.equals(proposal.memberId())))
        && ((type == null && key == null && keyPrefix.isEmpty())
            || (proposal != null && proposal.hasChange(type, key, keyPrefix)))
        && (outcome == null
            || (details.entry().content() instanceof Entry.Decision decision
                && decision.outcome() == outcome));
  }
}

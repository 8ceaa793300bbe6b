package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An event in the life of a proposal, as a node reports it.
 *
 * @param cursor resumes after this event
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Notification(
    Event event,
    NotificationCursor cursor,
    Digest proposalId,
    SignedProposal proposal,
    @Nullable Outcome outcome,
    @Nullable Long ledgerIndex) {
  /** The kinds of notification, in their order for one proposal. */
  public enum Event {
    OPENED,
    /** The proposal is open, and its deadline is near. */
    DEADLINE,
    OUTCOME;

    public static Event parse(String text) {
      return Arrays.stream(values())
          .filter(event -> Json.toName(event).equals(text))
          .findFirst()
          .orElseThrow(
              () ->
                  new IllegalArgumentException(
                      "an event must be opened, deadline or outcome, got \"" + text + "\""));
    }
  }

  /**
   * Selects notifications. One change of a proposal must have both the type and the key prefix.
   *
   * @param types empty for all
   * @param deadlineWarningMs how long before a deadline its event is due
   */
  public record Selection(
      Set<Event> events, Set<String> types, String keyPrefix, long deadlineWarningMs) {
    public static final long DEFAULT_DEADLINE_WARNING_MS = 86_400_000;

    public Selection {
      checkArgument(!events.isEmpty(), "events must not be empty");
      checkArgument(
          deadlineWarningMs >= 1 && deadlineWarningMs <= Limits.MAX_DEADLINE_INTERVAL_MS,
          "the deadline warning must be in 1..%s ms, got %s",
          Limits.MAX_DEADLINE_INTERVAL_MS,
          deadlineWarningMs);
    }

    public boolean matchesTypes(List<String> proposalTypes) {
      return types.isEmpty() || !Collections.disjoint(types, proposalTypes);
    }

    public boolean matchesProposal(Proposal proposal) {
      return proposal.changes().stream()
          .anyMatch(
              change -> matchesTypes(List.of(change.type())) && change.key().startsWith(keyPrefix));
    }
  }

  /** {@code hasMore} says that a request from {@code nextCursor} need not wait. */
  public record Page(
      List<Notification> notifications, NotificationCursor nextCursor, boolean hasMore) {}
}

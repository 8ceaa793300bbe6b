package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.AwaitingList;
import coop.cirrane.core.api.Notification;
import coop.cirrane.core.api.NotificationCursor;
import coop.cirrane.core.api.Provenance;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads what awaits a member, and notifications. Each proposal has its member's signature, and the
 * rest is a node's report.
 */
public final class PendingReads {
  private final CirraneClient client;
  private final RequestExecutor requests;
  private final Digest ledgerId;

  /** A list, with the nodes that gave all of its proposals. */
  public record ReportedList(AwaitingList list, Provenance provenance) {}

  PendingReads(CirraneClient client, RequestExecutor requests, Digest ledgerId) {
    this.client = client;
    this.requests = requests;
    this.ledgerId = ledgerId;
  }

  /**
   * Asks all nodes, and returns every proposal that any of them lists, so that no node can hide
   * one. Each honest answer follows a read barrier. {@code fromNumber} is 0 or a {@code nextFrom}.
   */
  public CompletableFuture<ReportedList> listAwaiting(
      String memberId,
      @Nullable String type,
      @Nullable String keyPrefix,
      long fromNumber,
      int limit,
      Duration timeout) {
    Limits.checkIdentifier("member_id", memberId);
    RequestTarget target =
        new RequestTarget("/v1/members/" + memberId + "/awaiting")
            .add("from", fromNumber)
            .add("limit", limit)
            .add("type", type)
            .add("key_prefix", keyPrefix);
    Query<AwaitingList> query =
        createQuery(
            target,
            AwaitingList.class,
            list -> {
              check(
                  list.nextFrom() == null
                      || (list.nextFrom() > fromNumber && !list.proposals().isEmpty()),
                  "next_from does not advance");
              check(
                  list.proposals().size() <= limit
                      && list.proposals().stream().allMatch(item -> item.number() >= fromNumber),
                  "the proposals are not those of the page");
              return Lists.transform(
                  list.proposals(), item -> checkId(item.proposal(), item.proposalId()));
            },
            timeout);
    return requests
        .pollNodes(query, timeout)
        .thenApply(replies -> mergeLists(replies, fromNumber, limit));
  }

  /** The page ends where the first node's page ends, or after {@code limit} proposals. */
  private static ReportedList mergeLists(
      Replies<AwaitingList> replies, long fromNumber, int limit) {
    Collection<AwaitingList> lists = replies.answersByNode().values();
    if (lists.isEmpty()) {
      throw replies.createRefusal();
    }
    Map<Digest, AwaitingList.Item> itemsById = new LinkedHashMap<>();
    lists.stream()
        .flatMap(list -> list.proposals().stream())
        .sorted(Comparator.comparingLong(AwaitingList.Item::number))
        .forEach(item -> itemsById.putIfAbsent(item.proposalId(), item));
    // No proof covers a number, so several proposals can claim fromNumber. They share a page.
    Stream<Long> excessNumbers =
        itemsById.values().stream()
            .skip(limit)
            .map(item -> Math.max(item.number(), fromNumber + 1));
    Long nextFrom =
        Stream.concat(lists.stream().map(AwaitingList::nextFrom), excessNumbers)
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElse(null);
    itemsById.values().removeIf(item -> nextFrom != null && item.number() >= nextFrom);
    Set<URI> nodes =
        Maps.filterValues(
                replies.answersByNode(),
                list ->
                    list.proposals().stream()
                        .map(AwaitingList.Item::proposalId)
                        .collect(Collectors.toSet())
                        .containsAll(itemsById.keySet()))
            .keySet();
    long height = lists.stream().mapToLong(AwaitingList::height).min().orElseThrow();
    return new ReportedList(
        new AwaitingList(List.copyOf(itemsById.values()), nextFrom, null, height),
        new Provenance(height, "which signed proposals await the member", List.copyOf(nodes)));
  }

  /** Returns the present. The deadlines that are already near follow it. */
  public CompletableFuture<NotificationCursor> getCursor(Duration timeout) {
    RequestTarget target = new RequestTarget("/v1/notifications");
    return requests.execute(
        new Query<>(
            target.toGet(),
            Duration.ZERO,
            body -> requireNonNull(Json.parse(body, Notification.Page.class).nextCursor())),
        timeout);
  }

  /** The selection has at most one type. */
  public CompletableFuture<Notification.Page> listNotifications(
      Notification.Selection selection, NotificationCursor after, Duration timeout) {
    RequestTarget target =
        new RequestTarget("/v1/notifications")
            .add(
                "events",
                selection.events().stream().map(Json::toName).collect(Collectors.joining(",")))
            .add("type", Iterables.getOnlyElement(selection.types(), null))
            .add("key_prefix", selection.keyPrefix())
            .add("deadline_warning_ms", selection.deadlineWarningMs())
            .add("after", after);
    return requests.execute(
        createQuery(
            target,
            Notification.Page.class,
            page -> {
              check(
                  page.nextCursor() != null
                      && page.notifications().stream()
                          .allMatch(
                              item ->
                                  selection.events().contains(item.event())
                                      && item.cursor() != null),
                  "a cursor is missing, or an event is not selected");
              return Lists.transform(
                  page.notifications(), item -> checkId(item.proposal(), item.proposalId()));
            },
            timeout),
        timeout);
  }

  private static SignedProposal checkId(SignedProposal proposal, Digest proposalId) {
    check(proposal.id().equals(proposalId), "the content is not that of proposal %s", proposalId);
    return proposal;
  }

  private <T> Query<T> createQuery(
      RequestTarget target,
      Class<T> type,
      Function<T, List<SignedProposal>> listProposals,
      Duration timeout) {
    Query.PageCheck<T> verifyKeys =
        (answer, _) ->
            client
                .verifyCurrentMemberKeys(
                    Lists.transform(listProposals.apply(answer), SignedProposal::proposal), timeout)
                .thenApply(_ -> answer);
    return new Query<>(
            target.toGet(),
            Duration.ZERO,
            body -> {
              T answer = Json.parse(body, type);
              check(
                  SignedProposal.verifyAll(
                      NativeSignatureScheme.INSTANCE, ledgerId, listProposals.apply(answer)),
                  "a member signature is invalid");
              return answer;
            })
        .withPageCheck(() -> verifyKeys);
  }
}

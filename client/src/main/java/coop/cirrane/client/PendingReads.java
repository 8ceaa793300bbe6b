package coop.cirrane.client;

import static com.google.common.base.Preconditions.checkArgument;
import static coop.cirrane.core.receipt.VerificationException.check;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.AwaitingList;
import coop.cirrane.core.api.Notification;
import coop.cirrane.core.api.NotificationCursor;
import coop.cirrane.core.api.Provenance;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads what awaits a member, and notifications. Each proposal has its member's signature, and the
 * rest is a node's report.
 */
public final class PendingReads {
  private final CirraneClient client;
  private final RequestExecutor requests;
  private final ClientContext context;
  private final Digest ledgerId;

  /** Runs from the first of consecutive pages of notifications with {@code has_more}. */
  private @Nullable Supplier<Duration> remainingBacklogTime;

  /** A list, with the nodes that gave all of its proposals. */
  public record ReportedList(AwaitingList list, Provenance provenance) {}

  PendingReads(CirraneClient client, ClientContext context, RequestExecutor requests) {
    this.client = client;
    this.context = context;
    this.requests = requests;
    ledgerId = context.getVerifier().genesis().ledgerId();
  }

  /**
   * Asks all nodes, and returns the first {@code limit} proposals of each, so that no node can hide
   * one. Each honest answer reflects a head that satisfies the context's {@link Freshness}. {@code
   * fromNumber} is 0 or a {@code nextFrom}. A list is shorter if a later page is unavailable.
   */
  public CompletableFuture<ReportedList> listAwaiting(
      String memberId,
      @Nullable String type,
      @Nullable String keyPrefix,
      long fromNumber,
      int limit,
      Duration timeout) {
    Limits.checkIdentifier("member_id", memberId);
    checkArgument(limit >= 1, "limit must be >= 1, got %s", limit);
    Supplier<Duration> remainingTime = context.getClock().startCountdown(timeout);
    AwaitingListing.QueryFactory queries =
        (firstNumber, pageSize, checkPage) ->
            createQuery(
                new RequestTarget("/v1/members/" + memberId + "/awaiting")
                    .add("from", firstNumber)
                    .add("limit", pageSize)
                    .add("type", type)
                    .add("key_prefix", keyPrefix),
                AwaitingList.class,
                page -> {
                  checkPage.accept(page);
                  return Lists.transform(
                      page.proposals(), item -> checkId(item.proposal(), item.proposalId()));
                },
                remainingTime.get());
    return CirraneClient.unwrapFailure(
        client
            .createReader()
            .getHead(timeout)
            .thenCompose(
                response ->
                    new AwaitingListing(
                            requests,
                            queries,
                            requireNonNull(response.head()).header(),
                            fromNumber,
                            limit)
                        .readList(remainingTime)));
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

  /**
   * The selection has at most one type. A node is left if its page makes no progress, if it ends
   * before the openings of a verified head, or if it has claimed a backlog for half of {@code
   * timeout} in the calls of this object.
   */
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
    long minOpeningStep = 2 * context.getVerifiedOpeningCount();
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
                  checkProgress(page, after, minOpeningStep);
                  return Lists.transform(
                      page.notifications(), item -> checkId(item.proposal(), item.proposalId()));
                },
                timeout)
            .withDemotion(page -> hasLongBacklog(page, timeout)),
        timeout);
  }

  private static void checkProgress(
      Notification.Page page, NotificationCursor after, long minOpeningStep) {
    NotificationCursor next = page.nextCursor();
    check(
        next.openingStep() >= after.openingStep() && next.entryIndex() >= after.entryIndex(),
        "next_cursor %s precedes the cursor %s",
        next,
        after);
    check(!page.hasMore() || !next.equals(after), "next_cursor does not advance");
    check(
        page.hasMore() || next.openingStep() >= minOpeningStep,
        "the notifications end before the openings of a verified head");
  }

  private synchronized boolean hasLongBacklog(Notification.Page page, Duration timeout) {
    boolean isExpired = remainingBacklogTime != null && !remainingBacklogTime.get().isPositive();
    if (!page.hasMore() || isExpired) {
      remainingBacklogTime = null;
    } else if (remainingBacklogTime == null) {
      remainingBacklogTime = context.getClock().startCountdown(timeout.dividedBy(2));
    }
    return page.hasMore() && isExpired;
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

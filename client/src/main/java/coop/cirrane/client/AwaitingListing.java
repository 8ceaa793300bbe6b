package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.AwaitingList;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.Provenance;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the first {@code limit} awaiting proposals of each node. Each node has its own cursor
 * and its own count, so that no node's pages delay or displace another's.
 */
final class AwaitingListing {
  /** Creates the query of one page, whose answer must also pass {@code checkPage}. */
  @FunctionalInterface
  interface QueryFactory {
    Query<AwaitingList> createQuery(
        long fromNumber, int pageSize, Consumer<AwaitingList> checkPage);
  }

  /** What one node has listed. {@code nextFrom} is null at the end of its list. */
  private static final class NodeList {
    final Set<Digest> ids = new HashSet<>();
    @Nullable Long nextFrom;

    NodeList(long fromNumber) {
      nextFrom = fromNumber;
    }
  }

  private final RequestExecutor requests;
  private final QueryFactory queries;
  private final BlockHeader head;
  private final long fromNumber;
  private final int limit;
  private final Map<Digest, AwaitingList.Item> itemsById = new LinkedHashMap<>();

  /** The nodes that have answered every poll so far. */
  private final Map<URI, NodeList> listsByNode = new LinkedHashMap<>();

  /** No node may answer for a height below that of {@code head}. */
  AwaitingListing(
      RequestExecutor requests,
      QueryFactory queries,
      BlockHeader head,
      long fromNumber,
      int limit) {
    this.requests = requests;
    this.queries = queries;
    this.head = head;
    this.fromNumber = fromNumber;
    this.limit = limit;
    requests.getNodes().forEach(node -> listsByNode.put(node, new NodeList(fromNumber)));
  }

  /** Call it once. If a later page is unavailable, the result has the earlier ones. */
  CompletableFuture<PendingReads.ReportedList> readList(Supplier<Duration> remainingTime) {
    return requests
        .pollNodes(this::createQuery, RefusalRule.CONFIRM, remainingTime.get())
        .thenApply(this::addPages)
        .exceptionallyCompose(
            failure ->
                !itemsById.isEmpty()
                        && Throwables.getRootCause(failure) instanceof ApiException error
                        && error.getError().code().isRetryable()
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            hasMore ->
                hasMore
                    ? readList(remainingTime)
                    : CompletableFuture.completedFuture(createList()));
  }

  private synchronized int getPageSize(URI node) {
    NodeList list = listsByNode.get(node);
    return list == null || list.nextFrom == null
        ? 0
        : Math.min(limit - list.ids.size(), ApiLimits.MAX_PAGE_SIZE);
  }

  /** A node whose list is complete is asked too: its answer ends the wait for a stalling one. */
  private synchronized Query<AwaitingList> createQuery(URI node) {
    int pageSize = getPageSize(node);
    NodeList list = listsByNode.get(node);
    if (list == null || list.nextFrom == null || pageSize == 0) {
      return queries.createQuery(fromNumber, 1, _ -> check(list != null, "it has missed a page"));
    }
    long firstNumber = list.nextFrom;
    return queries.createQuery(
        firstNumber, pageSize, page -> checkPage(page, firstNumber, pageSize, list));
  }

  private synchronized void checkPage(
      AwaitingList page, long firstNumber, int pageSize, NodeList list) {
    if (page.height() < head.height()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "the list is of height %d, below the verified height %d"
              .formatted(page.height(), head.height()));
    }
    check(page.proposals().size() <= pageSize, "the page exceeds limit %s", pageSize);
    Set<Digest> pageIds = new HashSet<>();
    long lastNumber = firstNumber - 1;
    long byteCount = 0;
    for (AwaitingList.Item item : page.proposals()) {
      check(
          item.number() > lastNumber
              && !list.ids.contains(item.proposalId())
              && pageIds.add(item.proposalId()),
          "the proposals are repeated or out of order");
      lastNumber = item.number();
      byteCount += item.proposal().byteCount();
    }
    Long nextFrom = page.nextFrom();
    check(nextFrom == null || nextFrom > lastNumber, "next_from does not advance");
    check(
        nextFrom == null
            || pageIds.size() == pageSize
            || byteCount >= ApiLimits.MAX_PAGE_VALUE_BYTES,
        "the page ends at next_from %s before it is full",
        nextFrom);
  }

  /** Returns whether a node has further proposals within the limit. */
  private synchronized boolean addPages(Replies<AwaitingList> replies) {
    if (replies.answersByNode().isEmpty()) {
      throw replies.createRefusal();
    }
    listsByNode.keySet().retainAll(replies.answersByNode().keySet());
    replies
        .answersByNode()
        .forEach(
            (node, page) -> {
              if (getPageSize(node) > 0) {
                NodeList list = Objects.requireNonNull(listsByNode.get(node));
                for (AwaitingList.Item item : page.proposals()) {
                  list.ids.add(item.proposalId());
                  itemsById.putIfAbsent(item.proposalId(), item);
                }
                list.nextFrom = page.nextFrom();
              }
            });
    return listsByNode.keySet().stream().anyMatch(node -> getPageSize(node) > 0);
  }

  private synchronized PendingReads.ReportedList createList() {
    Long nextFrom =
        listsByNode.values().stream()
            .map(list -> list.nextFrom)
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElse(null);
    List<AwaitingList.Item> items =
        itemsById.values().stream()
            .sorted(Comparator.comparingLong(AwaitingList.Item::number))
            .toList();
    Set<URI> nodes =
        Maps.filterValues(listsByNode, list -> list.ids.size() == items.size()).keySet();
    return new PendingReads.ReportedList(
        new AwaitingList(items, nextFrom, null, head.height()),
        new Provenance(head, "which signed proposals await the member", List.copyOf(nodes)));
  }
}

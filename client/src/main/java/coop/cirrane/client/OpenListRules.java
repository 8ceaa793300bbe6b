package coop.cirrane.client;

import static coop.cirrane.core.receipt.VerificationException.check;

import com.google.common.collect.Maps;
import coop.cirrane.core.Limits;
import coop.cirrane.core.api.OpenProposalList;
import coop.cirrane.core.api.OpenProposalList.Item;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.Proposal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks and compares pages of open proposals. A position is a cursor that ascends in the direction
 * of the query. An item without a cursor counts as old, and as within every range.
 */
record OpenListRules(
    EntryQuery query,
    AnswerVerifier answers,
    Function<List<Proposal>, CompletableFuture<?>> verifyMemberKeys)
    implements ListRules<OpenProposalList> {
  private long toPosition(long cursor) {
    return query.isBackward() ? -cursor - 1 : cursor;
  }

  /** Returns the first position of the page that is requested with {@code cursor}. */
  private long toBoundary(@Nullable Long cursor) {
    return cursor == null ? Long.MAX_VALUE : query.isBackward() ? -cursor : cursor;
  }

  @Override
  public void checkPage(OpenProposalList page) {
    answers.verifyOpenProposals(page, query);
    check(
        page.proposals().stream().map(Item::proposalId).distinct().count()
            == page.proposals().size(),
        "the page repeats a proposal");
    long firstPosition = toBoundary(query.fromIndex());
    long nextPosition = toBoundary(page.nextCursor());
    check(firstPosition < nextPosition, "next_cursor %s does not advance", page.nextCursor());
    check(
        page.nextCursor() == null
            || (page.nextCursor() >= 0 && page.nextCursor() <= Limits.MAX_JSON_INTEGER),
        "next_cursor %s is out of range",
        page.nextCursor());
    for (Item item : page.proposals().reversed()) {
      if (item.cursor() != null) {
        long position = toPosition(item.cursor());
        check(firstPosition <= position && position < nextPosition, "the page is out of order");
        nextPosition = position;
      }
    }
  }

  @Override
  public CompletableFuture<?> verifySigners(OpenProposalList page) {
    return verifyMemberKeys.apply(
        page.proposals().stream().map(item -> item.proposal().proposal()).toList());
  }

  @Override
  public boolean isShortened(OpenProposalList first, OpenProposalList second) {
    return first.proposals().size() < query.pageSize()
        && toBoundary(first.nextCursor()) < toBoundary(second.nextCursor());
  }

  @Override
  public Optional<OpenProposalList> mergePages(
      OpenProposalList first, OpenProposalList second, RecentChanges changes) {
    List<OpenProposalList> pages =
        Stream.of(first, second)
            .sorted(Comparator.comparingLong(page -> toBoundary(page.nextCursor())))
            .toList();
    return confirmPage(pages.getFirst(), pages.getLast(), changes);
  }

  private Optional<OpenProposalList> confirmPage(
      OpenProposalList page, OpenProposalList longerPage, RecentChanges changes) {
    Map<Digest, Item> unmatchedItems =
        new HashMap<>(Maps.uniqueIndex(longerPage.proposals(), Item::proposalId));
    List<Item> items = new ArrayList<>();
    for (Item item : page.proposals()) {
      Item other = unmatchedItems.remove(item.proposalId());
      if (other == null ? changes.hasDecision(item.proposalId()) : isInRange(other, page)) {
        items.add(item);
      } else if (other != null || !isRecentlyOpened(item, changes)) {
        return Optional.empty();
      }
    }
    boolean isComplete =
        unmatchedItems.values().stream()
            .filter(item -> isInRange(item, page))
            .allMatch(
                item -> changes.hasDecision(item.proposalId()) || isRecentlyOpened(item, changes));
    return Optional.of(new OpenProposalList(items, page.nextCursor())).filter(_ -> isComplete);
  }

  private boolean isInRange(Item item, OpenProposalList page) {
    return item.cursor() == null || toPosition(item.cursor()) < toBoundary(page.nextCursor());
  }

  private static boolean isRecentlyOpened(Item item, RecentChanges changes) {
    return item.cursor() != null && changes.isRecentHeight(item.cursor() / Limits.MAX_BATCH_SIZE);
  }
}

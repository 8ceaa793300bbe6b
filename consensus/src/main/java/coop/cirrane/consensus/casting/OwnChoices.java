package coop.cirrane.consensus.casting;

import static java.util.Objects.requireNonNull;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.TokenBucket;
import coop.cirrane.ledger.page.PageLayout;
import coop.cirrane.ledger.page.PageView;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * The one owner of this node's choices. A choice stays until the final tally has a ballot on its
 * number, final block time has passed its deadline, or its opening block is abandoned.
 */
final class OwnChoices {
  /** Choices on over 8,000 pages of any size, or on 30 million proposals in full pages. */
  static final int MAX_BYTES = 24 << 20;

  /** Pages with a later deadline keep their order, in which neighbors share words of a record. */
  private static final long NEAR_DEADLINE_MS = 60_000;

  private final Map<Digest, PageChoices> unfinalizedPages = new HashMap<>();
  private final Map<Long, PageChoices> finalPagesByFirstNumber = new HashMap<>();

  /** The pages with unsigned choices, oldest entry first, by the bucket that their record needs. */
  private final Map<TokenBucket, SequencedSet<PageChoices>> queues =
      new EnumMap<>(TokenBucket.class);

  private long byteCount;
  private long enqueueCount;

  OwnChoices() {
    for (TokenBucket bucket : TokenBucket.values()) {
      queues.put(bucket, new LinkedHashSet<>());
    }
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns a number that changes whenever a final page's unsigned choices or tally may have. */
  long getEnqueueCount() {
    return enqueueCount;
  }

  boolean containsOpening(Digest openingHash) {
    return unfinalizedPages.containsKey(openingHash);
  }

  /** The page stays even without a choice, which shows that the policy has been asked. */
  PageChoices addOpening(PageView view) {
    PageChoices page = new PageChoices(view, false);
    unfinalizedPages.put(page.openingHash, page);
    byteCount += page.estimateMemoryBytes();
    return page;
  }

  /** The caller adds choices, and then calls {@link #settlePage}. */
  PageChoices getOrCreateFinalPage(PageView view) {
    return finalPagesByFirstNumber.computeIfAbsent(
        view.layout().firstNumber(),
        _ -> {
          PageChoices page = new PageChoices(view, true);
          byteCount += page.estimateMemoryBytes();
          return page;
        });
  }

  SequencedSet<PageChoices> getQueue(TokenBucket bucket) {
    return requireNonNull(queues.get(bucket));
  }

  /** Moves the pages with a near deadline to the head of the queue, earliest first. */
  void sortByDeadline(TokenBucket bucket, long timestampMs) {
    SequencedSet<PageChoices> queue = getQueue(bucket);
    queue.stream()
        .filter(page -> page.nextDeadlineMs <= timestampMs + NEAR_DEADLINE_MS)
        .sorted(Comparator.comparingLong(page -> page.nextDeadlineMs))
        .toList()
        .reversed()
        .forEach(queue::addFirst);
  }

  /** Queues the page's unsigned choices for a record. */
  void enqueuePage(PageChoices page, PageView view) {
    if (page.hasUnsignedChoice()) {
      enqueueCount++;
      TokenBucket bucket = view.isHot() ? TokenBucket.PROMPT : TokenBucket.BACKLOG;
      getQueue(page.hasUnsignedChoice(view::isOpen) ? bucket : TokenBucket.LATE).add(page);
    }
  }

  /** Drops what {@code finalized} has settled, and queues the rest if it is unsigned. */
  void settlePage(PageChoices page, EngineState finalized, int nodeIndex) {
    if (!page.isFinal) {
      if (page.hasUnsignedChoice()) {
        getQueue(TokenBucket.PROMPT).add(page);
      }
      return;
    }
    PageView view = page.findView(finalized).orElse(null);
    if (view != null) {
      page.removeSettled(view, nodeIndex, finalized.timestampMs());
    }
    if (view == null || page.isEmpty()) {
      removePage(page);
    } else {
      enqueuePage(page, view);
    }
  }

  /** Returns whether the policy has been asked about the page that the block opens. */
  boolean onCommitted(BlockOutcome outcome, int nodeIndex) {
    BlockHeader header = outcome.block().header();
    PageChoices opened = unfinalizedPages.remove(outcome.block().hash());
    for (PageChoices page : List.copyOf(unfinalizedPages.values())) {
      if (header.closesEpoch() || page.opening.view() <= header.view()) {
        removePage(page);
      }
    }
    if (opened != null) {
      opened.isFinal = true;
      finalPagesByFirstNumber.put(opened.firstNumber, opened);
      settlePage(opened, outcome.state(), nodeIndex);
    }
    for (PageLayout layout : outcome.votedPages()) {
      PageChoices page = finalPagesByFirstNumber.get(layout.firstNumber());
      if (page != null && nodeIndex >= 0) {
        settlePage(page, outcome.state(), nodeIndex);
      }
    }
    return opened != null;
  }

  private void removePage(PageChoices page) {
    page.clear();
    queues.values().forEach(queue -> queue.remove(page));
    if (page.isFinal
        ? finalPagesByFirstNumber.remove(page.firstNumber, page)
        : unfinalizedPages.remove(page.openingHash, page)) {
      byteCount -= page.estimateMemoryBytes();
    }
  }
}

package coop.cirrane.node.api;

import coop.cirrane.core.api.ReceiptPriority;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The decisions of one stream that await a bundle. Those that {@link ReceiptPriority} defers get
 * small bundles of their own, which alternate with the others. They are taken by proposal number,
 * so that consecutive bundles need the same blocks. Not thread-safe.
 */
final class ReceiptQueue {
  static final int MAX_RECEIPTS_PER_BUNDLE = 1_024;

  /** A backlog takes about this many bundles, so a new receipt waits for such a part of it. */
  static final int BUNDLES_PER_BACKLOG = 24;

  /** The pairs of batch and epoch in a deferred bundle. */
  static final int MAX_DEFERRED_GROUP_COUNT = 16;

  static final int MAX_FOLLOWING_COUNT = 2_048;

  /** A decision, with the time at which this node learned of it. */
  record Item(Entry entry, long decisionTimeNs, boolean isDeferred) {}

  private final Queue<Item> newItems = new ArrayDeque<>();
  private final Queue<Item> deferredItems = new ArrayDeque<>();

  /** The deferred items that came since the last sort. They follow {@link #deferredItems}. */
  private final List<Item> unsortedItems = new ArrayList<>();

  /** The greatest number of deferred items since there was none. */
  private int backlogCount;

  private boolean isDeferredTurn;

  void add(Entry entry, long subscriptionTimeNs, long decisionTimeNs) {
    long waitMs = TimeUnit.NANOSECONDS.toMillis(decisionTimeNs - subscriptionTimeNs);
    if (ReceiptPriority.isDeferred(waitMs)) {
      int deferredCount = deferredItems.size() + unsortedItems.size();
      backlogCount = deferredCount == 0 ? 1 : Math.max(backlogCount, deferredCount + 1);
      unsortedItems.add(new Item(entry, decisionTimeNs, true));
    } else {
      newItems.add(new Item(entry, decisionTimeNs, false));
    }
  }

  int size() {
    return newItems.size() + deferredItems.size() + unsortedItems.size();
  }

  void clear() {
    newItems.clear();
    deferredItems.clear();
    unsortedItems.clear();
  }

  /** Returns the items of the next bundle, or none. */
  List<Item> takeBundle(boolean allowsDeferred) {
    if (allowsDeferred && deferredItems.isEmpty()) {
      unsortedItems.sort(Comparator.comparingLong(ReceiptQueue::getProposalNumber));
      deferredItems.addAll(unsortedItems);
      unsortedItems.clear();
    }
    boolean isDeferred =
        allowsDeferred && !deferredItems.isEmpty() && (isDeferredTurn || newItems.isEmpty());
    isDeferredTurn = !isDeferred;
    return isDeferred
        ? takeGroups(
            deferredItems,
            Math.min(MAX_DEFERRED_GROUP_COUNT, Math.ceilDiv(backlogCount, BUNDLES_PER_BACKLOG)))
        : takeGroups(newItems, MAX_RECEIPTS_PER_BUNDLE);
  }

  /** Returns the decisions of the next deferred bundles, in order. */
  List<Entry> listFollowingDecisions() {
    return deferredItems.stream().limit(MAX_FOLLOWING_COUNT).map(Item::entry).toList();
  }

  private static long getProposalNumber(Item item) {
    return ReceiptSender.getDecision(item.entry)
        .count()
        .map(Entry.Decision.Count::proposalNumber)
        .orElse(-1L);
  }

  private static List<Item> takeGroups(Queue<Item> items, int maxGroupCount) {
    List<Item> bundle = new ArrayList<>();
    Set<Map.Entry<Digest, Long>> groups = new HashSet<>();
    while (bundle.size() < MAX_RECEIPTS_PER_BUNDLE && !items.isEmpty()) {
      Entry next = items.element().entry;
      groups.add(Map.entry(ReceiptSender.getDecision(next).openingHash(), next.epoch()));
      if (groups.size() > maxGroupCount) {
        break;
      }
      bundle.add(items.remove());
    }
    return bundle;
  }
}

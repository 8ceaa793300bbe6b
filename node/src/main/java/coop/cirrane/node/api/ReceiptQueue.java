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
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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

  /** An entry takes 40 bytes per change, and a slow reader's queue can hold 65,536 of them. */
  private static final int MAX_HELD_CHANGE_COUNT = 8;

  /**
   * A decision, with the time at which this node learned of it.
   *
   * @param proposalNumber -1 under rules versions 1 to 3
   * @param entry null if it has many changes
   */
  record Item(
      long ledgerIndex,
      long epoch,
      Digest proposalId,
      Digest openingHash,
      long proposalNumber,
      @Nullable Entry entry,
      long decisionTimeNs,
      boolean isDeferred) {
    static Item create(Entry entry, long decisionTimeNs, boolean isDeferred) {
      Entry.Decision decision = ReceiptSender.getDecision(entry);
      return new Item(
          entry.index(),
          entry.epoch(),
          decision.proposalId(),
          decision.openingHash(),
          decision.count().map(Entry.Decision.Count::proposalNumber).orElse(-1L),
          decision.furtherKeyVersions().size() < MAX_HELD_CHANGE_COUNT ? entry : null,
          decisionTimeNs,
          isDeferred);
    }
  }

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
      unsortedItems.add(Item.create(entry, decisionTimeNs, true));
    } else {
      newItems.add(Item.create(entry, decisionTimeNs, false));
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
      unsortedItems.sort(Comparator.comparingLong(Item::proposalNumber));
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

  /** Returns the decisions of the next deferred bundles that have few changes, in order. */
  List<Entry> listFollowingDecisions() {
    return deferredItems.stream()
        .limit(MAX_FOLLOWING_COUNT)
        .map(Item::entry)
        .filter(Objects::nonNull)
        .toList();
  }

  private static List<Item> takeGroups(Queue<Item> items, int maxGroupCount) {
    List<Item> bundle = new ArrayList<>();
    Set<Map.Entry<Digest, Long>> groups = new HashSet<>();
    while (bundle.size() < MAX_RECEIPTS_PER_BUNDLE && !items.isEmpty()) {
      Item next = items.element();
      groups.add(Map.entry(next.openingHash, next.epoch));
      if (groups.size() > maxGroupCount) {
        break;
      }
      bundle.add(items.remove());
    }
    return bundle;
  }
}

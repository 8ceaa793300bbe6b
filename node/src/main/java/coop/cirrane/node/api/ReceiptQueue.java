package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ReceiptPriority;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The decisions of one stream that await a bundle, by {@link ReceiptPriority}. Not thread-safe. */
final class ReceiptQueue {
  static final int MAX_RECEIPTS_PER_BUNDLE = 1_024;

  /** Old ballots come from the disk, and a new decision waits for one such bundle. */
  static final int MAX_GROUPS_PER_DEFERRED_BUNDLE = 8;

  /** A decision, with the time at which this node learned of it. */
  record Item(Entry entry, long decisionTimeNs, long deferralNs) {
    private long getDueNs() {
      return decisionTimeNs + deferralNs;
    }
  }

  private final Queue<Item> items =
      new PriorityQueue<>(
          (first, second) ->
              first.getDueNs() == second.getDueNs()
                  ? Long.compare(first.entry.index(), second.entry.index())
                  : Long.signum(first.getDueNs() - second.getDueNs()));

  void add(Entry entry, long subscriptionTimeNs, long decisionTimeNs) {
    long waitMs = TimeUnit.NANOSECONDS.toMillis(decisionTimeNs - subscriptionTimeNs);
    items.add(new Item(entry, decisionTimeNs, ReceiptPriority.getDeferralNs(waitMs)));
  }

  int size() {
    return items.size();
  }

  void clear() {
    items.clear();
  }

  /**
   * Requires an item. Deferred decisions get bundles of their own, which a client can defer too.
   */
  List<Item> takeBundle() {
    boolean isDeferred = items.element().deferralNs > 0;
    int maxGroupCount =
        isDeferred ? MAX_GROUPS_PER_DEFERRED_BUNDLE : ApiLimits.MAX_GROUPS_PER_FRAME;
    List<Item> bundle = new ArrayList<>();
    Set<Map.Entry<Digest, Long>> groups = new HashSet<>();
    while (bundle.size() < MAX_RECEIPTS_PER_BUNDLE && !items.isEmpty()) {
      Item next = items.element();
      groups.add(
          Map.entry(ReceiptSender.getDecision(next.entry).openingHash(), next.entry.epoch()));
      if (groups.size() > maxGroupCount || (next.deferralNs > 0) != isDeferred) {
        break;
      }
      bundle.add(items.remove());
    }
    return bundle;
  }
}

package coop.cirrane.node.api;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Tells subscribers when a head covers the decision of a proposal. Thread-safe. */
final class Subscriptions implements ReplicaListener {
  private static final int MAX_UNCOVERED_ENTRY_COUNT = 65_536;

  /** Bounds the blocks that wait for the background thread while a node catches up. */
  private static final int MAX_QUEUED_BLOCK_COUNT = 4_096;

  /** Receives events on any thread, the replica thread included, so it must not block. */
  interface Subscriber {
    /** Ends the subscriptions of these decisions. */
    void onDecided(List<Entry> entries);

    /** Returns false if it only reports decisions. */
    default boolean needsReceipt() {
      return true;
    }

    /** This node stopped forwarding the proposal. The subscription continues. */
    default void onDropped(Digest proposalId, Rejection rejection) {}
  }

  private final LedgerArchive archive;
  private final Executor backgroundThread;
  private final AtomicInteger queuedBlockCount = new AtomicInteger();
  private final Map<Digest, List<Subscriber>> subscribersById = new ConcurrentHashMap<>();

  /** The committed entries that no head covers yet. Only the replica thread uses it. */
  private final List<Entry> uncoveredEntries = new ArrayList<>();

  private long notifiedLedgerSize = -1;

  Subscriptions(LedgerArchive archive, Executor backgroundThread) {
    this.archive = archive;
    this.backgroundThread = backgroundThread;
  }

  /** The caller then calls {@link #notifyIfDecided}, which covers an earlier decision. */
  void add(Digest proposalId, Subscriber subscriber) {

    subscribersById.merge(
        proposalId,
        List.of(subscriber),
        (current, added) -> ImmutableList.copyOf(Iterables.concat(current, added)));
  }

  void remove(Digest proposalId, Subscriber subscriber) {
    subscribersById.computeIfPresent(
        proposalId,
        (_, current) -> {
          List<Subscriber> remaining =
              current.stream().filter(other -> !other.equals(subscriber)).toList();
          return remaining.isEmpty() ? null : remaining;
        });
  }

  /** Looks the proposal up in the archive, and returns whether it is decided. */
  boolean notifyIfDecided(Digest proposalId) {
    OptionalLong ledgerIndex = archive.findDecisionIndex(proposalId);
    if (ledgerIndex.isPresent() && subscribersById.containsKey(proposalId)) {
      notifySubscribers(archive.readEntries(ledgerIndex.getAsLong(), 1));
    }
    return ledgerIndex.isPresent();
  }

  @Override
  public void onCommitted(ExecutedBlock block, Optional<Head> head) {
    if (!subscribersById.isEmpty() && queuedBlockCount.get() < MAX_QUEUED_BLOCK_COUNT) {
      Runnable preparation =
          archive.prepareReceipts(block, subscribersById::containsKey, this::needsReceipt);
      queuedBlockCount.incrementAndGet();
      backgroundThread.execute(
          () -> {
            queuedBlockCount.decrementAndGet();
            preparation.run();
          });
    }
    if (uncoveredEntries.size() > MAX_UNCOVERED_ENTRY_COUNT) {
      uncoveredEntries.clear();
    }
    uncoveredEntries.addAll(block.entries());
    if (head.isEmpty()) {
      return;
    }
    long ledgerSize = head.get().header().ledgerSize();
    notifySubscribers(uncoveredEntries);
    // Entries bypass this listener before a restart, in a checkpoint and past the limit above.
    if (notifiedLedgerSize + uncoveredEntries.size() != ledgerSize) {
      backgroundThread.execute(() -> subscribersById.keySet().forEach(this::notifyIfDecided));
    }
    notifiedLedgerSize = ledgerSize;
    uncoveredEntries.clear();
  }

  private boolean needsReceipt(Digest proposalId) {
    List<Subscriber> subscribers = subscribersById.get(proposalId);
    return subscribers != null && subscribers.stream().anyMatch(Subscriber::needsReceipt);
  }

  private void notifySubscribers(List<Entry> entries) {
    if (subscribersById.isEmpty()) {
      return;
    }
    Map<Subscriber, List<Entry>> entriesBySubscriber = new HashMap<>();
    for (Entry entry : entries) {
      if (entry.content() instanceof Entry.Decision decision) {
        for (Subscriber subscriber :
            Objects.requireNonNullElse(
                subscribersById.remove(decision.proposalId()), List.<Subscriber>of())) {
          entriesBySubscriber.computeIfAbsent(subscriber, _ -> new ArrayList<>()).add(entry);
        }
      }
    }
    entriesBySubscriber.forEach(Subscriber::onDecided);
  }

  @Override
  public void onProposalDropped(Digest proposalId, Rejection rejection) {
    subscribersById
        .getOrDefault(proposalId, List.of())
        .forEach(subscriber -> subscriber.onDropped(proposalId, rejection));
  }
}

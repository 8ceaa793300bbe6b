package coop.cirrane.node.api;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.node.runtime.ReplicaThread;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Keeps each submission that no final block held by the end of its request on disk, until a final
 * block holds it or the ledger refuses it, and hands it to the replica again after a restart. The
 * replica has forwarded it before the sync starts, so no decision waits for this store
 * (journal/durable-submissions.md). Thread-safe.
 */
public final class SubmissionStore implements ReplicaListener, AutoCloseable {
  /** Twice what the replica holds, and shared by member. */
  static final long MAX_STORED_BYTES = 32 << 20;

  private static final int ITEM_OVERHEAD_BYTES = 512;

  /**
   * Each turn looks at the next submissions, which bounds the replica's work whatever the backlog.
   */
  private static final long TURN_INTERVAL_MS = 50;

  private static final int ITEMS_PER_TURN = 256;

  /** A submission is checked after this delay, which doubles up to 8 times its length. */
  private static final long FIRST_CHECK_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final class Item {
    final StoredSubmission submission;
    final String owner;
    final Digest id;
    final int byteCount;
    boolean isCharged;
    int checkCount;
    long checkTimeNs = System.nanoTime();

    Item(StoredSubmission submission) {
      this.submission = submission;
      owner = submission.getOwner();
      id = submission.computeId();
      byteCount = submission.encode().length + ITEM_OVERHEAD_BYTES;
    }

    void delayCheck() {
      checkTimeNs = System.nanoTime() + (FIRST_CHECK_DELAY_NS << checkCount);
      checkCount = Math.min(checkCount + 1, 3);
    }
  }

  private final SubmissionLog log;
  private final Consumer<Throwable> onFailure;
  private final ExecutorService logThread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("submission-log").daemon().factory());
  private final FairLimiter<String> storedBytes = new FairLimiter<>(MAX_STORED_BYTES);

  /** This and the following fields are guarded by {@code this}, which no I/O holds. */
  private final SequencedMap<Digest, Item> itemsById = new LinkedHashMap<>();

  private List<StoredSubmission> unsyncedSubmissions = new ArrayList<>();
  private CompletableFuture<Void> nextSync = new CompletableFuture<>();
  private boolean hasInheritedItems;

  /** A failed write goes to {@code onFailure}, which must stop the node. */
  public SubmissionStore(Path file, Consumer<Throwable> onFailure) throws IOException {
    this.onFailure = onFailure;
    log = new SubmissionLog(file);
    for (StoredSubmission submission : log.readSubmissions()) {
      Item item = new Item(submission);
      // The file can hold settled records too, and none that is pending may be refused.
      itemsById.putIfAbsent(item.id, item);
    }
    hasInheritedItems = !itemsById.isEmpty();
  }

  public void registerMetrics(MeterRegistry registry) {
    Gauge.builder("cirrane.api.stored.submissions", this::countSubmissions)
        .description("Stored submissions that no final block holds")
        .register(registry);
  }

  synchronized int countSubmissions() {
    return itemsById.size();
  }

  /**
   * The result completes when {@code submission} is durable, or fails with {@code overloaded}.
   * Concurrent calls share a sync.
   */
  CompletableFuture<Void> storeSubmission(StoredSubmission submission) {
    Item item = new Item(submission);
    item.delayCheck();
    synchronized (this) {
      if (!itemsById.containsKey(item.id)) {
        item.isCharged = storedBytes.tryAcquire(item.owner, item.byteCount);
        if (!item.isCharged) {
          return CompletableFuture.failedFuture(
              new ApiException(
                  ErrorCode.OVERLOADED,
                  "too many stored submissions of this member or kind wait for a block"));
        }
        itemsById.put(item.id, item);
      }
      // A repeat is written again, because its first copy may still await its sync.
      unsyncedSubmissions.add(submission);
      if (unsyncedSubmissions.size() == 1) {
        logThread.execute(this::syncSubmissions);
      }
      return nextSync.copy();
    }
  }

  private void syncSubmissions() {
    List<StoredSubmission> batch;
    CompletableFuture<Void> sync;
    synchronized (this) {
      batch = unsyncedSubmissions;
      sync = nextSync;
      unsyncedSubmissions = new ArrayList<>();
      nextSync = new CompletableFuture<>();
    }
    try {
      log.appendSubmissions(batch, this::listPending);
      sync.complete(null);
    } catch (IOException | RuntimeException e) {
      onFailure.accept(e);
      sync.completeExceptionally(
          new ApiException(
              ErrorCode.UNAVAILABLE, "this node cannot store the submission, and stops"));
    }
  }

  private synchronized List<StoredSubmission> listPending() {
    return itemsById.values().stream().map(item -> item.submission).toList();
  }

  @Override
  public synchronized void onCommitted(ExecutedBlock block, Optional<Head> head) {
    if (!itemsById.isEmpty()) {
      block.block().listProposals().forEach(signed -> removeItem(signed.id()));
    }
  }

  private synchronized void removeItem(Digest id) {
    Item item = itemsById.remove(id);
    if (item != null && item.isCharged) {
      storedBytes.release(item.owner, item.byteCount);
    }
  }

  /** Checks the due submissions now and periodically. For the replica thread. */
  public void startResubmitting(ReplicaThread thread, Replica replica, Ledger ledger) {
    List<Item> items = replica.checkAvailability().isEmpty() ? takeTurn() : List.of();
    for (Item item : items) {
      if (!item.submission.resubmitIfPending(replica, ledger.getFinalizedState(), this::isStored)) {
        removeItem(item.id);
      }
    }
    thread.schedule(TURN_INTERVAL_MS, () -> startResubmitting(thread, replica, ledger));
  }

  private synchronized boolean isStored(Digest id) {
    return itemsById.containsKey(id);
  }

  /** Moves the first items to the end, and returns those that are due. */
  private synchronized List<Item> takeTurn() {
    if (hasInheritedItems && itemsById.isEmpty()) {
      hasInheritedItems = false;
      logThread.execute(this::deleteInheritedFile);
    }
    List<Item> dueItems = new ArrayList<>();
    long nowNs = System.nanoTime();
    for (int count = Math.min(ITEMS_PER_TURN, itemsById.size()); count > 0; count--) {
      Item item = itemsById.firstEntry().getValue();
      itemsById.putLast(item.id, item);
      if (nowNs - item.checkTimeNs >= 0) {
        item.delayCheck();
        dueItems.add(item);
      }
    }
    return dueItems;
  }

  private void deleteInheritedFile() {
    try {
      log.deleteIfInherited();
    } catch (IOException e) {
      onFailure.accept(e);
    }
  }

  /** Waits for a running sync. It must follow the end of the replica thread. */
  @Override
  public void close() throws IOException {
    logThread.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(logThread);
    log.close();
  }
}

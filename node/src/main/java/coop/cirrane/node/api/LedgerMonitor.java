package coop.cirrane.node.api;

import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.consensus.protocol.EpochCertificate;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Follows the commits of a node or a mirror, so that other threads can wait for them. */
class LedgerMonitor implements ReplicaListener {
  private final LedgerArchive archive;
  private volatile CountDownLatch nextHead = new CountDownLatch(1);
  private volatile Epoch epoch;
  private volatile boolean isHalted;

  LedgerMonitor(LedgerAccess access) {
    archive = access.archive();
    epoch = Epoch.createFirst(access.genesis());
  }

  @Override
  public void onEpochStarted(Epoch startedEpoch) {
    epoch = startedEpoch;
  }

  @Override
  public void onCommitted(ExecutedBlock block, Optional<Head> head) {
    if (head.isPresent()) {
      // The waiters wake one another, so this thread's cost does not grow with their number.
      CountDownLatch previous = nextHead;
      nextHead = new CountDownLatch(1);
      previous.countDown();
    }
  }

  @Override
  public void onFork(EpochCertificate first, EpochCertificate second) {
    isHalted = true;
  }

  Epoch getEpoch() {
    return epoch;
  }

  void checkNotHalted() {
    if (isHalted) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "this node saw conflicting finalizations and has halted");
    }
  }

  /** Returns whether the archive holds the entry at {@code ledgerIndex} within {@code waitMs}. */
  boolean awaitEntry(long ledgerIndex, long waitMs) throws InterruptedException {
    return awaitCondition(() -> archive.getLedgerSize() > ledgerIndex, waitMs);
  }

  /**
   * Returns whether {@code condition}, which depends on the latest head, holds within {@code
   * waitMs}.
   */
  boolean awaitCondition(BooleanSupplier condition, long waitMs) throws InterruptedException {
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(waitMs);
    for (CountDownLatch head = nextHead; !condition.getAsBoolean(); head = nextHead) {
      if (!head.await(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a head is stored within {@code waitMs}. */
  boolean awaitNextHead(long waitMs) throws InterruptedException {
    return nextHead.await(waitMs, TimeUnit.MILLISECONDS);
  }
}

package coop.cirrane.cli.mirror;

import coop.cirrane.client.ChainFeed;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.ChainSegment;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the requests for the new blocks of a busy ledger, because a request costs a node more than
 * its bytes do. See journal/mirror.md. Thread-safe.
 */
final class RequestPacer {
  static final long MAX_INTERVAL_MS = 400;

  /** Below 500 KB/s, the next block arrives after the interval has ended. */
  private static final int BYTES_PER_INTERVAL_MS = 500;

  private long nextRequestTimeNs = System.nanoTime();

  /** The greatest height for which a reader has waited. */
  private long awaitedHeight;

  /** A full segment starts no interval, since its source has further blocks. */
  synchronized void recordAnswer(long requestTimeNs, ChainSegment segment) {
    long byteCount = segment.blocks().stream().mapToLong(Block::getBodyByteCount).sum();
    long intervalMs =
        ChainFeed.isShort(segment)
            ? Math.min(MAX_INTERVAL_MS, byteCount / BYTES_PER_INTERVAL_MS)
            : 0;
    nextRequestTimeNs = requestTimeNs + TimeUnit.MILLISECONDS.toNanos(intervalMs);
  }

  /** Blocks until the interval has ended, or a reader waits for the block at {@code fromHeight}. */
  synchronized void awaitRequest(long fromHeight) throws InterruptedException {
    while (awaitedHeight < fromHeight && nextRequestTimeNs - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, nextRequestTimeNs - System.nanoTime());
    }
  }

  /** Records that a reader waits for the blocks up to {@code height}. */
  synchronized void requestHeight(long height) {
    if (height > awaitedHeight) {
      awaitedHeight = height;
      notifyAll();
    }
  }
}

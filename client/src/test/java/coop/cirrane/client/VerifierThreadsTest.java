package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.api.ReceiptPriority;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class VerifierThreadsTest {
  @Test
  void runsTheReceiptsOfNewProposalsBeforeABacklog() throws InterruptedException {
    VerifierThreads threads = new VerifierThreads(1);
    Semaphore start = new Semaphore(0);
    CountDownLatch done = new CountDownLatch(4);
    List<Long> order = new CopyOnWriteArrayList<>();
    threads.withDeferral(0).execute(start::acquireUninterruptibly);
    for (long openTimeMs : new long[] {30_000, 6_000, 15_000, 300}) {
      threads
          .withDeferral(ReceiptPriority.isDeferred(openTimeMs) ? BundleVerifier.DEFERRAL_NS : 0)
          .execute(
              () -> {
                order.add(openTimeMs);
                done.countDown();
              });
    }
    start.release();
    done.await();
    threads.shutdown();
    assertEquals(List.of(6_000L, 300L, 30_000L, 15_000L), order);
  }
}

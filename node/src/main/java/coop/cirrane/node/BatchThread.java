package coop.cirrane.node;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A thread that passes all queued items to one call, so that they share a sync. */
final class BatchThread<T> implements AutoCloseable {
  /** A longer queue means that the disk or the signer has stalled, which stops the node. */
  static final int MAX_QUEUED_COUNT = 65_536;

  /** Handles one batch, in submission order. */
  interface Processor<T> {
    void process(List<T> batch) throws IOException;
  }

  private final Thread thread;
  private final int maxQueuedCount;
  private List<T> queuedItems = new ArrayList<>();
  private boolean isClosed;

  BatchThread(
      String name, int maxQueuedCount, Processor<T> processor, Consumer<Throwable> onFailure) {
    this.maxQueuedCount = maxQueuedCount;
    thread =
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .start(
                () -> {
                  try {
                    for (List<T> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
                      processor.process(batch);
                    }
                  } catch (Throwable failure) {
                    onFailure.accept(failure);
                  }
                });
  }

  synchronized void submit(List<T> items) {
    checkState(
        queuedItems.size() < maxQueuedCount,
        "thread %s has %s queued requests",
        thread.getName(),
        maxQueuedCount);
    queuedItems.addAll(items);
    notifyAll();
  }

  /** Returns an empty list once the thread is closed and the queue is drained. */
  private synchronized List<T> takeBatch() throws InterruptedException {
    while (queuedItems.isEmpty() && !isClosed) {
      wait();
    }
    List<T> batch = queuedItems;
    queuedItems = new ArrayList<>();
    return batch;
  }

  /** Waits until the queued items are processed. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    Uninterruptibles.joinUninterruptibly(thread);
  }
}

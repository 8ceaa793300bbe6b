package coop.cirrane.node.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import org.jspecify.annotations.Nullable;

/**
 * Ends the waits of a request whose client has disconnected. It interrupts a thread only inside
 * {@link #await}, because an interrupt would close a file channel that the thread uses.
 * Thread-safe.
 */
public final class Cancellation {
  /** Blocks until an event or an interrupt, and does nothing else. */
  @FunctionalInterface
  interface Wait {
    /** Returns false after a timeout. */
    boolean block() throws InterruptedException;
  }

  private boolean isCancelled;
  private @Nullable Thread waitingThread;

  @SuppressWarnings("Interruption") // The thread is inside await.
  synchronized void cancel() {
    isCancelled = true;
    if (waitingThread != null) {
      waitingThread.interrupt();
    }
  }

  /** Returns the result of {@code wait}, or throws if the request is cancelled before its end. */
  @CanIgnoreReturnValue
  boolean await(Wait wait) throws InterruptedException {
    setWaitingThread(Thread.currentThread());
    try {
      return wait.block();
    } finally {
      setWaitingThread(null);
    }
  }

  private synchronized void setWaitingThread(@Nullable Thread thread) throws InterruptedException {
    if (isCancelled) {
      waitingThread = null;
      var _ = Thread.interrupted();
      throw new InterruptedException("the client has disconnected");
    }
    waitingThread = thread;
  }
}

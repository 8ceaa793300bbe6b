package coop.cirrane.faults.recorder;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  private Polling() {}

  /** Returns whether {@code condition} held within {@code timeout}. */
  @CanIgnoreReturnValue
  public static boolean pollUntil(Duration timeout, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      Thread.sleep(INTERVAL);
    }
    return true;
  }
}

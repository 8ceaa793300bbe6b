package coop.cirrane.testbed.bench;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Monotonic microseconds since a run's start. The time is negative before the start. */
final class RunClock {
  private final long startNs;

  RunClock(long startTimeMs) {
    startNs =
        System.nanoTime()
            + ChronoUnit.NANOS.between(Instant.now(), Instant.ofEpochMilli(startTimeMs));
  }

  long getTimeUs() {
    return (System.nanoTime() - startNs) / 1000;
  }

  void sleepUntil(long timeUs) throws InterruptedException {
    long remainingUs = timeUs - getTimeUs();
    if (remainingUs > 0) {
      Thread.sleep(Duration.of(remainingUs, ChronoUnit.MICROS));
    }
  }
}

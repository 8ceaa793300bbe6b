package coop.cirrane.client;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilenceDetectorTest {
  private static final long MS = 1_000_000;

  private final SilenceDetector detector = new SilenceDetector();
  private long nowNs = 1_000 * MS;

  private void exchangePing(long roundTripMs) {
    detector.recordPing(nowNs);
    nowNs += roundTripMs * MS;
    detector.recordRead(nowNs);
    detector.recordPong(nowNs);
  }

  @Test
  void reportsAFastNodeSoonAfterItFallsSilent() {
    exchangePing(1);
    assertFalse(detector.isPingDue(nowNs + 248 * MS));
    assertTrue(detector.isPingDue(nowNs + 249 * MS));
    detector.recordPing(nowNs + 100 * MS);
    assertFalse(detector.isSilent(nowNs + 300 * MS));
    assertTrue(detector.isSilent(nowNs + 301 * MS));
  }

  @Test
  void toleratesASlowNodeUntilItIsFastAgain() {
    exchangePing(600);
    detector.recordPing(nowNs);
    assertFalse(detector.isSilent(nowNs + 600 * MS));
    IntStream.range(0, 20).forEach(_ -> exchangePing(1));
    detector.recordPing(nowNs);
    assertTrue(detector.isSilent(nowNs + 201 * MS));
  }

  @Test
  void acceptsOtherBytesAsASignOfLife() {
    detector.recordPing(nowNs);
    detector.recordRead(nowNs + 900 * MS);
    assertFalse(detector.isSilent(nowNs + 1_000 * MS));
  }
}

package coop.cirrane.client;

/**
 * Decides when to ping a node and when its silence is evident. The timeout follows the measured
 * round trips (RFC 6298), so an overloaded node that answers slowly is not taken for a paused one.
 */
final class SilenceDetector {
  static final long MIN_TIMEOUT_NS = 200_000_000L;
  static final long MAX_TIMEOUT_NS = 2_000_000_000L;
  private static final long PING_INTERVAL_NS = 250_000_000L;

  private long lastReadNs;
  private long lastPingNs;
  private boolean isPingOutstanding;
  private long smoothedRoundTripNs;
  private long roundTripVariationNs;

  void recordRead(long nowNs) {
    lastReadNs = nowNs;
  }

  void recordPing(long nowNs) {
    lastPingNs = nowNs;
    isPingOutstanding = true;
  }

  void recordPong(long nowNs) {
    if (isPingOutstanding) {
      long roundTripNs = Math.min(nowNs - lastPingNs, MAX_TIMEOUT_NS);
      roundTripVariationNs +=
          (Math.abs(roundTripNs - smoothedRoundTripNs) - roundTripVariationNs) / 4;
      smoothedRoundTripNs += (roundTripNs - smoothedRoundTripNs) / 8;
    }
    isPingOutstanding = false;
  }

  /** Treats the start of a connection attempt as a ping. */
  void recordConnect(long nowNs) {
    recordRead(nowNs);
    recordPing(nowNs);
  }

  /** Takes no sample, because a handshake needs several round trips. */
  void recordOpen() {
    isPingOutstanding = false;
  }

  /** Between two pings, late acceptances and receipts show a stall. */
  boolean isPingDue(long nowNs) {
    return !isPingOutstanding && nowNs - lastPingNs >= PING_INTERVAL_NS;
  }

  boolean isSilent(long nowNs) {
    long timeoutNs =
        Math.clamp(smoothedRoundTripNs + 4 * roundTripVariationNs, MIN_TIMEOUT_NS, MAX_TIMEOUT_NS);
    return isPingOutstanding && Math.min(nowNs - lastPingNs, nowNs - lastReadNs) > timeoutNs;
  }
}

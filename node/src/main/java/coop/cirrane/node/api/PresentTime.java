package coop.cirrane.node.api;

import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.ledger.table.KeyValue;
import java.time.Instant;
import java.util.Optional;

/**
 * The present, for the answers of one request.
 *
 * @param ledgerTimeMs that of the last final block
 * @param clockFault why {@code wallTimeMs} is known to be wrong, if it is
 */
public record PresentTime(long wallTimeMs, long ledgerTimeMs, Optional<String> clockFault) {
  private static final long MAX_UNREPORTED_LEAD_MS = 60_000;

  /** Returns a sentence and a space if new proposals can be late already, or else "". */
  String explainLedgerLead() {
    long leadMs = ledgerTimeMs - wallTimeMs;
    return clockFault.isPresent() || leadMs <= MAX_UNREPORTED_LEAD_MS
        ? ""
        : "The ledger's time is %d s ahead of the clocks, so it refuses proposals with earlier deadlines; sign them with --deadline-from %s. "
            .formatted(leadMs / 1_000, Instant.ofEpochSecond(ledgerTimeMs / 1_000));
  }

  /** Throws an exception that a route reports as status 503, if a wrong clock would decide. */
  public boolean isPastDeadline(long deadlineMs) {
    return deadlineMs < ledgerTimeMs || deadlineMs < requireTimeMs("a deadline has passed");
  }

  /**
   * Returns the time that selects among the versions of a key, whose highest is {@code latest}. It
   * throws an exception that a route reports as status 503, if a wrong clock would select.
   */
  long getTimeMs(KeyValue latest) {
    return latest.effectiveMs().orElse(0) > ledgerTimeMs
        ? requireTimeMs("a scheduled value is in force")
        : Math.max(wallTimeMs, ledgerTimeMs);
  }

  /** Throws an exception that names {@code condition}, if the clock is known to be wrong. */
  long requireTimeMs(String condition) {
    if (clockFault.isPresent()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "this node cannot tell whether %s, because %s".formatted(condition, clockFault.get()));
    }
    return Math.max(wallTimeMs, ledgerTimeMs);
  }
}

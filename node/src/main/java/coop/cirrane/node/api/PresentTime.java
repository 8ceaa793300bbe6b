package coop.cirrane.node.api;

import coop.cirrane.consensus.pacing.ClockProbe;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.table.KeyValue;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The present, for the answers of one request.
 *
 * @param ledgerTimeMs that of the last final block
 * @param clockOffsetMs how far {@code wallTimeMs} is ahead of the peers' clocks
 */
public record PresentTime(long wallTimeMs, long ledgerTimeMs, long clockOffsetMs) {
  /** Above what the tolerated offsets of a leader's clock and of this node's add up to. */
  private static final long MAX_UNREPORTED_LEAD_MS = 10_000;

  /** Returns why {@code wallTimeMs} is known to be wrong, if it is. */
  Optional<String> findClockFault() {
    return ClockProbe.describeFault(clockOffsetMs);
  }

  /** Returns this node's wall time, or the peers' if this node's is wrong. */
  long getReferenceTimeMs() {
    return findClockFault().isPresent() ? wallTimeMs - clockOffsetMs : wallTimeMs;
  }

  /**
   * Returns how far the ledger's time is ahead of the clocks, or null if their offsets explain it.
   */
  @Nullable Long findLedgerLeadMs() {
    long leadMs = ledgerTimeMs - getReferenceTimeMs();
    return leadMs <= MAX_UNREPORTED_LEAD_MS ? null : leadMs;
  }

  /** Returns a sentence and a space if new proposals can be late already, or else "". */
  String explainLedgerLead() {
    Long leadMs = findLedgerLeadMs();
    return leadMs == null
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
   * throws an exception that a route reports as status 503, if a wrong clock or a ledger time that
   * is ahead would select.
   */
  long getTimeMs(LedgerArchive archive, String type, String key, KeyValue latest) {
    Long leadMs = findLedgerLeadMs();
    if (leadMs != null
        && latest.effectiveMs().orElse(0) > getReferenceTimeMs()
        && !archive
            .findValueInForce(type, key, latest, Long.MAX_VALUE, getReferenceTimeMs())
            .equals(archive.findValueInForce(type, key, latest, Long.MAX_VALUE, ledgerTimeMs))) {
      throw createLeadError(type, key, leadMs);
    }
    return latest.effectiveMs().orElse(0) > ledgerTimeMs
        ? requireTimeMs("a scheduled value is in force")
        // The caller can judge a later version by this time, so it must not be a wrong clock's.
        : Math.max(getReferenceTimeMs(), ledgerTimeMs);
  }

  /**
   * Throws an exception that a route reports as status 503, if a wrong clock or a ledger time that
   * is ahead would select among the versions of {@code state}.
   */
  void checkSelection(ValueAnswer.KeyState state) {
    Long leadMs = findLedgerLeadMs();
    if (leadMs != null
        && state
            .inForce()
            .filter(value -> value.version().effectiveMs().orElse(0) > getReferenceTimeMs())
            .isPresent()) {
      throw createLeadError(state.key().type(), state.key().key(), leadMs);
    }
    if (state.latest().effectiveMs().orElse(0) > ledgerTimeMs) {
      var _ = requireTimeMs("a scheduled value is in force");
    }
  }

  private static ApiException createLeadError(String type, String key, long leadMs) {
    return new ApiException(
        ErrorCode.UNAVAILABLE,
        "this node cannot tell which version of the %s key \"%s\" is in force, because the ledger's time is %d s ahead of the clocks; ask for the value at an explicit time"
            .formatted(type, key, leadMs / 1_000));
  }

  /** Throws an exception that names {@code condition}, if the clock is known to be wrong. */
  long requireTimeMs(String condition) {
    Optional<String> clockFault = findClockFault();
    if (clockFault.isPresent()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "this node cannot tell whether %s, because %s".formatted(condition, clockFault.get()));
    }
    return Math.max(wallTimeMs, ledgerTimeMs);
  }
}

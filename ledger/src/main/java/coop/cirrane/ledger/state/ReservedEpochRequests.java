package coop.cirrane.ledger.state;

import com.google.common.primitives.Longs;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.ledger.table.StateKeys;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * From rules version 3 on, each node has one epoch request beyond the shared bucket of {@link
 * EpochRequests}, which other nodes can empty. See journal/epoch-requests-used-up.md.
 */
public final class ReservedEpochRequests {
  private static final long REFILL_MS = Duration.ofDays(365).toMillis();

  /** Keeps hundreds of light nodes from causing one boundary after another. */
  private static final long MIN_INTERVAL_MS = Duration.ofMinutes(5).toMillis();

  private ReservedEpochRequests() {}

  static boolean hasRequest(Overlay overlay, Epoch epoch, int nodeIndex, long timestampMs) {
    return epoch.rulesVersion() >= RulesVersion.THIRD
        && isUnusedAfter(
            overlay.getState(StateKeys.forLastReservedRequest()), timestampMs - MIN_INTERVAL_MS)
        && isUnusedAfter(overlay.getState(createKey(epoch, nodeIndex)), timestampMs - REFILL_MS);
  }

  /** Requires {@link #hasRequest}. */
  public static void takeRequest(Overlay overlay, Epoch epoch, int nodeIndex, long timestampMs) {
    overlay.insertRow(StateKeys.forLastReservedRequest(), Longs.toByteArray(timestampMs));
    overlay.insertRow(createKey(epoch, nodeIndex), Longs.toByteArray(timestampMs));
  }

  private static boolean isUnusedAfter(byte @Nullable [] row, long timestampMs) {
    return row == null || Longs.fromByteArray(row) <= timestampMs;
  }

  private static byte[] createKey(Epoch epoch, int nodeIndex) {
    return StateKeys.forReservedRequest(epoch.snapshot().getNode(nodeIndex).nodeId());
  }
}

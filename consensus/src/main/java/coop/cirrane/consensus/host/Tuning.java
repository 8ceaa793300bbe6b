package coop.cirrane.consensus.host;

import static com.google.common.base.Preconditions.checkState;

/**
 * Timing constants and their relations. They affect speed and liveness, never safety. The settings
 * that an operator can change are in {@link ReplicaConfig}.
 */
public final class Tuning {
  // The step loop.

  /** The resolution of every timeout. */
  public static final long TICK_INTERVAL_MS = 40;

  /** A tick that is later than this shows that the process itself was stopped or starved. */
  public static final long MAX_TICK_DELAY_MS = 250;

  /** The period of work that scans a component's state: pruning and overdue resends. */
  public static final long MAINTENANCE_INTERVAL_MS = 500;

  static {
    checkState(MAX_TICK_DELAY_MS > 2 * TICK_INTERVAL_MS, "one late tick must not count as a pause");
    checkState(MAINTENANCE_INTERVAL_MS > TICK_INTERVAL_MS, "ticks start the maintenance");
  }

  private Tuning() {}
}

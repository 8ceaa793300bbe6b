package coop.cirrane.consensus.host;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/**
 * Measures how long this node's own signer, disk and timers take. A step is timed by ticks, so that
 * a busy replica thread does not count as a slow signer or disk. No peer chooses the size of these
 * steps, except that of a stored block. See journal/slow-nodes.md.
 */
public final class StepDelays {
  /** What a step waits for. */
  public enum Resource {
    SIGNER,
    DISK,
    CPU
  }

  private static final class Meter {
    final Deque<Long> pendingStartsMs = new ArrayDeque<>();
    double meanDelayMs;
    long slowMs = ReplicaContext.NEVER_MS;
  }

  private final Host host;
  private final long viewTimeoutMs;
  private long tickTimeMs;
  private boolean isLeader;
  private long stalledTimeMs;

  /** The stalled time of about the last {@link Tuning#STALL_MEMORY_MS}. */
  private double recentStalledMs;

  /** Likewise the time in steps, while this node did not lead. */
  private double recentBusyMs;

  /** Likewise the time in all steps. */
  private double recentLoadMs;

  /** The time in steps since the last sample of a tick's delay. */
  private long unsampledBusyMs;

  private final Map<Resource, Meter> meters = new EnumMap<>(Resource.class);

  public StepDelays(Host host, long viewTimeoutMs) {
    this.host = host;
    this.viewTimeoutMs = viewTimeoutMs;
    for (Resource resource : Resource.values()) {
      meters.put(resource, new Meter());
    }
  }

  /** Starts a step, and returns the action that ends it. */
  public Runnable startStep(Resource resource) {
    Meter meter = requireNonNull(meters.get(resource));
    Long startMs = tickTimeMs;
    long startTimeMs = host.getMonotonicTimeMs();
    meter.pendingStartsMs.add(startMs);
    return () -> {
      meter.pendingStartsMs.remove(startMs);
      addDelay(resource, tickTimeMs - startMs);
      addThreadDelay(host.getMonotonicTimeMs() - startTimeMs - (tickTimeMs - startMs));
    };
  }

  /**
   * Takes a tick that came {@code elapsedMs} after the last. A leader's work makes any node's ticks
   * late, so only those of a follower show that it is slower than the others.
   */
  public void onTick(long elapsedMs, boolean isLeader) {
    // While ticks are late, the signer and the disk may be waiting for the same core.
    if (elapsedMs <= Tuning.TICK_INTERVAL_MS * 3 / 2) {
      tickTimeMs += Tuning.TICK_INTERVAL_MS;
    }
    this.isLeader = isLeader;
    unsampledBusyMs = 0;
    addThreadDelay(elapsedMs - Tuning.TICK_INTERVAL_MS);
    // One long stall is no reason to expect another.
    long newStalledTimeMs = host.getStalledTimeMs();
    double decay = Math.exp(-(double) elapsedMs / Tuning.STALL_MEMORY_MS);
    recentBusyMs *= isLeader ? 1 : decay;
    recentLoadMs *= decay;
    recentStalledMs =
        recentStalledMs * decay
            + Math.min(newStalledTimeMs - stalledTimeMs, Tuning.MAX_TICK_DELAY_MS);
    stalledTimeMs = newStalledTimeMs;
  }

  /** A tick that waits behind many steps counts as late once per timeout of their work. */
  public void onStepEnded(long durationMs) {
    long busyMs = isLeader ? 0 : Math.min(durationMs, Tuning.MAX_TICK_DELAY_MS);
    recentBusyMs += busyMs;
    recentLoadMs += Math.min(durationMs, Tuning.MAX_TICK_DELAY_MS);
    unsampledBusyMs += busyMs;
    if (unsampledBusyMs > viewTimeoutMs) {
      addThreadDelay(unsampledBusyMs);
      unsampledBusyMs = 0;
    }
  }

  /** Returns the part of its recent time as a follower that the replica spent in steps. */
  public int getBusyPercent() {
    return (int) (100 * recentBusyMs / Tuning.STALL_MEMORY_MS);
  }

  /** Like {@link #getBusyPercent}, and includes the time as a leader. */
  public int getLoadPercent() {
    return (int) Math.min(100, 100 * recentLoadMs / Tuning.STALL_MEMORY_MS);
  }

  /** Returns whether this process lately could not run for over a quarter of the time. */
  public boolean isOftenStalled() {
    return recentStalledMs > Tuning.STALL_MEMORY_MS / 4.0;
  }

  private void addThreadDelay(long delayMs) {
    if (!isLeader) {
      addDelay(Resource.CPU, delayMs);
    }
  }

  /** One long stall counts no more than a timeout, so it does not mark the node as slow. */
  private void addDelay(Resource resource, long delayMs) {
    Meter meter = requireNonNull(meters.get(resource));
    meter.meanDelayMs +=
        (Math.min(delayMs, viewTimeoutMs) - meter.meanDelayMs) / Tuning.AVERAGED_STEP_COUNT;
    if (Math.min(meter.meanDelayMs, (double) delayMs) > viewTimeoutMs / 4.0) {
      meter.slowMs = host.getMonotonicTimeMs();
    }
  }

  /** Returns a resource that was slow lately, or whose step is pending for half a timeout. */
  public Optional<Resource> findSlowResource() {
    long nowMs = host.getMonotonicTimeMs();
    return meters.entrySet().stream()
        .filter(
            entry -> {
              Long startMs = entry.getValue().pendingStartsMs.peek();
              return nowMs - entry.getValue().slowMs < Tuning.SLOW_STATE_MS
                  || (startMs != null && tickTimeMs - startMs > viewTimeoutMs / 2);
            })
        .map(Map.Entry::getKey)
        .findFirst();
  }
}

package coop.cirrane.testbed.scenario;

import coop.cirrane.testbed.votes.VotePattern;

/**
 * One load of the run, with the fault that goes with it.
 *
 * @param startMs milliseconds since the Unix epoch
 */
record Step(
    String name, VotePattern votes, double rate, Fault fault, long startMs, long durationMs) {
  static final int KILL_COUNT = 3;
  static final String PEAK_PREFIX = "peak-";
  static final String DELAYED_PEAK_PREFIX = PEAK_PREFIX + "delayed-";
  static final String MEAN_RATE = "mean-rate";
  static final String STALL = "stall";
  static final String OVERLOAD = "overload";
  static final String AFTER_OVERLOAD = "after-overload";

  /** A fault lasts from one fraction of its step's duration to another. */
  enum Fault {
    NONE(0, 0),
    /** The three heaviest nodes pause. */
    PAUSE(0.1, 0.7),
    /** The three heaviest nodes get 40% of their time. */
    THROTTLE(0, 1),
    /** The heaviest node's messages are delayed by 500 ms. */
    DELAY(0, 1),
    /** The leader is killed three times, and restarts after a fifth of the interval. */
    KILL_LEADER(0.1, 1),
    /** In each second, another random 1% of the nodes is stopped. */
    STALL(0, 1),
    /** The member with the least load adds four times the rate. */
    FLOOD(0.1, 0.9),
    /** The weight of the heaviest node changes by 1. */
    EPOCH_CHANGE(0.4, 0.4),
    /** The lightest region is cut off from the others. */
    PARTITION(0.05, 0.65),
    /** Every sync of every node takes 5 ms. */
    SLOW_SYNC(0, 1),
    /** The heaviest node pauses, and is then killed and started. */
    RESTART(0.025, 0.775),
    /** One node after another is stopped and started, heaviest first. */
    ROLLING_RESTART(0, 1),
    /** Like {@link #EPOCH_CHANGE}, and further proposals set the next heaviest weights again. */
    WEIGHT_CHANGES(0.4, 0.4),
    /** All nodes are killed, and start again. */
    POWER_LOSS(0.125, 0.25),
    /** Every fourth node by weight is killed, and a third of those start with empty disks. */
    MASS_RESTART(0.1, 0.35);

    private final double startFraction;
    private final double endFraction;

    Fault(double startFraction, double endFraction) {
      this.startFraction = startFraction;
      this.endFraction = endFraction;
    }
  }

  boolean changesWeights() {
    return fault == Fault.EPOCH_CHANGE || fault == Fault.WEIGHT_CHANGES;
  }

  boolean killsManyNodes() {
    return fault == Fault.POWER_LOSS || fault == Fault.MASS_RESTART;
  }

  /** Returns whether the step searches for the highest rate, and so may overload the network. */
  boolean isPeak() {
    return name.startsWith(PEAK_PREFIX);
  }

  /** Returns whether the step's load may exceed the capacity, so that receipts may be missing. */
  boolean mayOverload() {
    return isPeak() || name.equals(OVERLOAD);
  }

  long getEndMs() {
    return startMs + durationMs;
  }

  long getFaultStartMs() {
    return startMs + Math.round(fault.startFraction * durationMs);
  }

  long getFaultEndMs() {
    return startMs + Math.round(fault.endFraction * durationMs);
  }
}

package coop.cirrane.faults.scenario;

/** A fault schedule, with the network on which it runs. docs/fault-testing.md describes each. */
public enum Scenario {
  SMOKE(Shape.SMALL, MixedScenarios::runSmoke),
  WEIGHT_CHANGE(Shape.COOPERATIVE, EpochScenarios::changeWeightWithOpenProposals),
  HEAVIEST_PAUSED(Shape.COOPERATIVE, AvailabilityScenarios::pauseHeaviestNodes),
  DOUBLE_SIGNER(Shape.WITH_OFFENDER, EpochScenarios::proveAndBanDoubleSigner),
  PAUSES(Shape.UNEVEN, AvailabilityScenarios::pauseNodes),
  PARTITIONS(Shape.UNEVEN, AvailabilityScenarios::partitionNodes),
  LEADER_KILL(Shape.UNEVEN, AvailabilityScenarios::killLeaders),
  KILL_ALL(Shape.UNEVEN, AvailabilityScenarios::killAllNodes),
  ROLLING_RESTART(Shape.UNEVEN, AvailabilityScenarios::restartEachNode),
  WIPE(Shape.UNEVEN, DiskScenarios::wipeNodes),
  ROLLBACK(Shape.UNEVEN, DiskScenarios::rollBackNodes),
  FAST_SYNC(Shape.UNEVEN, DiskScenarios::syncFromCheckpoint),
  TORN_DISK(Shape.UNEVEN, DiskScenarios::tearFiles),
  BIT_FLIPS(Shape.UNEVEN, DiskScenarios::flipBits),
  FULL_DISK(Shape.UNEVEN, DiskScenarios::fillDisks),
  JOIN(Shape.UNEVEN, EpochScenarios::joinNewNode),
  KEY_ROTATION(Shape.UNEVEN, EpochScenarios::rotateKeys),
  RANDOM(Shape.WITH_OFFENDER, MixedScenarios::runRandomFaults);

  /** The weights, heaviest first. If {@code hasOffender}, the last node has no process. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Shape {
    SMALL(true, 1000, 1000, 1000, 1000, 100),
    UNEVEN(false, 2200, 1800, 1600, 1400, 1200, 1000, 800),
    WITH_OFFENDER(true, 2200, 1800, 1500, 1400, 1200, 1000, 700, 200),
    /** The heaviest node holds 9% and the heaviest three 22%, as in the cooperative. */
    COOPERATIVE(
        false, 9000, 7000, 6000, 6000, 6000, 6000, 6000, 6000, 6000, 6000, 6000, 6000, 6000, 6000,
        6000, 6000);

    final boolean hasOffender;
    final int[] weights;

    Shape(boolean hasOffender, int... weights) {
      this.hasOffender = hasOffender;
      this.weights = weights;
    }
  }

  /** Throws if the system misses an expectation of the scenario. */
  @com.google.errorprone.annotations.Immutable
  interface Schedule {
    void injectFaults(Run run) throws Exception;
  }

  final Shape shape;
  final Schedule schedule;

  Scenario(Shape shape, Schedule schedule) {
    this.shape = shape;
    this.schedule = schedule;
  }
}

package coop.cirrane.faults.scenario;

/**
 * A fault schedule, with the network on which it runs. docs/internals/fault-testing.md describes
 * each.
 */
public enum Scenario {
  SMOKE(Shape.SMALL, MixedScenarios::runSmoke),
  WEIGHT_CHANGE(Shape.COOPERATIVE, EpochScenarios::changeWeightWithOpenProposals),
  HEAVIEST_PAUSED(Shape.COOPERATIVE, AvailabilityScenarios::pauseHeaviestNodes),
  DOUBLE_SIGNER(Shape.WITH_OFFENDER, EpochScenarios::proveAndBanDoubleSigner),
  PAUSES(Shape.UNEVEN, AvailabilityScenarios::pauseNodes),
  PARTITIONS(Shape.UNEVEN, AvailabilityScenarios::partitionNodes),
  BLOCKED_RECEIVER(Shape.SMALL, AvailabilityScenarios::blockBusiestReceiver),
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
  RANDOM(Shape.WITH_OFFENDER, MixedScenarios::runRandomFaults),
  EVERY_BALLOT(Shape.COOPERATIVE_WITH_OFFENDER, BallotScenarios::injectEachFault),
  BYZANTINE_LEADERS(Shape.WITH_BYZANTINE_NODES, ByzantineScenarios::attackAsLeaders),
  BYZANTINE_RELAYS(Shape.RELAYED, ByzantineScenarios::attackAsRelays);

  /** The weights, heaviest first. The last {@code faultyCount} nodes have no honest process. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Shape {
    SMALL(1, 1000, 1000, 1000, 1000, 100),
    UNEVEN(0, 2200, 1800, 1600, 1400, 1200, 1000, 800),
    WITH_OFFENDER(1, 2200, 1800, 1500, 1400, 1200, 1000, 700, 200),
    /** The honest nodes hold 81%, so they reach every threshold alone. */
    WITH_BYZANTINE_NODES(2, 2000, 1800, 1600, 1400, 1300, 950, 950),
    /** The same, and blocks and ballots go through relays. */
    RELAYED(3, 1000, 950, 950, 900, 900, 900, 900, 800, 800, 650, 650, 600),
    /** The heaviest node holds 9% and the heaviest three 22%, as in the cooperative. */
    COOPERATIVE(
        0, 9000, 7000, 6000, 6000, 6000, 6000, 6000, 6000, 6000, 6000, 6000, 6000, 6000, 6000, 6000,
        6000),
    COOPERATIVE_WITH_OFFENDER(
        1, 9000, 8000, 8000, 8000, 8000, 8000, 8000, 8000, 8000, 8000, 7000, 6000, 5000, 1000);

    final int faultyCount;
    final int[] weights;

    Shape(int faultyCount, int... weights) {
      this.faultyCount = faultyCount;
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

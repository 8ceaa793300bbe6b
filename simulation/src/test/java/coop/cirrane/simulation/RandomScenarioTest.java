package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.simulation.byzantine.BehaviorKind;
import coop.cirrane.simulation.scenario.HolderCrashScenario;
import coop.cirrane.simulation.scenario.RandomScenario;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RandomScenarioTest {
  /**
   * Returns the first 100 seeds that inject crashes and partitions, and the first 33 timely ones.
   */
  static LongStream listSeeds() {
    return LongStream.concat(streamSeeds(false).limit(100), streamSeeds(true).limit(33));
  }

  private static LongStream streamSeeds(boolean isTimely) {
    return LongStream.iterate(0, seed -> seed + 1)
        .filter(seed -> new RandomScenario(seed).isTimely() == isTimely);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void mixedFaultsBreakNoInvariant(long seed) {
    assertDoesNotThrow(
        () -> new RandomScenario(seed).run(), "reproduce with: bin/simulate trace " + seed);
  }

  /** No seed starts before the upgrade to version 4. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 7, 8, 9, 10, 11, 12, 14, 15, 16, 17, 18, 19})
  void mixedFaultsBreakNoInvariantUnderTheLatestRules(long seed) {
    RandomScenario scenario = new RandomScenario(seed);
    scenario.getOptions().setRulesVersion(RulesVersion.LATEST);
    assertDoesNotThrow(scenario::run);
  }

  /** Each lost an honest leader's window: by a late nullification, and by a late renewal. */
  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {14_012_903, 15_010_864})
  void racesAtAChangeOfLeaderBreakNoInvariant(long seed) {
    assertDoesNotThrow(() -> new RandomScenario(seed).run());
  }

  static LongStream listClockSeeds() {
    return LongStream.range(0, Long.getLong("cirrane.clockSeedCount", 30));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listClockSeeds")
  void clockStepsBreakNoInvariant(long seed) {
    RandomScenario scenario = new RandomScenario(seed);
    scenario.enableClockSteps();
    assertDoesNotThrow(scenario::run, scenario.describeFaults());
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
  void offensesAreProvedAfterTheirHoldersCrash(long seed) {
    assertDoesNotThrow(() -> new HolderCrashScenario(seed).run());
  }

  @ParameterizedTest
  @EnumSource
  void eachBehaviorBreaksNoInvariant(BehaviorKind kind) {
    for (int nodeCount : List.of(4, 7, 13)) {
      long seed = nodeCount + 100L * kind.ordinal();
      assertDoesNotThrow(
          () -> new RandomScenario(seed, nodeCount, kind).run(),
          "reproduce with: bin/simulate trace %d --behavior %s --nodes %d"
              .formatted(seed, kind, nodeCount));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"TWINS", "INVALID_SIGNATURES", "MUTATED_MESSAGES"})
  void realSignaturesBreakNoInvariant(BehaviorKind kind) {
    RandomScenario scenario = new RandomScenario(1, 4, kind);
    scenario.getOptions().useRealSignatures();
    assertDoesNotThrow(scenario::run);
  }

  /** A second class loader has other identity hash codes, as a second JVM would. */
  @Test
  void aSeedDeterminesTheWholeTrace() {
    assertEquals(
        hashTraces(),
        new PatchingClassLoader().invokeStatic(RandomScenarioTest.class, "hashTraces"));
  }

  static String hashTraces() {
    Hasher hasher = Hashing.sha256().newHasher();
    for (long seed = 0; seed < 7; seed++) {
      RandomScenario scenario = new RandomScenario(seed);
      scenario.getOptions().setTraceSink(hasher::putUnencodedChars);
      scenario.run();
    }
    return hasher.hash().toString();
  }
}

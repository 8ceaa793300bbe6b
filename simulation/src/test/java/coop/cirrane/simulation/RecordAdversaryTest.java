package coop.cirrane.simulation;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import coop.cirrane.simulation.byzantine.BehaviorKind;
import coop.cirrane.simulation.scenario.LargeScenario;
import coop.cirrane.simulation.scenario.RandomScenario;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The behaviors that attack the inputs and blocks . -Dcirrane.adversarySeedCount and
 * -Dcirrane.adversaryNodeCount extend the runs.
 */
class RecordAdversaryTest {
  private static final int SEED_COUNT = Integer.getInteger("cirrane.adversarySeedCount", 1);
  private static final List<BehaviorKind> KINDS =
      List.of(
          BehaviorKind.INVALID_BLOCKS,
          BehaviorKind.CENSORS_SUBMISSIONS,
          BehaviorKind.CENSORS_RECORDS,
          BehaviorKind.WITHHOLDING_RELAY,
          BehaviorKind.INVALID_SIGNATURES,
          BehaviorKind.CANCELLING_SIGNATURES,
          BehaviorKind.CONFLICTING_BALLOTS,
          BehaviorKind.MUTATED_MESSAGES,
          BehaviorKind.FORGING_RELAY,
          BehaviorKind.FALSE_REJOINS,
          BehaviorKind.FILLS_QUOTAS,
          BehaviorKind.FRAGMENTS_BALLOTS,
          BehaviorKind.ADAPTIVE_LEADER,
          BehaviorKind.SELECTIVE_LEADER,
          BehaviorKind.CANCELLING_KEYS,
          BehaviorKind.COVERT_CONFLICTING_BALLOTS,
          BehaviorKind.FORGES_PARTS,
          BehaviorKind.STALE_ANCHORS,
          BehaviorKind.COLD_PAGES);

  static Stream<Arguments> listRuns() {
    return KINDS.stream()
        .flatMap(
            kind ->
                IntStream.range(0, SEED_COUNT)
                    .boxed()
                    .flatMap(
                        index ->
                            Stream.of(4, 22)
                                .map(
                                    nodeCount ->
                                        Arguments.of(
                                            kind,
                                            nodeCount,
                                            10_000L * index + 100L * kind.ordinal() + nodeCount))));
  }

  @ParameterizedTest(name = "{0} nodeCount={1} seed={2}")
  @MethodSource("listRuns")
  void eachBehaviorBreaksNoInvariant(BehaviorKind kind, int nodeCount, long seed) {
    RandomScenario scenario = new RandomScenario(seed, nodeCount, kind);

    assertDoesNotThrow(scenario::run, kind + " nodeCount=" + nodeCount + " seed=" + seed);
  }

  @ParameterizedTest(name = "areLightNodesFaulty={0}")
  @ValueSource(booleans = {false, true})
  void aLargeClusterWithRelaysSurvivesTheirMix(boolean areLightNodesFaulty) {
    LargeScenario scenario =
        new LargeScenario(
            1,
            Integer.getInteger("cirrane.adversaryNodeCount", 40),
            List.of(
                BehaviorKind.FORGING_RELAY,
                BehaviorKind.WITHHOLDING_RELAY,
                BehaviorKind.INVALID_SIGNATURES,
                BehaviorKind.CENSORS_RECORDS,
                BehaviorKind.CONFLICTING_BALLOTS,
                BehaviorKind.FORGES_PARTS),
            areLightNodesFaulty,
            true);

    assertDoesNotThrow(scenario::run);
  }
}

package coop.cirrane.simulation;

import coop.cirrane.simulation.scenario.VolumeScenario;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class VolumeScenarioTest {
  static LongStream streamSeeds() {
    return LongStream.range(0, Long.getLong("cirrane.volumeSeedCount", 7));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("streamSeeds")
  void keepsTheInvariants(long seed) {
    new VolumeScenario(seed).run(VolumeScenario.Incident.values());
  }
}

package coop.cirrane.faults.scenario;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs four node processes and a double signer. The timeouts only bound a hang. */
class SmokeScenarioTest {
  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void keepsEveryPromise(
      @TempDir(cleanup = org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    // The quick compiler alone halves the start-up cost on a small machine.
    ScenarioRunner runner =
        new ScenarioRunner(1, 40, 0, null, null, List.of("-XX:TieredStopAtLevel=1"));
    ScenarioRunner.Result result = runner.runScenario(Scenario.SMOKE, directory);
    assertTrue(result.passed(), result + " in " + directory);
    assertTrue(
        result
            .report()
            .counts()
            .keySet()
            .containsAll(List.of("Decided", "LatestHead", "DoubleSign", "Outage", "Page")),
        result.toString());
  }
}

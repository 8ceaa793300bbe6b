package coop.cirrane.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallMeterTest {
  @ParameterizedTest(name = "elapsedMs={0}")
  @CsvSource({"20, 0", "39, 0", "40, 30", "70, 60"})
  void countsOnlyWakeUpsThatABusyCoreCannotExplain(long elapsedMs, long expectedStallMs) {
    assertEquals(expectedStallMs, StallMeter.estimateStallMs(elapsedMs));
  }
}

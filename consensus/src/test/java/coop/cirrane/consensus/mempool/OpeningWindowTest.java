package coop.cirrane.consensus.mempool;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpeningWindowTest {
  @ParameterizedTest
  @CsvSource({"1280, 0, 426", "1280, 150, 426", "9000, 99, 1280", "9000, 100, 704"})
  void lateBallotsLowerTheLimitOfABatch(int window, long batchIntervalMs, int expectedSize) {
    assertEquals(expectedSize, OpeningWindow.computeMaxBatchSize(window, batchIntervalMs));
  }
}

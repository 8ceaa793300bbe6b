package coop.cirrane.ledger.offense;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;

import java.util.BitSet;
import java.util.Map;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

class RecordedPositionsTest {
  private final Map<String, BitSet> indexed = Map.of("node", BitSet.valueOf(new long[] {0b11}));
  private final RecordedPositions positions = new RecordedPositions(5);

  @Test
  void readsNoIndexForABatchThatWasOpenedAfterTheStart() {
    assertEquals(Map.of(), positions.getPositions(6, Assertions::fail));
    positions.addPosition(6, "node", 0);
    positions.addPosition(6, "node", 1);
    assertEquals(indexed, positions.getPositions(6, Assertions::fail));
  }

  @Test
  void readsTheIndexOnceForAnEarlierBatch() {
    positions.addPosition(5, "node", 1);
    assertSame(indexed, positions.getPositions(5, () -> indexed));
    assertSame(indexed, positions.getPositions(5, Assertions::fail));
  }

  @Test
  void readsTheIndexForAnEvictedBatch() {
    for (int height = 6; height < 100_000; height++) {
      positions.addPosition(height, "node", 0);
    }
    positions.addPosition(6, "node", 1);
    assertSame(indexed, positions.getPositions(6, () -> indexed));
  }
}

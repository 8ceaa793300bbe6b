package coop.cirrane.consensus.collect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  @Test
  void servesALateFlowAfterOneTurnOfAFloodingFlow() {
    FairQueue<String, Integer> queue = new FairQueue<>(ArrayDeque::new);
    IntStream.range(0, 4).forEach(item -> queue.add("flooding", item));
    queue.add("late", -1);

    assertEquals(List.of(0, 1), queue.removeTurn(2));
    assertEquals(Optional.of(2), queue.findOldest("flooding"));
    assertEquals(List.of(-1), queue.removeTurn(2));
    assertEquals(List.of(2, 3), queue.removeTurn(2));
    assertTrue(queue.isEmpty());
  }

  @Test
  void aSetRefusesARepeatedItemOnlyInItsOwnFlow() {
    FairQueue<String, Integer> queue = new FairQueue<>(LinkedHashSet::new);

    assertTrue(queue.add("first", 1));
    assertFalse(queue.add("first", 1));
    assertTrue(queue.add("second", 1));
  }
}

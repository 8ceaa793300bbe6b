package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReceiptQueueTest {
  private static final long SECOND_NS = 1_000_000_000L;

  private final ReceiptQueue queue = new ReceiptQueue();

  private void add(long index, long batchNumber, long subscriptionS, long decisionS) {
    Digest batch = new Digest(batchNumber, 0, 0, 0);
    var decision =
        new Entry.Decision(Digest.ZERO, Outcome.PASSED, "", batch, 0, Digest.ZERO, 0, 0, 0, 1);
    queue.add(
        new Entry(index, Digest.ZERO, 0, 0, decision),
        subscriptionS * SECOND_NS,
        decisionS * SECOND_NS);
  }

  private List<Long> takeIndexes() {
    return queue.takeBundle().stream().map(item -> item.entry().index()).toList();
  }

  @Test
  void sendsNewDecisionsBeforeABacklogUntilThatIsDue() {
    LongStream.range(0, 20).forEach(index -> add(index, index, 0, 30));
    add(20, 20, 30, 31);
    add(21, 21, 26, 31);
    assertEquals(List.of(20L, 21L), takeIndexes());
    assertEquals(LongStream.range(0, 8).boxed().toList(), takeIndexes());
    add(22, 22, 40, 41);
    assertEquals(LongStream.range(8, 16).boxed().toList(), takeIndexes());
    assertEquals(LongStream.range(16, 20).boxed().toList(), takeIndexes());
    assertEquals(List.of(22L), takeIndexes());
  }

  @Test
  void limitsTheReceiptsAndTheGroupsOfABundle() {
    LongStream.rangeClosed(0, 1_024).forEach(index -> add(index, 0, 0, 1));
    LongStream.rangeClosed(1, 16).forEach(batch -> add(2_000 + batch, batch, 0, 1));
    assertEquals(1_024, takeIndexes().size());
    assertEquals(16, takeIndexes().size());
    assertEquals(List.of(2_016L), takeIndexes());
  }
}

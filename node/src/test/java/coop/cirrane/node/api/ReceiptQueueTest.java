package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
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
    return takeIndexes(true);
  }

  private List<Long> takeIndexes(boolean allowsDeferred) {
    return queue.takeBundle(allowsDeferred).stream().map(ReceiptQueue.Item::ledgerIndex).toList();
  }

  @Test
  void aBacklogTakesTurnsInEqualPartsAndOnlyWhenItIsAllowed() {
    LongStream.range(0, 48).forEach(index -> add(index, index, 0, 30));
    add(50, 50, 30, 31);
    add(51, 51, 26, 31);
    assertEquals(List.of(50L, 51L), takeIndexes());
    add(52, 52, 40, 41);
    assertEquals(List.of(0L, 1L), takeIndexes());
    assertEquals(List.of(52L), takeIndexes());
    add(53, 53, 40, 41);
    assertEquals(List.of(53L), takeIndexes(false));
    assertEquals(List.of(), takeIndexes(false));
    for (long index = 2; index < 48; index += 2) {
      assertEquals(List.of(index, index + 1), takeIndexes());
    }
    add(54, 54, 0, 50);
    add(55, 55, 0, 50);
    assertEquals(List.of(54L), takeIndexes());
  }

  private void addDeferred(long index, long proposalNumber) {
    addDeferred(index, proposalNumber, List.of());
  }

  private void addDeferred(long index, long proposalNumber, List<Long> furtherKeyVersions) {
    var decision =
        new Entry.Decision(
            Digest.ZERO,
            Outcome.PASSED,
            "",
            new Digest(proposalNumber, 0, 0, 0),
            0,
            Digest.ZERO,
            0,
            0,
            0,
            1,
            furtherKeyVersions,
            Optional.of(new Entry.Decision.Count(proposalNumber, 0, 0, List.of())));
    queue.add(new Entry(index, Digest.ZERO, 0, 0, decision), 0, 30 * SECOND_NS);
  }

  @Test
  void aBacklogGoesByProposalNumberAndLaterDecisionsKeepItsOrder() {
    addDeferred(0, 30);
    addDeferred(1, 10);
    addDeferred(2, 20);
    assertEquals(List.of(1L), takeIndexes());
    addDeferred(3, 5);
    assertEquals(3, queue.size());
    assertEquals(
        List.of(2L, 0L), queue.listFollowingDecisions().stream().map(Entry::index).toList());
    for (long index : List.of(2L, 0L, 3L)) {
      assertEquals(List.of(index), takeIndexes());
    }
  }

  @Test
  void holdsNoEntryWithManyChanges() {
    addDeferred(0, 10);
    addDeferred(1, 20, Collections.nCopies(2_047, 1L));
    addDeferred(2, 30);
    assertEquals(List.of(0L), takeIndexes());
    assertEquals(List.of(2L), queue.listFollowingDecisions().stream().map(Entry::index).toList());
    assertEquals(List.of(1L), takeIndexes());
  }

  @Test
  void limitsTheReceiptsOfABundleAndTheGroupsOfADeferredOne() {
    LongStream.rangeClosed(0, 1_024).forEach(index -> add(index, 0, 0, 1));
    LongStream.rangeClosed(1, 16).forEach(batch -> add(2_000 + batch, batch, 0, 1));
    assertEquals(1_024, takeIndexes().size());
    // Under delayed votes one block decides proposals of some 60 batches.
    assertEquals(17, takeIndexes().size());
    LongStream.range(0, 1_000).forEach(batch -> add(3_000 + batch, batch, 0, 30));
    assertEquals(16, takeIndexes().size());
  }
}

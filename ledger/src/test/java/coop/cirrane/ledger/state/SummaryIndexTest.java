package coop.cirrane.ledger.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SummaryIndexTest {
  private final InMemoryLedgerStore store = new InMemoryLedgerStore();

  /** Rounds that mostly write alternate with rounds that mostly delete, which empties pages. */
  @ParameterizedTest(name = "maxPageCount={0}")
  @ValueSource(ints = {0, 2, 7, 30, 1_000})
  void everyScanAndAbsenceAgreesWithTheTable(int maxPageCount) {
    Random random = new Random(maxPageCount);
    List<byte[]> keys = Stream.generate(() -> drawKey(random)).limit(1_000).toList();
    keys.subList(0, 300).forEach(key -> store.writeState(List.of(new StateChange.Put(key, key))));
    SummaryIndex index = new SummaryIndex(store, maxPageCount * SummaryPage.BYTE_COUNT);
    for (int step = 0; step < 16_000; step++) {
      byte[] key = keys.get(random.nextInt(keys.size()));
      if (random.nextInt(50) < (step / 4_000 % 2 == 0 ? 45 : 1)) {
        byte[] value = new byte[1 + random.nextInt(300)];
        store.writeState(List.of(new StateChange.Put(key, value)));
        index.putRow(key, RowSummary.create(value));
      } else {
        store.writeState(List.of(new StateChange.Delete(key)));
        index.removeRow(key);
      }
      key = keys.get(random.nextInt(keys.size()));
      if (index.isKnownAbsent(key)) {
        assertNull(store.getState(key));
      }
      if (step % 40 == 0) {
        checkScan(
            index,
            random.nextBoolean() ? key : StateKeys.forCommittedStart(),
            1 << random.nextInt(11));
      }
    }
    checkScan(index, StateKeys.forCommittedStart(), Integer.MAX_VALUE);
    if (maxPageCount == 1_000) {
      keys.forEach(key -> assertEquals(store.getState(key) == null, index.isKnownAbsent(key)));
    } else {
      assertTrue(keys.stream().anyMatch(index::isKnownAbsent));
    }
  }

  /**
   * Few distinct bytes, so that keys are prefixes of one another. Some have the greatest length.
   */
  private static byte[] drawKey(Random random) {
    byte[] key =
        new byte[random.nextInt(10) == 0 ? StateLog.MAX_KEY_BYTES : 1 + random.nextInt(12)];
    for (int index = 0; index < key.length; index++) {
      key[index] = (byte) (index == 0 ? random.nextInt(0x10, 0x20) : random.nextInt(-1, 2));
    }
    return key;
  }

  private void checkScan(SummaryIndex index, byte[] fromKey, int maxCount) {
    List<ByteBuffer> expected = new ArrayList<>();
    BiPredicate<byte[], byte[]> collector = createCollector(expected, maxCount);
    store.scanState(
        fromKey,
        StateKeys.forCommittedEnd(),
        (key, value) -> collector.test(key, RowSummary.create(value)));
    List<ByteBuffer> scanned = new ArrayList<>();
    index.scanSummaries(fromKey, createCollector(scanned, maxCount));
    assertEquals(expected, scanned, () -> "from " + Arrays.toString(fromKey));
  }

  private static BiPredicate<byte[], byte[]> createCollector(List<ByteBuffer> items, int maxCount) {
    return (key, summary) -> {
      items.add(ByteBuffer.wrap(key));
      items.add(ByteBuffer.wrap(summary));
      return items.size() / 2 < maxCount;
    };
  }
}

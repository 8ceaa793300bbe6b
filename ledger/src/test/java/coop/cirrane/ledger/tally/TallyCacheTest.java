package coop.cirrane.ledger.tally;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.TestNetwork;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The reuse of tables and deltas, and the bounds on their memory. */
class TallyCacheTest {
  private final Snapshot snapshot = createSnapshot(4);
  private final TallyCache cache = new TallyCache(new InMemoryLedgerStore(), 1 << 20);

  private static Snapshot createSnapshot(int nodeCount) {
    return TestNetwork.createModelled(IntStream.generate(() -> 1).limit(nodeCount).toArray())
        .genesis()
        .snapshot();
  }

  private TallyTable loadTable(Snapshot nodes, int size) {
    return cache.loadTable(cache.createTally(nodes, 1, size, 0));
  }

  @Test
  void aFreeTableIsReusedBlankOnceAndOnlyForItsShape() {
    TallyTable older = loadTable(snapshot, 64);
    TallyTable table = loadTable(snapshot, 64);
    Arrays.fill(table.cells, -1);
    Arrays.fill(table.weights, 1);
    cache.returnTable(older);
    cache.returnTable(table);

    // The first has the same number of cells, and the second the same number of weights.
    assertNotSame(table, loadTable(createSnapshot(8), 32));
    assertNotSame(table, loadTable(createSnapshot(8), 64));
    assertSame(table, loadTable(snapshot, 64));
    assertArrayEquals(new long[8], table.cells);
    assertArrayEquals(new int[Weights.getLength(2)], table.weights);
    assertSame(older, loadTable(snapshot, 64));
  }

  /** A table of 64 nodes and 2,048 positions has 64 KiB. */
  @ParameterizedTest(name = "size={0}")
  @CsvSource({"2048, 65536", "2049, 0"})
  void aFreeTableKeepsAtMost64KiB(int size, int expectedByteCount) {
    TallyTable table = loadTable(createSnapshot(64), size);
    cache.returnTable(table);
    assertEquals(expectedByteCount, table.getByteCount());
  }

  @Test
  void keeps32FreeTables() {
    List<TallyTable> tables = Stream.generate(() -> loadTable(snapshot, 1)).limit(34).toList();
    tables.forEach(cache::returnTable);
    assertEquals(32, tables.stream().filter(table -> table.getByteCount() > 0).count());
  }

  @ParameterizedTest(name = "wordCount={0}")
  @CsvSource({"1, 512", "128, 0"})
  void keeps512FreeDeltasOfAtMost64KiB(int wordCount, int expectedCount) {
    List<TallyDelta> deltas = Stream.generate(() -> cache.takeDelta(wordCount)).limit(514).toList();
    deltas.forEach(cache::returnDelta);
    assertEquals(
        expectedCount,
        Stream.generate(() -> cache.takeDelta(1)).limit(514).filter(deltas::contains).count());
  }

  /** The limit is 1 MiB, the tables of one block have 41.25 MiB, and each table 68 KiB. */
  @Test
  void aLoadEvictsOnlyBeyondTheLimitAndTheTablesOfOneBlock() {
    for (int count = 0; count < 700; count++) {
      var _ = loadTable(snapshot, 4_096);
    }
    assertEquals((43_264 / 68 + 1) * 68 * 1_024, cache.getByteCount());
  }

  @Test
  void aMissingRowIsNamed() {
    Tally tally = cache.createTally(snapshot, 7, 1, 1);
    assertEquals(
        "the state lacks ballot row 0 of the batch at height 7",
        assertThrows(IllegalStateException.class, () -> cache.loadTable(tally)).getMessage());
  }
}

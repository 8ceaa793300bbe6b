package coop.cirrane.ledger.checkpoint;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.merkle.MerkleTree;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.engine.HeaderLogStore;
import coop.cirrane.ledger.table.MerkleNode;
import coop.cirrane.ledger.table.StateReader;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ComputedRowsTest {
  private static final int HEADER_COUNT = 6_000;

  private final InMemoryLedgerStore store = new InMemoryLedgerStore(MemoryLimits.DEFAULT);
  private int readCount;

  private final class CountingReader implements StateReader {
    @Override
    public byte[] getState(byte[] key) {
      readCount++;
      return store.getState(key);
    }

    @Override
    public void scanState(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
      store.scanState(fromKey, toKey, visitor);
    }
  }

  @Test
  void readsEachNodeAboutOnceForThePathsOfConsecutivePages() {
    MerkleTree tree =
        new MerkleTree(
            LongStream.range(0, HEADER_COUNT)
                .mapToObj(index -> new Digest(index, 0, 0, 1))
                .toList());
    for (int level = 0; HEADER_COUNT >> level > 0; level++) {
      for (int index = 0; index < HEADER_COUNT >> level; index++) {
        var node = new MerkleNode(level, index, tree.getNode(level, index));
        store.writeState(List.of(HeaderLogStore.createPut(node)));
      }
    }
    ComputedRows rows = new ComputedRows(new CountingReader(), HEADER_COUNT);

    for (long index = 0; index < HEADER_COUNT; index++) {
      assertEquals(
          tree.proveInclusion(index, HEADER_COUNT),
          ComputedRows.decodePath(
              rows.findRow(ComputedRows.requestPath(index).key()).orElseThrow()));
    }
    assertTrue(readCount < 3 * HEADER_COUNT, "readCount " + readCount);
  }
}

package coop.cirrane.node.storage.database;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.primitives.Longs;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.node.storage.database.RocksDatabase.Table;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;

class BufferedDatabaseTest {
  private static final byte[] END_KEY = {-1};

  @TempDir private Path directory;
  private final SplittableRandom random = new SplittableRandom(1);
  private final NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);

  private byte[] drawKey() {
    return Arrays.copyOf(
        new byte[] {(byte) random.nextInt(200), (byte) random.nextInt(3)}, random.nextInt(1, 3));
  }

  private void writeRandomChanges(BufferedDatabase database) {
    List<StateChange> changes = new ArrayList<>();
    for (int count = random.nextInt(60); count > 0; count--) {
      byte[] key = drawKey();
      int kind = random.nextInt(100);
      if (kind == 0) {
        byte[] endKey = {(byte) (key[0] + 5)};
        changes.add(new StateChange.DeleteRange(key, endKey));
        model.subMap(key, endKey).clear();
      } else if (kind < 25) {
        changes.add(new StateChange.Delete(key));
        model.remove(key);
      } else {
        byte[] value = new byte[random.nextInt(20)];
        random.nextBytes(value);
        changes.add(new StateChange.Put(key, value));
        model.put(key, value);
      }
    }
    database.write(changes, List.of());
  }

  private static String formatRow(byte[] key, byte[] value) {
    return HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value);
  }

  /** Some scans outlive several flushes, whose buffers then must not reuse the scanned arrays. */
  @Test
  void readsWhatWasWrittenWhileFlushesReuseTheBuffers() throws RocksDBException {
    try (RocksDatabase rocks = new RocksDatabase(directory, 1 << 20, _ -> {})) {
      BufferedDatabase database = new BufferedDatabase(rocks, () -> {});
      StateReader reader = database.getReader(Table.STATE);
      for (int round = 0; round < 200; round++) {
        writeRandomChanges(database);
        if (random.nextInt(4) == 0) {
          database.flush(false);
        }
        byte[] probe = drawKey();
        assertArrayEquals(model.get(probe), reader.getState(probe));
        List<String> expected = new ArrayList<>();
        model.forEach((key, value) -> expected.add(formatRow(key, value)));
        List<String> rows = new ArrayList<>();
        int flushCount = round % 5 == 4 ? 3 : 0;
        reader.scanState(
            new byte[0],
            END_KEY,
            (key, value) -> {
              for (int count = 0; rows.isEmpty() && count < flushCount; count++) {
                database.flush(false);
                writeRandomChanges(database);
              }
              return rows.add(formatRow(key, value));
            });
        assertEquals(expected, rows, "round " + round);
      }
    }
  }

  @Test
  void compressesOldRowsOfTheIndex() throws RocksDBException {
    int rowCount = 20_000;
    try (RocksDatabase database = new RocksDatabase(directory, 1 << 20, _ -> {})) {
      List<StateChange> rows = new ArrayList<>();
      for (long height = 0; height < rowCount; height++) {
        rows.add(
            new StateChange.Put(
                Longs.toByteArray(height), Arrays.copyOf(Longs.toByteArray(3 * height), 32)));
      }
      database.writeChanges(RocksDatabase.Table.INDEX, rows.subList(0, rowCount / 2), true);
      database.writeChanges(RocksDatabase.Table.INDEX, rows, true);

      database.compact(RocksDatabase.Table.INDEX);

      long byteCount = database.getFileByteCount(RocksDatabase.Table.INDEX);
      assertTrue(byteCount < 16L * rowCount, byteCount + " bytes");
    }
  }
}

package coop.cirrane.node.storage.database;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.ledger.table.StateChange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The databases of a process share RocksDB's pool of compaction threads. */
class SharedCompactionTest {
  private static final byte[] KEY = {1};

  private final CountDownLatch compactionStarted = new CountDownLatch(1);
  private final CountDownLatch testEnded = new CountDownLatch(1);

  private final class BlockingListener extends AbstractEventListener {
    BlockingListener() {
      super(EnabledEventCallback.ON_COMPACTION_BEGIN);
    }

    @Override
    public void onCompactionBegin(RocksDB database, CompactionJobInfo job) {
      compactionStarted.countDown();
      Uninterruptibles.awaitUninterruptibly(testEnded);
    }
  }

  /** The database with the listener takes the thread that the ledger's idle one would use. */
  @Test
  void acknowledgedWritesDoNotWaitForTheCompactionOfAnotherDatabase(@TempDir Path directory)
      throws IOException, RocksDBException, InterruptedException {
    try (var _ = new RocksDatabase(directory.resolve("ledger"), 1 << 20, _ -> {});
        var rows = new DurableRows(directory.resolve("votes"), "");
        var listener = new BlockingListener();
        var options = new Options();
        var flushOptions = new FlushOptions();
        RocksDB busy =
            RocksDB.open(
                options.setCreateIfMissing(true).setListeners(List.of(listener)),
                directory.resolve("busy").toString())) {
      try {
        for (int count = 0; count < options.level0FileNumCompactionTrigger(); count++) {
          busy.put(KEY, KEY);
          busy.flush(flushOptions);
        }
        compactionStarted.await();

        assertTimeoutPreemptively(
            Duration.ofMinutes(1),
            () -> {
              for (byte value = 0; value < 40; value++) {
                rows.writeChanges(List.of(new StateChange.Put(KEY, new byte[] {value})));
              }
            });
        assertArrayEquals(new byte[] {39}, rows.findRow(KEY));
      } finally {
        testEnded.countDown();
      }
    }
  }
}

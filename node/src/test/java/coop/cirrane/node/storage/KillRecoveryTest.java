package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.codec.Encodable;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.checkpoint.HistoryBackfill;
import coop.cirrane.node.audit.ArchiveWriter;
import coop.cirrane.node.audit.LedgerRestorer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.RocksDB;

/**
 * Sends SIGKILL to a process after a random number of its writes, and repeats its operation on the
 * files that it left. {@code -Dcirrane.killCount=N} sets the number of kills per operation.
 */
class KillRecoveryTest {
  private static final int KILL_COUNT = Integer.getInteger("cirrane.killCount", 1);
  private static final int SIGKILL_EXIT_CODE = 137;
  private static final SampleLedger SAMPLE = createSample();

  @TempDir private Path directory;

  /** Each operation needs the files of those before it. */
  enum Operation {
    CHECKPOINT,
    BACKFILL,
    BACKUP,
    RESTORE,
    PRUNE
  }

  private static SampleLedger createSample() {
    SampleLedger sample = SampleLedger.createModelled();
    sample.addRandomBatches(new Random(1), 40, 20);
    return sample;
  }

  /** The process to kill. It ends when its parent does. */
  public static void main(String[] arguments) throws Exception {
    RocksDB.loadLibrary();
    System.out.println(readWriteCount(ProcessHandle.current().pid()));
    runOperation(Operation.valueOf(arguments[0]), Path.of(arguments[1]));
    Files.createFile(Path.of(arguments[1], "finished"));
    var _ = System.in.read();
  }

  private static void runOperation(Operation operation, Path root) throws Exception {
    Path data = root.resolve("data");
    Path backup = root.resolve("backup");
    Path restored = root.resolve("restored");
    switch (operation) {
      case CHECKPOINT -> {
        try (LedgerStorage storage = SAMPLE.openStorage(data)) {
          if (storage.getLedger().getFinalizedState().height() == 0) {
            SAMPLE.importCheckpoint(storage);
          }
        }
      }
      case BACKFILL -> {
        try (LedgerStorage storage = SAMPLE.openStorage(data)) {
          HistoryBackfill.open(
                  storage.getLedger(),
                  (block, head) -> {
                    storage.getStore().backfill(block, head);
                    // A real ledger fills the memtables, which this one is too small for.
                    if (block.state().height() % 10 == 0) {
                      storage.getDatabase().flush(true);
                    }
                  })
              .ifPresent(backfill -> SAMPLE.backfillTo(backfill, SAMPLE.getHeight()));
        }
      }
      case BACKUP -> {
        try (ArchiveWriter writer = new ArchiveWriter(backup, SAMPLE.genesis().ledgerId())) {
          writer.copyFrom(data);
        }
      }
      case RESTORE -> {
        if (!Files.exists(restored.resolve(LedgerStorage.SEGMENTS_DIRECTORY))) {
          var _ =
              LedgerRestorer.restore(
                  backup, restored, SAMPLE.genesis(), SAMPLE.scheme(), (_, _) -> {});
        }
      }
      case PRUNE -> pruneHistory(data);
    }
  }

  private static void pruneHistory(Path data) throws IOException {
    CompletableFuture<StorageMaintenance> receiver = new CompletableFuture<>();
    BiConsumer<String, Encodable> confirmHolding =
        (peerId, request) ->
            receiver
                .join()
                .onMessage(
                    peerId,
                    new StorageMessage(
                            ((StorageMessage) request).requestId(),
                            new StorageMessage.HoldingResponse(SAMPLE.getHeight()))
                        .encode());
    try (LedgerStorage storage = SAMPLE.openStorage(data);
        StorageMaintenance maintenance =
            new StorageMaintenance(
                storage,
                SAMPLE.scheme(),
                TestNetwork.getNodeId(0),
                Optional.empty(),
                confirmHolding)) {
      receiver.complete(maintenance);
      maintenance.getPruner().pruneBefore(SAMPLE.chain().getTimeMs() - 150_000);
    }
  }

  private static long readWriteCount(long pid) throws IOException {
    return ProcessCounters.readCounter(pid, "io", "syscw");
  }

  private static void killAfterWrites(Operation operation, Path root, long writeCount)
      throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + root,
                "-cp",
                System.getProperty("java.class.path"),
                KillRecoveryTest.class.getName(),
                operation.name(),
                root.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      long endCount = Long.parseLong(process.inputReader().readLine()) + writeCount;

      while (readWriteCount(process.pid()) < endCount && !Files.exists(root.resolve("finished"))) {
        Thread.onSpinWait();
      }
    } finally {
      process.destroyForcibly();
    }
    assertEquals(SIGKILL_EXIT_CODE, process.waitFor());
  }

  /** Returns the held range of each ledger under {@code root}, after it has verified all of it. */
  private static List<Manifest> verifyLedgers(Path root) throws IOException {
    List<Manifest> manifests = new ArrayList<>();
    for (String name : List.of("data", "restored")) {
      try (LedgerStorage storage = SAMPLE.openStorage(root.resolve(name))) {
        SAMPLE.assertComplete(storage);
        manifests.add(storage.getStore().getManifest());
        assertEquals(
            manifests.getLast().pruned().height() + 1, storage.getLog().listFirstHeights().first());
      }
    }
    return manifests;
  }

  @ParameterizedTest
  @EnumSource(Operation.class)
  void endsWithTheLedgersOfAnUninterruptedRun(Operation operation) throws Exception {
    EnumSet<Operation> remainingOperations = EnumSet.range(operation, Operation.PRUNE);
    Path before = Files.createDirectory(directory.resolve("before"));
    runOperations(EnumSet.complementOf(remainingOperations), before);
    Path root = directory.resolve("root");
    TestFiles.copyDirectory(before, root);
    RocksDB.loadLibrary();
    long firstWriteCount = readWriteCount(ProcessHandle.current().pid());
    runOperation(operation, root);
    long writeCount = readWriteCount(ProcessHandle.current().pid()) - firstWriteCount;
    runOperations(remainingOperations, root);
    List<Manifest> expected = verifyLedgers(root);
    assertTrue(expected.getFirst().pruned().height() > 0);

    Random random = new Random(operation.name().hashCode());
    for (int count = 0; count < KILL_COUNT; count++) {
      TestFiles.copyDirectory(before, root);
      killAfterWrites(operation, root, 1 + random.nextLong(writeCount));
      runOperations(remainingOperations, root);
      assertEquals(expected, verifyLedgers(root));
    }
  }

  private static void runOperations(Set<Operation> operations, Path root) throws Exception {
    for (Operation operation : operations) {
      runOperation(operation, root);
    }
  }
}

package coop.cirrane.node.values;

import static com.google.common.base.Preconditions.checkState;
import static coop.cirrane.node.values.ValueWorkload.TYPE;

import com.sun.management.OperatingSystemMXBean;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.values.ValueAnswer;
import coop.cirrane.core.values.ValueKey;
import coop.cirrane.core.values.ValueProof;
import coop.cirrane.core.values.ValueQuery;
import coop.cirrane.core.values.ValueVerifier;
import coop.cirrane.core.values.ValueWitness;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.KeyVersion;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateSnapshot;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.values.Editor;
import coop.cirrane.ledger.values.ValueMap;
import coop.cirrane.ledger.values.ValueProver;
import coop.cirrane.ledger.values.ValueStore;
import coop.cirrane.node.storage.database.BufferedDatabase;
import coop.cirrane.node.storage.database.RocksDatabase;
import coop.cirrane.node.storage.database.RocksDatabase.Table;
import coop.cirrane.node.values.ValueWorkload.Write;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Measures the CPU time of the whole process per write to the map of values, on RocksDB with a
 * node's settings. Run it through bin/value-map-benchmark.
 */
public final class ValueMapBenchmark {
  private static final int WRITES_PER_BLOCK = 250;
  private static final int BLOCK_INTERVAL_MS = 83;
  private static final int BLOCKS_PER_FLUSH = 6;
  private static final int UNFINALIZED_BLOCK_COUNT = 2;
  private static final long BLOCK_CACHE_BYTES = 16 << 20;
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private enum Structure {
    /** Only draws the workload. */
    NONE,
    /** Only hashes and stores each value, which any structure must do. */
    ROWS,
    MAP,
    /** The map without memory for pages. */
    WRITE_THROUGH
  }

  private final Structure structure;
  private final ValueWorkload workload;
  private final BufferedDatabase database;
  private final StateTable table;
  private final ValueStore store;

  private final Deque<ValueMap> unfinalized = new ArrayDeque<>();

  /** One key of each block. */
  private final List<String> sampledKeys = new ArrayList<>();

  private long height;
  private long rowCount;
  private long byteCount;

  private ValueMapBenchmark(Structure structure, ValueWorkload workload, RocksDatabase rocks) {
    this.structure = structure;
    this.workload = workload;
    database = new BufferedDatabase(rocks, () -> {});
    table = StateTable.openActive(database.getReader(Table.STATE));
    store =
        new ValueStore(
            table,
            structure == Structure.WRITE_THROUGH
                ? new MemoryLimits(0, 0, 0, 0, 0, 0, 0)
                : MemoryLimits.DEFAULT);
  }

  /**
   * The arguments are a directory, the structure, the keys, the seed and write counts. A run with
   * new keys and another seed can extend the map of an earlier one.
   */
  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    try (RocksDatabase rocks = new RocksDatabase(directory, BLOCK_CACHE_BYTES, _ -> {})) {
      ValueMapBenchmark benchmark =
          new ValueMapBenchmark(
              Structure.valueOf(arguments[1].toUpperCase(Locale.ROOT)),
              new ValueWorkload(
                  ValueWorkload.Keys.valueOf(arguments[2].toUpperCase(Locale.ROOT)),
                  Long.parseLong(arguments[3])),
              rocks);
      for (String writeCount : Arrays.copyOfRange(arguments, 4, arguments.length)) {
        benchmark.measureWrites(Long.parseLong(writeCount));
      }
      benchmark.measureReads();
    }
  }

  private void measureWrites(long writeCount) throws Exception {
    long startNs = SYSTEM.getProcessCpuTime();
    long threadStartNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    rowCount = 0;
    byteCount = 0;
    for (long count = 0; count < writeCount; count += WRITES_PER_BLOCK) {
      executeBlock();
    }
    long threadNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - threadStartNs;
    database.flush(false);
    waitForCompactions();
    System.out.printf(
        "%s to %,d writes: %.2f us per write, %.2f in the writer; %.2f rows and %d B per write; %s%n",
        structure,
        height * WRITES_PER_BLOCK,
        (SYSTEM.getProcessCpuTime() - startNs) / 1e3 / writeCount,
        threadNs / 1e3 / writeCount,
        (double) rowCount / writeCount,
        byteCount / writeCount,
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(line -> line.startsWith("VmHWM"))
            .findFirst()
            .orElseThrow()
            .replaceAll("\\s+", " "));
  }

  private static void waitForCompactions() throws InterruptedException {
    long beforeNs;
    do {
      beforeNs = SYSTEM.getProcessCpuTime();
      Thread.sleep(500);
    } while (SYSTEM.getProcessCpuTime() - beforeNs > 20_000_000);
  }

  private void executeBlock() {
    List<Write> writes = new ArrayList<>(WRITES_PER_BLOCK);
    for (int index = 0; index < WRITES_PER_BLOCK; index++) {
      writes.add(workload.drawWrite());
    }
    sampledKeys.add(StandardCharsets.UTF_8.decode(writes.getFirst().key().duplicate()).toString());
    long firstIndex = height++ * WRITES_PER_BLOCK;
    switch (structure) {
      case NONE -> {}
      case ROWS -> storeRows(writes, firstIndex);
      case MAP, WRITE_THROUGH -> editMap(writes, firstIndex);
    }
    if (height % BLOCKS_PER_FLUSH == 0) {
      database.flush(false);
    }
  }

  private void storeRows(List<Write> writes, long firstIndex) {
    List<StateChange> changes = new ArrayList<>();
    for (Write write : writes) {
      KeyVersion version = new KeyVersion(write.previousVersion() + 1, firstIndex + changes.size());
      byte[] row = KeyValue.encodeRow(write.value(), version, height, OptionalLong.empty());
      checkState(!Digest.hash(row).isZero());
      changes.add(table.createPut(StateKeys.forValue(TYPE, write.key()), row));
    }
    writeChanges(changes);
  }

  private void editMap(List<Write> writes, long firstIndex) {
    ValueMap parent = unfinalized.isEmpty() ? store.load() : unfinalized.getLast();
    Editor editor = parent.edit(height * BLOCK_INTERVAL_MS);
    long ledgerIndex = firstIndex;
    for (Write write : writes) {
      checkState(editor.getVersion(TYPE, write.key()).version() == write.previousVersion());
      checkState(editor.checkPut(TYPE, write.key(), OptionalLong.empty()).isEmpty());
      editor.put(TYPE, write.key(), write.value(), OptionalLong.empty(), ledgerIndex++);
    }
    unfinalized.add(editor.build());
    if (unfinalized.size() > UNFINALIZED_BLOCK_COUNT) {
      ValueMap map = unfinalized.remove();
      writeChanges(map.listChanges());
      store.commit(map);
    }
  }

  private void writeChanges(List<StateChange> changes) {
    for (StateChange change : changes) {
      if (change instanceof StateChange.Put(byte[] key, byte[] value)) {
        byteCount += key.length + value.length;
      }
    }
    rowCount += changes.size();
    database.write(changes, List.of());
  }

  private void measureReads() {
    if (structure != Structure.MAP) {
      return;
    }
    long startNs = System.nanoTime();
    Digest root = new ValueStore(table, MemoryLimits.DEFAULT).load().root();
    checkState(root.equals(store.load().root()), "a restart changed the root");
    System.out.printf("load: %d ms%n", (System.nanoTime() - startNs) / 1_000_000);
    try (StateSnapshot snapshot = database.openSnapshot(Table.STATE)) {
      ValueProver prover = store.findProver(snapshot).orElseThrow();
      measureProofs("value", prover, "", true);
      measureProofs("absence", prover, "/absent", false);
    }
  }

  /** Times the proof and its JSON, and verifies it. Sizes include a head, and not the value. */
  private void measureProofs(String name, ValueProver prover, String keySuffix, boolean isPresent) {
    Digest hash = prover.root();
    long timeMs = height * BLOCK_INTERVAL_MS;
    TestNetwork network =
        TestNetwork.createModelled(IntStream.generate(() -> 1).limit(600).toArray())
            .withRulesVersion(RulesVersion.FOURTH);
    Epoch epoch = Epoch.createFirst(network.genesis());
    BlockHeader header =
        new BlockHeader(
            0,
            hash,
            0,
            height,
            Views.BASE_VIEW,
            hash,
            0,
            timeMs,
            hash,
            0,
            hash,
            0,
            hash,
            hash,
            Digest.ZERO,
            Digest.ZERO,
            Optional.of(new HeaderExtension(0, 0, hash, hash, true)));
    Head head = network.signHead(epoch, header);
    long[] durationsNs = new long[sampledKeys.size() - UNFINALIZED_BLOCK_COUNT];
    Collections.shuffle(sampledKeys.subList(0, durationsNs.length), new Random(height));
    int maxByteCount = 0;
    for (int index = 0; index < durationsNs.length; index++) {
      ValueQuery.Value query =
          new ValueQuery.Value(
              new ValueKey(TYPE, sampledKeys.get(index) + keySuffix), OptionalLong.empty());
      long startNs = System.nanoTime();
      ValueWitness witness = prover.proveValue(query, timeMs);
      byte[] json = Json.toBytes(new ValueProof(query, witness, head, List.of()));
      durationsNs[index] = System.nanoTime() - startNs;
      ValueAnswer.Value answer =
          (ValueAnswer.Value) ValueVerifier.verifyAnswer(header, query, witness);
      checkState(answer.key().isPresent() == isPresent);
      maxByteCount =
          Math.max(maxByteCount, json.length - witness.leaves().getFirst().countValueBytes());
    }
    Arrays.sort(durationsNs);
    System.out.printf(
        "%s: %d proofs, median %.2f ms, p99 %.2f ms, at most %d B%n",
        name,
        durationsNs.length,
        durationsNs[durationsNs.length / 2] / 1e6,
        durationsNs[durationsNs.length * 99 / 100] / 1e6,
        maxByteCount);
  }
}

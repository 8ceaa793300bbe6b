package coop.cirrane.node.storage;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.RateLimiter;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.LegacyReceipt;
import coop.cirrane.core.receipt.ReceiptBundle;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.config.NodeInitializer;
import coop.cirrane.node.storage.database.RocksDatabase;
import coop.cirrane.node.storage.segment.SegmentLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.LongStream;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The measurements of {@code bin/storage-benchmark}. */
final class StorageBenchmark {
  private static final SignatureScheme SCHEME = NativeSignatureScheme.INSTANCE;

  private final NetworkKeys keys;

  private StorageBenchmark(NetworkKeys keys) {
    this.keys = keys;
  }

  /** Signs as 600 nodes, or as the devnet in the directory of the property {@code devnet}. */
  public static void main(String[] arguments) throws Exception {
    String devnet = System.getProperty("devnet");
    new StorageBenchmark(
            devnet == null ? NetworkKeys.create(600) : NetworkKeys.readDevnet(Path.of(devnet)))
        .runMeasurement(arguments);
  }

  private void runMeasurement(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[1]));
    Genesis genesis = keys.genesis();
    Json.writeFile(directory.resolve("genesis.json"), genesis);
    long startNs = System.nanoTime();
    try (LedgerStorage storage =
        LedgerStorage.open(directory, genesis, SCHEME, Throwable::printStackTrace)) {
      System.out.printf(
          "opened %d entries in %d ms%n",
          storage.getArchive().getLedgerSize(), (System.nanoTime() - startNs) / 1_000_000);
      switch (arguments[0]) {
        case "append", "append-paced" ->
            appendEntries(
                storage,
                Long.parseLong(arguments[2]),
                Double.parseDouble(arguments[3]),
                SyntheticLedger.Votes.valueOf(arguments[4].toUpperCase(Locale.ROOT)),
                arguments[0].endsWith("paced"));
        case "adopt" -> prepareDevnet(storage, Path.of(System.getProperty("devnet")));
        case "size" -> measureSize(storage, directory);
        case "compact" -> compactSegments(storage);
        case "receipts" -> measureReceipts(storage);
        case "bundles" -> measureBundles(storage, Integer.parseInt(arguments[2]));
        case "epochs" -> measureEpochs(storage, directory);
        case "compare" -> compareBlockStores(storage, directory);
        default -> throw new IllegalArgumentException("unknown measurement " + arguments[0]);
      }
    }
  }

  private void appendEntries(
      LedgerStorage storage, long count, double rate, SyntheticLedger.Votes votes, boolean isPaced)
      throws IOException {
    SyntheticLedger chain = new SyntheticLedger(keys, storage.getLedger(), votes);
    RateLimiter blockLimiter = RateLimiter.create(isPaced ? 12.5 : Double.MAX_VALUE);
    long firstSize = storage.getArchive().getLedgerSize();
    chain.extendTo(firstSize + count / 4, rate, blockLimiter::acquire);
    chain.executeNs = 0;
    chain.commitNs = 0;
    chain.commitLatenciesNs.clear();
    long warmSize = storage.getArchive().getLedgerSize();
    double flushUs = ProcessCounters.readThreadCpuUs("storage-flush");
    double rocksUs = ProcessCounters.readThreadCpuUs("rocksdb:");
    long writtenByteCount = readProcessValue("io", "wchar");
    chain.extendTo(firstSize + count, rate, blockLimiter::acquire);
    double measuredCount = (double) (storage.getArchive().getLedgerSize() - warmSize);
    System.out.printf(
        "CPU us per decision: execute %.1f, commit %.1f, flush %.1f, RocksDB background %.1f; written %.0f B; peak RSS %d MB%n",
        chain.executeNs / measuredCount / 1e3,
        chain.commitNs / measuredCount / 1e3,
        (ProcessCounters.readThreadCpuUs("storage-flush") - flushUs) / measuredCount,
        (ProcessCounters.readThreadCpuUs("rocksdb:") - rocksUs) / measuredCount,
        (readProcessValue("io", "wchar") - writtenByteCount) / measuredCount,
        readProcessValue("status", "VmHWM") / 1_024);
    printLatencies("commit", chain.commitLatenciesNs);
  }

  /**
   * Nodes with new signing journals can continue a ledger whose last epoch holds none of their
   * signatures.
   */
  private void prepareDevnet(LedgerStorage storage, Path devnet) throws IOException {
    new SyntheticLedger(keys, storage.getLedger(), SyntheticLedger.Votes.UNANIMOUS).changeEpoch();
    for (Path dataDirectory : MoreFiles.listFiles(devnet.resolve("data"))) {
      LedgerStorage.deleteDirectory(dataDirectory);
      NodeInitializer.createJournal(dataDirectory);
    }
  }

  private void compactSegments(LedgerStorage storage) throws IOException {
    storage.getStore().sealSegments();
    new SyntheticLedger(keys, storage.getLedger(), SyntheticLedger.Votes.UNANIMOUS)
        .extendTo(storage.getArchive().getLedgerSize() + 1, 6, () -> {});
    for (long firstHeight : storage.getLog().listFirstHeights()) {
      new SegmentCompactor(storage).compactSegment(firstHeight);
    }
  }

  private static void measureSize(LedgerStorage storage, Path directory) throws IOException {
    long proposalByteCount = 0;
    for (long height = 1; height <= storage.getLedger().getFinalizedState().height(); height++) {
      proposalByteCount +=
          storage.getStore().findBlock(height).orElseThrow().getBody().proposals().stream()
              .mapToLong(proposal -> proposal.encode().length)
              .sum();
    }
    double count = (double) storage.getArchive().getLedgerSize();
    System.out.printf(
        "per decision: %.3f blocks, signed proposal %.0f B, rest of the segments %.0f B, index %.0f B; state %d MB in all%n",
        storage.getLedger().getFinalizedState().height() / count,
        proposalByteCount / count,
        (TestFiles.countBytes(directory.resolve("segments")) - proposalByteCount) / count,
        storage.getRocksDatabase().getFileByteCount(RocksDatabase.Table.INDEX) / count,
        storage.getRocksDatabase().getFileByteCount(RocksDatabase.Table.STATE) >> 20);
  }

  /** The IDs come from a file, so that the caller can evict the page cache between two runs. */
  private void measureReceipts(LedgerStorage storage) throws IOException {
    LedgerArchive archive = storage.getArchive();
    Path idFile = storage.getLog().getDirectory().resolveSibling("ids-" + archive.getLedgerSize());
    if (!Files.exists(idFile)) {
      Files.write(
          idFile,
          new Random()
              .longs(3_000, 0, archive.getLedgerSize())
              .mapToObj(
                  index ->
                      ((Entry.Decision) archive.readEntries(index, 1).getFirst().content())
                          .proposalId()
                          .toHex())
              .toList());
    }
    Head head = archive.findLatestHead().orElseThrow();
    ReceiptVerifier verifier = new ReceiptVerifier(SCHEME, keys.genesis());
    List<Long> latenciesNs = new ArrayList<>();
    for (String id : Files.readAllLines(idFile)) {
      long startNs = System.nanoTime();
      LegacyReceipt receipt =
          archive.createLegacyReceipt(
              archive.findDecisionIndex(Digest.fromHex(id)).orElseThrow(), head, 0);
      latenciesNs.add(System.nanoTime() - startNs);
      checkState(verifier.verify(receipt).proposalId().toHex().equals(id));
      if (latenciesNs.size() == 1) {
        Json.writeFile(idFile.resolveSibling("receipt.json"), receipt);
      }
    }
    printLatencies("receipt by ID", latenciesNs.subList(500, latenciesNs.size()));
  }

  private void measureBundles(LedgerStorage storage, int receiptsPerBundle) {
    LedgerArchive archive = storage.getArchive();
    Head head = archive.findLatestHead().orElseThrow();
    List<Long> indexes =
        LongStream.range(0, 2_000L * Math.min(8, receiptsPerBundle + 3)).boxed().toList();
    for (int round = 0; round < 3; round++) {
      long startNs = SyntheticLedger.getCpuTimeNs();
      List<byte[]> bundles =
          Lists.partition(indexes, receiptsPerBundle).stream()
              .map(part -> archive.createBundle(part, head, 0).encode())
              .toList();
      long createdNs = SyntheticLedger.getCpuTimeNs();
      ReceiptVerifier verifier = new ReceiptVerifier(SCHEME, keys.genesis());
      bundles.forEach(bundle -> verifier.verify(ByteReader.decode(bundle, ReceiptBundle::read)));
      System.out.printf(
          "per receipt: %d B, create %d us, decode and verify %d us%n",
          bundles.stream().mapToLong(bundle -> bundle.length).sum() / indexes.size(),
          (createdNs - startNs) / indexes.size() / 1_000,
          (SyntheticLedger.getCpuTimeNs() - createdNs) / indexes.size() / 1_000);
    }
  }

  private void measureEpochs(LedgerStorage storage, Path directory) throws IOException {
    SyntheticLedger chain =
        new SyntheticLedger(keys, storage.getLedger(), SyntheticLedger.Votes.UNANIMOUS);
    while (storage.getLatestEpoch().number() < 1_000) {
      chain.changeEpoch();
    }
    LedgerArchive archive = storage.getArchive();
    chain.extendTo(archive.getLedgerSize() + 10_000, 3_000, () -> {});
    for (Epoch trusted : List.of(Epoch.createFirst(keys.genesis()), storage.getLatestEpoch())) {
      LegacyReceipt receipt =
          archive.createLegacyReceipt(
              archive.getLedgerSize() - 5_000,
              archive.findLatestHead().orElseThrow(),
              trusted.number());
      Json.writeFile(
          directory.resolve("receipt-from-epoch-" + trusted.number() + ".json"), receipt);
      byte[] json = Json.toBytes(receipt);
      List<Long> latenciesNs = new ArrayList<>();
      for (int round = 0; round < (trusted.number() == 0 ? 3 : 200); round++) {
        long startNs = System.nanoTime();
        new ReceiptVerifier(SCHEME, trusted).verify(Json.parse(json, LegacyReceipt.class));
        latenciesNs.add(System.nanoTime() - startNs);
      }
      printLatencies(
          "from epoch "
              + trusted.number()
              + ": "
              + json.length
              + " B JSON, "
              + receipt.toBundle().encode().length
              + " B binary; parse and verify",
          latenciesNs);
    }
  }

  /** Copies the block records into a segment log and into RocksDB, with a sync per 6 blocks. */
  private static void compareBlockStores(LedgerStorage storage, Path directory)
      throws IOException, RocksDBException {
    long blockCount = storage.getLedger().getFinalizedState().height();
    for (String design : List.of("segments", "rocksdb", "rocksdb-blobs")) {
      Path target = directory.resolve("compare");
      try (SegmentLog log =
              new SegmentLog(target.resolve("segments"), LedgerStorage.MAX_SEGMENT_BYTES);
          Options options =
              new Options()
                  .setCreateIfMissing(true)
                  .setCompressionType(CompressionType.NO_COMPRESSION)
                  .setWriteBufferSize(8 << 20)
                  .setMaxWriteBufferNumber(3)
                  .setAllowFAllocate(false)
                  .setEnableBlobFiles(design.endsWith("blobs"));
          RocksDB database = RocksDB.open(options, target.resolve("rocksdb").toString())) {
        SegmentLog.Appender appender = log.createAppender(1);
        boolean isLog = design.equals("segments");
        double startCpuUs = ProcessCounters.readThreadCpuUs("");
        long startByteCount = readProcessValue("io", "wchar");
        List<Long> latenciesNs = new ArrayList<>();
        for (long height = 1; height <= blockCount; height++) {
          byte[] record = storage.getLog().read(height);
          long startNs = System.nanoTime();
          if (isLog) {
            appender.append(height, writer -> writer.writeFixed(record));
          } else {
            database.put(Longs.toByteArray(height), record);
          }
          latenciesNs.add(System.nanoTime() - startNs);
          if (height % 6 == 0 && isLog) {
            log.sync();
          } else if (height % 6 == 0) {
            database.syncWal();
          }
        }
        double count = (double) storage.getArchive().getLedgerSize();
        printLatencies(
            String.format(
                "%s: per decision %.2f us CPU, %.0f B written, %.0f B stored; append",
                design,
                (ProcessCounters.readThreadCpuUs("") - startCpuUs) / count,
                (readProcessValue("io", "wchar") - startByteCount) / count,
                TestFiles.countBytes(target) / count),
            latenciesNs);
        latenciesNs.clear();
        for (long height : new Random().longs(3_000, 1, blockCount).toArray()) {
          long startNs = System.nanoTime();
          checkState((isLog ? log.read(height) : database.get(Longs.toByteArray(height))) != null);
          latenciesNs.add(System.nanoTime() - startNs);
        }
        printLatencies("  random read", latenciesNs);
      }
      LedgerStorage.deleteDirectory(target);
    }
  }

  private static void printLatencies(String label, List<Long> latenciesNs) {
    List<Long> sorted = latenciesNs.stream().sorted().toList();
    System.out.printf(
        "%s: p50 %.2f ms, p99 %.2f ms, max %.2f ms%n",
        label,
        sorted.get(sorted.size() / 2) / 1e6,
        sorted.get(sorted.size() * 99 / 100) / 1e6,
        sorted.getLast() / 1e6);
  }

  private static long readProcessValue(String fileName, String name) throws IOException {
    return ProcessCounters.readCounter(ProcessHandle.current().pid(), fileName, name);
  }
}

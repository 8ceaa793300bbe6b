package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.receipt.BundleReader;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.ledger.BlockBuilder;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.BundleStream;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Replays 90 s of a {@link PeakChain} as a follower on real storage, and prints the thread CPU time
 * and the allocated bytes per proposal of the last 60 s. Signatures are modelled.
 *
 * <p>With {@code -Dcirrane.chains=DIRECTORY} the blocks are kept there and reused. Each header
 * commits to the state, so a build that replays the blocks of another has the same hashed state.
 */
class ReplayBenchmark {
  private static final int WARM_UP_BLOCK_COUNT = 600;
  private static final int MEASURED_BLOCK_COUNT = 1_200;

  /** The executed blocks that are not final yet. */
  private static final int PENDING_BLOCK_COUNT = 3;

  private static final int BLOCKS_PER_FLUSH = 10;

  /** 0 builds no receipts. A node of the busiest member has 22, and a typical one 2,000. */
  private static final int DECISIONS_PER_RECEIPT =
      Integer.getInteger("cirrane.decisionsPerReceipt", 0);

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** With {@code -Dcirrane.leader=true}, the stage "execute" builds each block from its inputs. */
  private static final boolean IS_LEADER = Boolean.getBoolean("cirrane.leader");

  private record Pending(ExecutedBlock block, Head head) {}

  /** By stage, the CPU time in nanoseconds and the allocated bytes. */
  private final Map<String, long[]> totals = new LinkedHashMap<>();

  private final TestNetwork network = PeakChain.createNetwork();
  private final ReceiptVerifier verifier = new ReceiptVerifier(network.scheme(), network.genesis());
  private final SplittableRandom random = new SplittableRandom(1);
  private final BundleReader reader = new BundleReader();
  private BundleStream bundles;
  private long sentByteCount;
  private long stageStartNs;
  private long stageStartByteCount;

  /** Runs one pattern outside Maven, for example with the JVM options of a node. */
  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("replay");
    new ReplayBenchmark().measureReplay(PeakChain.Pattern.valueOf(arguments[0]), directory);
    LedgerStorage.deleteDirectory(directory);
  }

  @ParameterizedTest
  @EnumSource
  void measureReplay(PeakChain.Pattern pattern, @TempDir Path directory) throws Exception {
    Path file = Path.of(System.getProperty("cirrane.chains", directory.toString()), pattern.name());
    int warmUpCount = pattern.getBacklogBlockCount() + WARM_UP_BLOCK_COUNT;
    if (!Files.exists(file)) {
      writeChain(pattern, warmUpCount + MEASURED_BLOCK_COUNT, directory.resolve("leader"), file);
    }
    try (LedgerStorage storage = openStorage(directory.resolve("follower"));
        var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      Deque<Pending> pending = new ArrayDeque<>();
      bundles = storage.getArchive().openBundleStream(UnaryOperator.identity());
      replayBlocks(storage, input, pending, warmUpCount);
      totals.clear();
      sentByteCount = 0;
      long collectionStartMs = sumCollectionMs();
      addThreadTimes(-1);
      replayBlocks(storage, input, pending, MEASURED_BLOCK_COUNT);
      long collectionMs = sumCollectionMs() - collectionStartMs;
      addThreadTimes(1);
      System.gc();
      printTotals(pattern, collectionMs, pending.getLast().block.block());
      printOldReceipts(storage.getArchive());
    }
  }

  private void writeChain(PeakChain.Pattern pattern, int blockCount, Path directory, Path file)
      throws IOException {
    try (LedgerStorage storage = openStorage(directory);
        var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      PeakChain chain = new PeakChain(pattern, storage.getStore());
      for (int count = 0; count < blockCount; count++) {
        byte[] block = chain.commitBlock().block().encode();
        byte[] head = storage.getStore().findLatestHead().orElseThrow().encode();
        for (byte[] bytes : List.of(block, head)) {
          output.writeInt(bytes.length);
          output.write(bytes);
        }
      }
    }
  }

  private void replayBlocks(
      LedgerStorage storage, DataInputStream input, Deque<Pending> pending, int blockCount)
      throws Exception {
    Ledger ledger = storage.getLedger();
    for (int count = 1; count <= blockCount; count++) {
      byte[] bytes = input.readNBytes(input.readInt());
      Head head = ByteReader.decode(input.readNBytes(input.readInt()), Head::read);
      LedgerState parent =
          pending.isEmpty() ? ledger.getFinalizedState() : pending.getLast().block.state();
      Epoch epoch = parent.epoch();
      startStage();
      Block block = ByteReader.decode(bytes, Block::read);
      BlockBody body = block.getBody();
      endStage("decode");
      assertTrue(BallotSet.verifyAll(ModelledSignatureScheme.INSTANCE, epoch, body.ballotSets()));
      endStage("hash_sets");
      pending.add(
          new Pending(
              IS_LEADER ? rebuildBlock(ledger, parent, block) : ledger.execute(parent, block),
              head));
      endStage("execute");
      if (pending.size() > PENDING_BLOCK_COUNT) {
        Pending oldest = pending.remove();
        ledger.commit(oldest.block, Optional.of(oldest.head));
        endStage("commit");
        serveReceipts(storage.getArchive(), oldest);
      }
      if (count % BLOCKS_PER_FLUSH == 0) {
        storage.getDatabase().flush(false);
        endStage("flush");
      }
    }
  }

  private void serveReceipts(LedgerArchive archive, Pending committed) {
    if (DECISIONS_PER_RECEIPT == 0) {
      return;
    }
    archive.prepareReceipts(committed.block, _ -> true).run();
    endStage("prepare_receipts");
    List<Long> indexes =
        committed.block.entries().stream()
            .map(Entry::index)
            .filter(_ -> random.nextInt(DECISIONS_PER_RECEIPT) == 0)
            .toList();
    if (!indexes.isEmpty()) {
      startStage();
      for (NavigableSet<Long> rest = new TreeSet<>(indexes); !rest.isEmpty(); ) {
        int previousCount = rest.size();
        byte[] bytes = bundles.writeBundle(rest, archive.findLatestHead().orElseThrow(), 0);
        endStage("bundle");
        sentByteCount += bytes.length;
        assertEquals(
            previousCount - rest.size(), verifier.verify(reader.readAnyBundle(bytes)).size());
        endStage("client");
      }
    }
  }

  /** The first half warms the compiler up. */
  private void printOldReceipts(LedgerArchive archive) {
    Head head = archive.findLatestHead().orElseThrow();
    long[] costsNs = new long[DECISIONS_PER_RECEIPT == 0 ? 0 : 200];
    for (int index = -costsNs.length; index < costsNs.length; index++) {
      startStage();
      var _ = archive.createReceipt(random.nextLong(head.header().ledgerSize() / 4), head, 0);
      costsNs[Math.abs(index) % costsNs.length] = THREADS.getCurrentThreadCpuTime() - stageStartNs;
    }
    Arrays.sort(costsNs);
    if (costsNs.length > 0) {
      System.out.printf(
          Locale.ROOT,
          "an old receipt: p50 %.1f ms, p90 %.1f ms%n",
          costsNs[100] / 1e6,
          costsNs[180] / 1e6);
    }
  }

  private void addThreadTimes(int sign) throws IOException {
    for (String name : List.of("storage-flush", "rocksdb:high", "rocksdb:low")) {
      totals.computeIfAbsent(name, _ -> new long[2])[0] +=
          sign * (long) (1e3 * ProcessCounters.readThreadCpuUs(name));
    }
  }

  private static ExecutedBlock rebuildBlock(Ledger ledger, LedgerState parent, Block block) {
    BlockHeader header = block.header();
    BlockBuilder builder =
        ledger.startBlock(parent, header.view(), header.leaderIndex(), header.timestampMs());
    var _ = builder.addInputs(block.getBody());
    ExecutedBlock built = builder.build();
    assertEquals(block, built.block());
    return built;
  }

  private void startStage() {
    stageStartNs = THREADS.getCurrentThreadCpuTime();
    stageStartByteCount = THREADS.getCurrentThreadAllocatedBytes();
  }

  private void endStage(String name) {
    long cpuNs = THREADS.getCurrentThreadCpuTime() - stageStartNs;
    long byteCount = THREADS.getCurrentThreadAllocatedBytes() - stageStartByteCount;
    long[] total = totals.computeIfAbsent(name, _ -> new long[2]);
    total[0] += cpuNs;
    total[1] += byteCount;
    startStage();
  }

  private void printTotals(PeakChain.Pattern pattern, long collectionMs, Block tip) {
    totals.put(
        "all",
        totals.values().stream()
            .reduce(
                new long[2], (sum, total) -> new long[] {sum[0] + total[0], sum[1] + total[1]}));
    int proposalCount = MEASURED_BLOCK_COUNT * PeakChain.BATCH_SIZE;
    StringBuilder line = new StringBuilder(pattern + ", per proposal:");
    totals.forEach(
        (name, total) ->
            line.append(
                String.format(
                    Locale.ROOT,
                    " %s %.1f us %d B,",
                    name,
                    total[0] / 1e3 / proposalCount,
                    total[1] / proposalCount)));
    System.out.printf(
        Locale.ROOT,
        "%s collections %.1f us; sent %d B; live heap %d MB; entries %d; state hash %s%n",
        line,
        1e3 * collectionMs / proposalCount,
        sentByteCount / proposalCount,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
        tip.header().ledgerSize(),
        tip.header().stateHash().toHex().substring(0, 16));
  }

  private static long sumCollectionMs() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }

  private LedgerStorage openStorage(Path directory) throws IOException {
    return LedgerStorage.open(
        directory,
        network.genesis(),
        network.scheme(),
        failure -> {
          throw failure;
        });
  }
}

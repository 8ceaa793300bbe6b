package coop.cirrane.core.receipt;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Lists;
import com.sun.management.ThreadMXBean;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.crypto.KnownKeyScheme;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.crypto.SignatureScheme;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * One process verifies the streams of nodes of a cooperative of 600, at 3,000 proposals a second
 * under delayed votes, with paced records and real signatures. It prints the CPU time of the whole
 * process, the allocation, and the heap that the connections retain.
 */
class ReceiptClientBenchmark {
  private static final int WARM_UP_BLOCK_COUNT = 120;
  private static final int BLOCK_COUNT = 260;
  private static final int MEMBER_COUNT = 140;
  private static final int NODE_COUNT = 600;
  private static final int SHARD_COUNT = 9;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private record Frame(int nodeIndex, byte[] bundle) {}

  private final RangeChain chain =
      new RangeChain(
          NativeSignatureScheme.INSTANCE,
          RulesVersion.FOURTH,
          662_256_001,
          189_216_001,
          IntStream.range(0, NODE_COUNT)
              .map(index -> (int) (9_000 / Math.pow(index + 1, 0.85)))
              .toArray());

  @Test
  void measureClients() throws InterruptedException {
    List<List<Frame>> framesByBlock = writeFrames();
    KnownKeyScheme tables = new KnownKeyScheme();
    tables.setKnownKeys(Lists.transform(chain.epoch().snapshot().nodes(), NodeInfo::ed25519Key));
    boolean hasTables = tables.enableTablesIfFaster(Duration.ofSeconds(30));
    for (int run = 0; run < 3; run++) {
      for (int nodeCount : List.of(1, NODE_COUNT)) {
        printCost("library", framesByBlock, nodeCount, NativeSignatureScheme.INSTANCE);
        printCost(hasTables ? "comb tables" : "no tables", framesByBlock, nodeCount, tables);
      }
    }
  }

  /**
   * Members are Zipf(1.0), and each spreads its load over four or five nodes. Every ninth node,
   * starting with the busiest, is in this process. Blocks hold about 3,200 records a second.
   */
  private List<List<Frame>> writeFrames() {
    var traffic =
        new RangeTraffic(
            chain,
            RangeTraffic.Pattern.DELAYED,
            150,
            1,
            weight -> (int) Math.ceil(30 / Math.sqrt(weight)));
    var selector = new RecordSelector(chain);
    Random random = new Random(1);
    double totalShare =
        IntStream.rangeClosed(1, MEMBER_COUNT).mapToDouble(rank -> 1.0 / rank).sum();
    Map<Integer, TestBundleWriter> writers = new HashMap<>();
    List<List<Frame>> framesByBlock = new ArrayList<>();
    while (framesByBlock.size() < BLOCK_COUNT) {
      Map<Integer, List<RecordSelection>> selectionsByNode = new TreeMap<>();
      for (Entry entry : traffic.commitBlock()) {
        int rank = 0;
        for (double rest = random.nextDouble() * totalShare; rest > 0; rest -= 1.0 / rank) {
          rank++;
        }
        int nodeIndex =
            random.nextInt(
                (rank - 1) * NODE_COUNT / MEMBER_COUNT, rank * NODE_COUNT / MEMBER_COUNT);
        if (nodeIndex % SHARD_COUNT == 0) {
          selectionsByNode
              .computeIfAbsent(nodeIndex, _ -> new ArrayList<>())
              .add(chain.selectRecords(selector, entry, false));
        }
      }
      Head head = chain.signHead();
      List<Frame> frames = new ArrayList<>();
      selectionsByNode.forEach(
          (index, selections) ->
              writers
                  .computeIfAbsent(index, _ -> new TestBundleWriter(chain, 0))
                  .writeBundles(head, selections)
                  .forEach(bundle -> frames.add(new Frame(index, bundle))));
      framesByBlock.add(frames);
    }
    return framesByBlock;
  }

  private void printCost(
      String name, List<List<Frame>> framesByBlock, int nodeCount, SignatureScheme scheme) {
    long startHeapBytes = measureHeapBytes();
    var verifier = new ReceiptVerifier(scheme, chain.genesis());
    Map<Integer, BundleReader> readers = new HashMap<>();
    long startNs = 0;
    long startAllocatedBytes = 0;
    long receiptCount = 0;
    long byteCount = 0;
    for (int index = 0; index < BLOCK_COUNT; index++) {
      if (index == WARM_UP_BLOCK_COUNT) {
        startNs = readCpuTimeNs();
        startAllocatedBytes = THREADS.getTotalThreadAllocatedBytes();
        receiptCount = 0;
        byteCount = 0;
      }
      for (Frame frame : framesByBlock.get(index)) {
        if (frame.nodeIndex < nodeCount) {
          BundleReader reader =
              readers.computeIfAbsent(frame.nodeIndex, _ -> verifier.createBundleReader());
          receiptCount += verifier.verify(reader.readBundle(frame.bundle)).size();
          byteCount += frame.bundle.length;
        }
      }
    }
    long timeNs = readCpuTimeNs() - startNs;
    long allocatedBytes = THREADS.getTotalThreadAllocatedBytes() - startAllocatedBytes;
    double seconds = (BLOCK_COUNT - WARM_UP_BLOCK_COUNT) * RangeChain.BLOCK_INTERVAL_MS / 1e3;
    long heapBytes = measureHeapBytes() - startHeapBytes;
    assertTrue(receiptCount > 0);
    System.out.printf(
        Locale.ROOT,
        "RESULT %s, %d streams, %.0f/s: %d us, %d B received and %d B allocated per receipt, %.2f cores, %d MB%n",
        name,
        readers.size(),
        receiptCount / seconds,
        timeNs / 1_000 / receiptCount,
        byteCount / receiptCount,
        allocatedBytes / receiptCount,
        timeNs / 1e9 / seconds,
        heapBytes >> 20);
  }

  private static long readCpuTimeNs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}

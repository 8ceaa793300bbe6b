package coop.cirrane.core.receipt;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import coop.cirrane.core.block.Head;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.json.Json;
import coop.cirrane.crypto.NativeSignatureScheme;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Receipts of 600 nodes at 3,000 proposals and 20 blocks a second, with real signatures and the
 * paths of a ledger of three years. A client follows all decisions, or a share of them. Times are
 * CPU time, with the signature checks of all threads stated apart.
 */
class RangeReceiptBenchmark {
  private static final int WARM_UP_BLOCK_COUNT = 120;
  private static final int BLOCK_COUNT = 360;
  private static final int RUN_COUNT = 4;

  private record Block(Head head, List<Entry> decisions) {}

  @ParameterizedTest
  @EnumSource
  void measureReceipts(RangeTraffic.Pattern pattern) {
    assumeTrue(pattern.name().contains(System.getProperty("cirrane.pattern", "")));
    int[] weights =
        IntStream.range(0, 600).map(index -> (int) (9_000 / Math.pow(index + 1, 0.85))).toArray();
    var chain =
        new RangeChain(
            NativeSignatureScheme.INSTANCE, RulesVersion.FOURTH, 662_256_001, 189_216_001, weights);
    var traffic = new RangeTraffic(chain, pattern, 150, Long.getLong("cirrane.seed", 1));
    List<Block> blocks = new ArrayList<>();
    while (blocks.size() < BLOCK_COUNT) {
      List<Entry> decisions = traffic.commitBlock();
      blocks.add(new Block(chain.signHead(), decisions));
    }
    for (int run = 0; run < RUN_COUNT; run++) {
      for (int stride : new int[] {1, 20, 1_500}) {
        String result = measureStream(chain, blocks, stride);
        if (run > 0) {
          System.out.println("RESULT " + pattern + " " + 3_000 / stride + "/s: " + result);
        }
      }
    }
    System.out.println("RESULT " + pattern + " alone: " + measureSingles(chain, blocks));
  }

  private static String measureStream(RangeChain chain, List<Block> blocks, int stride) {

    var scheme = new CountingScheme(NativeSignatureScheme.INSTANCE);
    var verifier = new ReceiptVerifier(scheme, chain.genesis());
    var selector = new RecordSelector(chain);
    var writer = new TestBundleWriter(chain, 0);
    var reader = new BundleReader();
    long[] timesNs = new long[4];
    long byteCount = 0;
    long receiptCount = 0;
    for (int index = 0; index < blocks.size(); index++) {
      if (index == WARM_UP_BLOCK_COUNT) {
        Arrays.fill(timesNs, 0);
        List.of(scheme.ed25519Count, scheme.blsCount, scheme.timeNs, scheme.ownerTimeNs)
            .forEach(adder -> adder.reset());
        byteCount = 0;
        receiptCount = 0;
      }
      Block block = blocks.get(index);
      List<Entry> entries =
          block.decisions.stream()
              .filter(entry -> entry.previousHash().word0() % stride == 0)
              .toList();
      var selections =
          measure(
              timesNs,
              0,
              () ->
                  entries.stream()
                      .map(entry -> chain.selectRecords(selector, entry, false))
                      .toList());
      for (byte[] encoding :
          measure(timesNs, 1, () -> writer.writeBundles(block.head, selections))) {
        RangeBundle bundle = measure(timesNs, 2, () -> reader.readBundle(encoding));
        receiptCount += measure(timesNs, 3, () -> verifier.verify(bundle)).size();
        byteCount += encoding.length;
      }
    }
    double divisor = 1_000.0 * receiptCount;
    return String.format(
        Locale.ROOT,
        "%d B, select %.1f us, write %.1f us, read %.1f us, verify %.1f us, and %.1f us for %.2f Ed25519 and %.3f BLS",
        byteCount / receiptCount,
        timesNs[0] / divisor,
        timesNs[1] / divisor,
        timesNs[2] / divisor,
        (timesNs[3] - scheme.ownerTimeNs.sum()) / divisor,
        scheme.timeNs.sum() / divisor,
        scheme.ed25519Count.doubleValue() / receiptCount,
        scheme.blsCount.doubleValue() / receiptCount);
  }

  /** Measures receipts that share nothing. */
  private static String measureSingles(RangeChain chain, List<Block> blocks) {
    var selector = new RecordSelector(chain);
    List<Block> sample = blocks.subList(BLOCK_COUNT - 100, BLOCK_COUNT);
    long[] sums = new long[5];
    for (Block block : sample) {
      RecordSelection selection =
          chain.selectRecords(
              selector,
              block.decisions.get(
                  (int) (block.head.header().height() * 37 % block.decisions.size())),
              false);
      RangeReceipt receipt = new ProofAssembler(chain).createReceipt(selection, block.head, 0);
      var verifier = new ReceiptVerifier(NativeSignatureScheme.INSTANCE, chain.genesis());
      verifier.verify(receipt);
      sums[0] +=
          new TestBundleWriter(chain, 0)
              .writeBundles(block.head, List.of(selection))
              .getFirst()
              .length;
      sums[1] += Json.toBytes(receipt).length;
      sums[2] += receipt.records().size();
      sums[3] += receipt.anchors().size();
      sums[4] += receipt.anchors().stream().filter(link -> link.logPath().isPresent()).count();
    }
    return String.format(
        Locale.ROOT,
        "%d B, %d B of JSON, %.1f records, %.1f anchors, %.1f of them with a path",
        sums[0] / 100,
        sums[1] / 100,
        sums[2] / 100.0,
        sums[3] / 100.0,
        sums[4] / 100.0);
  }

  private static <T> T measure(long[] timesNs, int index, Supplier<T> step) {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    T result = step.get();
    timesNs[index] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
    return result;
  }
}

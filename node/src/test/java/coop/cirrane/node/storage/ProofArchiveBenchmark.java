package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.receipt.BundleReader;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.InMemoryLedgerStore;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.MemoryLimits;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.BundleStream;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineBenchmark;
import coop.cirrane.ledger.engine.EngineChain;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Stores the chains of {@link EngineBenchmark}, and writes the receipts of a share of the proposals
 * to one connection. It prints the node's thread CPU time. Signatures are modelled.
 */
class ProofArchiveBenchmark {
  private static final int WARM_UP_BLOCK_COUNT = Integer.getInteger("cirrane.blocks", 150);
  private static final int MEASURED_BLOCK_COUNT = WARM_UP_BLOCK_COUNT * 2 / 3;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final TestNetwork network =
      new TestNetwork(
              ModelledSignatureScheme.INSTANCE,
              0,
              3,
              140,
              IntStream.range(0, 600).map(index -> 10 + 3_000 / (1 + index)).toArray())
          .withRulesVersion(RulesVersion.FOURTH);
  private final List<Block> blocks = new ArrayList<>();
  private final List<Head> heads = new ArrayList<>();

  @TempDir private Path directory;

  @ParameterizedTest
  @EnumSource
  void measureReceipts(EngineBenchmark.Pattern pattern) throws Exception {
    assumeTrue(pattern.name().contains(System.getProperty("cirrane.pattern", "")));
    EngineChain chain = new EngineChain(network, new InMemoryLedgerStore(MemoryLimits.DEFAULT));
    chain.commitFences(chain.listNodeIndexes());
    chain.listOutcomes().forEach(outcome -> addBlock(chain, outcome));
    EngineBenchmark generator = new EngineBenchmark();
    for (int count = 0; count < WARM_UP_BLOCK_COUNT + MEASURED_BLOCK_COUNT; count++) {
      addBlock(chain, generator.commitBlock(chain, pattern, count));
      chain.releaseOldStates();
    }
    for (int run = 0; run < Integer.getInteger("cirrane.runs", 3); run++) {
      for (boolean isSubscribed : List.of(true, false)) {
        for (int rate : List.of(540, 4)) {
          System.out.printf(
              Locale.ROOT,
              "RESULT %s %d/s %s: %s%n",
              pattern,
              rate,
              isSubscribed ? "subscribed" : "from the disk",
              measureStream(rate, isSubscribed));
        }
      }
    }
  }

  /** The pause takes 35 s. */
  @Test
  void measureBacklog() throws Exception {
    PausedLedger ledger = new PausedLedger(437, Integer.getInteger("cirrane.lagging", 30));
    for (int run = 0; run < Integer.getInteger("cirrane.runs", 3); run++) {
      for (PausedLedger.Delivery delivery : PausedLedger.Delivery.values()) {
        for (int rate : List.of(4, 540)) {
          Path data = Files.createTempDirectory(directory, "data");
          System.out.printf(
              Locale.ROOT,
              "RESULT %s %d/s: %s%n",
              delivery,
              rate,
              ledger.sendReceipts(data, rate, delivery));
          LedgerStorage.deleteDirectory(data);
        }
      }
    }
  }

  private void addBlock(EngineChain chain, BlockOutcome outcome) {
    blocks.add(outcome.block());
    heads.add(chain.signHead(outcome.epoch(), outcome.block().header()));
  }

  private String measureStream(int rate, boolean isSubscribed) throws Exception {
    Predicate<Digest> isSelected = id -> Math.floorMod(id.word0(), 3_000) < rate;
    ReceiptVerifier verifier = new ReceiptVerifier(network.scheme(), network.genesis());
    BundleReader reader = new BundleReader();
    try (LedgerStorage storage =
        LedgerStorage.open(
            Files.createTempDirectory(directory, "data"),
            network.genesis(),
            network.scheme(),
            _ -> {})) {
      Ledger ledger = storage.getLedger();
      LedgerArchive archive = storage.getArchive();
      BundleStream stream = archive.openBundleStream(UnaryOperator.identity());
      long prepareNs = 0;
      long writeNs = 0;
      long byteCount = 0;
      long receiptCount = 0;
      long firstMissCount = 0;
      for (int index = 0; index < blocks.size(); index++) {
        if (index == blocks.size() - MEASURED_BLOCK_COUNT) {
          prepareNs = writeNs = byteCount = receiptCount = 0;
          firstMissCount = storage.getStore().getDecodedBlocks().getBodyReadCount();
        }
        ExecutedBlock executed = ledger.execute(ledger.getFinalizedState(), blocks.get(index));
        ledger.commit(executed, Optional.of(heads.get(index)));
        NavigableSet<Long> indexes = new TreeSet<>();
        for (Entry entry : executed.entries()) {
          if (isSelected.test(((Entry.Decision) entry.content()).proposalId())) {
            indexes.add(entry.index());
          }
        }
        long startNs = THREADS.getCurrentThreadCpuTime();
        if (isSubscribed) {
          archive.prepareReceipts(executed, isSelected, isSelected).run();
        }
        prepareNs += THREADS.getCurrentThreadCpuTime() - startNs;
        while (!indexes.isEmpty()) {
          startNs = THREADS.getCurrentThreadCpuTime();
          byte[] bundle = stream.writeBundle(indexes, heads.get(index), 0);
          writeNs += THREADS.getCurrentThreadCpuTime() - startNs;
          byteCount += bundle.length;
          receiptCount += verifier.verify(reader.readBundle(bundle)).size();
        }
      }
      assertTrue(receiptCount > 0);
      return String.format(
          Locale.ROOT,
          "per receipt %.0f us and %d B; per block %.0f us to prepare, %.0f us to write, %.2f reads; %d MB prepared",
          (prepareNs + writeNs) / 1e3 / receiptCount,
          byteCount / receiptCount,
          prepareNs / 1e3 / MEASURED_BLOCK_COUNT,
          writeNs / 1e3 / MEASURED_BLOCK_COUNT,
          (double) (storage.getStore().getDecodedBlocks().getBodyReadCount() - firstMissCount)
              / MEASURED_BLOCK_COUNT,
          storage.getStore().getPreparedReceipts().getByteCount() >> 20);
    }
  }
}

package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;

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
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineBenchmark;
import coop.cirrane.ledger.engine.EngineChain;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * A chain of 600 signers under delayed votes, in which a quarter of the proposals wait for the
 * heaviest nodes, and are then decided together.
 */
final class PausedLedger {
  /** The backlog is sent about 3 s after its decisions. */
  private static final int RESUMED_BLOCK_COUNT = 50;

  /** Which blocks the node prepares, and when it sends the receipts. */
  enum Delivery {
    /** Every block. It sends the waiting proposals' receipts after the last block. */
    SUBSCRIBED,
    /** Every block, but only after the last one. It then sends all receipts. */
    CATCHING_UP,
    /** No block. It sends only the waiting proposals' receipts. */
    RESUBSCRIBED
  }

  /** The cost of the receipts that were sent after the last block. */
  record Cost(int receiptCount, long readCount, long cpuTimeNs, long preparedByteCount) {}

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

  PausedLedger(int pausedBlockCount, int laggingNodeCount) {
    EngineChain chain = new EngineChain(network, new InMemoryLedgerStore(MemoryLimits.DEFAULT));
    chain.commitFences(chain.listNodeIndexes());
    chain.listOutcomes().forEach(outcome -> addBlock(chain, outcome));
    EngineBenchmark generator = new EngineBenchmark();
    generator.pauseHeaviestNodes(pausedBlockCount, laggingNodeCount);
    for (int count = 0; count < pausedBlockCount + RESUMED_BLOCK_COUNT; count++) {
      addBlock(chain, generator.commitBlock(chain, EngineBenchmark.Pattern.DELAYED, count));
      chain.releaseOldStates();
    }
  }

  private void addBlock(EngineChain chain, BlockOutcome outcome) {
    blocks.add(outcome.block());
    heads.add(chain.signHead(outcome.epoch(), outcome.block().header()));
  }

  int getBlockCount() {
    return blocks.size();
  }

  /** Verifies every receipt. {@code rate} is the client's share of 3,000 proposals a second. */
  Cost sendReceipts(Path directory, int rate, Delivery delivery) throws Exception {
    Predicate<Digest> isSelected = id -> Math.floorMod(id.word0(), 3_000) < rate;
    try (LedgerStorage storage =
        LedgerStorage.open(directory, network.genesis(), network.scheme(), _ -> {})) {
      Ledger ledger = storage.getLedger();
      Connection connection = new Connection(storage);
      List<Entry> backlog = new ArrayList<>();
      List<Runnable> preparations = new ArrayList<>();
      for (int index = 0; index < blocks.size(); index++) {
        ExecutedBlock executed = ledger.execute(ledger.getFinalizedState(), blocks.get(index));
        ledger.commit(executed, Optional.of(heads.get(index)));
        if (delivery == Delivery.SUBSCRIBED) {
          storage.getArchive().prepareReceipts(executed, isSelected, isSelected).run();
        } else if (delivery == Delivery.CATCHING_UP) {
          preparations.add(storage.getArchive().prepareReceipts(executed, isSelected, isSelected));
        }
        List<Entry> prompt = new ArrayList<>();
        for (Entry entry : executed.entries()) {
          if (isSelected.test(getDecision(entry).proposalId())) {
            if (delivery == Delivery.CATCHING_UP || getDecision(entry).position() % 4 == 0) {
              backlog.add(entry);
            } else if (delivery == Delivery.SUBSCRIBED) {
              prompt.add(entry);
            }
          }
        }
        connection.sendBundles(prompt, List.of());
      }
      long startNs = SyntheticLedger.getCpuTimeNs();
      preparations.forEach(Runnable::run);
      connection.cpuTimeNs = SyntheticLedger.getCpuTimeNs() - startNs;
      long preparedByteCount = storage.getStore().getPreparedReceipts().getByteCount();
      long firstMissCount = storage.getStore().getDecodedBlocks().getBodyReadCount();
      connection.sendBacklog(backlog);
      return new Cost(
          backlog.size(),
          storage.getStore().getDecodedBlocks().getBodyReadCount() - firstMissCount,
          connection.cpuTimeNs,
          preparedByteCount);
    }
  }

  private static Entry.Decision getDecision(Entry entry) {
    return (Entry.Decision) entry.content();
  }

  private final class Connection {
    private final ReceiptVerifier verifier =
        new ReceiptVerifier(network.scheme(), network.genesis());
    private final BundleReader reader = new BundleReader();
    private final LedgerStorage storage;
    private final BundleStream stream;
    long cpuTimeNs;

    Connection(LedgerStorage storage) {
      this.storage = storage;
      stream = storage.getArchive().openBundleStream(UnaryOperator.identity());
    }

    /** Forms bundles as a stream's queue does. */
    void sendBacklog(List<Entry> backlog) {
      backlog.sort(
          Comparator.comparingLong(
              entry -> getDecision(entry).count().orElseThrow().proposalNumber()));
      int maxGroupCount = Math.min(16, Math.ceilDiv(backlog.size(), 24));
      for (int start = 0, end = 0; start < backlog.size(); start = end) {
        Set<Digest> groups = new HashSet<>();
        for (; end < backlog.size(); end++) {
          groups.add(getDecision(backlog.get(end)).openingHash());
          if (groups.size() > maxGroupCount) {
            break;
          }
        }
        sendBundles(
            backlog.subList(start, end),
            backlog.subList(end, Math.min(backlog.size(), end + 2_048)));
      }
    }

    void sendBundles(List<Entry> decisions, List<Entry> following) {
      Head head = storage.getArchive().findLatestHead().orElseThrow();
      NavigableSet<Long> indexes = new TreeSet<>(decisions.stream().map(Entry::index).toList());
      Set<Entry> proved = new HashSet<>();
      while (!indexes.isEmpty()) {
        long startNs = SyntheticLedger.getCpuTimeNs();
        byte[] bundle = stream.writeBundle(indexes, following, head, 0);
        cpuTimeNs += SyntheticLedger.getCpuTimeNs() - startNs;
        verifier.verify(reader.readBundle(bundle)).forEach(receipt -> proved.add(receipt.entry()));
      }
      assertEquals(Set.copyOf(decisions), proved);
    }
  }
}

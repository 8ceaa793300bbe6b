package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.receipt.BundleReader;
import coop.cirrane.core.receipt.ReceiptBundle;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerificationException;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.BallotCollector;
import coop.cirrane.ledger.archive.BlockBallots;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Receipts must not depend on whether their ballots come from memory or from the disk. */
class PackedBallotsTest {
  private static final int NODE_COUNT = 7;

  @TempDir private Path directory;
  private final TestNetwork network = TestNetwork.createModelled(20, 18, 16, 14, 12, 10, 10);
  private final Map<Digest, Integer> batchSizes = new LinkedHashMap<>();

  private LedgerStorage openStorage() throws IOException {
    return LedgerStorage.open(directory, network.genesis(), network.scheme(), _ -> {});
  }

  /** Sparse and dense leaves that overlap earlier ones, on batches of up to 200 positions. */
  private ExecutedBlock commitRandomBlock(TestChain chain, SplittableRandom random) {
    chain.advanceTime(150);
    int batchSize = batchSizes.size() < 12 ? random.nextInt(1, 200) : 0;
    ExecutedBlock executed =
        chain.commitBlock(
            builder -> {
              for (int node = 0; node < NODE_COUNT && !batchSizes.isEmpty(); node++) {
                Map<Digest, String> leaves = new HashMap<>();
                batchSizes.forEach((hash, size) -> leaves.put(hash, drawChoices(random, size)));
                var _ = builder.addBallotSet(chain.signSet(node, leaves));
              }
              for (int count = 0; count < batchSize; count++) {
                assertTrue(
                    builder.addProposal(
                        chain.createProposal(ProposalType.DISPATCH_RULE, "key-" + count, "1")));
              }
            });
    if (batchSize > 0) {
      batchSizes.put(executed.block().hash(), batchSize);
    }
    return executed;
  }

  private static String drawChoices(SplittableRandom random, int size) {
    int odds = random.nextInt(6) == 0 ? 2 : 15;
    int votedPosition = random.nextInt(size);
    return IntStream.range(0, size)
        .mapToObj(
            position ->
                position != votedPosition && random.nextInt(odds) > 0
                    ? "-"
                    : position % 5 == 0 ? "n" : "y")
        .collect(Collectors.joining());
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3})
  void buildsTheSameValidBundlesFromMemoryAndFromTheDisk(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    ReceiptVerifier verifier = new ReceiptVerifier(network.scheme(), network.genesis());
    Map<List<Long>, ReceiptBundle> bundlesByIndexes = new HashMap<>();
    try (LedgerStorage storage = openStorage()) {
      LedgerArchive archive = storage.getArchive();
      TestChain chain = new TestChain(network, storage.getStore());
      for (int count = 0; count < 30; count++) {
        var _ = commitRandomBlock(chain, random);
      }
      Head head = archive.findLatestHead().orElseThrow();
      assertTrue(head.header().ledgerSize() > 500, "entries: " + head.header().ledgerSize());
      for (int odds : new int[] {1, 3, 30, 100}) {
        List<Long> indexes =
            LongStream.range(0, head.header().ledgerSize())
                .filter(index -> index == 0 || random.nextInt(odds) == 0)
                .boxed()
                .toList();
        ReceiptBundle bundle = archive.createBundle(indexes, head, 0);
        assertEquals(indexes.size(), verifier.verify(bundle).size());

        bundlesByIndexes.put(indexes, bundle);
      }
    }
    try (LedgerStorage storage = openStorage()) {
      bundlesByIndexes.forEach(
          (indexes, bundle) ->
              assertEquals(bundle, storage.getArchive().createBundle(indexes, bundle.head(), 0)));
    }
  }

  private void fillLedger(LedgerStorage storage, SplittableRandom random) {
    TestChain chain = new TestChain(network, storage.getStore());
    for (int count = 0; count < 30; count++) {
      var _ = commitRandomBlock(chain, random);
    }
  }

  @Test
  void anAlteredFrameIsRefusedOrProvesTheSameEntries() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    ReceiptVerifier verifier = new ReceiptVerifier(network.scheme(), network.genesis());
    try (LedgerStorage storage = openStorage()) {
      fillLedger(storage, random);
      LedgerArchive archive = storage.getArchive();
      byte[] frame =
          archive
              .openBundleStream(UnaryOperator.identity())
              .writeBundle(
                  new TreeSet<>(List.of(0L, 1L, 2L)), archive.findLatestHead().orElseThrow(), 0);
      List<Entry> expected = storage.getArchive().readEntries(0, 3);
      ReceiptVerifier fileVerifier = new ReceiptVerifier(network.scheme(), network.genesis());
      int refusedCount = 0;
      for (int count = 0; count < 1_500; count++) {
        byte[] altered = frame.clone();
        altered[random.nextInt(altered.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        List<VerifiedReceipt> receipts;
        try {
          receipts = verifier.verify(new BundleReader().readAnyBundle(altered));
        } catch (VerificationException | IllegalArgumentException e) {
          refusedCount++;
          continue;
        }
        assertEquals(
            Set.copyOf(expected),
            receipts.stream()
                .map(receipt -> fileVerifier.verify(receipt.toReceipt()).entry())
                .collect(Collectors.toSet()));
      }
      assertTrue(refusedCount > 500, "refused frames: " + refusedCount);
    }
  }

  @Test
  void neverOverwritesABlockThatIsBeingRead() {
    TestChain chain = new TestChain(network);
    SplittableRandom random = new SplittableRandom(1);
    BlockHeader opening = commitRandomBlock(chain, random).block().header();
    BlockBody first = commitRandomBlock(chain, random).block().getBody();
    BlockBody other = commitRandomBlock(chain, random).block().getBody();
    Map<Integer, Long> lastHeights = new HashMap<>();
    IntStream.range(0, opening.batchSize()).forEach(position -> lastHeights.put(position, 9L));
    List<List<BallotProof>> results = new ArrayList<>();
    Consumer<BlockBallots> collect =
        ballots -> {
          var collector = new BallotCollector(opening, NODE_COUNT, lastHeights, new ByteWriter());
          collector.addBlock(2, ballots);
          results.add(List.copyOf(collector.decodeProofs().values()));
        };
    BallotCache cache = new BallotCache(1);
    cache.addBlock(2, first, collect);
    assertTrue(
        cache.tryRead(
            2,
            ballots -> {
              for (long height = 3; cache.tryRead(2, _ -> {}); height++) {
                cache.addBlock(height, other, _ -> {});
              }
              collect.accept(ballots);
            }));
    assertEquals(NODE_COUNT, results.getFirst().size());
    assertEquals(results.getFirst(), results.getLast());
  }
}

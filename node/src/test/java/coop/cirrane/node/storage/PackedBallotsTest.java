package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.reflect.Reflection;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.BallotWindow;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.ballot.BallotProof;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.ProposalType;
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
import coop.cirrane.node.api.BundleEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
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

  private long timeNs;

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
        archive.prepareReceipts(commitRandomBlock(chain, random).block().header().height());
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
        assertEquals(
            head.header().timestampMs() - bundle.groups().getFirst().openingHeader().timestampMs(),
            ReceiptBundle.peekOpenTimeMs(bundle.encode()));
        bundlesByIndexes.put(indexes, bundle);
      }
    }
    try (LedgerStorage storage = openStorage()) {
      bundlesByIndexes.forEach(
          (indexes, bundle) ->
              assertEquals(bundle, storage.getArchive().createBundle(indexes, bundle.head(), 0)));
    }
  }

  static List<VerifiedReceipt> verifyFrame(
      ReceiptVerifier verifier, BallotWindow window, byte[] frame) {
    return switch (ByteReader.decode(frame, StreamFrame::read)) {
      case StreamFrame.SharedReceipts shared -> window.applyFrame(shared).get();
      case StreamFrame.Receipts receipts ->
          verifier.verify(ByteReader.decode(receipts.bundleBytes(), ReceiptBundle::read));
      default -> throw new IllegalArgumentException("expected a frame with receipts");
    };
  }

  private static byte[] encodeFrame(BundleEncoder encoder, List<Long> indexes) {
    ByteBuf frame = encoder.encodeFrame(indexes, 0, ByteBufAllocator.DEFAULT);
    byte[] bytes = ByteBufUtil.getBytes(frame);
    frame.release();
    return bytes;
  }

  private void fillLedger(LedgerStorage storage, SplittableRandom random) {
    TestChain chain = new TestChain(network, storage.getStore());
    for (int count = 0; count < 30; count++) {
      var _ = commitRandomBlock(chain, random);
    }
  }

  /** Sends just over 1.5 MB of proofs at once. */
  private BundleEncoder createBusyEncoder(LedgerArchive archive, boolean allowsSharing) {
    BundleEncoder encoder = new BundleEncoder(archive, allowsSharing, () -> timeNs);
    for (int byteCount = 0; byteCount < 1_501_000; ) {
      byteCount += encodeFrame(encoder, LongStream.range(0, 100).boxed().toList()).length;
    }
    return encoder;
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2})
  void sharedBlocksGiveTheReceiptsThatProofsGive(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    ReceiptVerifier verifier = new ReceiptVerifier(network.scheme(), network.genesis());
    BallotWindow window = new BallotWindow(verifier);
    try (LedgerStorage storage = openStorage()) {
      fillLedger(storage, random);
      LedgerArchive archive = storage.getArchive();
      Head head = archive.findLatestHead().orElseThrow();
      BundleEncoder encoder = createBusyEncoder(archive, true);
      List<Long> sentHeights = new ArrayList<>();
      for (int odds : new int[] {1_000, 1_000, 100, 30, 3}) {
        List<Long> indexes =
            LongStream.range(0, head.header().ledgerSize())
                .filter(index -> index == 400 || random.nextInt(odds) == 0)
                .boxed()
                .toList();
        byte[] frame = encodeFrame(encoder, indexes);
        ((StreamFrame.SharedReceipts) ByteReader.decode(frame, StreamFrame::read))
            .addedBlocks()
            .forEach(block -> sentHeights.add(block.height()));
        List<VerifiedReceipt> receipts = verifyFrame(verifier, window, frame);
        assertEquals(indexes.size(), receipts.size());
        for (VerifiedReceipt receipt : receipts) {
          assertEquals(
              archive.createReceipt(receipt.entry().index(), head, 0), receipt.toReceipt());
        }
      }
      assertTrue(sentHeights.size() > 20, "shared blocks: " + sentHeights);
      assertEquals(sentHeights.size(), Set.copyOf(sentHeights).size());

      timeNs += 60_000_000_000L;
      var last =
          (StreamFrame.SharedReceipts)
              ByteReader.decode(encodeFrame(encoder, List.of(0L)), StreamFrame::read);
      assertEquals(Set.copyOf(sentHeights), Set.copyOf(last.droppedHeights()));
      assertEquals(1, window.applyFrame(last).get().size());
      for (BundleEncoder plain : List.of(encoder, createBusyEncoder(archive, false))) {
        assertInstanceOf(
            StreamFrame.Receipts.class,
            ByteReader.decode(encodeFrame(plain, List.of(0L)), StreamFrame::read));
      }
    }
  }

  @Test
  void anAlteredFrameIsRefusedOrProvesTheSameEntries() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    ReceiptVerifier verifier = new ReceiptVerifier(network.scheme(), network.genesis());
    try (LedgerStorage storage = openStorage()) {
      fillLedger(storage, random);
      byte[] frame =
          encodeFrame(createBusyEncoder(storage.getArchive(), true), List.of(0L, 1L, 2L));
      assertFalse(
          ((StreamFrame.SharedReceipts) ByteReader.decode(frame, StreamFrame::read))
              .addedBlocks()
              .isEmpty());
      List<Entry> expected = storage.getArchive().readEntries(0, 3);
      ReceiptVerifier fileVerifier = new ReceiptVerifier(network.scheme(), network.genesis());
      int refusedCount = 0;
      for (int count = 0; count < 1_500; count++) {
        byte[] altered = frame.clone();
        altered[random.nextInt(altered.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        List<VerifiedReceipt> receipts;
        try {
          receipts = verifyFrame(verifier, new BallotWindow(verifier), altered);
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
  void nodeAndClientKeepTheSharedBlocksWithinTheLimit() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] largeBody = new byte[ApiLimits.MAX_SHARED_BALLOT_BYTES / 8];
    BallotWindow window =
        new BallotWindow(new ReceiptVerifier(network.scheme(), network.genesis()));
    try (LedgerStorage storage = openStorage()) {
      fillLedger(storage, random);
      LedgerArchive archive =
          Reflection.newProxy(
              LedgerArchive.class,
              (_, method, arguments) ->
                  method.getName().equals("readBodyWithoutProposals")
                      ? largeBody
                      : method.invoke(storage.getArchive(), arguments));
      BundleEncoder encoder = createBusyEncoder(archive, true);
      int droppedCount = 0;
      for (long index = 0; index + 3 < archive.getLedgerSize(); index += 100) {
        var frame =
            (StreamFrame.SharedReceipts)
                ByteReader.decode(
                    encodeFrame(encoder, List.of(index, index + 1, index + 2)), StreamFrame::read);
        var _ = window.applyFrame(frame);
        droppedCount += frame.droppedHeights().size();
      }
      assertTrue(droppedCount > 0);
    }
    var oneMore =
        new StreamFrame.SharedReceipts(
            List.of(),
            List.of(new StreamFrame.SharedBlock(999, new byte[1])),
            List.of(),
            new byte[0]);
    assertThrows(IllegalArgumentException.class, () -> window.applyFrame(oneMore));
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
    BallotCache cache = new BallotCache(1, true);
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

package coop.cirrane.node.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.LegacyReceipt;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.ledger.LegacyBlockBuilder;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.LedgerArchive;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Light nodes cast their ballots on one batch one position at a time, which breaks no rule. */
class FragmentedBallotsTest {
  private static final int BATCH_SIZE = 1_024;
  private static final int LIGHT_NODE_COUNT = 40;

  @TempDir private Path directory;

  private final TestNetwork network =
      TestNetwork.createModelled(
          IntStream.range(0, 600).map(index -> index < LIGHT_NODE_COUNT ? 1 : 100).toArray());

  private LedgerStorage openStorage() throws IOException {
    return LedgerStorage.open(
        directory,
        network.genesis(),
        network.scheme(),
        failure -> {
          throw failure;
        });
  }

  private Digest openBatch(TestChain chain) {
    long deadlineMs = chain.getTimeMs() + 86_400_000;
    return chain.openBatch(
        IntStream.range(0, BATCH_SIZE)
            .mapToObj(
                index ->
                    network.createProposal(
                        ProposalType.DISPATCH_RULE, "k" + index, "1", deadlineMs))
            .toArray(SignedProposal[]::new));
  }

  private static BallotRecord signPosition(
      TestChain chain, Digest batch, int position, int nodeIndex) {
    return chain.signSheet(
        batch, "-".repeat(position) + "n" + "-".repeat(BATCH_SIZE - position - 1), nodeIndex);
  }

  @Test
  void boundsTheRecordsOfOneSignerInTimeWhateverTheBlockRate() {
    TestChain chain = new TestChain(network);
    Digest batch = openBatch(chain);
    int recordCount = 0;
    for (int blockCount = 0; blockCount < 40; blockCount++) {
      chain.advanceTime(25);
      LegacyBlockBuilder builder = chain.startBlock(chain.getState());
      while (builder.addBallots(batch, signPosition(chain, batch, recordCount, 0))) {
        recordCount++;
      }
      chain.commit(builder.build());
    }
    // The first record is free, 15 tokens accrue in 1 s and the burst of 2 s, and one is borrowed.
    assertEquals(1 + 15 + 1, recordCount);
  }

  @Test
  void buildsAReceiptFromTheBlocksOfItsPositionOnly() throws IOException {
    try (LedgerStorage storage = openStorage()) {
      TestChain chain = new TestChain(network, storage.getStore());
      Digest batch = openBatch(chain);
      for (int index = 0; index < BATCH_SIZE; index++) {
        int position = index;
        chain.advanceTime(1_000);
        chain.commitBlock(
            builder -> {
              for (int nodeIndex = 0; nodeIndex < LIGHT_NODE_COUNT; nodeIndex++) {
                assertTrue(
                    builder.addBallots(batch, signPosition(chain, batch, position, nodeIndex)));
              }
            });
      }
      chain.restart();
      chain.vote(batch, "y".repeat(BATCH_SIZE), IntStream.range(LIGHT_NODE_COUNT, 600).toArray());
    }
    try (LedgerStorage storage = openStorage()) {
      LedgerArchive archive = storage.getArchive();
      Head head = archive.findLatestHead().orElseThrow();
      var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
      long initialByteCount = threads.getCurrentThreadAllocatedBytes();
      LegacyReceipt receipt = archive.createLegacyReceipt(700, head, 0);
      long byteCount = threads.getCurrentThreadAllocatedBytes() - initialByteCount;

      // The batch's 40,960 records take 13 MB.
      assertTrue(byteCount < 10 << 20, "allocated bytes: " + byteCount);
      assertEquals(
          LIGHT_NODE_COUNT,
          new ReceiptVerifier(network.scheme(), network.genesis())
              .verify(receipt)
              .decision()
              .noWeight());
    }
  }
}

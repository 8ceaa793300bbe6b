package coop.cirrane.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.receipt.ReceiptBundle;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures the thread CPU time that a follower on real storage spends per block while 600 nodes
 * answer 3,000 proposals a second late, and the time to build and verify the receipts. Signatures
 * are modelled, so checking them costs only the hashing of the sets.
 */
class DelayedBallotBenchmark {
  private static final int NODE_COUNT = 600;
  private static final int BATCH_SIZE = 255;
  private static final int BLOCK_INTERVAL_MS = 85;

  /** Each node signs a set for every third block. */
  private static final int BLOCKS_PER_SET = 3;

  private static final int BLOCKS_PER_ROUND = 100;
  private static final int ROUND_COUNT = 5;

  /** The busiest member has 18% of the proposals, and spreads them over about four nodes. */
  private static final int DECISIONS_PER_RECEIPT = 22;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record PendingAnswers(Digest openingHash, long height, byte[][] delaysByNode) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestNetwork network =
      TestNetwork.createModelled(IntStream.generate(() -> 10).limit(NODE_COUNT).toArray());
  private final Deque<PendingAnswers> pending = new ArrayDeque<>();
  private final Map<String, Long> totals = new LinkedHashMap<>();
  private @TempDir Path directory;

  @Test
  void measureBlocks() throws Exception {
    try (LedgerStorage leaderStorage = openStorage("leader");
        LedgerStorage follower = openStorage("follower")) {
      TestChain leader = new TestChain(network, leaderStorage.getStore());
      ReceiptVerifier verifier = new ReceiptVerifier(network.scheme(), network.genesis());
      for (int round = 0; round < ROUND_COUNT; round++) {
        totals.clear();
        for (int count = 0; count < BLOCKS_PER_ROUND; count++) {
          ExecutedBlock built = commitBlock(leader);
          followBlock(follower, built.block().encode(), leader.store().findLatestHead());
          serveReceipts(follower.getArchive(), verifier, built);
        }
        System.out.println(
            "round "
                + round
                + ", per block: "
                + Maps.transformValues(totals, total -> total / BLOCKS_PER_ROUND));
      }
    }
  }

  private ExecutedBlock commitBlock(TestChain chain) {
    chain.advanceTime(BLOCK_INTERVAL_MS);
    long height = chain.getState().height() + 1;
    ExecutedBlock built =
        chain.commitBlock(
            builder -> {
              for (int node = (int) (height % BLOCKS_PER_SET);
                  node < NODE_COUNT;
                  node += BLOCKS_PER_SET) {
                Map<Digest, String> leaves = takeAnswers(node, height);
                assertTrue(leaves.isEmpty() || builder.addBallotSet(chain.signSet(node, leaves)));
              }
              for (int count = 0; count < BATCH_SIZE; count++) {
                String value = '"' + "v".repeat(random.nextInt(64, 400)) + '"';
                assertTrue(
                    builder.addProposal(
                        chain.createProposal(
                            ProposalType.DISPATCH_RULE, "key-" + random.nextInt(100_000), value)));
              }
            });
    pending.add(new PendingAnswers(built.block().hash(), height, drawDelays()));
    pending.removeIf(answers -> answers.height + 64 < height);
    return built;
  }

  /** Returns each answer's delay in blocks. For 30% of the positions it is 1 to 5 s. */
  private byte[][] drawDelays() {
    byte[][] delays = new byte[NODE_COUNT][BATCH_SIZE];
    for (int position = 0; position < BATCH_SIZE; position++) {
      boolean isLate = random.nextInt(10) < 3;
      for (byte[] nodeDelays : delays) {
        nodeDelays[position] =
            (byte) (isLate ? random.nextInt(1_000, 5_000) / BLOCK_INTERVAL_MS : 2);
      }
    }
    return delays;
  }

  private Map<Digest, String> takeAnswers(int nodeIndex, long height) {
    Map<Digest, String> leaves = new HashMap<>();
    for (PendingAnswers answers : pending) {
      char[] choices = new char[BATCH_SIZE];
      for (int position = 0; position < BATCH_SIZE; position++) {
        long age = height - answers.height - answers.delaysByNode[nodeIndex][position];
        choices[position] =
            age < 0 || age >= BLOCKS_PER_SET ? '-' : random.nextInt(20) == 0 ? 'n' : 'y';
      }
      String text = new String(choices);
      if (text.contains("y") || text.contains("n")) {
        leaves.put(answers.openingHash, text);
      }
    }
    return leaves;
  }

  private void followBlock(LedgerStorage storage, byte[] bytes, Optional<Head> head)
      throws Exception {
    Ledger ledger = storage.getLedger();
    Block block = ByteReader.decode(bytes, Block::read);
    BlockBody body = measure("decode_us", block::getBody);
    Epoch epoch = ledger.getFinalizedState().epoch();
    measure(
        "hash_us",
        () ->
            body.ballotSets().stream()
                .map(set -> BallotSet.toSignedBytes(epoch.id(), set.leaves()))
                .toList());
    ExecutedBlock executed =
        measure("execute_us", () -> ledger.execute(ledger.getFinalizedState(), block));
    measure("commit_us", Executors.callable(() -> ledger.commit(executed, head), true));
    totals.merge(
        "leaves",
        body.ballotSets().stream().mapToLong(set -> set.leaves().size()).sum(),
        Long::sum);
    totals.merge(
        "set_bytes",
        (long) BlockBody.ofBallotSets(body.ballotSets(), List.of()).encode().length,
        Long::sum);
  }

  private void serveReceipts(LedgerArchive archive, ReceiptVerifier verifier, ExecutedBlock block)
      throws Exception {
    measure("prepare_us", Executors.callable(archive.prepareReceipts(block, _ -> true), true));
    List<Long> indexes =
        block.entries().stream()
            .map(Entry::index)
            .filter(_ -> random.nextInt(DECISIONS_PER_RECEIPT) == 0)
            .toList();
    if (!indexes.isEmpty()) {
      Head head = archive.findLatestHead().orElseThrow();
      byte[] bytes = measure("bundle_us", () -> archive.createBundle(indexes, head, 0).encode());
      assertEquals(
          indexes.size(),
          measure("verify_us", () -> verifier.verify(ByteReader.decode(bytes, ReceiptBundle::read)))
              .size());
      totals.merge("receipts", (long) indexes.size(), Long::sum);
      totals.merge("bundle_bytes", (long) bytes.length, Long::sum);
    }
  }

  @CanIgnoreReturnValue
  private <T> T measure(String name, Callable<T> task) throws Exception {
    long startNs = THREADS.getCurrentThreadCpuTime();
    T result = task.call();
    totals.merge(name, (THREADS.getCurrentThreadCpuTime() - startNs) / 1_000, Long::sum);
    return result;
  }

  private LedgerStorage openStorage(String name) throws IOException {
    return LedgerStorage.open(
        directory.resolve(name),
        network.genesis(),
        network.scheme(),
        failure -> {
          throw failure;
        });
  }
}

package coop.cirrane.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.ModelledSignatureScheme;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.LegacyBlockBuilder;
import coop.cirrane.ledger.TestChain;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.execution.StateMachine;
import coop.cirrane.node.storage.LedgerStorage;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Measures the thread CPU time that a follower on real storage spends per block of the reference
 * workload, without signature checks, and the time to load the state.
 */
class StateMachineBenchmark {
  private static final int NODE_COUNT = 600;
  private static final int MEMBER_COUNT = 140;
  private static final int KEY_COUNT = 100_000;
  private static final int ROUND_COUNT = 6;
  private static final int PROPOSALS_PER_ROUND = 90_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Random random = new Random(1);
  private final TestNetwork network =
      new TestNetwork(
          ModelledSignatureScheme.INSTANCE,
          0,
          3,
          MEMBER_COUNT,
          random.ints(NODE_COUNT, 1, 10_000).toArray());
  private @TempDir Path directory;
  private long timeMs = TestChain.START_TIME_MS;

  @ParameterizedTest
  @CsvSource({"300,true", "300,false"})
  void measureBlocks(int batchSize, boolean hasDistinctSheets) throws Exception {
    try (LedgerStorage leader = openStorage("leader");
        LedgerStorage follower = openStorage("follower")) {
      StateMachine ledger = follower.getLedger();
      Optional<Batch> batch = Optional.empty();
      int blockCount = PROPOSALS_PER_ROUND / batchSize;
      for (int round = 0; round < ROUND_COUNT; round++) {
        long[] totalsNs = new long[3];
        for (int count = 0; count < blockCount; count++) {
          ExecutedBlock built = buildBlock(leader.getLedger(), batch, batchSize, hasDistinctSheets);
          Optional<Head> head =
              Optional.of(network.signHead(built.epoch(), built.block().header()));
          leader.getLedger().commit(built, head);
          batch = built.openedBatch();
          byte[] bytes = built.block().encode();

          long startNs = THREADS.getCurrentThreadCpuTime();
          Block block = ByteReader.decode(bytes, Block::read);
          assertEquals(batchSize, block.getBody().proposals().size());
          long decodedNs = THREADS.getCurrentThreadCpuTime();
          ExecutedBlock executed = ledger.execute(ledger.getFinalizedState(), block);
          long executedNs = THREADS.getCurrentThreadCpuTime();
          ledger.commit(executed, head);
          totalsNs[0] += decodedNs - startNs;
          totalsNs[1] += executedNs - decodedNs;
          totalsNs[2] += THREADS.getCurrentThreadCpuTime() - executedNs;
        }
        System.out.printf(
            "batchSize %d, distinct sheets %b, round %d: decode %.2f ms, execute %.2f ms, commit %.2f ms%n",
            batchSize,
            hasDistinctSheets,
            round,
            totalsNs[0] / 1e6 / blockCount,
            totalsNs[1] / 1e6 / blockCount,
            totalsNs[2] / 1e6 / blockCount);
      }
      measureLoad(follower);
    }
  }

  @Test
  void measureLoadWithStuckProposals() throws IOException {
    try (LedgerStorage storage = openStorage("node")) {
      for (int count = 0; count < 5_000; count++) {
        ExecutedBlock built = buildBlock(storage.getLedger(), Optional.empty(), 100, false);
        storage.getLedger().commit(built, Optional.empty());
      }
      measureLoad(storage);
    }
  }

  private void measureLoad(LedgerStorage storage) {
    long startNs = System.nanoTime();
    LedgerState state =
        new StateMachine(network.genesis(), network.scheme(), storage.getStore())
            .getFinalizedState();
    System.out.printf(
        "loaded %d batches with %d open proposals in %.0f ms%n",
        state.getBatches().size(),
        state.getOpenProposalCount(),
        (System.nanoTime() - startNs) / 1e6);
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

  private ExecutedBlock buildBlock(
      Ledger ledger, Optional<Batch> previousBatch, int batchSize, boolean hasDistinctSheets) {
    LedgerState state = ledger.getFinalizedState();
    timeMs += 100;
    LegacyBlockBuilder builder =
        (LegacyBlockBuilder) ledger.startBlock(state, state.view() + 1, 0, timeMs);
    for (int count = 0; count < batchSize; count++) {
      assertTrue(builder.addProposal(createProposal()));
    }
    previousBatch.ifPresent(
        batch -> {
          for (int sheet = 0; sheet < (hasDistinctSheets ? NODE_COUNT : 1); sheet++) {
            ChoiceVector choices =
                ChoiceVector.create(
                    batchSize,
                    _ -> hasDistinctSheets && random.nextInt(10) == 0 ? Choice.NO : Choice.YES);
            int[] signers =
                hasDistinctSheets ? new int[] {sheet} : IntStream.range(0, NODE_COUNT).toArray();
            assertTrue(
                builder.addBallots(
                    batch.openingHash(),
                    network.signSheet(state.epoch(), batch.openingHash(), choices, signers)));
          }
        });
    return builder.build();
  }

  private SignedProposal createProposal() {
    int percentile = random.nextInt(100);
    int valueLength =
        percentile < 90
            ? random.nextInt(64, 256)
            : random.nextInt(256, percentile < 99 ? 1_024 : 8_192);
    byte[] value = new byte[valueLength / 2];
    random.nextBytes(value);
    return network.createProposal(
        TestNetwork.getMemberId(drawZipf(MEMBER_COUNT)),
        ProposalType.DISPATCH_RULE,
        "key-" + drawZipf(KEY_COUNT),
        '"' + HexFormat.of().formatHex(value) + '"',
        timeMs + 60_000,
        Proposal.ANY_VERSION);
  }

  /** Approximates Zipf(1.0) by a log-uniform draw. */
  private int drawZipf(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }
}

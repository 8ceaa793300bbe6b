package coop.cirrane.consensus.records;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineState;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Prints the thread CPU time that the records of 600 signers cost a leader per block, with native
 * signatures. {@code bin/test -pl consensus -am -Dtest=RecordPoolBenchmark} runs it.
 */
class RecordPoolBenchmark {
  private static final int NODE_COUNT = 600;
  private static final int BATCH_SIZE = 210;
  private static final int BLOCK_COUNT = 40;

  enum Votes {
    UNANIMOUS,
    INDEPENDENT
  }

  @ParameterizedTest
  @EnumSource
  void printCosts(Votes votes) {
    PoolFixture fixture =
        new PoolFixture(
            TestNetwork.createNative(IntStream.generate(() -> 1).limit(NODE_COUNT).toArray()));
    Random random = new Random(1);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long[] totalsNs = new long[4];
    for (int blockIndex = -BLOCK_COUNT; blockIndex < BLOCK_COUNT; blockIndex++) {
      fixture.chain.advanceTime(70);
      long number = fixture.openProposals(BATCH_SIZE, 60_000);
      List<SubmittedRecord> records = new ArrayList<>();
      for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
        records.add(
            votes == Votes.UNANIMOUS
                ? fixture.signWithBls(number, "y".repeat(BATCH_SIZE), nodeIndex)
                : fixture.signSingle(
                    number,
                    Stream.generate(() -> random.nextInt(10) == 0 ? "n" : "y")
                        .limit(BATCH_SIZE)
                        .collect(Collectors.joining()),
                    nodeIndex));
      }
      BlockExecutor executor = fixture.chain.startBlock();
      List<Runnable> steps =
          List.of(
              () ->
                  IntStream.range(0, NODE_COUNT)
                      .forEach(index -> fixture.send(index, records.get(index))),
              () -> fixture.pool.assessRecords(fixture.chain.getState()),
              () -> assertEquals(0, fixture.getWaitMs()),
              () -> fixture.createPacker(executor).takeRecords(false));
      for (int stepIndex = 0; stepIndex < steps.size(); stepIndex++) {
        long startNs = threads.getCurrentThreadCpuTime();
        steps.get(stepIndex).run();
        totalsNs[stepIndex] += blockIndex < 0 ? 0 : threads.getCurrentThreadCpuTime() - startNs;
      }
      BlockOutcome outcome =
          fixture.chain.commit(executor.build(fixture.chain.getState().view() + 1, 0));
      assertEquals(NODE_COUNT * BATCH_SIZE, outcome.ballotCount());
    }
    System.out.printf(
        Locale.ROOT,
        "%s ms per block: arrive %.2f, assess %.2f, forecast %.2f, verify and execute %.2f%n",
        votes,
        totalsNs[0] / 1e6 / BLOCK_COUNT,
        totalsNs[1] / 1e6 / BLOCK_COUNT,
        totalsNs[2] / 1e6 / BLOCK_COUNT,
        totalsNs[3] / 1e6 / BLOCK_COUNT);
  }

  /**
   * A new leader gets a backlog at once. Each signer sends one record per page with a BLS
   * signature, or {@code recordCount} records that each have a few ballots on all pages.
   */
  @ParameterizedTest
  @CsvSource({"true, 7, 7", "true, 60, 60", "false, 50, 2", "false, 50, 20"})
  void printBacklogCosts(boolean isUnanimous, int pageCount, int recordCount) {
    PoolFixture fixture =
        new PoolFixture(
            TestNetwork.createNative(IntStream.generate(() -> 1).limit(NODE_COUNT).toArray()));
    for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
      fixture.chain.advanceTime(70);
      var _ = fixture.openProposals(BATCH_SIZE, 600_000);
    }
    IntStream.range(0, NODE_COUNT * recordCount)
        .mapToObj(
            index ->
                signBacklogRecord(
                    fixture, isUnanimous, pageCount, index / NODE_COUNT, index % NODE_COUNT))
        .toList()
        .forEach(record -> fixture.send(record.getVoterNumber(), record));
    int pooledCount = fixture.pool.table.getRecords().size();
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    fixture.getExtraTimeMs = () -> threads.getCurrentThreadCpuTime() / 1_000_000;
    LongSummaryStatistics stepsMs = new LongSummaryStatistics();
    int blockCount = 0;
    for (; !fixture.pool.table.getRecords().isEmpty() && blockCount < 200; blockCount++) {
      fixture.chain.advanceTime(70);
      EngineState parent = fixture.chain.getState();
      BlockExecutor executor = fixture.chain.startBlock();
      RecordPacker packer = fixture.pool.createPacker(parent, executor::addRecord);
      for (int stepIndex = 0; stepIndex < 4; stepIndex++) {
        long startMs = fixture.context.getNowMs();
        fixture.pool.assessRecords(parent);
        packer.takeSingles();
        if (stepIndex == 3) {
          var _ = fixture.pool.getDueMs(parent);
          packer.takeRecords(false);
        }
        stepsMs.accept(fixture.context.getNowMs() - startMs);
      }
      fixture.chain.commit(executor.build(parent.view() + 1, 0));
    }
    System.out.printf(
        Locale.ROOT,
        "BACKLOG isUnanimous %s, %d records: %d blocks, %d ms in all, longest step %d ms%n",
        isUnanimous,
        pooledCount,
        blockCount,
        stepsMs.getSum(),
        stepsMs.getMax());
    assertEquals(0, fixture.pool.table.getRecords().size());
  }

  private static SubmittedRecord signBacklogRecord(
      PoolFixture fixture, boolean isUnanimous, int pageCount, int recordIndex, int nodeIndex) {
    return isUnanimous
        ? fixture.signWithBls((long) recordIndex * BATCH_SIZE, "y".repeat(BATCH_SIZE), nodeIndex)
        : fixture.signSingle(
            4L * recordIndex,
            ("yyyy" + "-".repeat(BATCH_SIZE - 4)).repeat(pageCount - 1) + "y",
            nodeIndex);
  }
}

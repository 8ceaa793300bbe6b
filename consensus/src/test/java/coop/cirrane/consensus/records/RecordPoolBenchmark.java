package coop.cirrane.consensus.records;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.BlockOutcome;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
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
}

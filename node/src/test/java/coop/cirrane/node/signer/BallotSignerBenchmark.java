package coop.cirrane.node.signer;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ballotsigning.BallotJournalRecord;
import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.ballotsigning.ChainBlock;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.ledger.TestBlock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Prints the time of one block's signer call at 3,000 proposals a second and 60 ms per block, with
 * real keys and syncs. Run it with {@code -Dtest=BallotSignerBenchmark -DenableAssertions=false}.
 */
class BallotSignerBenchmark {
  private static final int BATCH_SIZE = 180;
  private static final int BLOCK_COUNT = 4_500;
  private static final int ROUND_COUNT = 4;

  private enum Mode {
    VOTE_ONLY,
    RECORD,
    RECORD_AND_BLS,
    RECORD_WITHOUT_CACHED_PAIRING
  }

  private final Random random = new Random(1);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();

  private RangeChoices createChoices(TestBlock opening) {
    Map<Long, Choice> choices = new HashMap<>();
    for (long number = opening.firstNumber(); number < opening.endNumber(); number++) {
      choices.put(number, random.nextInt(4) == 0 ? Choice.NO : Choice.YES);
    }
    return RangeChoices.of(choices);
  }

  private List<BallotRequest> createRequests(SignersFixture fixture, TestBlock opening, Mode mode) {
    if (mode == Mode.VOTE_ONLY) {
      return List.of();
    }
    TestBlock parent = fixture.head;
    fixture.head = opening;
    return List.of(
        mode == Mode.RECORD_WITHOUT_CACHED_PAIRING
            ? new BallotRequest.Finalize(
                TestBlock.signHead(fixture.network, fixture.epoch, parent.header()), List.of())
            : fixture.createFinalize(parent),
        new BallotRequest.AddHeader(opening.header()),
        new BallotRequest.SignRecord(
            opening.anchor(), createChoices(opening), mode == Mode.RECORD_AND_BLS));
  }

  @Test
  void measureBlocks(@TempDir Path directory) throws IOException {
    long view = 0;
    try (SignersFixture fixture = new SignersFixture(directory)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (Mode mode : Mode.values()) {
          long[] timesNs = new long[BLOCK_COUNT];
          long cpuNs = 0;
          for (int index = 0; index < BLOCK_COUNT; index++) {
            TestBlock opening = fixture.head.openBatch(BATCH_SIZE, 0);
            List<SigningRequest> votes = new ArrayList<>();
            if (view % 256 == 0) {
              votes.add(new SigningRequest.RaiseFloor(new EpochView(0, view)));
            }
            votes.add(fixture.createVote(view++, opening.block().hash()));
            List<BallotRequest> ballots = createRequests(fixture, opening, mode);
            long startCpuNs = threads.getCurrentThreadCpuTime();
            long startNs = System.nanoTime();
            JournaledSigners.Results results = fixture.signers.process(votes, ballots);
            timesNs[index] = System.nanoTime() - startNs;
            cpuNs += threads.getCurrentThreadCpuTime() - startCpuNs;
            assertTrue(results.votes().getLast().bls().isPresent());
            assertTrue(
                ballots.isEmpty()
                    || results.ballots().getLast() instanceof BallotResult.SignedRecord);
          }
          Arrays.sort(timesNs);
          System.out.printf(
              "round %d %-30s CPU %4d us; p50 %.2f ms, p99 %.2f ms, max %.1f ms%n",
              round,
              mode,
              cpuNs / BLOCK_COUNT / 1_000,
              timesNs[BLOCK_COUNT / 2] / 1e6,
              timesNs[BLOCK_COUNT * 99 / 100] / 1e6,
              timesNs[BLOCK_COUNT - 1] / 1e6);
        }
      }
      printLargeRequests(fixture);
    }
  }

  private void printLargeRequests(SignersFixture fixture) throws IOException {
    RangeChoices choices = createChoices(fixture.head);
    System.out.printf(
        "a journal record of %d choices has %d bytes%n",
        BATCH_SIZE,
        new BallotJournalRecord.Choices(
                List.of(new ChainBlock(fixture.head.anchor(), 0, BATCH_SIZE)), choices)
            .encode()
            .length);
    for (int round = 0; round < ROUND_COUNT; round++) {
      RangeChoices sparseChoices = fixture.openChunks(2_700);
      long startNs = System.nanoTime();
      assertInstanceOf(BallotResult.SignedRecord.class, fixture.sign(sparseChoices));
      long signedNs = System.nanoTime();
      fixture.restart();
      System.out.printf(
          "one choice in each of 2,700 chunks %.1f ms; restart and fence %.1f ms%n",
          (signedNs - startNs) / 1e6, (System.nanoTime() - signedNs) / 1e6);
    }
  }
}

package coop.cirrane.consensus.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.ballot.Choice;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The pool's work and its order of service, in a backlog and under floods. */
class RecordPoolLoadTest {
  private static final int PAGE_COUNT = 40;

  enum Lateness {
    PROMPT,
    BACKLOG,
    DECIDED,
    DECIDED_AND_COLD
  }

  /** 20 nodes sign equal records on each page, and 5 others sign their own. */
  @ParameterizedTest
  @EnumSource(Lateness.class)
  void aBallotCostsTheSameWorkHoweverLateItIs(Lateness lateness) {
    PoolFixture fixture = new PoolFixture(100);
    List<Runnable> arrivals = new ArrayList<>();
    for (int pageIndex = 0; pageIndex < PAGE_COUNT; pageIndex++) {
      long number = fixture.openProposals(20, 600_000);
      String text = "y".repeat(20);
      Runnable arrival =
          () -> {
            fixture.sendEqualRecords(number, text, 0, 20);
            IntStream.range(20, 25)
                .forEach(index -> fixture.send(index, fixture.signSingle(number, text, index)));
          };
      if (lateness == Lateness.PROMPT) {
        arrival.run();
        fixture.commitDueBlocks();
        continue;
      }
      arrivals.add(arrival);
      if (lateness != Lateness.BACKLOG) {
        fixture.chain.vote(number, text, IntStream.range(30, 100).toArray());
      }
    }
    if (lateness == Lateness.DECIDED_AND_COLD) {
      fixture.makePagesCold();
    }
    arrivals.forEach(Runnable::run);
    fixture.commitDueBlocks();

    assertEquals(PAGE_COUNT, fixture.blsCheckCount);
    assertEquals(5 * PAGE_COUNT, fixture.ed25519CheckCount);
    assertEquals(6 * PAGE_COUNT, fixture.offerCount);
    assertEquals(Choice.YES, fixture.getRecordedChoice(20L * PAGE_COUNT - 1, 24));
  }

  @Test
  void aFullBlockTakesHeavySignersFirstAndLightOnesOnceTheyHaveWaited() {
    int[] weights = IntStream.range(0, 300).map(index -> index < 200 ? 1 : 10).toArray();
    PoolFixture fixture = new PoolFixture(weights);
    long number = fixture.openProposals(8, 600_000);
    for (int nodeIndex = 0; nodeIndex < 300; nodeIndex++) {
      for (int offset = 0; offset < 4; offset++) {
        fixture.send(nodeIndex, fixture.signSingle(number + offset, "y", nodeIndex));
      }
    }
    assertEquals(1_024, fixture.commitBlock().size());
    assertEquals(Choice.YES, fixture.getRecordedChoice(number + 3, 299));
    assertEquals(Choice.BLANK, fixture.getRecordedChoice(number + 3, 199));

    fixture.chain.advanceTime(100);
    for (int nodeIndex = 0; nodeIndex < 300; nodeIndex++) {
      for (int offset = 4; offset < 8; offset++) {
        fixture.send(nodeIndex, fixture.signSingle(number + offset, "y", nodeIndex));
      }
    }
    assertEquals(1_024, fixture.commitBlock().size());
    assertEquals(Choice.YES, fixture.getRecordedChoice(number + 3, 199));
  }

  /** The late records outnumber a block's reserve, and the prompt ones take all of its time. */
  @Test
  void aSlowLeaderTakesTheMarkedLateRecordsOfTheLightestNodesInItsNextBlock() {
    PoolFixture fixture =
        new PoolFixture(IntStream.range(0, 300).map(index -> index < 60 ? 1 : 1_000).toArray());
    long decidedNumber = fixture.openProposal();
    fixture.chain.vote(decidedNumber, "y", IntStream.range(100, 300).toArray());
    long number = fixture.openProposals(4, 600_000);
    fixture.getExtraTimeMs = () -> fixture.ed25519CheckCount / 5;
    for (int nodeIndex = 60; nodeIndex < 300; nodeIndex++) {
      for (int offset = 0; offset < 4; offset++) {
        fixture.send(nodeIndex, fixture.signSingle(number + offset, "y", nodeIndex));
      }
    }
    for (int nodeIndex = 0; nodeIndex < 60; nodeIndex++) {
      fixture.pool.addEscalatedRecord(nodeIndex, fixture.signSingle(decidedNumber, "y", nodeIndex));
    }

    assertTrue(fixture.commitBlock().size() < 1_000, "the block must run out of time");
    for (int nodeIndex = 0; nodeIndex < 60; nodeIndex++) {
      assertEquals(Choice.YES, fixture.getRecordedChoice(decidedNumber, nodeIndex));
    }
  }

  /** A list of 128 verifications takes 12.8 ms. */
  @Test
  void aSlowLeaderSpreadsABacklogOverStepsAndBlocksAndStarvesNoLateRecord() {
    PoolFixture fixture = new PoolFixture(300);
    long decidedNumber = fixture.openProposal();
    fixture.chain.vote(decidedNumber, "y", IntStream.range(1, 300).toArray());
    long number = fixture.openProposals(4, 600_000);
    fixture.getExtraTimeMs = () -> fixture.ed25519CheckCount / 10;
    fixture.send(0, fixture.signSingle(decidedNumber, "y", 0));
    for (int nodeIndex = 0; nodeIndex < 300; nodeIndex++) {
      for (int offset = 0; offset < 4; offset++) {
        fixture.send(nodeIndex, fixture.signSingle(number + offset, "y", nodeIndex));
      }
    }

    List<Integer> offerCounts = new ArrayList<>();
    fixture.chain.commitBlock(
        executor -> {
          RecordPacker packer = fixture.createPacker(executor);
          for (int step = 0; step < 4; step++) {
            packer.takeSingles();
            offerCounts.add(fixture.offerCount);
          }
        });

    assertEquals(List.of(257, 513, 641, 641), offerCounts);
    assertEquals(Choice.YES, fixture.getRecordedChoice(decidedNumber, 0));
    assertEquals(1_201 - 641, fixture.commitDueBlocks().size());
  }

  @Test
  void overdueRecordsGetTwiceTheTimeOfABlock() {
    PoolFixture fixture = new PoolFixture(300);
    long number = fixture.openProposals(4, 600_000);
    for (int nodeIndex = 0; nodeIndex < 300; nodeIndex++) {
      for (int offset = 0; offset < 4; offset++) {
        fixture.send(nodeIndex, fixture.signSingle(number + offset, "y", nodeIndex));
      }
    }
    fixture.getExtraTimeMs = () -> 200 + fixture.ed25519CheckCount / 8;

    fixture.chain.commitBlock(
        executor -> {
          RecordPacker packer = fixture.createPacker(executor);
          do {
            packer.takeSingles();
          } while (packer.hasOverdueRecords());
        });

    assertEquals(1_024, fixture.offerCount);
  }

  @Test
  void eachStepTakesFurtherUsefulRecordsOfOneSigner() {
    PoolFixture fixture = new PoolFixture(100);
    long number = fixture.openProposals(20, 600_000);
    for (int offset = 0; offset < 20; offset++) {
      fixture.send(1, fixture.signSingle(number + offset, "y", 1));
    }

    fixture.chain.commitBlock(
        executor -> {
          RecordPacker packer = fixture.createPacker(executor);
          packer.takeSingles();
          packer.takeSingles();
        });

    assertEquals(16, fixture.offerCount);
  }

  @Test
  void aLightNodesRecordPassesABacklogIfAHeavyNodeEscalatesIt() {
    PoolFixture fixture =
        new PoolFixture(
            IntStream.range(0, 300)
                .map(index -> index == 0 ? 1 : index == 1 ? 200 : 100)
                .toArray());
    long number = fixture.openProposals(4, 600_000);
    for (int nodeIndex = 1; nodeIndex < 300; nodeIndex++) {
      for (int offset = 0; offset < 4; offset++) {
        fixture.send(nodeIndex, fixture.signSingle(number + offset, "y", nodeIndex));
      }
    }

    fixture.pool.addEscalatedRecord(1, fixture.signSingle(number, "y", 0));

    assertEquals(1_024, fixture.commitBlock().size());
    assertEquals(Choice.YES, fixture.getRecordedChoice(number, 0));
  }

  /** Each reading of the clock takes longer than a step may. */
  @Test
  void aLeaderThatExceedsEveryBudgetStillAssessesHundredsOfRecordsPerStep() {
    PoolFixture fixture = new PoolFixture(300);
    long number = fixture.openProposals(4, 600_000);
    for (int offset = 0; offset < 4; offset++) {
      fixture.sendEqualRecords(number + offset, "y", 0, 300);
    }
    AtomicLong timeMs = new AtomicLong();
    fixture.getExtraTimeMs = () -> timeMs.addAndGet(50);

    fixture.pool.assessRecords(fixture.chain.getState());

    assertEquals(512, fixture.pool.listRecords(pooled -> pooled.isAssessed).size());
  }

  @Test
  void aSignerWithoutTokensIsVerifiedOnceAndDelaysNoOther() {
    int[] weights = IntStream.range(0, 600).map(index -> index == 1 ? 1 : 100).toArray();
    PoolFixture fixture = new PoolFixture(weights);
    long number = fixture.openProposals(100, 600_000);
    for (int offset = 0; offset < 100; offset++) {
      fixture.send(1, fixture.signSingle(number + offset, "y", 1));
    }
    while (!fixture.commitBlock().isEmpty()) {
      assertTrue(fixture.ed25519CheckCount < 100);
    }
    fixture.send(2, fixture.signSingle(number, "y", 2));
    assertEquals(1, fixture.commitBlock().size());

    fixture.commitDueBlocks();
    assertEquals(Choice.YES, fixture.getRecordedChoice(number + 99, 1));
    assertEquals(101, fixture.ed25519CheckCount);
  }

  /** The backlog exceeds both the cold load of a block and its signer's tokens. */
  @Test
  void aBacklogOnColdPagesDelaysNoPromptRecordOfItsSigner() {
    PoolFixture fixture =
        new PoolFixture(IntStream.range(0, 600).map(index -> index == 1 ? 1 : 100).toArray());
    int pageCount = 700;
    for (int pageIndex = 0; pageIndex < pageCount; pageIndex++) {
      fixture.openProposals(4, 600_000);
    }
    fixture.makePagesCold();
    for (int offset = 0; offset < 4; offset++) {
      for (int half = 0; half < 2; half++) {
        fixture.send(
            1, fixture.signSingle(2L * pageCount * half + offset, "y---".repeat(pageCount / 2), 1));
      }
    }
    for (int count = 0; count < 4; count++) {
      fixture.chain.advanceTime(25);
      long number = fixture.openProposal();
      fixture.pool.assessRecords(fixture.chain.getState());
      fixture.send(1, fixture.signSingle(number, "y", 1));
      fixture.commitBlock();
      assertEquals(Choice.YES, fixture.getRecordedChoice(number, 1));
    }
    fixture.commitDueBlocks();
    assertEquals(Choice.YES, fixture.getRecordedChoice(4L * pageCount - 1, 1));
  }

  /** Each range needs most of the cold load of a block's late records. */
  @Test
  void aBlockWithoutColdLoadToSpareTakesLateRecordsOnTheSamePagesAndOnHotOnes() {
    PoolFixture fixture = new PoolFixture(100);
    int pageCount = 200;
    for (int pageIndex = 0; pageIndex < 2 * pageCount; pageIndex++) {
      fixture.chain.vote(fixture.openProposal(), "y", IntStream.range(0, 70).toArray());
    }
    fixture.makePagesCold();
    long hotNumber = fixture.openProposal();
    fixture.chain.vote(hotNumber, "y", IntStream.range(0, 70).toArray());
    for (int nodeIndex = 70; nodeIndex < 100; nodeIndex++) {
      fixture.send(nodeIndex, fixture.signSingle(0, "y".repeat(pageCount), nodeIndex));
      fixture.send(nodeIndex, fixture.signSingle(pageCount, "y".repeat(pageCount), nodeIndex));
      fixture.send(nodeIndex, fixture.signSingle(hotNumber, "y", nodeIndex));
    }

    fixture.pool.assessRecords(fixture.chain.getState());

    assertEquals(60, fixture.commitBlock().size());
    assertEquals(30, fixture.commitBlock().size());
  }

  /** Nodes that return after a long absence start with the pages that are about to expire. */
  @Test
  void expiredRecordsOnTheSamePagesDelayNoLaterRecord() {
    PoolFixture fixture = new PoolFixture(600);
    int pageCount = 100;
    for (int pageIndex = 0; pageIndex < 2 * pageCount; pageIndex++) {
      long number = fixture.openProposals(1, pageIndex < pageCount ? 15_000 : 600_000);
      fixture.chain.vote(number, "y", IntStream.range(194, 600).toArray());
    }
    fixture.makePagesCold();
    for (int firstNumber : new int[] {0, pageCount}) {
      for (int nodeIndex = 0; nodeIndex < 194; nodeIndex++) {
        fixture.send(nodeIndex, fixture.signSingle(firstNumber, "y".repeat(pageCount), nodeIndex));
      }
    }
    fixture.chain.advanceTime(6_000);

    for (int count = 0; count < 10; count++) {
      fixture.chain.advanceTime(70);
      fixture.commitBlock();
    }

    for (int nodeIndex = 0; nodeIndex < 194; nodeIndex++) {
      assertEquals(Choice.YES, fixture.getRecordedChoice(pageCount, nodeIndex));
    }
  }

  @Test
  void aMarkedRecordDoesNotWaitWithItsGroupForAnAggregate() {
    PoolFixture fixture = new PoolFixture(100);
    long number = fixture.openProposals(20, 600_000);
    for (int offset = 0; offset < 20; offset++) {
      fixture.sendEqualRecords(number + offset, "y", offset < 19 ? 0 : 10, 30);
    }
    fixture.chain.advanceTime(1_000);

    fixture.pool.addEscalatedRecord(10, fixture.signSingle(number + 19, "y", 10));
    fixture.commitBlock();

    assertEquals(Choice.YES, fixture.getRecordedChoice(number + 19, 10));
    assertEquals(Choice.BLANK, fixture.getRecordedChoice(number + 19, 11));
  }

  @Test
  void variantsOfOneBallotCostFewVerifications() {
    PoolFixture fixture = new PoolFixture(100);
    long number = fixture.openProposals(8, 600_000);
    fixture.chain.vote(number, "yyyyyyy", 1);
    for (int index = 128; index < 256; index++) {
      String text = Integer.toBinaryString(index).substring(1).replace('0', '-').replace('1', 'y');
      fixture.send(1, fixture.signSingle(number, text + "y", 1));
    }
    assertEquals(1, fixture.commitDueBlocks().size());
    assertTrue(fixture.ed25519CheckCount <= 8, fixture.ed25519CheckCount + " verifications");
  }

  /** One range stays in memory. 30 exceed it, so each replay reads its pages from the store. */
  @ParameterizedTest(name = "rangeCount={0}")
  @CsvSource({"1, 8192", "30, 256"})
  void replaysOnColdPagesAreExaminedWithinAQuotaAndDelayNoHotRecord(int rangeCount, int loadPerUs) {
    PoolFixture fixture = new PoolFixture(100);
    String text = "y".repeat(200);
    for (int rangeIndex = 0; rangeIndex < rangeCount; rangeIndex++) {
      for (int pageIndex = 0; pageIndex < 200; pageIndex++) {
        fixture.openProposal();
      }
      fixture.chain.vote(200L * rangeIndex, text, IntStream.range(0, 30).toArray());
    }
    fixture.makePagesCold();
    long coldLoad =
        fixture.chain.getState().assessRecord(fixture.chain.signRecord(0, text, 0), 0).coldLoad();
    assertTrue(coldLoad > 1 << 20);
    for (int senderIndex = 0; senderIndex < 30; senderIndex++) {
      for (int signerIndex = 0; signerIndex < 30; signerIndex++) {
        fixture.send(
            senderIndex,
            fixture.signSingle(
                200L * ((11 * senderIndex + signerIndex) % rangeCount), text, signerIndex));
      }
    }
    for (int count = 0; count < 40; count++) {
      fixture.chain.advanceTime(25);
      fixture.commitBlock();
    }
    // The burst and one second of refill are 200 ms.
    int examinedCount = 900 - fixture.pool.table.getRecords().size();
    assertTrue(
        examinedCount * Math.max(300, coldLoad / loadPerUs) <= 55_000_000 / 256,
        examinedCount + " records were examined");

    long number = fixture.openProposal();
    fixture.send(0, fixture.signSingle(number, "y", 50));
    assertEquals(1, fixture.commitBlock().size());

    fixture.send(51, fixture.signSingle(0, text, 51));
    for (int count = 0; fixture.getRecordedChoice(0, 51) == Choice.BLANK; count++) {
      assertTrue(count < 400, "an honest record on cold pages starves");
      fixture.chain.advanceTime(25);
      fixture.commitBlock();
    }
  }
}

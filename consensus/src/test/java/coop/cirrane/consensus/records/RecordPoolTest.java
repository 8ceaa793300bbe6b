package coop.cirrane.consensus.records;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.range.Anchor;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.engine.BlockExecutor;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineChain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordPoolTest {
  private final PoolFixture fixture = new PoolFixture(100);

  @Test
  void holdsEqualRecordsUntilTheyDecideAndThenChecksOneSignature() {
    long number = fixture.openProposal();
    fixture.sendEqualRecords(number, "y", 0, 66);
    assertEquals(350, fixture.getWaitMs());
    assertEquals(List.of(), fixture.commitBlock());

    fixture.sendEqualRecords(number, "y", 66, 67);
    assertEquals(0, fixture.getWaitMs());
    assertEquals(List.of(67), fixture.countSigners(fixture.commitBlock()));
    assertEquals(0, fixture.chain.getState().getOpenProposalCount());
    assertEquals(List.of(0, 1), List.of(fixture.ed25519CheckCount, fixture.blsCheckCount));
  }

  @Test
  void differentRecordsThatRejectAProposalTogetherAreDueAtOnce() {
    long number = fixture.openProposal();
    fixture.sendEqualRecords(number, "n", 0, 20);
    fixture.sendEqualRecords(number, "a", 20, 33);
    assertEquals(350, fixture.getWaitMs());

    fixture.send(33, fixture.signSingle(number, "n", 33));
    assertEquals(0, fixture.getWaitMs());
    assertEquals(List.of(20, 13, 1), fixture.countSigners(fixture.commitBlock()));
  }

  @Test
  void aLateRecordJoinsAnyBlockAndNeedsItsOwnOnlyAfterAWait() {
    long number = fixture.openProposal();
    fixture.chain.vote(number, "y", IntStream.range(0, 70).toArray());
    fixture.send(70, fixture.signSingle(number, "n", 70));
    assertEquals(fixture.pool.getMaxLateWaitMs(), fixture.getWaitMs());
    assertEquals(1, fixture.commitBlock().size());
    assertEquals(Long.MAX_VALUE, fixture.getWaitMs());
  }

  @Test
  void holdsNoRecordNearADeadlineButIgnoresAPassedOne() {
    long number =
        fixture.chain.openProposals(
            fixture.chain.createPlainProposal(3_100), fixture.chain.createPlainProposal(60_000));
    fixture.chain.vote(number, "yy", IntStream.range(0, 70).toArray());
    fixture.sendEqualRecords(number, "yy", 70, 80);
    assertEquals(100, fixture.getWaitMs());
    assertEquals(List.of(10), fixture.countSigners(fixture.commitDueBlocks()));

    fixture.chain.advanceTime(5_000);
    fixture.sendEqualRecords(number, "yy", 80, 90);
    assertEquals(fixture.pool.getMaxLateWaitMs(), fixture.getWaitMs());
  }

  @Test
  void anEscalatedRecordWaitsForNothing() {
    long number = fixture.openProposal();
    SubmittedRecord record = fixture.signWithBls(number, "y", 5);
    fixture.send(5, record);
    assertEquals(350, fixture.getWaitMs());

    fixture.pool.addEscalatedRecord(5, new SubmittedRecord(record.record()));
    assertEquals(0, fixture.getWaitMs());
    assertEquals(List.of(record.record()), fixture.commitBlock());
  }

  @Test
  void anEscalatedRecordIsRecordedAlthoughItsSignersLimitIsFull() {
    long number = fixture.openProposal();
    long futureHeight = fixture.chain.getState().height() + 1;
    RangeChoices choices = EngineChain.parseChoices(number, "n");
    for (int index = 0; index < 1_000; index++) {
      Anchor anchor = new Anchor(futureHeight, new Digest(index, 0, 0, 1));
      fixture.send(5, new SubmittedRecord(fixture.chain.signRecord(anchor, choices, 5)));
    }
    int heldCount = fixture.pool.table.getRecords().size();
    SubmittedRecord escalated = fixture.signSingle(number, "y", 5);
    fixture.send(5, escalated);
    assertEquals(heldCount, fixture.pool.table.getRecords().size(), "the limit must be full");

    fixture.pool.addEscalatedRecord(2, escalated);
    assertEquals(List.of(escalated.record()), fixture.commitBlock());
  }

  @Test
  void aRecordWaitsForItsAnchorAndIsDroppedIfThatIsAbandoned() {
    BlockExecutor executor = fixture.chain.startBlock();
    assertEquals(Optional.empty(), executor.addProposal(fixture.chain.createPlainProposal(60_000)));
    BlockOutcome opening = executor.build(fixture.chain.getState().view() + 1, 0);
    long height = opening.state().height();
    RangeChoices choices = EngineChain.parseChoices(0, "y");
    RangeRecord valid =
        fixture.chain.signRecord(new Anchor(height, opening.block().hash()), choices, 1);
    fixture.send(1, new SubmittedRecord(valid));
    fixture.send(
        2,
        new SubmittedRecord(fixture.chain.signRecord(new Anchor(height, Digest.ZERO), choices, 2)));
    assertEquals(Long.MAX_VALUE, fixture.getWaitMs());

    fixture.chain.commit(opening);
    assertEquals(List.of(valid), fixture.commitDueBlocks());
    assertEquals(1, fixture.ed25519CheckCount);
    assertEquals(List.of(), List.copyOf(fixture.pool.table.getRecords()));
  }

  @Test
  void aSignerThatRestartsWhileItsRecordIsHeldLeavesTheAggregate() {
    long number = fixture.openProposal();
    fixture.sendEqualRecords(number, "y", 0, 40);
    assertEquals(350, fixture.getWaitMs());
    fixture.chain.commitFences(7);
    assertEquals(List.of(39), fixture.countSigners(fixture.commitDueBlocks()));
  }

  @Test
  void findsAnInvalidBlsSignatureOnceAndStillRecordsItsBallot() {
    for (int round = 0; round < 2; round++) {
      long number = fixture.openProposal();
      fixture.sendEqualRecords(number, "y", 1, 80);
      fixture.send(
          0,
          new SubmittedRecord(
              fixture.chain.signRecord(number, "y", 0),
              fixture.signWithBls(number, "n", 0).blsSignature()));
      fixture.blsCheckCount = 0;
      assertEquals(List.of(79, 1), fixture.countSigners(fixture.commitBlock()));
    }
    assertEquals(1, fixture.blsCheckCount);
    assertFalse(fixture.context.isIgnored(0));
  }

  @Test
  void forgeriesInASignersNameDisplaceNothingAndCostTheirSender() {
    long number = fixture.openProposals(12, 60_000);
    RangeRecord valid = fixture.chain.signRecord(number, "y", 5);
    for (int index = 0; index < 4_096; index++) {
      String text = Integer.toBinaryString(index).replace('0', 'n').replace('1', 'a');
      fixture.send(
          9,
          new SubmittedRecord(
              new RangeRecord(
                  valid.anchor(), EngineChain.parseChoices(number, text), valid.attestation())));
    }
    assertTrue(fixture.pool.table.getRecords().size() <= 64);
    fixture.send(8, new SubmittedRecord(valid));

    assertEquals(List.of(valid), fixture.commitDueBlocks());
    assertTrue(fixture.context.isIgnored(9));
    assertFalse(fixture.context.isIgnored(8));
  }

  @Test
  void recordsAContradictionAsAnOffense() {
    long number = fixture.openProposal();
    fixture.chain.vote(number, "y", 3);
    fixture.send(4, fixture.signSingle(number, "n", 3));
    fixture.commitDueBlocks();
    assertTrue(fixture.chain.getState().hasOffense(fixture.context.getNodeId(3)));
  }

  @Test
  void copiesFromSeveralSendersAreVerifiedOnce() {
    SubmittedRecord record = fixture.signSingle(fixture.openProposal(), "y", 5);
    IntStream.range(0, 10).forEach(senderIndex -> fixture.send(senderIndex, record));
    assertEquals(1, fixture.commitDueBlocks().size());
    assertEquals(List.of(1, 1), List.of(fixture.ed25519CheckCount, fixture.offerCount));
  }

  @Test
  void anAbandonedBlockReturnsItsRecords() {
    fixture.send(5, fixture.signSingle(fixture.openProposal(), "y", 5));
    RecordPacker packer = fixture.createPacker(fixture.chain.startBlock());
    packer.takeSingles();
    assertEquals(Long.MAX_VALUE, fixture.getWaitMs());

    packer.restoreRecords();
    assertEquals(1, fixture.commitDueBlocks().size());
    assertEquals(1, fixture.ed25519CheckCount);
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void recordsEveryBallotWhateverItsCopiesAndTheirOrder(long seed) {
    Random random = new Random(seed);
    Table<Long, Integer, Choice> expected = HashBasedTable.create();
    List<Runnable> arrivals = new ArrayList<>();
    for (int pageIndex = 0; pageIndex < 6; pageIndex++) {
      int size = 1 + random.nextInt(40);
      long number = fixture.openProposals(size, 600_000);
      for (int nodeIndex = 0; nodeIndex < 100; nodeIndex++) {
        String text = (random.nextInt(5) == 0 ? "n" : "y") + "y".repeat(size - 1);
        SubmittedRecord record =
            random.nextInt(4) == 0
                ? fixture.signSingle(number, text, nodeIndex)
                : fixture.signWithBls(number, text, nodeIndex);
        expected.put(number, nodeIndex, record.record().choices().get(number));
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
          int senderIndex = random.nextBoolean() ? nodeIndex : random.nextInt(100);
          arrivals.add(() -> fixture.send(senderIndex, record));
        }
      }
    }
    Collections.shuffle(arrivals, random);
    for (Runnable arrival : arrivals) {
      arrival.run();
      if (random.nextInt(100) == 0) {
        fixture.chain.advanceTime(random.nextInt(100));
        fixture.commitBlock();
      }
    }
    fixture.commitDueBlocks();
    for (Table.Cell<Long, Integer, Choice> cell : expected.cellSet()) {
      assertEquals(
          cell.getValue(), fixture.getRecordedChoice(cell.getRowKey(), cell.getColumnKey()));
    }
    assertTrue(fixture.ed25519CheckCount <= expected.size());
  }
}

package coop.cirrane.consensus.ballotsigning;

import static coop.cirrane.consensus.ballotsigning.BallotSignerFixture.assertRefused;
import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.ballotsigning.BallotResult.Refusal.Reason;
import coop.cirrane.core.Limits;
import coop.cirrane.ledger.TestBlock;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The journal, the store and their bounds. */
class ChoiceRetentionTest {
  private static final int NUMBERS_PER_CHUNK = 1_024;

  private final BallotSignerFixture fixture = BallotSignerFixture.createFenced();

  /** Signs yes on the first number of each of {@code chunkCount} new chunks. */
  private void fillChunks(int chunkCount) {
    for (int count = 0; count < chunkCount; count++) {
      TestBlock opening = fixture.addChild(fixture.head, NUMBERS_PER_CHUNK, 0);
      fixture.expectSigned(opening, opening.firstNumber(), "y");
      fixture.finalizeBlock(opening);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void choicesSurviveARestart(boolean compacts) {
    fixture.finalizeBlock(fixture.addChild(fixture.head, 33, 0));
    TestBlock opening = fixture.addChild(fixture.head, 2, 0);
    fixture.expectSigned(opening, 31, "ynay");
    if (compacts) {
      fixture.compactJournal();
    }
    fixture.restart();
    fixture.head = opening;
    fixture.commitFence();
    fixture.expectDone(fixture.proveFinal(opening));
    assertEquals("ynay", fixture.readChoices(fixture.head, 31, 4));
  }

  @Test
  void aFullCacheMovesItsChoicesFromTheJournalToTheStore() {
    fillChunks(FinalChoices.MAX_CACHED_CHUNK_COUNT);
    assertEquals(0, fixture.disk.storeWriteCount);
    fillChunks(3);
    fixture.compactJournal();
    assertEquals(1, fixture.disk.storeWriteCount);
    assertTrue(fixture.disk.records.size() < 10, "records: " + fixture.disk.records.size());

    fixture.restart();
    fixture.commitFence();
    for (long number = 0; number < fixture.head.endNumber(); number += NUMBERS_PER_CHUNK) {
      assertInstanceOf(BallotResult.Contradiction.class, fixture.sign(fixture.head, number, "n"));
    }
    // The reads have evicted the two chunks that only the journal held.
    assertEquals(2, fixture.disk.storeWriteCount);
    for (long number = 0; number < fixture.head.endNumber(); number += NUMBERS_PER_CHUNK) {
      assertEquals("y", fixture.readChoices(fixture.head, number, 1));
    }
    assertEquals(2, fixture.disk.storeWriteCount);
  }

  @Test
  void aReplayHoldsNoMoreThanTheCache() {
    fillChunks(FinalChoices.MAX_CACHED_CHUNK_COUNT + 3);
    fixture.disk.chunks.clear();
    fixture.restart();
    assertEquals(FinalChoices.MAX_CACHED_CHUNK_COUNT + 1, fixture.disk.chunks.size());
  }

  @Test
  void aChoiceBindsUntilTheLatestDeadlineHasPassedInFinalTime() {
    fillChunks(1);
    fixture.advanceTime(ChoiceHistory.FINAL_TIME_INTERVAL_MS);
    fillChunks(1);
    fixture.advanceTime(Limits.MAX_DEADLINE_INTERVAL_MS);
    assertEquals("y", fixture.readChoices(fixture.head, 0, 1));

    fixture.advanceTime(ChoiceHistory.FINAL_TIME_INTERVAL_MS);
    assertRefused(Reason.EXPIRED, fixture.sign(fixture.head, NUMBERS_PER_CHUNK - 1, "n"));
    assertEquals("-", fixture.readChoices(fixture.head, 0, 1));
    fixture.expectSigned(fixture.head, NUMBERS_PER_CHUNK, "y");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, -1})
  void aPrunedNumberStaysRefusedAfterACrashInTheCompaction(int stepsUntilCrash) {
    fillChunks(FinalChoices.MAX_CACHED_CHUNK_COUNT + 1);
    fixture.compactJournal();
    fixture.advanceTime(ChoiceHistory.FINAL_TIME_INTERVAL_MS);
    fixture.disk.isCompactionDue = true;
    fixture.disk.stepsUntilCrash = stepsUntilCrash;
    if (stepsUntilCrash < 0) {
      fixture.advanceTime(Limits.MAX_DEADLINE_INTERVAL_MS + 1);
      assertEquals(Map.of(), fixture.disk.chunks);
      int writeCount = fixture.disk.storeWriteCount;
      fixture.compactJournal();
      assertEquals(writeCount, fixture.disk.storeWriteCount);
    } else {
      assertThrows(
          MemoryDisk.CrashException.class,
          () -> fixture.advanceTime(Limits.MAX_DEADLINE_INTERVAL_MS + 1));
    }
    // The node hides the block that passed the deadlines.
    fixture.head = requireNonNull(fixture.head.parent());
    fixture.restart();
    fixture.commitFence();
    assertFalse(fixture.sign(fixture.head, 0, "n") instanceof BallotResult.SignedRecord);
  }

  @Test
  void timesAndUnresolvedOpeningsExpire() {
    TestBlock opening = fixture.addChild(fixture.head, 1, 0);
    fixture.expectSigned(opening, 0, "y");
    fixture.head = opening.openBatch(0, 0);
    for (int hour = 0; hour < 100 * 24; hour++) {
      fixture.advanceTime(3_600_000);
      if (hour <= 30 * 24) {
        assertEquals(List.of(opening.height()), fixture.getStatus().unresolvedHeights());
      }
    }
    assertEquals(List.of(), fixture.getStatus().unresolvedHeights());
    fixture.compactJournal();
    // The epoch, the voter, and four times a day from the last expired one on.
    assertEquals(2 + 30 * 4 + 2, fixture.disk.records.size());
  }

  @Test
  void pruningKeepsTheChunksAboveTheFloor() {
    fillChunks(2);
    fixture.advanceTime(ChoiceHistory.FINAL_TIME_INTERVAL_MS);
    fillChunks(FinalChoices.MAX_CACHED_CHUNK_COUNT - 1);
    fixture.advanceTime(Limits.MAX_DEADLINE_INTERVAL_MS + 1);
    fixture.compactJournal();
    assertFalse(fixture.disk.chunks.containsKey(Map.entry(4, 1L)));
    assertTrue(fixture.disk.chunks.containsKey(Map.entry(4, 2L)));
  }

  @Test
  void writesEachRecordOnce() {
    TestBlock opening = fixture.addChild(fixture.head, 3, 0);
    fixture.expectSigned(opening, 0, "y");
    fixture.finalizeBlock(opening);
    fixture.compactJournal();
    int recordCount = fixture.disk.records.size();
    fixture.expectSigned(opening, 1, "y");
    fixture.expectSigned(opening, 2, "y");
    assertEquals(recordCount + 2, fixture.disk.records.size());
  }
}

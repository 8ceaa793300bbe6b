package coop.cirrane.consensus.recovery;

import static coop.cirrane.consensus.recovery.RecoveryFixture.ALL_NODES;
import static coop.cirrane.consensus.recovery.RecoveryFixture.STALL_ROUND_COUNT;
import static coop.cirrane.consensus.signing.JournalRecord.NEW_JOURNAL;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.block.Rejoin;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import coop.cirrane.ledger.ExecutedBlock;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose rejoin record the other nodes commit. */
class RejoinTest {
  private final RecoveryFixture node = new RecoveryFixture();

  private void submitRejoin(List<JournalRecord> records) {
    node.start(records).answer(1, 2, 3, 4, 5);
    node.tick();
    assertEquals(1, node.submissions.size());
  }

  @ParameterizedTest(name = "hasJournal={0}")
  @ValueSource(booleans = {false, true})
  void votesFromTheWindowAfterItsRecord(boolean hasJournal) {
    submitRejoin(hasJournal ? NEW_JOURNAL : List.of());
    assertEquals(
        "The node waits for the other nodes to commit its rejoin record.",
        node.getStatus().description());
    node.nullifyWindow();
    node.commitLastRejoin();
    node.commitBlock(_ -> {});
    assertEquals(OptionalLong.empty(), node.recovery.onWindowChanged());
    node.runRounds(1);
    assertEquals(
        "The rejoin record is final. The node waits for the end of window 1.",
        node.getStatus().description());
    assertEquals(hasJournal, node.loadHistory().isUsable());

    node.nullifyWindow();
    assertEquals(List.of(64L), node.firstViews);
    assertTrue(node.recovery.isComplete());
    assertEquals(
        List.of(new JournalRecord.Floor(new EpochView(0, hasJournal ? 0 : 33))), node.load());
    assertTrue(node.events.getLast().contains("rejoined"));
    node.commitBlock(_ -> {});
    node.nullifyWindow();
    assertEquals(List.of(64L), node.firstViews);
    assertTrue(node.recovery.isComplete());
  }

  @Test
  void onlyARecordOfThisNodeAndProcessCounts() {
    submitRejoin(NEW_JOURNAL);
    Digest nonce = node.submissions.getLast().rejoin().nonce();
    node.commitBlock(
        builder -> {
          assertTrue(builder.addRejoin(node.signRejoin(1, nonce)));
          assertTrue(builder.addRejoin(node.signRejoin(0, new Digest(1, 2, 3, 4))));
        });
    node.nullifyWindow();
    assertEquals(List.of(), node.firstViews);
  }

  @Test
  void aRecordCountsFromTheFinalizationThatCoversIt() {
    submitRejoin(NEW_JOURNAL);
    node.commitBlock(
        node.buildBlock(1, builder -> builder.addRejoin(node.submissions.getLast().rejoin())),
        false);
    node.nullifyWindow();
    assertEquals(List.of(), node.firstViews);
    node.commitBlock(_ -> {});
    node.nullifyWindow();
    assertEquals(List.of(64L), node.firstViews);
  }

  @Test
  void votesFromTheStartOfALaterEpoch() {
    submitRejoin(List.of());
    node.commitLastRejoin();
    node.closeEpoch();
    assertEquals(OptionalLong.of(0), node.recovery.onWindowChanged());
  }

  @Test
  void aRejoinBelowTheJournalsEpochPermitsNothing() {
    submitRejoin(List.of(new JournalRecord.Floor(new EpochView(1, 0))));
    node.commitLastRejoin();
    node.nullifyWindow();
    assertEquals(List.of(), node.firstViews);
  }

  @Test
  void resumesFromANewJournalIfTheWindowOfItsRecordStalls() {
    submitRejoin(List.of());
    node.commitLastRejoin();
    node.runRounds(STALL_ROUND_COUNT - 1);
    assertEquals(List.of(), node.load());
    node.runRounds(1);
    assertEquals(List.of(0L), node.firstViews);
    assertEquals(List.of(new JournalRecord.Floor(new EpochView(0, 1))), node.load());
  }

  @Test
  void anExposedSheetGivesARejoinedNodeANewJournal() {
    submitRejoin(NEW_JOURNAL);
    ExecutedBlock opening = node.buildBlock(1, node.createOpening());
    node.expose(6, node.signSet(0, opening.openedBatch().orElseThrow(), "y-"));
    node.commitBlock(opening, true);
    node.commitLastRejoin();
    node.nullifyWindow();
    assertEquals(List.of(new JournalRecord.Floor(new EpochView(0, 2))), node.load());
  }

  @Test
  void repeatsARecordEachSecondAndLessOftenOnceOneIsFinal() {
    submitRejoin(NEW_JOURNAL);
    node.advanceTime(Tuning.REJOIN_INTERVAL_MS - 1);
    node.tick();
    assertEquals(1, node.submissions.size());
    node.advanceTime(1);
    node.tick();
    node.advanceTime(100);
    node.commitLastRejoin();
    // A quorum that restarts does not end the window either.
    IntStream.of(ALL_NODES).limit(6).forEach(index -> node.answer(index, false, 0));
    node.advanceTime(Tuning.REJOIN_INTERVAL_MS + 2 * Tuning.MIN_WINDOW_MS - 1);
    node.tick();
    assertEquals(2, node.submissions.size());
    node.advanceTime(1);
    node.tick();
    assertEquals(
        List.of(false, true, false),
        node.submissions.stream().map(RecoveryFixture.Submitted::isRepeated).toList());
  }

  @Test
  void submitsNoRecordWhileItLags() {
    node.start(NEW_JOURNAL);
    for (long view = 100; view < 110; view++) {
      node.certificates.add(
          node.createCertificate(
              new Statement(VoteKind.FINALIZE, view, new Digest(1, 2, 3, 4)), 1));
    }
    node.stall(ALL_NODES);
    assertEquals(List.of(), node.submissions);
  }

  @ParameterizedTest(name = "recordCount={0}")
  @CsvSource({"64, true", "65, false"})
  void remembersItsLast64Records(int recordCount, boolean expected) {
    submitRejoin(List.of());
    node.runRounds(2 * (recordCount - 1));
    assertEquals(recordCount, node.submissions.size());
    node.commitBlock(builder -> builder.addRejoin(node.submissions.getFirst().rejoin()));
    node.nullifyWindow();
    assertEquals(expected, node.recovery.isComplete());
  }

  @Test
  void requestsAnEpochWhileAChoiceStaysUnsignable() {
    node.start(NEW_JOURNAL).openBatch();
    EpochRequester requester = new EpochRequester(node.context, node::submitRejoin);
    BiFunction<Long, Boolean, Integer> countRequestsAfter =
        (intervalMs, hasChoice) -> {
          node.advanceTime(intervalMs);
          requester.runMaintenance(hasChoice);
          node.runCallbacks();
          return node.submissions.size();
        };
    long delayMs = Tuning.EPOCH_REQUEST_DELAY_MS;
    assertEquals(0, countRequestsAfter.apply(0L, true));
    assertEquals(0, countRequestsAfter.apply(delayMs - 1, true));
    assertEquals(1, countRequestsAfter.apply(1L, true));
    assertEquals(1, countRequestsAfter.apply(delayMs - 1, true));
    assertEquals(2, countRequestsAfter.apply(1L, true));
    assertEquals(2, countRequestsAfter.apply(delayMs, false));
    assertEquals(2, countRequestsAfter.apply(delayMs, true));
    assertEquals(3, countRequestsAfter.apply(delayMs, true));
    assertEquals(
        List.of(false, true, false),
        node.submissions.stream().map(RecoveryFixture.Submitted::isRepeated).toList());
    assertEquals(
        node.signRejoin(0, Rejoin.EPOCH_REQUEST_NONCE), node.submissions.getLast().rejoin());
    assertTrue(node.events.getLast().contains("requesting a new epoch"));

    while (node.chain.getState().acceptsEpochRequest(0, node.getWallTimeMs())) {
      node.closeEpoch();
    }
    assertEquals(3, countRequestsAfter.apply(delayMs, true));
  }
}

package coop.cirrane.consensus.recovery;

import static coop.cirrane.consensus.recovery.RecoveryFixture.ALL_NODES;
import static coop.cirrane.consensus.recovery.RecoveryFixture.STALL_ROUND_COUNT;
import static coop.cirrane.consensus.signing.JournalRecord.NEW_JOURNAL;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.Boundaries;
import coop.cirrane.consensus.signing.JournalRecord;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.range.Fence;
import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Statement;
import coop.cirrane.core.vote.VoteKind;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose fence the other nodes commit. */
class RejoinTest {
  private final RecoveryFixture node = new RecoveryFixture();

  private void submitFence(List<JournalRecord> records) {
    node.start(records).answer(1, 2, 3, 4, 5);
    node.tick();
    assertEquals(1, node.submissions.size());
  }

  @ParameterizedTest(name = "hasJournal={0}")
  @ValueSource(booleans = {false, true})
  void votesFromTheWindowAfterItsFence(boolean hasJournal) {
    submitFence(hasJournal ? NEW_JOURNAL : List.of());
    assertEquals(
        "The node waits for the other nodes to commit its fence.", node.getStatus().description());
    node.nullifyWindow();
    node.commitLastFence();
    node.commitBlock(_ -> {});
    assertEquals(OptionalLong.empty(), node.recovery.onWindowChanged());
    node.runRounds(1);
    assertEquals(
        "The fence is final. The node waits for the end of window 1.",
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
  void onlyAFenceOfThisNodeAndProcessCounts() {
    submitFence(NEW_JOURNAL);
    node.commitFence(Boundaries.signNextFence(node.chain, 1), true);
    node.commitFence(node.signFence(Digest.ZERO), true);
    node.nullifyWindow();
    assertEquals(List.of(), node.firstViews);
  }

  @Test
  void aFenceCountsFromTheFinalizationThatCoversIt() {
    submitFence(NEW_JOURNAL);
    node.commitFence(node.submissions.getLast().fence(), false);
    node.nullifyWindow();
    assertEquals(List.of(), node.firstViews);
    node.commitBlock(_ -> {});
    node.nullifyWindow();
    assertEquals(List.of(64L), node.firstViews);
  }

  @Test
  void votesFromTheStartOfALaterEpoch() {
    submitFence(List.of());
    node.commitLastFence();
    node.closeEpoch();
    assertEquals(OptionalLong.of(0), node.recovery.onWindowChanged());
  }

  @Test
  void aRejoinBelowTheJournalsEpochPermitsNothing() {
    submitFence(List.of(new JournalRecord.Floor(new EpochView(1, 0))));
    node.commitLastFence();
    node.nullifyWindow();
    assertEquals(List.of(), node.firstViews);
  }

  @Test
  void resumesFromANewJournalIfTheWindowOfItsFenceStalls() {
    submitFence(List.of());
    node.commitLastFence();
    node.runRounds(STALL_ROUND_COUNT - 1);
    assertEquals(List.of(), node.load());
    node.runRounds(1);
    assertEquals(List.of(0L), node.firstViews);
    assertEquals(List.of(new JournalRecord.Floor(new EpochView(0, 1))), node.load());
  }

  @Test
  void repeatsAFenceEachSecondAndLessOftenOnceOneIsFinal() {
    submitFence(NEW_JOURNAL);
    node.advanceTime(Tuning.REJOIN_INTERVAL_MS - 1);
    node.tick();
    assertEquals(1, node.submissions.size());
    node.advanceTime(1);
    node.tick();
    node.advanceTime(100);
    node.commitLastFence();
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
  void submitsNoFenceWhileItLags() {
    node.start(NEW_JOURNAL);
    for (long view = 100; view < 110; view++) {
      node.certificates.add(
          node.createCertificate(
              new Statement(VoteKind.FINALIZE, view, new Digest(1, 2, 3, 4)), 1));
    }
    node.stall(ALL_NODES);
    assertEquals(List.of(), node.submissions);
  }

  /** The node has voted with the stale journal since it drew that nonce. */
  @Test
  void aFenceFromBeforeTheJournalProvedStaleProvesNothing() {
    node.resume();
    Fence earlier = node.submissions.getLast().fence();
    node.recovery.checkCertificate(
        node.createCertificate(Statement.createNullify(0), RecoveryFixture.SMALL_QUORUM));
    assertFalse(node.recovery.isComplete());

    node.commitFence(earlier, true);
    node.nullifyWindow();

    assertFalse(node.recovery.isComplete());
  }

  @ParameterizedTest(name = "hasJournal={0}")
  @ValueSource(booleans = {false, true})
  void beforeTheUpgradeANodeSubmitsNothingAndVotesOnlyWithItsJournal(boolean hasJournal) {
    RecoveryFixture oldNode = new RecoveryFixture(RulesVersion.THIRD);
    oldNode.start(hasJournal ? NEW_JOURNAL : List.of()).answer(0, 1, 2, 3, 4);
    assertEquals(hasJournal, oldNode.getStatus().description().contains("waits for the upgrade"));
    oldNode.answer(6, true, 0); // The ready nodes now hold exactly a commit quorum.
    assertTrue(oldNode.getStatus().description().contains("waits for the upgrade"));

    oldNode.runRounds(STALL_ROUND_COUNT);

    assertEquals(List.of(), oldNode.submissions);
    assertEquals(hasJournal, oldNode.recovery.isComplete());
  }
}

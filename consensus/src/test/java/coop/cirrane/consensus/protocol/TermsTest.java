package coop.cirrane.consensus.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.core.vote.Views;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader of each draw is its number, so a test can read the order of the draws. */
class TermsTest {
  private static final int RENEWAL_OFFSET = Views.WINDOW_LENGTH - Terms.RENEWAL_VIEW_COUNT;

  private final Terms terms = new Terms(Math::toIntExact);

  private void finalizeView(long view) {
    int leaderIndex = terms.getLeader(Views.getWindow(view));
    terms.onFinalized(view);
    terms.onCommitted(view, leaderIndex);
  }

  @Test
  void onlyAFinalizationOfARenewalViewContinuesATerm() {
    finalizeView(RENEWAL_OFFSET - 1);
    assertFalse(terms.isContinued(1));
    assertEquals(1, terms.getLeader(1));

    terms.onFinalized(RENEWAL_OFFSET);
    assertTrue(terms.isContinued(1));
    assertEquals(0, terms.getLeader(1));
    assertEquals(1, terms.getLeader(2));
  }

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void theLengthOfATermDoesNotChangeItsSuccessor(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Terms replayed = new Terms(Math::toIntExact);
    long window = 0;
    for (int leaderIndex = 0; window < Terms.CYCLE_WINDOW_COUNT - 10; leaderIndex++) {
      assertEquals(leaderIndex, terms.getLeader(window));
      boolean isRenewed;
      do {
        isRenewed = random.nextBoolean();
        // A term's last window has no block if its leader is absent, or has stopped too late.
        if (isRenewed || leaderIndex % 3 > 0) {
          long view = Views.getFirstView(window) + RENEWAL_OFFSET - (isRenewed ? 0 : 1);
          finalizeView(view);
          replayed.onCommitted(view, leaderIndex);
          assertEquals(leaderIndex + 1, replayed.getLeader(window + 1));
        }
        window++;
      } while (isRenewed);
    }
  }

  @Test
  void aLeaderWithTwoDrawsInARowGetsNoThirdWithoutAFinalization() {
    Terms repeating = new Terms(drawNumber -> drawNumber < 2 ? 0 : 1);
    repeating.onCommitted(RENEWAL_OFFSET, 0);
    repeating.onCommitted(Views.getFirstView(1), 0);

    assertEquals(1, repeating.getLeader(2));
  }

  @Test
  void theSuccessorOfALeaderWithTwoDrawsIsTheSameBeforeAndAfterItsNextCommit() {
    Terms repeating = new Terms(drawNumber -> drawNumber < 2 ? 0 : 1);
    repeating.onFinalized(RENEWAL_OFFSET);
    repeating.onCommitted(RENEWAL_OFFSET, 0);
    assertEquals(1, repeating.getLeader(2));

    repeating.onCommitted(Views.getFirstView(1), 0);
    assertEquals(1, repeating.getLeader(2));
  }

  @Test
  void everyTermEndsWithItsCycle() {
    for (long window = 0; window < Terms.CYCLE_WINDOW_COUNT; window++) {
      assertEquals(0, terms.getLeader(window));
      finalizeView(Views.getLastView(window));
    }
    assertFalse(terms.isContinued(Terms.CYCLE_WINDOW_COUNT));
    assertEquals(Terms.CYCLE_WINDOW_COUNT, terms.getLeader(Terms.CYCLE_WINDOW_COUNT));
  }

  @Test
  void aNodeWithoutHistoryFollowsTheCommittedLeaderAndAgreesAfterAStall() {
    for (long window = 0; window < 5; window++) {
      finalizeView(Views.getLastView(window));
    }
    Terms joined = new Terms(Math::toIntExact);
    joined.onFinalized(Views.getLastView(4));
    joined.onCommitted(Views.getLastView(4), 0);

    assertEquals(0, joined.getLeader(5));
    long distantWindow = 5 + Terms.MAX_UNCOMMITTED_WINDOW_COUNT;
    assertEquals(terms.getLeader(distantWindow), joined.getLeader(distantWindow));
  }
}

package coop.cirrane.node.policy;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.PackedBatch;
import coop.cirrane.ledger.archive.HistoryUnavailableException;
import coop.cirrane.ledger.page.PageLayout;
import coop.cirrane.ledger.page.PageView;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The positions of one final page on which the replica has no choice, in about 11 bytes each. The
 * proposals stay in the ledger's packed batch. Only {@link AwaitingIndex} changes the states.
 */
final class AwaitingPage {
  private static final Logger LOG = LoggerFactory.getLogger(AwaitingPage.class);
  private static final ImmutableList<State> STATES = ImmutableList.copyOf(State.values());

  /** What a position waits for. */
  enum State {
    /** Nothing: the replica has a choice or has not asked yet, or the deadline has passed. */
    NONE(Choice.BLANK),
    RULES(Choice.BLANK),
    OPERATOR(Choice.BLANK),
    /** A request to the webhook. */
    WEBHOOK(Choice.BLANK),
    /** The webhook's answer. */
    ANSWER(Choice.BLANK),
    /** The replica, which has yet to accept this choice. Likewise the next two. */
    YES(Choice.YES),
    NO(Choice.NO),
    ABSTAIN(Choice.ABSTAIN);

    final Choice choice;

    State(Choice choice) {
      this.choice = choice;
    }

    static State fromChoice(Choice choice) {
      return switch (choice) {
        case YES -> YES;
        case NO -> NO;
        case ABSTAIN -> ABSTAIN;
        case BLANK -> throw new IllegalArgumentException("choice must not be blank");
      };
    }

    boolean needsChoice() {
      return this != NONE && choice == Choice.BLANK;
    }
  }

  private final PageLayout layout;
  final PackedBatch batch;
  final long firstNumber;
  final long height;
  final long openedMs;
  final long lastDeadlineMs;

  /** The size of the ledger whose outcomes the page showed at its creation. */
  final long ledgerSize;

  /** A decided position can still get a late ballot. */
  final BitSet decidedPositions;

  /** The positions for which every request so far, if any, is known to have been omitted. */
  final BitSet unpromisedPositions = new BitSet(0);

  /** The positions that go to the webhook as one change, whose yes is cast as it is. */
  final BitSet unconditionalPositions = new BitSet(0);

  /** The positions that stay with the operator or the board; see {@link HeldBallots}. */
  final BitSet heldPositions = new BitSet(0);

  /** The positions that the policy at their opening no longer holds. */
  final BitSet releasedPositions = new BitSet(0);

  /** The positions in the state {@link State#OPERATOR} on which only the board can vote. */
  final BitSet boardPositions = new BitSet(0);

  /** The positions that wait in {@link CostlyProposals}. */
  final BitSet costlyPositions = new BitSet(0);

  final byte[] states;
  final char[] reasonIndexes;

  /** The number of positions by the ordinal of their state. */
  final short[] stateCounts = new short[STATES.size()];

  /** The positions that need a choice and have no outcome. */
  int openCount;

  /** What the page counts in {@link AwaitingIndex#MAX_RETAINED_LOAD}, or 0. */
  int retainedLoad;

  /** Whether a position was left to the operator only until the policy file is corrected. */
  boolean awaitsValidFile;

  boolean isRetryScheduled;
  boolean isListed;
  boolean isRemoved;

  /** Requires the replica thread. */
  AwaitingPage(PageView view, LedgerState state) {
    ledgerSize = state.ledgerSize();
    layout = view.layout();
    batch = view.batch();
    firstNumber = layout.firstNumber();
    height = batch.openingHeader().height();
    openedMs = batch.openingHeader().timestampMs();
    lastDeadlineMs =
        IntStream.range(0, layout.size()).mapToLong(layout::getDeadlineMs).max().orElseThrow();
    decidedPositions = view.listOpenPositions();
    decidedPositions.flip(0, layout.size());
    states = new byte[layout.size()];
    reasonIndexes = new char[layout.size()];
    stateCounts[State.NONE.ordinal()] = (short) layout.size();
  }

  int size() {
    return states.length;
  }

  long getEndNumber() {
    return firstNumber + size();
  }

  /** Returns the first deadline that is not before {@code timeMs}, or {@link Long#MAX_VALUE}. */
  long findNextDeadlineMs(long timeMs) {
    return layout.findNextDeadlineMs(timeMs);
  }

  boolean hasNearDeadline(long timeMs) {
    return findNextDeadlineMs(timeMs) <= timeMs + DeferredBallots.URGENT_INTERVAL_MS;
  }

  State getState(int position) {
    return STATES.get(states[position]);
  }

  /** Returns null while the node lacks the opening block, as it can after a checkpoint. */
  @Nullable SignedProposal findProposal(int position) {
    try {
      return readProposal(batch, position);
    } catch (HistoryUnavailableException e) {
      LOG.atLevel(openCount > 0 ? Level.WARN : Level.DEBUG)
          .log("The policy cannot read block {}, and will retry: {}", height, e.getMessage());
      return null;
    }
  }

  /** Throws {@link HistoryUnavailableException} if the node lacks the opening block. */
  static SignedProposal readProposal(PackedBatch batch, int position) {
    try {
      return batch.getProposal(position);
    } catch (IllegalStateException e) {
      throw new HistoryUnavailableException(String.valueOf(e.getMessage()));
    }
  }

  int countState(State state) {
    return stateCounts[state.ordinal()];
  }

  boolean hasState(State state) {
    return countState(state) > 0;
  }

  boolean hasUnsentChoice() {
    return hasState(State.YES) || hasState(State.NO) || hasState(State.ABSTAIN);
  }

  boolean isOpenAndAwaiting(int position) {
    return getState(position).needsChoice() && !decidedPositions.get(position);
  }
}

package coop.cirrane.ledger.engine;

import static coop.cirrane.ledger.engine.DecisionCursors.GOVERNANCE_QUEUE;
import static coop.cirrane.ledger.engine.DecisionCursors.MAIN_QUEUE;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.ledger.page.PageEditor;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.EngineKeys;
import java.util.List;

/**
 * Chooses the pages that get a turn in one block. Each source of turns has its own bound on work,
 * so a backlog in one delays no other.
 */
final class TurnScheduler {
  private final EngineState parent;
  private final Overlay overlay;
  private final PageEdits pages;
  private final PageDecider decider;
  private final DecisionCursors cursors;
  private final long timestampMs;

  TurnScheduler(
      EngineState parent,
      Overlay overlay,
      PageEdits pages,
      PageDecider decider,
      DecisionCursors cursors,
      long timestampMs) {
    this.parent = parent;
    this.overlay = overlay;
    this.pages = pages;
    this.decider = decider;
    this.cursors = cursors;
    this.timestampMs = timestampMs;
  }

  void giveTurns(WorkLimits limits) {
    List<PageEditor> changed = pages.listPagesForTurn();
    processQueue(
        GOVERNANCE_QUEUE,
        changed.stream().filter(page -> !page.getOpenPositions(true).isEmpty()).toList(),
        new WorkBudget(limits.governanceWork()));
    processQueue(MAIN_QUEUE, changed, new WorkBudget(limits.queueWork()));
    processDeadlines(new WorkBudget(limits.expiryWork()));
    if (cursors.isSweeping()) {
      processSweep(new WorkBudget(limits.sweepWork()));
    }
  }

  /** A changed page that gets its whole turn at once needs no row. */
  private void processQueue(int queueIndex, List<PageEditor> changed, WorkBudget budget) {
    while (!isEmpty(queueIndex) && budget.hasWorkLeft()) {
      byte[] key = EngineKeys.DECISION_QUEUE.createKey(queueIndex, cursors.queueHeads[queueIndex]);
      PageEditor page =
          pages.findContainingPage(Longs.fromByteArray(requireNonNull(overlay.getState(key))));
      if (page == null) {
        budget.charge(PageDecider.TURN_WORK);
      } else if (giveQueuedTurn(queueIndex, page, budget)) {
        page.setQueued(queueIndex, false);
      } else {
        break;
      }
      overlay.deleteRow(key);
      cursors.queueHeads[queueIndex]++;
    }
    for (PageEditor page : changed) {
      if (page.hasOpenProposals()
          && !(isEmpty(queueIndex)
              && budget.hasWorkLeft()
              && giveQueuedTurn(queueIndex, page, budget))) {
        enqueuePage(queueIndex, page);
      }
    }
  }

  private boolean giveQueuedTurn(int queueIndex, PageEditor page, WorkBudget budget) {
    // The sweep skips a page that is up to date, so its other proposals need the main queue.
    if (queueIndex == GOVERNANCE_QUEUE && page.isStale()) {
      enqueuePage(MAIN_QUEUE, page);
    }
    return decider.decidePage(page, queueIndex == GOVERNANCE_QUEUE, budget);
  }

  private boolean isEmpty(int queueIndex) {
    return cursors.queueHeads[queueIndex] == cursors.queueTails[queueIndex];
  }

  /** A page that is queued keeps its position. */
  private void enqueuePage(int queueIndex, PageEditor page) {
    if (!page.isQueued(queueIndex)) {
      page.setQueued(queueIndex, true);
      overlay.insertRow(
          EngineKeys.DECISION_QUEUE.createKey(queueIndex, cursors.queueTails[queueIndex]++),
          Longs.toByteArray(page.layout().lastNumber()));
    }
  }

  private void processDeadlines(WorkBudget budget) {
    List<byte[]> keys =
        parent.overlay.listKeys(
            EngineKeys.EXPIRY.createKey(cursors.expiryFloorMs),
            EngineKeys.EXPIRY.createKey(timestampMs),
            budget.getMaxTurnCount());
    for (byte[] key : keys) {
      cursors.expiryFloorMs = EngineKeys.readNumber(key, 0);
      if (!budget.hasWorkLeft() || !giveTurn(EngineKeys.readNumber(key, 1), budget)) {
        return;
      }
    }
    // The first block carries batches whose deadlines have passed, and writes their rows itself.
    if (!parent.needsConversion()) {
      cursors.expiryFloorMs = timestampMs;
    }
  }

  private void processSweep(WorkBudget budget) {
    for (long lastNumber :
        parent.pages.listOpenLastNumbers(
            cursors.sweepNumber, cursors.sweepEndNumber, budget.getMaxTurnCount())) {
      if (!budget.hasWorkLeft()) {
        return;
      }
      if (requireNonNull(pages.findPage(lastNumber)).isStale()) {
        giveTurn(lastNumber, budget);
      } else {
        budget.charge(PageDecider.TURN_WORK);
      }
      cursors.sweepNumber = lastNumber + 1;
    }
    cursors.sweepNumber = cursors.sweepEndNumber;
    if (cursors.repeatsSweep) {
      cursors.startSweep(parent.nextNumber());
    }
  }

  /** Returns whether the turn is complete. If not, the main queue completes it. */
  @CanIgnoreReturnValue
  private boolean giveTurn(long lastNumber, WorkBudget budget) {
    PageEditor page = requireNonNull(pages.findPage(lastNumber));
    boolean isComplete = decider.decidePage(page, false, budget);
    if (!isComplete) {
      enqueuePage(MAIN_QUEUE, page);
    }
    return isComplete;
  }
}

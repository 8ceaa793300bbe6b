package coop.cirrane.ledger.engine;

import static coop.cirrane.ledger.engine.DecisionCursors.GOVERNANCE_QUEUE;
import static coop.cirrane.ledger.engine.DecisionCursors.MAIN_QUEUE;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.ledger.page.PageEditor;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the pages that get a turn in one block. Each source of turns has its own bound on work,
 * so a backlog in one delays no other.
 */
final class TurnScheduler {
  /**
   * A pause takes about 10 times as long as its work. See journal/long-schedules-delay-blocks.md.
   */
  private static final int WORK_PER_PAUSE_MS = 20;

  private final EngineState parent;
  private final Overlay overlay;
  private final PageEdits pages;
  private final PageDecider decider;
  private final DecisionCursors cursors;
  private final long timestampMs;
  private final WorkLimits limits;

  /** Null before rules version 5. */
  private final @Nullable MemberQueues memberQueues;

  TurnScheduler(
      EngineState parent,
      Overlay overlay,
      PageEdits pages,
      PageDecider decider,
      DecisionCursors cursors,
      long timestampMs,
      WorkLimits limits) {
    this.parent = parent;
    this.overlay = overlay;
    this.pages = pages;
    this.decider = decider;
    this.cursors = cursors;
    this.timestampMs = timestampMs;
    this.limits = limits;
    memberQueues =
        parent.epoch().rulesVersion() < RulesVersion.FIFTH
            ? null
            : new MemberQueues(overlay, limits.getMemberShareWork());
  }

  void giveTurns() {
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
    if (memberQueues != null) {
      processMemberQueues(memberQueues, new WorkBudget(limits.getMemberQueueWork()));
      memberQueues.writeRow();
    }
  }

  /**
   * A member that exhausts the budget gets its next turn after all the others. An atomic proposal
   * can exceed any budget, and its member then pauses, so that most blocks stay short.
   */
  private void processMemberQueues(MemberQueues queues, WorkBudget budget) {
    for (String memberId : queues.listDueMembers(timestampMs)) {
      while (queues.hasQueue(memberId)) {
        boolean isComplete = giveMemberTurn(memberId, queues.getFirstPage(memberId), budget);
        long pauseMs = Math.max(0, budget.getOverdraft() - limits.queueWork()) / WORK_PER_PAUSE_MS;
        // The page stays during a pause, so that the member's next proposals wait too.
        if (isComplete && pauseMs == 0) {
          queues.removeFirstPage(memberId);
        }
        if (!budget.hasWorkLeft()) {
          if (queues.hasQueue(memberId)) {
            queues.postponeMember(memberId, timestampMs + pauseMs);
          }
          return;
        }
      }
    }
  }

  private boolean giveMemberTurn(String memberId, long lastNumber, WorkBudget budget) {
    PageEditor page = pages.findContainingPage(lastNumber);
    if (page == null || !page.hasOpenProposals()) {
      budget.charge(PageDecider.TURN_WORK);
      return true;
    }
    BatchTerms terms = page.batch().getTerms();
    BitSet positions = new BitSet();
    page.getOpenPositions(false).stream()
        .filter(position -> terms.getCategory(position).memberId().equals(memberId))
        .forEach(positions::set);
    return givePartialTurn(page, positions, budget);
  }

  /** The sweep skips a page that is up to date, so its other proposals need the main queue. */
  private boolean givePartialTurn(PageEditor page, BitSet positions, WorkBudget budget) {
    if (page.isStale()) {
      enqueuePage(MAIN_QUEUE, page);
    }
    return decider.decidePage(page, positions, budget, null);
  }

  private boolean giveWholeTurn(PageEditor page, WorkBudget budget) {
    return decider.decidePage(page, page.getOpenPositions(false), budget, memberQueues);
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
    return queueIndex == GOVERNANCE_QUEUE
        ? givePartialTurn(page, page.getOpenPositions(true), budget)
        : giveWholeTurn(page, budget);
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
    // An overdue proposal that waits in its member's queue still needs the weights of its deadline.
    long maxFloorMs = timestampMs;
    for (byte[] key : keys) {
      long lastNumber = EngineKeys.readNumber(key, 1);
      cursors.expiryFloorMs = Math.min(maxFloorMs, EngineKeys.readNumber(key, 0));
      if (!budget.hasWorkLeft() || !giveTurn(lastNumber, budget)) {
        return;
      }
      if (memberQueues != null && requireNonNull(pages.findPage(lastNumber)).hasOverdueProposal()) {
        maxFloorMs = cursors.expiryFloorMs;
      }
    }
    // The first block carries batches whose deadlines have passed, and writes their rows itself.
    if (!parent.needsConversion()) {
      cursors.expiryFloorMs = maxFloorMs;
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
    boolean isComplete = giveWholeTurn(page, budget);
    if (!isComplete) {
      enqueuePage(MAIN_QUEUE, page);
    }
    return isComplete;
  }
}

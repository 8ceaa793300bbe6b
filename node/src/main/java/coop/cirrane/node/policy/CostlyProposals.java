package coop.cirrane.node.policy;

import coop.cirrane.node.policy.rules.RuleBudget;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The positions on which the rules exceeded their {@link PageBudget}. It evaluates them in short
 * tasks, always for the member that has used the fewest steps, and pauses after each task for about
 * as long as it took. The policy thread owns it.
 */
final class CostlyProposals {
  /** A task starts no further proposal after this count. */
  private static final int TASK_STEP_COUNT = PageBudget.SHARED_STEP_COUNT;

  private static final int STEPS_PER_MS = 20_000;

  /** Reading and decoding a proposal. */
  private static final int PROPOSAL_STEP_COUNT = 1_000;

  /** Evaluates the rules on positions of the pages. */
  interface Evaluator {
    /** Does nothing if the position no longer awaits the rules. */
    void evaluatePosition(AwaitingPage page, int position, RuleBudget budget);

    /** Follows a task's last position of {@code page}, and sends the choices. */
    void finishPage(AwaitingPage page);
  }

  private static final class MemberQueue {
    final String memberId;
    final SequencedMap<AwaitingPage, BitSet> positionsByPage = new LinkedHashMap<>();
    long stepCount;

    MemberQueue(String memberId, long stepCount) {
      this.memberId = memberId;
      this.stepCount = stepCount;
    }
  }

  private final PolicyThread thread;
  private final Evaluator evaluator;
  private final Map<String, MemberQueue> queues = new LinkedHashMap<>();

  /** A member that joins starts level with the one that was served last. */
  private long servedStepCount;

  private boolean isScheduled;

  CostlyProposals(PolicyThread thread, Evaluator evaluator) {
    this.thread = thread;
    this.evaluator = evaluator;
  }

  void addPosition(String memberId, AwaitingPage page, int position) {
    queues
        .computeIfAbsent(memberId, _ -> new MemberQueue(memberId, servedStepCount))
        .positionsByPage
        .computeIfAbsent(page, _ -> new BitSet())
        .set(position);
    page.costlyPositions.set(position);
    if (!isScheduled) {
      isScheduled = true;
      thread.execute(this::runTask);
    }
  }

  int countPositions(AwaitingPage page) {
    return page.costlyPositions.cardinality();
  }

  private void runTask() {
    isScheduled = !queues.isEmpty();
    if (!isScheduled) {
      return;
    }
    MemberQueue queue =
        Collections.min(queues.values(), Comparator.comparingLong(found -> found.stepCount));
    servedStepCount = queue.stepCount;
    AwaitingPage page = queue.positionsByPage.firstEntry().getKey();
    BitSet positions = queue.positionsByPage.firstEntry().getValue();
    long stepCount = 0;
    long startMs = thread.getElapsedMs();
    while (!positions.isEmpty() && stepCount < TASK_STEP_COUNT) {
      int position = positions.nextSetBit(0);
      positions.clear(position);
      page.costlyPositions.clear(position);
      RuleBudget budget = new RuleBudget();
      evaluator.evaluatePosition(page, position, budget);
      stepCount =
          Math.max(
              stepCount + PROPOSAL_STEP_COUNT + budget.getStepCount(),
              (thread.getElapsedMs() - startMs) * STEPS_PER_MS);
    }
    queue.stepCount += stepCount;
    if (positions.isEmpty()) {
      queue.positionsByPage.remove(page);
    }
    if (queue.positionsByPage.isEmpty()) {
      queues.remove(queue.memberId);
    }
    evaluator.finishPage(page);
    thread.schedule(this::runTask, stepCount / STEPS_PER_MS);
  }
}

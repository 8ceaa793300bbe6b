package coop.cirrane.node.policy;

import coop.cirrane.node.policy.rules.RuleBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * The steps that the rules may take in one pass over a page, on the replica thread or the policy
 * thread. A proposal that exceeds its part waits in {@link CostlyProposals}.
 */
final class PageBudget {
  /** Each proposal has these, which cover a few simple rules. */
  static final int OWN_STEP_COUNT = 128;

  /** One member's proposals get at most half of these. */
  static final int SHARED_STEP_COUNT = 400_000;

  /**
   * Steps only estimate the time of a function, so a pass also ends at this duration. That is ten
   * times what its steps take, and it delays a verdict without changing it.
   */
  static final long MAX_DURATION_MS = 200;

  private final BooleanSupplier isOverdue;
  private final Map<String, Long> sharedStepCounts = new HashMap<>();
  private long remainingStepCount = SHARED_STEP_COUNT;

  PageBudget(LongSupplier getElapsedMs) {
    long endMs = getElapsedMs.getAsLong() + MAX_DURATION_MS;
    isOverdue = () -> getElapsedMs.getAsLong() > endMs;
  }

  RuleBudget startProposal(String memberId) {
    long shareCount = SHARED_STEP_COUNT / 2 - sharedStepCounts.getOrDefault(memberId, 0L);
    return new RuleBudget(OWN_STEP_COUNT + Math.min(shareCount, remainingStepCount), isOverdue);
  }

  /** Returns false if the verdict that was computed under {@code budget} must be discarded. */
  boolean finishProposal(String memberId, RuleBudget budget) {
    long stepCount = budget.getStepCount() - OWN_STEP_COUNT;
    if (stepCount > 0) {
      sharedStepCounts.merge(memberId, stepCount, Long::sum);
      remainingStepCount -= stepCount;
    }
    return !budget.isExceeded();
  }
}

package coop.cirrane.node.policy.rules;

import dev.cel.common.values.ErrorValue;
import java.util.function.BooleanSupplier;

/**
 * Bounds the work of the rules on one proposal, over all its changes and roundings. It counts
 * steps, not time, so all nodes of a member reach the same verdict. A step takes up to about 50 ns;
 * see journal/rules-without-a-budget.md. Not thread-safe.
 */
public final class RuleBudget {
  /** From this count on, a proposal's conditions fail. */
  public static final int MAX_STEP_COUNT = 10_000_000;

  /** CEL creates several exceptions for an error, and may go on with the next element. */
  private static final int ERROR_STEP_COUNT = 300;

  /** A key's row can be on disk. */
  static final int READ_STEP_COUNT = 100;

  private static final int CHARGES_PER_CLOCK_READ = 16;

  private final long maxStepCount;
  private final BooleanSupplier isOverdue;
  private long stepCount;
  private int chargeCount;
  private boolean hasTimedOut;

  /** Has no stack trace, since each further change of the proposal throws one. */
  private static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ExceededException(long maxStepCount) {
      super("the rules take over " + maxStepCount + " steps on this proposal", null, false, false);
    }
  }

  public RuleBudget() {
    this(MAX_STEP_COUNT);
  }

  /** A verdict that exceeds a {@code maxStepCount} below the maximum must be discarded. */
  public RuleBudget(long maxStepCount) {
    this(maxStepCount, () -> false);
  }

  /** A partial budget that is also exceeded once {@code isOverdue} holds, whatever its steps. */
  public RuleBudget(long maxStepCount, BooleanSupplier isOverdue) {
    this.isOverdue = isOverdue;
    this.maxStepCount = Math.min(maxStepCount, MAX_STEP_COUNT);
  }

  /** Throws if the budget is exceeded, and again at each later call. */
  void chargeSteps(long count) {
    stepCount += count;
    hasTimedOut |= chargeCount++ % CHARGES_PER_CLOCK_READ == 0 && isOverdue.getAsBoolean();
    if (isExceeded()) {
      throw new ExceededException(maxStepCount);
    }
  }

  /** Charges a subexpression by its result, which the enclosing one may scan or match. */
  void chargeResult(Object result, boolean isRegexOperand) {
    chargeSteps(
        result instanceof String text
            ? 1 + text.length() / (isRegexOperand ? 2 : 64)
            : result instanceof ErrorValue ? ERROR_STEP_COUNT : 1);
  }

  /** Charges an error that ended a condition, without replacing it by another. */
  void chargeFailure() {
    stepCount += ERROR_STEP_COUNT;
  }

  public boolean isExceeded() {
    return stepCount > maxStepCount || hasTimedOut;
  }

  public boolean isPartial() {
    return maxStepCount < MAX_STEP_COUNT;
  }

  public long getStepCount() {
    return Math.min(stepCount, maxStepCount);
  }
}

package coop.cirrane.ledger.engine;

/** The work left for decisions, in plain decisions. The last step may overdraw it. */
final class WorkBudget {
  private long remainingWork;

  WorkBudget(long work) {
    remainingWork = work;
  }

  boolean hasWorkLeft() {
    return remainingWork > 0;
  }

  boolean coversWork(long work) {
    return remainingWork >= work;
  }

  /** Returns how far the charges exceed the budget, or 0. */
  long getOverdraft() {
    return Math.max(0, -remainingWork);
  }

  void charge(long work) {
    remainingWork -= work;
  }

  /** Returns more turns than the budget allows, so that a list of this size is never finished. */
  int getMaxTurnCount() {
    return (int) (remainingWork / PageDecider.TURN_WORK) + 2;
  }
}

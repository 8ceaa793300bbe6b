package coop.cirrane.ledger.engine;

/** The work left for decisions, in plain decisions. The last step may overdraw it. */
final class WorkBudget {
  private long remainingWork;

  WorkBudget(int work) {
    remainingWork = work;
  }

  boolean hasWorkLeft() {
    return remainingWork > 0;
  }

  void charge(long work) {
    remainingWork -= work;
  }

  /** Returns more turns than the budget allows, so that a list of this size is never finished. */
  int getMaxTurnCount() {
    return (int) (remainingWork / PageDecider.TURN_WORK) + 2;
  }
}

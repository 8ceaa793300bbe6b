package coop.cirrane.consensus.safety;

import coop.cirrane.core.vote.EpochView;
import coop.cirrane.core.vote.Views;

/**
 * When a started node, whose journal may be old or lost, may sign again: the section "Restart" of
 * docs/internals/consensus.md, as pure functions. spec/ checks them in rejoin.pml, resume.pml and
 * forced.pml.
 */
public final class RestartRules {
  /** The weights of one epoch. */
  public record Quorum(long totalWeight, long commitWeight) {}

  /**
   * What the nodes have told a started node. Each weight includes the node's own, where it applies.
   *
   * @param readyWeight that of the nodes whose last answer says that they vote
   * @param recoveringWeight that of the nodes that have reported, since the last commit, that they
   *     do not
   */
  public record Answers(long answeredWeight, long readyWeight, long recoveringWeight) {}

  /** What a started node has learned about the signatures of its earlier processes. */
  public enum Basis {
    NONE,
    /** The operator has consented, and {@link #isWitnessSet} holds for the answers. */
    FORCED,
    /** Its fence is final, and {@link #computeFirstViewAfterRejoin} has been reached. */
    REJOINED,
    /** {@link #mayResume} has held. */
    RESUMED
  }

  /** What a started node may do besides signing fences and its consent to the upgrade. */
  public enum Permission {
    NONE,
    /** Vote on ordering. */
    ORDER,
    /** Also cast ballots and answer read barriers. */
    SIGN_AND_ANSWER
  }

  private RestartRules() {}

  /**
   * Decides whether a node may sign or answer, at all times and on every path through a recovery.
   *
   * @param isJournalUsable whether it exists, and no signature that it lacks has been exposed
   * @param journalEpoch that of the journal's floor, or 0 without one. The journal has dropped the
   *     votes of earlier epochs, so in those the node would deny commits that it has signed.
   */
  public static Permission decidePermission(
      Basis basis, boolean isJournalUsable, long journalEpoch, long ledgerEpoch) {
    if (ledgerEpoch < journalEpoch) {
      return Permission.NONE;
    }
    return switch (basis) {
      case NONE -> Permission.NONE;
      case FORCED -> Permission.ORDER;
      case REJOINED, RESUMED -> isJournalUsable ? Permission.SIGN_AND_ANSWER : Permission.NONE;
    };
  }

  /**
   * Returns whether the operator's statement that the ledger is new can still be true. The node
   * then resumes as from a journal that was rolled back to its first state.
   */
  public static boolean isLedgerNew(long height, boolean hasNotarization) {
    return height == 0 && !hasNotarization;
  }

  /**
   * Returns the view from which a new journal is complete. The finalization at {@code rejoinView}
   * covers a fresh nonce, so it is above every finalize vote of an earlier process.
   */
  public static EpochView computeRejoinFloor(EpochView rejoinView) {
    return new EpochView(rejoinView.epoch(), rejoinView.view() + 1);
  }

  /** Returns the start of the first window that no earlier process can have entered. */
  public static EpochView computeFirstViewAfterRejoin(EpochView rejoinView) {
    return new EpochView(
        rejoinView.epoch(), Views.getFirstView(Views.getWindow(rejoinView.view()) + 1));
  }

  /**
   * Returns whether the node may trust its journal instead of waiting for its rejoin. No report of
   * the faulty nodes alone shortens the wait.
   *
   * @param isJournalUsable whether it exists, and no answer or block has exposed a signature that
   *     it lacks
   * @param isCaughtUp whether the node has executed every block that it knows to be final
   * @param hasStallTimeoutPassed whether nothing has committed for the stall timeout, counted from
   *     the time at which a commit quorum had answered
   */
  public static boolean mayResume(
      Quorum quorum,
      Answers answers,
      boolean isJournalUsable,
      boolean isCaughtUp,
      boolean hasStallTimeoutPassed) {
    boolean hasNothingToWaitFor =
        answers.answeredWeight() == quorum.totalWeight() && isStallProved(quorum, answers);
    return isJournalUsable
        && isCaughtUp
        && answers.answeredWeight() >= quorum.commitWeight()
        && (hasStallTimeoutPassed || hasNothingToWaitFor);
  }

  /**
   * Returns whether no rejoin can commit. If a commit quorum is recovering, then its honest part
   * alone leaves no quorum to the other nodes.
   */
  public static boolean isStallProved(Quorum quorum, Answers answers) {
    return answers.recoveringWeight() >= quorum.commitWeight()
        && answers.readyWeight() < quorum.commitWeight();
  }

  /**
   * Returns how much of {@code witnessWeight} may lie while every commit quorum still holds an
   * honest witness. The result is negative if a quorum can avoid all witnesses.
   */
  public static long computeToleratedWeight(Quorum quorum, long witnessWeight) {
    return witnessWeight + quorum.commitWeight() - quorum.totalWeight() - 1;
  }

  /**
   * Returns whether nodes of {@code weight} are a set of witnesses. If they have nullified a view,
   * no finalization of it or of a later view in its window exists or can form, so a node that has
   * lost its finalize votes may nullify it too.
   */
  public static boolean isWitnessSet(Quorum quorum, long weight, long toleratedWeight) {
    return computeToleratedWeight(quorum, weight) >= toleratedWeight;
  }

  /**
   * Returns the first view in which a forced node votes. No certificate exists above {@code
   * highestWindow}, the highest that any of a set of witnesses has entered, so an earlier process
   * can have entered at most the window after it.
   */
  public static long computeFirstForcedView(long highestWindow) {
    return Views.getFirstView(highestWindow + 2);
  }
}

package coop.cirrane.node.policy.rules;

import com.google.common.collect.ImmutableList;

/**
 * The action for one change or for a whole proposal.
 *
 * @param reason the rule that matched, or what deferred the ballot
 * @param isError whether a rule failed, or the policy file is not in force
 * @param awaitsValidFile whether the ballot is manual only until the policy file is corrected
 * @param mayBeReserved whether any change awaits that correction, which can give it to the board
 */
public record Verdict(
    Action action, String reason, boolean isError, boolean awaitsValidFile, boolean mayBeReserved) {
  /** A proposal takes the last of these that any of its changes has. */
  private static final ImmutableList<Action> PRECEDENCE =
      ImmutableList.of(
          Action.YES, Action.ABSTAIN, Action.WEBHOOK, Action.MANUAL, Action.NO, Action.BOARD);

  public Verdict(Action action, String reason, boolean isError, boolean awaitsValidFile) {
    this(action, reason, isError, awaitsValidFile, awaitsValidFile);
  }

  public Verdict(Action action, String reason, boolean isError) {
    this(action, reason, isError, false);
  }

  public static Verdict createManual(String reason) {
    return new Verdict(Action.MANUAL, reason, false);
  }

  /** Returns the verdict on two changes that apply together. It is yes only if both are. */
  public Verdict combine(Verdict other) {
    boolean isOtherSelected =
        action == other.action
            ? awaitsValidFile
            : PRECEDENCE.indexOf(other.action) > PRECEDENCE.indexOf(action);
    return isOtherSelected ? other.addReservation(this) : addReservation(other);
  }

  /** Returns this verdict, with {@link #mayBeReserved} set if {@code other} has it. */
  Verdict addReservation(Verdict other) {
    return other.mayBeReserved ? new Verdict(action, reason, isError, awaitsValidFile, true) : this;
  }
}

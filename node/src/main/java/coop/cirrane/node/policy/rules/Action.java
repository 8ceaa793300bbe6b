package coop.cirrane.node.policy.rules;

import coop.cirrane.core.ballot.Choice;
import java.util.EnumSet;
import java.util.Locale;

/** What a rule, a webhook or an operator does with a proposal. */
public enum Action {
  YES(Choice.YES),
  NO(Choice.NO),
  ABSTAIN(Choice.ABSTAIN),
  MANUAL(Choice.BLANK),
  WEBHOOK(Choice.BLANK),
  BOARD(Choice.BLANK);

  private static final Action[] ACTIONS = values();

  private final Choice choice;

  Action(Choice choice) {
    this.choice = choice;
  }

  /** Parses a name up to and including {@code lastAllowed}, in the order of the constants. */
  public static Action parse(String parameterName, String text, Action lastAllowed) {
    for (Action action : ACTIONS) {
      if (action.compareTo(lastAllowed) <= 0 && action.name().equalsIgnoreCase(text)) {
        return action;
      }
    }
    throw new IllegalArgumentException(
        "%s must be one of %s, got \"%s\""
            .formatted(parameterName, EnumSet.range(YES, lastAllowed), text));
  }

  /** Returns the ballot, which is blank for an action that defers it. */
  public Choice toChoice() {
    return choice;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

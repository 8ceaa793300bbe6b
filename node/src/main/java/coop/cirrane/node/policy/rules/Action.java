package coop.cirrane.node.policy.rules;

import coop.cirrane.core.ballot.Choice;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** What a rule, a webhook or an operator does with a proposal. */
public enum Action {
  YES(Choice.YES),
  NO(Choice.NO),
  ABSTAIN(Choice.ABSTAIN),
  MANUAL(Choice.BLANK),
  WEBHOOK(Choice.BLANK);

  private final Choice choice;

  Action(Choice choice) {
    this.choice = choice;
  }

  /** Parses a name up to and including {@code lastAllowed}, in the order of the constants. */
  public static Action parse(String parameterName, String text, Action lastAllowed) {
    List<Action> allowed = Arrays.asList(values()).subList(0, lastAllowed.ordinal() + 1);
    return allowed.stream()
        .filter(action -> action.toString().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    parameterName + " must be one of " + allowed + ", got \"" + text + "\""));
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

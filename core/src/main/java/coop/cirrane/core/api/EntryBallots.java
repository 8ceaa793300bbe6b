package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.entry.Entry;

/**
 * The ballots on a decision. Both texts have one character per node index of the decision's weight
 * epoch: {@code -} for none, {@code y}, {@code n} or {@code a}.
 *
 * @param counted the ballots that the entry's {@code ballots_hash} commits to
 * @param late the other nodes' ballots, recorded after the outcome; no proof covers them
 */
public record EntryBallots(String counted, String late) {
  private static final String CHARACTERS = "-yna";
  private static final ImmutableList<Choice> CHOICES =
      ImmutableList.of(Choice.BLANK, Choice.YES, Choice.NO, Choice.ABSTAIN);

  @SuppressWarnings(
      "ShortCircuitBoolean") // A report checks 600 unpredictable choices per decision.
  public EntryBallots {
    checkArgument(counted.length() == late.length(), "counted and late must have the same length");
    for (int index = 0; index < counted.length(); index++) {
      char first = counted.charAt(index);
      char second = late.charAt(index);
      char choice = first == '-' ? second : first;
      checkArgument(
          (first == '-' | second == '-')
              & (choice == '-' | choice == 'y' | choice == 'n' | choice == 'a'),
          "node %s must have at most one ballot, as y, n or a",
          index);
    }
  }

  /** {@code recorded} holds the first ballot of each node, counted or not. */
  public static EntryBallots create(ChoiceVector counted, ChoiceVector recorded) {
    return new EntryBallots(counted.toString(), recorded.subtract(counted).toString());
  }

  /** Returns the counted or late ballot of a node. */
  public Choice getChoice(int nodeIndex) {
    return CHOICES.get(CHARACTERS.indexOf((isLate(nodeIndex) ? late : counted).charAt(nodeIndex)));
  }

  public boolean isLate(int nodeIndex) {
    return late.charAt(nodeIndex) != '-';
  }

  /** Returns whether {@code decision} commits to the counted ballots. */
  public boolean matches(Entry.Decision decision) {
    return !counted.isEmpty()
        && Entry.Decision.hashBallots(
                ChoiceVector.create(
                    counted.length(), index -> isLate(index) ? Choice.BLANK : getChoice(index)))
            .equals(decision.ballotsHash());
  }
}

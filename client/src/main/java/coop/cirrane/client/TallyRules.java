package coop.cirrane.client;

import com.google.common.collect.ImmutableSet;
import coop.cirrane.core.api.Tally;
import coop.cirrane.core.api.TallyResponse;
import coop.cirrane.core.ballot.Choice;
import java.util.Comparator;
import java.util.Optional;

/** Compares the verified tallies of two nodes. */
final class TallyRules {
  static final Confirmation<TallyResponse> CONFIRMATION =
      Confirmation.selectFromAllNodes(TallyRules::selectNewer)
          .withRefutation(answer -> answer.tally().outcome() != null);

  /** An outcome is newer than any open tally. */
  private static final Comparator<Tally> PHASE_ORDER =
      Comparator.<Tally, Boolean>comparing(tally -> tally.outcome() != null)
          .thenComparingLong(Tally::epoch);

  private TallyRules() {}

  /**
   * Ballots are only added, so two tallies that each lack a ballot of the other are in conflict.
   */
  private static Optional<TallyResponse> selectNewer(TallyResponse first, TallyResponse second) {
    return isAtLeastAsNew(first.tally(), second.tally())
        ? Optional.of(first)
        : Optional.of(second).filter(_ -> isAtLeastAsNew(second.tally(), first.tally()));
  }

  private static boolean isAtLeastAsNew(Tally tally, Tally other) {
    int order = PHASE_ORDER.compare(tally, other);
    return order != 0
        ? order > 0
        : other.votes().stream()
            .filter(vote -> vote.choice() != Choice.BLANK || vote.lateChoice() != null)
            .allMatch(ImmutableSet.copyOf(tally.votes())::contains);
  }
}

package coop.cirrane.core.receipt;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.block.TransitionRange;
import java.util.List;

/**
 * What a proof of rules version 4 is verified against: a head, and the way to each snapshot.
 *
 * @param transitions from any epoch that the verifier knows to that of {@code head}
 * @param snapshots those that the proof needs from before the transitions
 */
public record ProofBase(
    Head head, List<EpochTransition> transitions, List<PinnedSnapshot> snapshots) {
  public ProofBase {
    transitions = TransitionRange.copyList(transitions);
    snapshots = List.copyOf(snapshots);
    checkArgument(
        snapshots.size() <= PinnedSnapshot.MAX_COUNT,
        "a proof must have at most %s snapshots, got %s; start it at an earlier epoch",
        PinnedSnapshot.MAX_COUNT,
        snapshots.size());
  }

  /** Returns the epoch that a verifier must know. */
  public long getFirstEpoch() {
    return (transitions.isEmpty() ? head : transitions.getFirst().closingHead()).header().epoch();
  }

  public ProofBase withTransitions(List<EpochTransition> replacement) {
    return new ProofBase(head, replacement, snapshots);
  }
}

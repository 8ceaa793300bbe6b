package coop.cirrane.consensus.host;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;

/**
 * A choice that a {@link BallotPolicy} makes after it was asked, also after the outcome.
 *
 * @param position the proposal's index in the batch that {@code openingHash} opened
 */
public record DeferredChoice(
    Digest proposalId, Digest openingHash, int position, long deadlineMs, Choice choice) {
  public DeferredChoice {
    checkArgument(position >= 0, "position must be >= 0, got %s", position);
    checkArgument(choice != Choice.BLANK, "choice must not be BLANK");
  }
}

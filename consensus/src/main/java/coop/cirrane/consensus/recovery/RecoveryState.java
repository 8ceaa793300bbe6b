package coop.cirrane.consensus.recovery;

import coop.cirrane.consensus.safety.RestartRules.Basis;
import coop.cirrane.core.vote.EpochView;

/**
 * The states of {@link Recovery}. A process starts in {@link Querying}.
 *
 * <pre>
 * Querying      -> Rejoined       a finalization covers a nonce of this process
 * Querying      -> Complete       RestartRules.mayResume holds
 * Querying      -> ForcePending   the operator forces the recovery
 * ForcePending  -> Forced         the cluster is stalled, and a set of witnesses has answered
 * Forced        -> ForcePending   the epoch changes, or the operator changes the tolerance
 * ForcePending,
 * Forced        -> Rejoined       as from Querying
 * Rejoined      -> Complete       the window of that finalization ends, or it stalls and
 *                                 RestartRules.mayResume holds
 * Complete      -> Querying       a signature that the journal lacks is exposed
 * </pre>
 */
sealed interface RecoveryState {

  /** The node signs only fences, and asks its peers what they hold of its signatures. */
  record Querying() implements RecoveryState {}

  /** Like {@link Querying}, with the operator's consent to vote without a journal. */
  record ForcePending(int toleratedPercent) implements RecoveryState {}

  /** The node votes on ordering, so that fences can commit. It casts no ballot. */
  record Forced(int toleratedPercent, ForcedNullifier nullifier) implements RecoveryState {}

  /** No earlier process has signed beyond the window of {@code rejoinView}. */
  record Rejoined(EpochView rejoinView) implements RecoveryState {}

  /** The node signs, and answers read barriers. */
  record Complete(Basis basis) implements RecoveryState {}
}

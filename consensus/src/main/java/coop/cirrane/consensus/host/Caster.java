package coop.cirrane.consensus.host;

import coop.cirrane.ledger.ExecutedBlock;

/** What an epoch's consensus asks of the component that casts this node's ballots. */
public interface Caster {
  /** Follows the execution of a block that is not final. */
  default void onExecuted(ExecutedBlock executed) {}

  /** Follows every commit, that of a boundary block included. */
  void onCommitted(ExecutedBlock executed);

  /** Signs the ballots that are due. {@code isRecovered} is whether the node votes on blocks. */
  void castBallots(boolean isRecovered);

  /** Sends the unrecorded ballots to the leaders that lack them, or again if they are overdue. */
  void resendBallots(LeaderTargets targets);

  void runMaintenance();
}

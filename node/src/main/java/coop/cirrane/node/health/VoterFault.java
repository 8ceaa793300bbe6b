package coop.cirrane.node.health;

import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.core.api.BallotHealth;

/** Why a node that answers does not vote. The ordinal is the tag on the wire. */
public enum VoterFault {
  NONE("it votes"),
  NOT_READY("it is recovering, halted or without a final fence"),
  CLOCK_WRONG("its clock is wrong"),
  SIGNER_UNREACHABLE("its signer is unreachable"),
  POLICY_INVALID("its policy file is invalid"),
  WEBHOOK_DOWN("its webhook is failing");

  private final String description;

  VoterFault(String description) {
    this.description = description;
  }

  /** Returns this node's most severe fault. */
  public static VoterFault detect(
      ReplicaStatus status, boolean isSignerConnected, BallotHealth ballots) {
    if (!isSignerConnected) {
      return SIGNER_UNREACHABLE;
    }
    if (status.findClockFault().isPresent()) {
      return CLOCK_WRONG;
    }
    if (!status.phase().isVoting() || status.phase() == ReplicaStatus.Phase.FENCING) {
      return NOT_READY;
    }
    if (ballots.policyInvalid()) {
      return POLICY_INVALID;
    }
    return ballots.webhookDown() ? WEBHOOK_DOWN : NONE;
  }

  /** Returns whether the node still helps to order blocks. */
  public boolean allowsBlockVotes() {
    return this == NONE || this == POLICY_INVALID || this == WEBHOOK_DOWN;
  }

  public String getDescription() {
    return description;
  }
}

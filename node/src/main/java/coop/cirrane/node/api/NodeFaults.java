package coop.cirrane.node.api;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.recovery.RecoveryStatus;
import coop.cirrane.core.json.Json;
import java.util.ArrayList;
import java.util.List;

/**
 * Names what keeps this node from voting or from replacing a lost one, for both its readiness and
 * its status.
 */
final class NodeFaults {
  private NodeFaults() {}

  /** Returns sentences, or none if the node can vote. Its policy has its own report. */
  static List<String> listFaults(NodeAccess node, ReplicaGateway gateway, ReplicaStatus status) {
    List<String> faults = new ArrayList<>();
    String subject = "Node " + node.nodeId();
    if (status.phase() == ReplicaStatus.Phase.UPGRADING) {
      faults.add(
          subject
              + " casts no ballot, because "
              + status.upgrade().orElseThrow().describeWait()
              + ".");
    } else if (status.phase() == ReplicaStatus.Phase.FENCING) {
      faults.add(subject + " casts no ballot until the fence that its signer signs is final.");
    } else if (status.phase() != ReplicaStatus.Phase.READY) {
      faults.add(subject + " is " + Json.toName(status.phase()) + " and does not vote.");
      gateway
          .call(Replica::findRecoveryStatus)
          .join()
          .map(RecoveryStatus::description)
          .ifPresent(faults::add);
    }
    status
        .findClockFault()
        .ifPresent(fault -> faults.add(subject + " cannot vote, because " + fault + "."));
    if (!node.isSignerConnected().getAsBoolean()) {
      faults.add(subject + " cannot vote, because its signer is unreachable.");
    }
    if (node.isBackfillUrgent().getAsBoolean()) {
      faults.add(
          subject
              + " is backfilling history that too few nodes without retention_days have confirmed. Replace no other node or disk"
              + " until it is ready.");
    }
    return faults;
  }
}

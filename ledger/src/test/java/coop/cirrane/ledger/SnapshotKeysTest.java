package coop.cirrane.ledger;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.crypto.BlsSignature;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotKeysTest {
  private final TestNetwork network = TestNetwork.createNative(5, 5, 5, 5);
  private final Snapshot snapshot = network.genesis().snapshot();
  private final NodeInfo node = snapshot.getNode(2);

  @Test
  void namesTheNodeWithoutAProofOfPossession() {
    snapshot.verifyKeys(network.scheme());
    assertEquals(
        "BLS key of node " + node.nodeId() + " is invalid or lacks a valid proof of possession",
        getRefusal(snapshot.getNode(1).proofOfPossession(), node.ed25519Key()));
  }

  @Test
  void namesTheNodeWithAnInvalidEd25519Key() {
    assertEquals(
        "Ed25519 key of node " + node.nodeId() + " is invalid",
        getRefusal(node.proofOfPossession(), Ed25519PublicKey.fromBytes(new byte[32])));
  }

  private String getRefusal(BlsSignature proof, Ed25519PublicKey key) {
    List<NodeInfo> nodes = new ArrayList<>(snapshot.nodes());
    nodes.set(
        2,
        new NodeInfo(
            node.nodeId(),
            node.memberId(),
            node.weight(),
            node.region(),
            node.address(),
            node.blsKey(),
            proof,
            key,
            node.tlsKeyHash()));
    var changed = new Snapshot(0, snapshot.members(), nodes);
    return String.valueOf(
        assertThrows(IllegalArgumentException.class, () -> changed.verifyKeys(network.scheme()))
            .getMessage());
  }
}

package coop.cirrane.consensus.host;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.crypto.BlsPublicKey;
import coop.cirrane.crypto.Ed25519PublicKey;

/**
 * A node's ID and public keys. It votes only in epochs whose snapshot holds all four.
 *
 * @param trustsOldKeys whether its operator has stated that nobody else had its earlier signing
 *     keys, so that each ballot which a key change has voided is its own
 */
public record NodeIdentity(
    String nodeId,
    Ed25519PublicKey ed25519Key,
    BlsPublicKey blsKey,
    Digest tlsKeyHash,
    boolean trustsOldKeys) {

  /** Returns the identity of a node without a statement on earlier keys. */
  public NodeIdentity(
      String nodeId, Ed25519PublicKey ed25519Key, BlsPublicKey blsKey, Digest tlsKeyHash) {
    this(nodeId, ed25519Key, blsKey, tlsKeyHash, false);
  }

  /** Returns this node's index, or -1 if it has no vote under {@code snapshot}. */
  public int findIndex(Snapshot snapshot) {
    int index = snapshot.indexOf(nodeId);
    boolean hasKeys =
        index >= 0
            && snapshot.getNode(index).ed25519Key().equals(ed25519Key)
            && snapshot.getNode(index).blsKey().equals(blsKey)
            && snapshot.getNode(index).tlsKeyHash().equals(tlsKeyHash);
    return hasKeys ? index : -1;
  }
}

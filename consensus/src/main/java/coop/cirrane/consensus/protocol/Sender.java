package coop.cirrane.consensus.protocol;

import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;

/**
 * The origin of a message that is kept beyond its step. A boundary can give {@code nodeId} to other
 * keys, whose holder must not be blamed for that message.
 */
public record Sender(String nodeId, Digest tlsKeyHash) {
  /** Requires a node of {@code snapshot}, by whose keys the transport has authenticated it. */
  public static Sender of(Snapshot snapshot, String nodeId) {
    return new Sender(nodeId, snapshot.getNode(snapshot.indexOf(nodeId)).tlsKeyHash());
  }

  /** Returns -1 unless {@code snapshot} has this ID with this key. */
  public int findIndex(Snapshot snapshot) {
    int index = snapshot.indexOf(nodeId);
    return index >= 0 && snapshot.getNode(index).tlsKeyHash().equals(tlsKeyHash) ? index : -1;
  }
}

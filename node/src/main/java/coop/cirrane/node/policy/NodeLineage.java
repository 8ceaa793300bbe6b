package coop.cirrane.node.policy;

import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.crypto.Ed25519PublicKey;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Tells this node from the other holders of its ID. It stays the same node through a key rotation,
 * and through a readmission with the same key.
 */
final class NodeLineage {
  private final LongFunction<Optional<Epoch>> findEpoch;
  private final String nodeId;
  private final Epoch anchor;

  /**
   * Starts from the first epoch since {@code firstEpoch} that holds {@code ballotKey}. A process
   * whose key was rotated earlier has none, and stands for the ID's holder in {@code firstEpoch}.
   */
  NodeLineage(
      LongFunction<Optional<Epoch>> findEpoch,
      String nodeId,
      Ed25519PublicKey ballotKey,
      long firstEpoch) {
    this.findEpoch = findEpoch;
    this.nodeId = nodeId;
    anchor =
        LongStream.iterate(firstEpoch, number -> number + 1)
            .mapToObj(findEpoch)
            .takeWhile(Optional::isPresent)
            .map(Optional::orElseThrow)
            .filter(
                epoch -> findHolder(epoch).map(NodeInfo::ed25519Key).equals(Optional.of(ballotKey)))
            .findFirst()
            .or(() -> findEpoch.apply(firstEpoch))
            .orElseThrow();
  }

  boolean hasMember(String memberId) {
    return findHolder(anchor).filter(node -> node.memberId().equals(memberId)).isPresent();
  }

  /**
   * Returns this node's index by epoch, from {@code fromEpoch} on. Requires that it has a member.
   */
  Map<Long, Integer> findIndexes(long fromEpoch) {
    Map<Long, Integer> indexesByEpoch = new HashMap<>();
    NodeInfo self = findHolder(anchor).orElseThrow();
    for (long number = anchor.number(); number >= fromEpoch; number--) {
      Epoch epoch = findEpoch.apply(number).orElseThrow();
      NodeInfo holder = findHolder(epoch).orElse(null);
      if (holder != null
          && (holder.ed25519Key().equals(self.ed25519Key())
              || (indexesByEpoch.containsKey(number + 1)
                  && holder.memberId().equals(self.memberId())))) {
        self = holder;
        indexesByEpoch.put(number, epoch.snapshot().indexOf(nodeId));
      }
    }
    return indexesByEpoch;
  }

  private Optional<NodeInfo> findHolder(Epoch epoch) {
    Snapshot snapshot = epoch.snapshot();
    int index = snapshot.indexOf(nodeId);
    return index < 0 ? Optional.empty() : Optional.of(snapshot.getNode(index));
  }
}

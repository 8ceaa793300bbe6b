package coop.cirrane.node.storage;

import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.node.storage.StorageMessage.HoldingRequest;
import coop.cirrane.node.storage.StorageMessage.HoldingResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Asks the other nodes how much of the history they hold. */
record HistoryHolders(LedgerStorage storage, StoragePeers peers, String ownNodeId) {
  /**
   * Returns the greatest height that more than {@code thirdCount} thirds of the weight confirm, or
   * 0.
   */
  long queryConfirmedHeight(long fromHeight, int thirdCount) {
    Snapshot snapshot = storage.getLatestEpoch().snapshot();
    Map<NodeInfo, Supplier<Optional<HoldingResponse>>> responses = new HashMap<>();
    for (NodeInfo node : snapshot.nodes()) {
      if (!node.nodeId().equals(ownNodeId)) {
        responses.put(
            node,
            peers.sendRequest(
                node.nodeId(), new HoldingRequest(fromHeight), HoldingResponse.class));
      }
    }
    NavigableMap<Long, Long> weightsByHeight = new TreeMap<>();
    responses.forEach(
        (node, response) ->
            response
                .get()
                .ifPresent(
                    holding ->
                        weightsByHeight.merge(
                            holding.archivedHeight(), (long) node.weight(), Long::sum)));
    long weight = 0;
    for (Map.Entry<Long, Long> level : weightsByHeight.descendingMap().entrySet()) {
      weight += level.getValue();
      if (3 * weight > thirdCount * snapshot.totalWeight()) {
        return level.getKey();
      }
    }
    return 0;
  }
}

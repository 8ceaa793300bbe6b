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
   * Returns the height up to which an honest node has checked the blocks from {@code firstHeight}.
   * Repeats the query while it advances, since a peer reads a limited amount for each.
   */
  long confirmBlocks(long firstHeight, long lastHeight) {
    long height = firstHeight - 1;
    while (height < lastHeight) {
      long confirmedHeight = queryConfirmedHeight(height + 1, 1);
      if (confirmedHeight <= height) {
        break;
      }
      height = confirmedHeight;
    }
    return height;
  }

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

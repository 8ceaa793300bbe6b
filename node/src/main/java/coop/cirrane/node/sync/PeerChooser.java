package coop.cirrane.node.sync;

import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.ledger.Ledger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Draws peers by weight, so that most are honest even if most nodes are faulty by count. */
record PeerChooser(Ledger ledger, String ownNodeId, List<String> bootstrapPeerIds) {
  /** Returns the bootstrap peers and up to {@code nodeCount} nodes of the current snapshot. */
  List<String> drawPeerIds(int nodeCount, Set<String> excludedPeerIds) {
    Map<String, Double> drawTimes = new HashMap<>();
    for (NodeInfo node : ledger.getFinalizedState().epoch().snapshot().nodes()) {
      drawTimes.put(node.nodeId(), ThreadLocalRandom.current().nextExponential() / node.weight());
    }
    drawTimes.remove(ownNodeId);
    drawTimes.keySet().removeAll(excludedPeerIds);
    return Stream.concat(
            bootstrapPeerIds.stream().filter(peerId -> !excludedPeerIds.contains(peerId)),
            drawTimes.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .limit(nodeCount)
                .map(Map.Entry::getKey))
        .toList();
  }
}

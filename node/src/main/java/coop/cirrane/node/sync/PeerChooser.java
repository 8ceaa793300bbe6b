package coop.cirrane.node.sync;

import coop.cirrane.ledger.Ledger;
import coop.cirrane.node.rpc.PeerOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Selects the peers to sync from. */
record PeerChooser(Ledger ledger, String ownNodeId, List<String> bootstrapPeerIds) {
  /** Returns the bootstrap peers and up to {@code nodeCount} nodes of the current snapshot. */
  List<String> drawPeerIds(int nodeCount, Set<String> excludedPeerIds) {
    List<String> nodeIds =
        PeerOrder.drawPeerIds(ledger.getFinalizedState().epoch().snapshot(), ownNodeId);
    return Stream.concat(
            bootstrapPeerIds.stream().filter(Predicate.not(excludedPeerIds::contains)),
            nodeIds.stream().filter(Predicate.not(excludedPeerIds::contains)).limit(nodeCount))
        .toList();
  }

  /** Returns the other nodes in a uniform order, so that many fetching nodes load no heavy one. */
  List<String> shufflePeerIds() {
    List<String> nodeIds =
        new ArrayList<>(
            PeerOrder.drawPeerIds(ledger.getFinalizedState().epoch().snapshot(), ownNodeId));
    Collections.shuffle(nodeIds);
    return nodeIds;
  }
}

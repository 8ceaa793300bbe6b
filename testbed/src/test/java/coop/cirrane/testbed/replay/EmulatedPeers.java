package coop.cirrane.testbed.replay;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.node.NodeHost;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.health.PeerHealth;
import coop.cirrane.node.runtime.ReplicaThread;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.StorageMaintenance;
import coop.cirrane.node.sync.LedgerSync;
import coop.cirrane.node.transport.PeerTransport;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One real TLS connection from each emulated node to the real one. Thread-safe. */
final class EmulatedPeers {
  private final ReplicaThread thread;
  private final List<String> recipient;
  private final PeerTransport[] transports;

  /** {@code onMessage} gets the index of the emulated recipient, on the connections' thread. */
  EmulatedPeers(
      ReplayNetwork network,
      Resources resources,
      BiConsumer<Integer, Message> onMessage,
      Consumer<Throwable> onFailure)
      throws IOException {
    thread = resources.add(new ReplicaThread(onFailure));
    NodeInfo realNode = network.getNode(network.realIndex);
    recipient = List.of(realNode.nodeId());
    transports = new PeerTransport[network.getNodeCount()];
    for (int index : network.streamEmulatedIndexes().toArray()) {
      PeerTransport transport =
          resources.add(
              new PeerTransport(
                  thread,
                  network.genesis.ledgerId(),
                  network.getNode(index).nodeId(),
                  network.tlsKeys.get(index),
                  onFailure));
      transport.registerChannel(
          NodeHost.CONSENSUS_CHANNEL,
          new PeerTransport.DecodingHandler<>(
              Message::read, (_, message) -> onMessage.accept(index, message)));
      for (int channel :
          List.of(LedgerSync.CHANNEL, StorageMaintenance.CHANNEL, PeerHealth.CHANNEL)) {
        transport.registerChannel(channel, (_, _) -> {});
      }
      // The smallest snapshot has four nodes. Two of them refuse every dial.
      Snapshot snapshot =
          new Snapshot(
              0,
              network.genesis.snapshot().members(),
              Stream.concat(
                      Stream.of(realNode, network.getNode(index))
                          .map(node -> copyNode(node, node.address())),
                      network
                          .streamEmulatedIndexes()
                          .filter(other -> other != index)
                          .limit(2)
                          .mapToObj(
                              other -> copyNode(network.getNode(other), network.closedAddress)))
                  .toList());
      thread.execute(() -> transport.setSnapshot(snapshot));
      transport.listen(Addresses.resolve(network.getNode(index).address(), 0));
      transports[index] = transport;
    }
  }

  /** The copy has the weight 1, since no node of a snapshot may hold a third of its weight. */
  private static NodeInfo copyNode(NodeInfo node, String address) {
    return new NodeInfo(
        node.nodeId(),
        node.memberId(),
        1,
        node.region(),
        address,
        node.blsKey(),
        node.proofOfPossession(),
        node.ed25519Key(),
        node.tlsKeyHash());
  }

  /** Queues nothing while the real node is down. */
  void send(int senderIndex, Message message) {
    if (transports[senderIndex].getConnectedPeerCount() > 0) {
      transports[senderIndex].send(recipient, NodeHost.CONSENSUS_CHANNEL, message);
    }
  }

  long countConnections() {
    return Arrays.stream(transports)
        .filter(transport -> transport != null && transport.getConnectedPeerCount() > 0)
        .count();
  }
}

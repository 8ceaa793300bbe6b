package coop.cirrane.node.transport;

import com.google.common.collect.Sets;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Snapshot;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The peers of the current snapshot, the bootstrap peers, and the guests. */
final class PeerTable {
  /** Beyond this count, the keys that left the snapshot first are no longer allowed as guests. */
  private static final int MAX_RETIRED_KEY_COUNT = Limits.MAX_NODE_COUNT;

  private final String localNodeId;
  private final OutboundQueue.Totals totals;
  private final Map<String, Peer> peersById = new HashMap<>();
  private final Map<Digest, Peer> nodesByKeyHash = new HashMap<>();
  private final Set<Digest> allowedKeyHashes = new HashSet<>();
  private final Set<Digest> retiredKeyHashes = new LinkedHashSet<>();

  /** The keys for which {@link #isKnownKey} holds. Other threads read it. */
  final AtomicInteger knownKeyCount = new AtomicInteger();

  final AtomicInteger connectedCount = new AtomicInteger();
  final AtomicLong connectedWeight = new AtomicLong();

  PeerTable(String localNodeId, OutboundQueue.Totals totals) {
    this.localNodeId = localNodeId;
    this.totals = totals;
  }

  @Nullable Peer find(String peerId) {
    return peersById.get(peerId);
  }

  Collection<Peer> getAll() {
    return peersById.values();
  }

  boolean isKnownKey(Digest keyHash) {
    return nodesByKeyHash.containsKey(keyHash)
        || allowedKeyHashes.contains(keyHash)
        || retiredKeyHashes.contains(keyHash);
  }

  void allowGuest(Digest keyHash) {
    allowedKeyHashes.add(keyHash);
    updateKnownKeyCount();
  }

  private void updateKnownKeyCount() {
    knownKeyCount.set(
        Sets.union(nodesByKeyHash.keySet(), Sets.union(allowedKeyHashes, retiredKeyHashes)).size());
  }

  void addBootstrapPeer(String peerId, String address) {
    peersById.computeIfAbsent(peerId, id -> new Peer(id, null, totals)).address = address;
  }

  /** Returns a configured bootstrap peer that is connected with the key {@code keyHash}. */
  Optional<Peer> findBootstrapPeer(Digest keyHash) {
    return peersById.values().stream()
        .filter(peer -> peer.keyHash == null && peer.expectedNode == null)
        .filter(peer -> peer.connection != null && keyHash.equals(peer.connection.dialedKeyHash))
        .findAny();
  }

  Peer addUnverifiedSource(Peer node) {
    Peer source = new Peer("unverified:" + node.id, null, totals);
    source.address = node.address;
    source.expectedNode = node;
    node.unverifiedSource = source;
    peersById.put(source.id, source);
    return source;
  }

  void removeUnverifiedSource(Peer node) {
    if (node.unverifiedSource != null) {
      remove(node.unverifiedSource.id);
      node.unverifiedSource = null;
    }
  }

  /** Returns the peer behind an accepted connection, or null if its key is no longer known. */
  @Nullable Peer admit(Digest keyHash, boolean isBootstrap) {
    Peer node = nodesByKeyHash.get(keyHash);
    if (node != null && !isBootstrap) {
      return node;
    }
    return isKnownKey(keyHash)
        ? peersById.computeIfAbsent(
            toGuestId(keyHash, isBootstrap), id -> new Peer(id, keyHash, totals))
        : null;
  }

  private static String toGuestId(Digest keyHash, boolean isBootstrap) {
    return (isBootstrap ? "guest:bootstrap:" : "guest:") + keyHash;
  }

  void setSnapshot(Snapshot snapshot) {
    for (var entry : Map.copyOf(nodesByKeyHash).entrySet()) {
      int index = snapshot.indexOf(entry.getValue().id);
      if (index < 0 || !snapshot.getNode(index).tlsKeyHash().equals(entry.getKey())) {
        remove(entry.getValue().id);
        retire(entry.getKey());
      }
    }
    connectedCount.set(0);
    connectedWeight.set(0);
    int localIndex = snapshot.indexOf(localNodeId);
    int localWeight = localIndex < 0 ? 0 : snapshot.getWeight(localIndex);
    for (NodeInfo node : snapshot.nodes()) {
      if (!node.nodeId().equals(localNodeId)) {
        updateNode(node).isLighter =
            node.weight() < localWeight
                || (node.weight() == localWeight && node.nodeId().compareTo(localNodeId) > 0);
      }
    }
    updateKnownKeyCount();
  }

  private void retire(Digest keyHash) {
    nodesByKeyHash.remove(keyHash);
    retiredKeyHashes.add(keyHash);
    if (retiredKeyHashes.size() > MAX_RETIRED_KEY_COUNT) {
      Digest oldest = retiredKeyHashes.iterator().next();
      retiredKeyHashes.remove(oldest);
      remove(toGuestId(oldest, false));
      remove(toGuestId(oldest, true));
    }
  }

  private Peer updateNode(NodeInfo node) {
    Peer peer =
        peersById.computeIfAbsent(node.nodeId(), id -> new Peer(id, node.tlsKeyHash(), totals));
    if (nodesByKeyHash.put(node.tlsKeyHash(), peer) == null) {
      // A guest that has become a node reconnects under its node ID.
      remove(toGuestId(node.tlsKeyHash(), false));
    }
    if (!node.address().equals(peer.address)) {
      removeUnverifiedSource(peer);
      peer.address = node.address();
      peer.failedDialCount = 0;
      peer.nextDialTimeNs = System.nanoTime();
    }
    peer.weight = node.weight();
    if (peer.connection != null) {
      addConnected(peer, 1);
    }
    return peer;
  }

  private void remove(String peerId) {
    Peer peer = peersById.remove(peerId);
    if (peer != null) {
      removeUnverifiedSource(peer);
      peer.isRemoved = true;
      // The frames that end its last epoch may still wait for the end of this task.
      peer.flush();
      peer.disconnect();
    }
  }

  /** Adds a snapshot node to the connected totals ({@code sign} 1) or subtracts it (-1). */
  void addConnected(Peer peer, int sign) {
    if (peer.weight > 0 && !peer.isRemoved) {
      connectedCount.addAndGet(sign);
      connectedWeight.addAndGet((long) sign * peer.weight);
    }
  }

  /** Frees outbound memory at the expense of the peer that is furthest behind. */
  void clearOldestQueue() {
    long nowNs = System.nanoTime();
    Peer slowest =
        peersById.values().stream()
            .filter(peer -> peer.outboundQueue.getByteCount() > 0)
            .min(Comparator.comparingLong(peer -> peer.outboundQueue.getOldestTimeNs() - nowNs))
            .orElseThrow();
    if (slowest.outboundQueue.hasPartialFrame()) {
      slowest.disconnect();
    } else {
      slowest.outboundQueue.clear();
    }
  }
}

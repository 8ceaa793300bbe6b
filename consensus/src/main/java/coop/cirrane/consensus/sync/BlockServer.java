package coop.cirrane.consensus.sync;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.collect.WeightedFairQueue;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.Limits;
import coop.cirrane.core.block.ChainSegment;
import coop.cirrane.core.block.SignedBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.vote.Views;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serves blocks to peers that lack them, at a limited byte rate. Requests beyond it wait, and peers
 * share the rate by their weight plus the mean weight, so that each has a minimum.
 */
public final class BlockServer {
  static final int SEGMENT_BYTE_COUNT = 2 << 20;
  private static final int MAX_CONCURRENT_READ_COUNT = 2;
  private static final long MAX_RECENT_BYTES = 4 << 20;
  private static final int MAX_RECENT_COUNT = 2 * Views.WINDOW_LENGTH;

  /** Applies if the store can serve the older blocks. More would outlive the young generation. */
  private static final int MAX_COVERED_RECENT_COUNT = 16;

  private static final long BYTES_PER_MS = 32_000;
  private static final long PEER_BYTES_PER_MS = 16_000;

  private static final long BURST_MS = 250;
  private static final int MAX_REQUESTS_PER_PEER = 8;

  /** {@code isRead} is whether {@code serve} reads the disk. */
  private record Request(String peerId, long receivedMs, boolean isRead, Runnable serve) {}

  private final ReplicaContext replica;
  private final WeightedFairQueue<String, Request> requests =
      new WeightedFairQueue<>(MAX_REQUESTS_PER_PEER, 2 * Limits.MAX_NODE_COUNT);
  private final Set<String> readingPeerIds = new HashSet<>();

  /** The last committed blocks. The store lacks their leader signatures. */
  private final LinkedHashMap<Digest, SignedBlock> recentBlocks = new LinkedHashMap<>();

  private long recentByteCount;

  /** The time until which the bytes served so far use up the rate. */
  private long busyUntilMs = ReplicaContext.NEVER_MS;

  private final Map<String, Long> busyUntilMsByPeer = new HashMap<>();
  private boolean isWakeUpScheduled;

  public BlockServer(ReplicaContext replica) {
    this.replica = replica;
  }

  /** {@code hasHead} is whether the store holds a head for the block. */
  public void addCommitted(SignedBlock signed, boolean hasHead) {
    recentBlocks.put(
        signed.block().hash(),
        new SignedBlock(signed.block().withoutDecodedBody(), signed.signature()));
    recentByteCount += signed.block().getBodyByteCount();
    while (recentBlocks.size() > (hasHead ? MAX_COVERED_RECENT_COUNT : MAX_RECENT_COUNT)
        || (recentByteCount > MAX_RECENT_BYTES && recentBlocks.size() > 1)) {
      recentByteCount -= recentBlocks.pollFirstEntry().getValue().block().getBodyByteCount();
    }
  }

  public void serveBlock(String peerId, Digest blockHash, BlockTree tree) {
    if (findBlock(blockHash, tree) != null) {
      enqueue(peerId, false, () -> sendBlock(peerId, blockHash, tree));
    }
  }

  public void serveChain(String peerId, Message.ChainRequest request) {
    if (request.fromHeight() < 1
        || request.fromHeight() > replica.getFinalizedState().height()
        || request.blockCount() == 0
        || !enqueue(peerId, true, () -> readChain(peerId, request))) {
      sendChain(peerId, Optional.empty());
    }
  }

  @CanIgnoreReturnValue
  private boolean enqueue(String peerId, boolean isRead, Runnable serve) {
    if (!requests.add(peerId, new Request(peerId, replica.getNowMs(), isRead, serve))) {
      return false;
    }
    serveRequests();
    return true;
  }

  private void serveRequests() {
    while (busyUntilMs < replica.getNowMs() + BURST_MS) {
      Request request = requests.removeNext(this::isReady).orElse(null);
      if (request == null) {
        break;
      }
      if (!isAbandoned(request)) {
        request.serve().run();
      }
    }
    if (!isWakeUpScheduled && !requests.isEmpty()) {
      isWakeUpScheduled = true;
      replica
          .host()
          .schedule(
              Tuning.POLL_INTERVAL_MS,
              () -> {
                isWakeUpScheduled = false;
                serveRequests();
              });
    }
  }

  private boolean isReady(Request request) {
    return busyUntilMsByPeer.getOrDefault(request.peerId(), ReplicaContext.NEVER_MS)
            < replica.getNowMs() + BURST_MS
        && (!request.isRead()
            || (readingPeerIds.size() < MAX_CONCURRENT_READ_COUNT
                && !readingPeerIds.contains(request.peerId())));
  }

  /** Returns whether the sender has probably asked another peer by now. */
  private boolean isAbandoned(Request request) {
    return replica.getNowMs() - request.receivedMs() > Tuning.MAX_BLOCK_RETRY_MS;
  }

  private @Nullable SignedBlock findBlock(Digest blockHash, BlockTree tree) {
    PendingBlock pending = tree.find(blockHash);
    return pending != null ? pending.signed : recentBlocks.get(blockHash);
  }

  private void sendBlock(String peerId, Digest blockHash, BlockTree tree) {
    SignedBlock signed = findBlock(blockHash, tree);
    if (signed != null) {
      charge(peerId, BlockBudget.countBytes(signed.block()));
      replica.send(
          peerId, new Message.BlockProposal(signed.block().header().epoch(), signed, List.of()));
    }
  }

  private void readChain(String peerId, Message.ChainRequest request) {
    readingPeerIds.add(peerId);
    replica
        .host()
        .offload(
            () ->
                replica
                    .ledger()
                    .readChain(request.fromHeight(), SEGMENT_BYTE_COUNT, request.blockCount()),
            segment -> {
              readingPeerIds.remove(peerId);
              charge(
                  peerId,
                  segment.stream()
                      .flatMap(found -> found.blocks().stream())
                      .mapToLong(BlockBudget::countBytes)
                      .sum());
              sendChain(peerId, segment);
              serveRequests();
            });
  }

  private void sendChain(String peerId, Optional<ChainSegment> segment) {
    replica.send(
        peerId, new Message.ChainResponse(replica.getFinalizedState().epoch().number(), segment));
  }

  /** An empty reply costs as much as an empty block. */
  private void charge(String peerId, long byteCount) {
    long cost = Math.max(byteCount, BlockBudget.BLOCK_OVERHEAD_BYTES);
    Snapshot snapshot = replica.getFinalizedState().epoch().snapshot();
    int peerIndex = snapshot.indexOf(peerId);
    long meanWeight = Math.ceilDiv(snapshot.totalWeight(), snapshot.nodeCount());
    requests.charge(peerId, cost, meanWeight + (peerIndex < 0 ? 0 : snapshot.getWeight(peerIndex)));
    long nowMs = replica.getNowMs();
    busyUntilMs = Math.max(busyUntilMs, nowMs) + Math.ceilDiv(cost, BYTES_PER_MS);
    busyUntilMsByPeer.values().removeIf(untilMs -> untilMs <= nowMs);
    busyUntilMsByPeer.put(
        peerId,
        busyUntilMsByPeer.getOrDefault(peerId, nowMs) + Math.ceilDiv(cost, PEER_BYTES_PER_MS));
  }
}

package coop.cirrane.node.storage;

import com.google.common.util.concurrent.RateLimiter;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends storage requests to peers, matches their responses, and serves their requests. Thread-safe.
 */
final class StoragePeers implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoragePeers.class);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(3);
  private static final double MAX_RESPONSES_PER_SECOND = 50;

  private final BiConsumer<String, Encodable> send;
  private final HistoryServer server;
  private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();

  /** Starts at a random value, so that a response to an earlier process matches no request. */
  private final AtomicLong lastRequestId = new AtomicLong(new Random().nextLong());

  /** A peer has one request in the queue at most, so that it cannot starve the others. */
  private final Set<String> queuedPeerIds = ConcurrentHashMap.newKeySet();

  private final RateLimiter responseLimiter = RateLimiter.create(MAX_RESPONSES_PER_SECOND);
  private final ThreadPoolExecutor serverThread =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(Limits.MAX_NODE_COUNT),
          Thread.ofPlatform().name("storage-server").daemon().factory());

  /** The result is decoded by the caller, off the replica thread. */
  private record PendingRequest(String peerId, CompletableFuture<byte[]> response) {}

  StoragePeers(BiConsumer<String, Encodable> send, HistoryServer server) {
    this.send = send;
    this.server = server;
  }

  /** Does no disk or signature work. Throws {@link DecodingException} for a malformed request. */
  void onMessage(String peerId, byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    var _ = reader.readByte();
    long requestId = reader.readLong();
    if (StorageMessage.isResponseTag(reader.readByte())) {
      PendingRequest pending = pendingRequests.get(requestId);
      if (pending != null && pending.peerId().equals(peerId)) {
        pending.response().complete(payload);
      }
    } else if (ByteReader.decode(payload, StorageMessage::read).body()
            instanceof StorageMessage.Request request
        && queuedPeerIds.add(peerId)) {
      try {
        serverThread.execute(() -> serveRequest(peerId, requestId, request));
      } catch (RejectedExecutionException _) {
        queuedPeerIds.remove(peerId);
      }
    }
  }

  private void serveRequest(String peerId, long requestId, StorageMessage.Request request) {
    responseLimiter.acquire();
    queuedPeerIds.remove(peerId);
    try {
      send.accept(peerId, new StorageMessage(requestId, server.createResponse(request)));
    } catch (RuntimeException e) {
      LOGGER.warn("Cannot answer a storage request of {}", peerId, e);
    }
  }

  /**
   * Sends a request. The supplier waits for the response, and is empty after a timeout or a
   * malformed one.
   */
  <T extends StorageMessage.Body> Supplier<Optional<T>> sendRequest(
      String peerId, StorageMessage.Request request, Class<T> responseType) {
    long requestId = lastRequestId.incrementAndGet();
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    pendingRequests.put(requestId, new PendingRequest(peerId, response));
    response
        .completeOnTimeout(new byte[0], RESPONSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenRun(() -> pendingRequests.remove(requestId));
    send.accept(peerId, new StorageMessage(requestId, request));
    return () -> {
      try {
        return Optional.of(ByteReader.decode(response.join(), StorageMessage::read).body())
            .filter(responseType::isInstance)
            .map(responseType::cast);
      } catch (DecodingException _) {
        return Optional.empty();
      }
    };
  }

  /**
   * Returns the other nodes of {@code snapshot} in a random order that favors weight, since most
   * nodes by count may be faulty.
   */
  static List<String> drawPeerIds(Snapshot snapshot, String ownNodeId) {
    Random random = new Random();
    return snapshot.nodes().stream()
        .filter(node -> !node.nodeId().equals(ownNodeId))
        .map(node -> Map.entry(node.nodeId(), random.nextExponential() / node.weight()))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public void close() {
    serverThread.shutdownNow();
    serverThread.close();
    pendingRequests.values().forEach(pending -> pending.response().complete(new byte[0]));
  }
}

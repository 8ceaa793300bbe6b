package coop.cirrane.node.storage;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.node.objectstore.ArchiveWaits;
import coop.cirrane.node.rpc.PendingRequests;
import coop.cirrane.node.rpc.RequestQueue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends storage requests to peers, matches their responses, and serves their requests. Thread-safe.
 */
final class StoragePeers implements AutoCloseable {

  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(3);
  private static final double MAX_RESPONSES_PER_SECOND = 50;

  private final BiConsumer<String, Encodable> send;
  private final HistoryServer server;

  /** The caller decodes a response, off the replica thread. */
  private final PendingRequests<byte[]> pendingRequests = new PendingRequests<>(RESPONSE_TIMEOUT);

  private final RateLimiter responseLimiter = RateLimiter.create(MAX_RESPONSES_PER_SECOND);
  private final ExecutorService serverThread =
      Executors.newSingleThreadExecutor(
          ArchiveWaits.allowWaits(Thread.ofPlatform().name("storage-server").daemon().factory()));

  /** An honest peer awaits its receipts and one response for its maintenance thread. */
  private final RequestQueue requestQueue =
      new RequestQueue(serverThread, ReceiptFetcher.MAX_CONCURRENT_FETCH_COUNT + 1);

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
      pendingRequests.completeRequest(peerId, requestId, payload);
    } else if (ByteReader.decode(payload, StorageMessage::read).body()
        instanceof StorageMessage.Request request) {
      requestQueue.submitRequest(
          peerId,
          () -> {
            responseLimiter.acquire();
            send.accept(peerId, new StorageMessage(requestId, server.createResponse(request)));
          });
    }
  }

  /**
   * Sends a request. The supplier waits for the response, and is empty after a timeout or a
   * malformed one.
   */
  <T extends StorageMessage.Body> Supplier<Optional<T>> sendRequest(
      String peerId, StorageMessage.Request request, Class<T> responseType) {
    CompletableFuture<Optional<byte[]>> response = startRequest(peerId, request);
    return () -> decodeResponse(response.join(), responseType);
  }

  /**
   * Like {@link #sendRequest} for each peer. The stream waits for the results in the order of their
   * arrival.
   */
  <T extends StorageMessage.Body> Stream<Map.Entry<String, Optional<T>>> sendRequests(
      List<String> peerIds, StorageMessage.Request request, Class<T> responseType) {
    BlockingQueue<Map.Entry<String, Optional<byte[]>>> results = new LinkedBlockingQueue<>();
    for (String peerId : peerIds) {
      startRequest(peerId, request).thenAccept(payload -> results.add(Map.entry(peerId, payload)));
    }
    return peerIds.stream()
        .map(_ -> Uninterruptibles.takeUninterruptibly(results))
        .map(result -> Map.entry(result.getKey(), decodeResponse(result.getValue(), responseType)));
  }

  private CompletableFuture<Optional<byte[]>> startRequest(
      String peerId, StorageMessage.Request request) {
    return pendingRequests.startRequest(
        peerId, requestId -> send.accept(peerId, new StorageMessage(requestId, request)));
  }

  private static <T> Optional<T> decodeResponse(Optional<byte[]> response, Class<T> responseType) {
    try {
      return response
          .map(payload -> ByteReader.decode(payload, StorageMessage::read).body())
          .filter(responseType::isInstance)
          .map(responseType::cast);
    } catch (DecodingException _) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    pendingRequests.close();
    serverThread.close();
  }
}

package coop.cirrane.node.api;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.ledger.archive.BundleTooLargeException;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the receipts of one stream. It keeps one bundle in flight, so that a slow client gets fewer
 * and larger bundles. A deferred bundle is followed by a WebSocket ping, and the next one waits for
 * the pong, since a new receipt cannot pass what the socket already holds. The state is confined to
 * the event loop.
 */
final class ReceiptSender {
  private static final long PONG_TIMEOUT_MS = 1_000;

  private final StreamSession.Services services;
  private final InetAddress clientAddress;
  private final Channel channel;
  private final BiConsumer<Digest, ApiError> refuse;
  private final ReceiptQueue unsentDecisions = new ReceiptQueue();

  /** The halves of bundles whose ballots were too large. */
  private final Deque<Map<Long, Digest>> splitBundles = new ArrayDeque<>();

  private BundleEncoder encoder;
  private long knownEpoch;
  private long oldestDecisionTimeNs;
  private boolean isBundleDeferred;
  private boolean isBundleInFlight;

  /** Set while the client may not have read the last deferred bundle. */
  private @Nullable Future<?> pongTimeout;

  ReceiptSender(
      StreamSession.Services services,
      InetAddress clientAddress,
      Channel channel,
      BiConsumer<Digest, ApiError> refuse) {
    this.services = services;
    this.clientAddress = clientAddress;
    this.channel = channel;
    this.refuse = refuse;
    encoder = new BundleEncoder(services.archive(), false, System::nanoTime);
  }

  /** Requires that no receipt has been sent. */
  void allowSharing() {
    encoder = new BundleEncoder(services.archive(), true, System::nanoTime);
  }

  /** Requires that no receipt has been sent, and must follow {@link #allowSharing}. */
  void allowAbridgedTransitions() {
    encoder.allowAbridgedTransitions();
  }

  boolean isSharing() {
    return encoder.isSharing();
  }

  void setKnownEpoch(long epoch) {
    knownEpoch = Math.max(0, epoch);
  }

  /** Each decision keeps its subscription's share of the limit until it is in a bundle. */
  void addDecision(Entry entry, long subscriptionTimeNs, long decisionTimeNs) {
    unsentDecisions.add(entry, subscriptionTimeNs, decisionTimeNs);
  }

  void discardDecisions() {
    services.subscriptionLimiter().release(clientAddress, unsentDecisions.size());
    unsentDecisions.clear();
    splitBundles.clear();
  }

  /** Starts a bundle, unless one is in flight. */
  void sendNextBundle() {
    if (isBundleInFlight) {
      return;
    }
    Map<Long, Digest> proposalIdsByIndex =
        splitBundles.isEmpty() ? takeDecisions() : splitBundles.removeFirst();
    if (proposalIdsByIndex.isEmpty()) {
      return;
    }
    isBundleInFlight = true;
    long epoch = knownEpoch;
    long decisionTimeNs = oldestDecisionTimeNs;
    CompletableFuture.supplyAsync(
            () -> encodeBundle(List.copyOf(proposalIdsByIndex.keySet()), epoch),
            services.receiptThread())
        .whenCompleteAsync(
            (message, failure) -> {
              if (failure == null) {
                services.metrics().countReceipts(proposalIdsByIndex.size(), decisionTimeNs);
                writeBundle(message);
              } else if (failure.getCause() instanceof BundleTooLargeException) {
                for (List<Map.Entry<Long, Digest>> half :
                    Lists.partition(
                            List.copyOf(proposalIdsByIndex.entrySet()),
                            Math.ceilDiv(proposalIdsByIndex.size(), 2))
                        .reversed()) {
                  splitBundles.addFirst(ImmutableMap.copyOf(half));
                }
                finishBundle();
              } else {
                ApiError error =
                    new ApiError(ErrorCode.UNAVAILABLE, ApiErrors.fromFailure(failure).message());
                proposalIdsByIndex.values().forEach(id -> refuse.accept(id, error));
                finishBundle();
              }
            },
            channel.eventLoop());
  }

  private void writeBundle(WebSocketFrame message) {
    ChannelFuture written = channel.write(message);
    if (isBundleDeferred && pongTimeout == null) {
      channel.write(new PingWebSocketFrame());
      pongTimeout =
          channel.eventLoop().schedule(this::onPong, PONG_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    }
    channel.flush();
    written.addListener(_ -> finishBundle());
  }

  void onPong() {
    if (pongTimeout != null) {
      pongTimeout.cancel(false);
      pongTimeout = null;
      sendNextBundle();
    }
  }

  private void finishBundle() {
    isBundleInFlight = false;
    sendNextBundle();
  }

  private Map<Long, Digest> takeDecisions() {
    Map<Long, Digest> proposalIdsByIndex = new LinkedHashMap<>();
    List<ReceiptQueue.Item> items = unsentDecisions.takeBundle(pongTimeout == null);
    if (!items.isEmpty()) {
      oldestDecisionTimeNs = items.getFirst().decisionTimeNs();
      isBundleDeferred = items.getFirst().isDeferred();
      services.subscriptionLimiter().release(clientAddress, items.size());
    }
    for (ReceiptQueue.Item item : items) {
      proposalIdsByIndex.put(item.entry().index(), getDecision(item.entry()).proposalId());
    }
    return proposalIdsByIndex;
  }

  private WebSocketFrame encodeBundle(List<Long> ledgerIndexes, long epoch) {
    if (!channel.isActive()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "the client has disconnected");
    }
    return new BinaryWebSocketFrame(encoder.encodeFrame(ledgerIndexes, epoch, channel.alloc()));
  }

  static Entry.Decision getDecision(Entry entry) {
    return (Entry.Decision) entry.content();
  }
}

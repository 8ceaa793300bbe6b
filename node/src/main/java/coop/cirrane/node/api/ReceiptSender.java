package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.api.TransitionPages;
import coop.cirrane.core.block.EpochTransition;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.ledger.archive.BundleStream;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.net.InetAddress;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the receipts of one stream. It keeps one bundle in flight, so that a slow client gets fewer
 * and larger bundles. The deferred bundles of one turn are followed by a WebSocket ping, and the
 * next turn waits for the pong, since a new receipt cannot pass what the socket already holds. The
 * state is confined to the event loop.
 */
final class ReceiptSender {
  private static final long PONG_TIMEOUT_MS = 1_000;

  private final StreamSession.Services services;
  private final InetAddress clientAddress;
  private final Channel channel;
  private final BiConsumer<Digest, ApiError> refuse;
  private final ReceiptQueue unsentDecisions = new ReceiptQueue();

  /** The decisions that were taken from the queue, and that the last bundle could not hold. */
  private final NavigableMap<Long, Digest> takenIdsByIndex = new TreeMap<>();

  private final BundleStream bundles;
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
      BiConsumer<Digest, ApiError> refuse,
      boolean abridgesTransitions) {
    this.services = services;
    this.clientAddress = clientAddress;
    this.channel = channel;
    this.refuse = refuse;
    bundles =
        services
            .archive()
            .openBundleStream(
                abridgesTransitions ? TransitionPages::abridgeList : ReceiptSender::checkListSize);
  }

  /** A bundle is encoded in memory, and no client accepts a larger message. */
  private static List<EpochTransition> checkListSize(List<EpochTransition> transitions) {
    long byteCount = 0;
    for (EpochTransition transition : transitions) {
      byteCount += transition.encode().length;
      checkArgument(
          byteCount <= ApiLimits.MAX_RESPONSE_BYTES,
          "the transitions exceed %s bytes; subscribe with a later known epoch, or connect with the header %s",
          ApiLimits.MAX_RESPONSE_BYTES,
          TransitionPages.REQUEST_HEADER);
    }
    return transitions;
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
    takenIdsByIndex.clear();
  }

  /** Starts a bundle, unless one is in flight. */
  void sendNextBundle() {
    if (isBundleInFlight) {
      return;
    }
    if (takenIdsByIndex.isEmpty()) {
      takeDecisions();
    }
    if (takenIdsByIndex.isEmpty()) {
      return;
    }
    isBundleInFlight = true;
    long epoch = knownEpoch;
    NavigableSet<Long> unsentIndexes = new TreeSet<>(takenIdsByIndex.navigableKeySet());
    List<Entry> following = isBundleDeferred ? unsentDecisions.listFollowingDecisions() : List.of();
    CompletableFuture.supplyAsync(
            () -> encodeBundle(unsentIndexes, following, epoch), services.receiptThread())
        .whenCompleteAsync(
            (message, failure) -> {
              if (failure == null) {
                int takenCount = takenIdsByIndex.size();
                takenIdsByIndex.keySet().retainAll(unsentIndexes);
                services
                    .metrics()
                    .countReceipts(takenCount - takenIdsByIndex.size(), oldestDecisionTimeNs);
                writeBundle(message);
              } else {
                ApiError error =
                    new ApiError(ErrorCode.UNAVAILABLE, ApiErrors.fromFailure(failure).message());
                takenIdsByIndex.values().forEach(id -> refuse.accept(id, error));
                takenIdsByIndex.clear();
                finishBundle();
              }
            },
            channel.eventLoop());
  }

  private void writeBundle(WebSocketFrame message) {
    ChannelFuture written = channel.write(message);
    if (isBundleDeferred && takenIdsByIndex.isEmpty()) {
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

  private void takeDecisions() {
    List<ReceiptQueue.Item> items = unsentDecisions.takeBundle(pongTimeout == null);
    if (!items.isEmpty()) {
      oldestDecisionTimeNs = items.getFirst().decisionTimeNs();
      isBundleDeferred = items.getFirst().isDeferred();
      services.subscriptionLimiter().release(clientAddress, items.size());
    }
    for (ReceiptQueue.Item item : items) {
      takenIdsByIndex.put(item.ledgerIndex(), item.proposalId());
    }
  }

  private WebSocketFrame encodeBundle(
      NavigableSet<Long> ledgerIndexes, List<Entry> following, long epoch) {
    if (!channel.isActive()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, "the client has disconnected");
    }
    return StreamSocket.toMessage(
        new StreamFrame.Receipts(
            bundles.writeBundle(
                ledgerIndexes,
                following,
                services.archive().findLatestHead().orElseThrow(),
                epoch)));
  }

  static Entry.Decision getDecision(Entry entry) {
    return (Entry.Decision) entry.content();
  }
}

package coop.cirrane.client;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.receipt.VerifiedReceipt;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The streams of one client. It opens them on demand, watches their health, batches their writes
 * and verifies the receipts that they deliver. The state is confined to one event loop.
 */
final class StreamPool implements StreamConnection.Listener {
  /** Frames that are at least this far apart cost a busy node fewer wake-ups. */
  private static final long FLUSH_INTERVAL_NS = 4_000_000L;

  /** A node is behind if it lacks an entry that was verified this long ago. */
  private static final long MAX_LAG_NS = 450_000_000L;

  /** It stays so until its lag is below this, so that it is not used while it catches up. */
  private static final long CAUGHT_UP_LAG_NS = 150_000_000L;

  private record LedgerSample(long timeNs, long verifiedSize) {}

  /** The bundles of one node that await their verification, in the order of their arrival. */
  private static final class UnverifiedBundles {
    final SequencedMap<Object, Long> arrivalTimesNs = new LinkedHashMap<>();
    int byteCount;
  }

  /** Receives the events of all streams on the event loop. */
  interface Listener {
    void onReceipt(StreamConnection connection, VerifiedReceipt receipt);

    void onRefusal(StreamConnection connection, Digest id, ApiError error);

    void onAccepted(StreamConnection connection, Digest id);

    void onDecided(StreamConnection connection, Digest id);

    void onOpened();

    void onClosed(StreamConnection connection);
  }

  private final ClientContext context;
  private final EventLoop eventLoop;
  private final Listener listener;
  private final List<StreamConnection> connections;
  private final Set<StreamConnection> connectionsToFlush = new LinkedHashSet<>();
  private final Set<StreamConnection> usedConnections = new LinkedHashSet<>();
  private final Map<StreamConnection, UnverifiedBundles> unverifiedByConnection = new HashMap<>();
  private final Map<URI, StreamTransitions> transitionsByNode = new HashMap<>();
  private final List<CompletableFuture<Boolean>> connectResults = new ArrayList<>();
  private long lastFlushNs = System.nanoTime();
  private final Deque<LedgerSample> ledgerSamples = new ArrayDeque<>();
  private String lastConnectionFailure = "no node answers";

  StreamPool(ClientContext context, EventLoop eventLoop, List<URI> nodes, Listener listener) {
    this.context = context;
    this.eventLoop = eventLoop;
    this.listener = listener;
    connections =
        nodes.stream().map(node -> new StreamConnection(context, eventLoop, node, this)).toList();
  }

  /** Returns the connections in order of preference. */
  List<StreamConnection> getConnections() {
    return connections;
  }

  String getLastConnectionFailure() {
    return lastConnectionFailure;
  }

  /** Opens the first two streams. Thread-safe. The result is whether the first node answered. */
  CompletableFuture<Boolean> connect() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    eventLoop.execute(
        () -> {
          if (connections.size() > 1) {
            useConnection(connections.get(1), System.nanoTime());
          }
          if (connections.getFirst().isResponsive()) {
            result.complete(true);
          } else {
            connectResults.add(result);
            useConnection(connections.getFirst(), System.nanoTime());
          }
        });
    return result.completeOnTimeout(false, 10, TimeUnit.SECONDS);
  }

  void close(String reason) {
    usedConnections.forEach(connection -> connection.close(reason));
    transitionsByNode.values().forEach(StreamTransitions::close);
  }

  void checkLiveness(long nowNs) {
    usedConnections.forEach(connection -> connection.checkLiveness(nowNs));
  }

  /** Sends the pings, watches and unsubscriptions, which wait for a tick or for a proposal. */
  void flushAll() {
    List.copyOf(usedConnections).forEach(connection -> connection.flush(context.getKnownEpoch()));
  }

  boolean isVerifying(StreamConnection connection) {
    return !getUnverified(connection).arrivalTimesNs.isEmpty();
  }

  /**
   * Returns whether a bundle that arrived before {@code timeNs} still waits for this client. One
   * that waits for the node's transitions does not count, since a faulty node can withhold them.
   */
  boolean hasUnverifiedBundleBefore(StreamConnection connection, long timeNs) {
    Map.Entry<Object, Long> oldest = getUnverified(connection).arrivalTimesNs.firstEntry();
    return oldest != null
        && oldest.getValue() - timeNs < 0
        && !getTransitions(connection).isFetching();
  }

  private UnverifiedBundles getUnverified(StreamConnection connection) {
    return unverifiedByConnection.computeIfAbsent(connection, _ -> new UnverifiedBundles());
  }

  private StreamTransitions getTransitions(StreamConnection connection) {
    return transitionsByNode.computeIfAbsent(
        connection.getNode(), node -> new StreamTransitions(context, eventLoop, node));
  }

  void sampleLedgerSize(long nowNs) {
    ledgerSamples.add(new LedgerSample(nowNs, context.getVerifiedLedgerSize()));
    while (nowNs - ledgerSamples.getFirst().timeNs() > 2 * MAX_LAG_NS) {
      ledgerSamples.removeFirst();
    }
  }

  private long getExpectedLedgerSize(StreamConnection connection) {
    long timeNs = System.nanoTime() - (connection.isBehind() ? CAUGHT_UP_LAG_NS : MAX_LAG_NS);
    for (LedgerSample sample : ledgerSamples.reversed()) {
      if (sample.timeNs() - timeNs <= 0) {
        return sample.verifiedSize();
      }
    }
    return 0;
  }

  /** Makes {@code connection} a holder of {@code pending}. */
  void send(StreamConnection connection, PendingProposal pending) {
    pending.holders.add(connection);
    if (pending.proposal == null) {
      connection.enqueueSubscribe(pending.id);
    } else {
      pending.deliveries.recordSent(connection.getNode());
      context.reportDelivery(pending.id, connection.getNode());
      connection.enqueueProposal(pending.proposal);
    }
    scheduleFlush(connection);
  }

  void subscribe(StreamConnection connection, Digest id) {
    connection.enqueueSubscribe(id);
    scheduleFlush(connection);
  }

  void useConnection(StreamConnection connection, long nowNs) {
    if (!connection.isResponsive()) {
      usedConnections.add(connection);
      connection.connect(nowNs);
    }
  }

  /** Flushes after the tasks that are already queued, so that their proposals share a frame. */
  private void scheduleFlush(StreamConnection connection) {
    if (connectionsToFlush.add(connection) && connectionsToFlush.size() == 1) {
      eventLoop.schedule(
          this::flushConnections,
          lastFlushNs + FLUSH_INTERVAL_NS - System.nanoTime(),
          TimeUnit.NANOSECONDS);
    }
  }

  private void flushConnections() {
    lastFlushNs = System.nanoTime();
    List<StreamConnection> flushed = List.copyOf(connectionsToFlush);
    connectionsToFlush.clear();
    flushed.forEach(connection -> connection.flush(context.getKnownEpoch()));
  }

  @Override
  public void onFrame(StreamConnection connection, StreamFrame frame) {
    switch (frame) {
      case StreamFrame.Pong pong -> connection.applyPong(pong, getExpectedLedgerSize(connection));
      case StreamFrame.Refused refused ->
          refused.proposalIds().forEach(id -> listener.onRefusal(connection, id, refused.error()));
      case StreamFrame.Accepted accepted ->
          accepted.proposalIds().forEach(id -> listener.onAccepted(connection, id));
      case StreamFrame.Decided decided -> {
        decided.proposalIds().forEach(connection::cancelUnsubscribe);
        decided.proposalIds().forEach(id -> listener.onDecided(connection, id));
      }
      case StreamFrame.Receipts receipts -> startVerification(connection, receipts.bundleBytes());
      default -> connection.close("it sent a client's frame");
    }
  }

  @Override
  public void onOpened(StreamConnection connection) {
    completeConnect(connection, true);
    listener.onOpened();
  }

  @Override
  public void onClosed(StreamConnection connection, String reason) {
    completeConnect(connection, false);
    lastConnectionFailure = connection.getNode() + ": " + reason;
    listener.onClosed(connection);
  }

  private void completeConnect(StreamConnection connection, boolean isOpen) {
    if (connection.equals(connections.getFirst())) {
      connectResults.forEach(result -> result.complete(isOpen));
      connectResults.clear();
    }
  }

  private void startVerification(StreamConnection connection, byte[] bundleBytes) {
    int byteCount = bundleBytes.length;
    UnverifiedBundles unverified = getUnverified(connection);
    if (unverified.byteCount > ApiLimits.MAX_RESPONSE_BYTES) {
      connection.close("its receipts arrive faster than they are verified");
      return;
    }
    Object bundleKey = new Object();
    unverified.arrivalTimesNs.put(bundleKey, System.nanoTime());
    unverified.byteCount += byteCount;
    connection
        .getBundleVerifier()
        .verifyBundle(bundleBytes, getTransitions(connection))
        .whenCompleteAsync(
            (receipts, failure) -> {
              unverified.arrivalTimesNs.remove(bundleKey);
              unverified.byteCount -= byteCount;
              if (failure == null) {
                context.recordVerifiedHead(receipts.getFirst().head());
                receipts.forEach(receipt -> listener.onReceipt(connection, receipt));
              } else {
                connection.reject(
                    "it sent an invalid receipt: " + StreamConnection.describeFailure(failure));
              }
            },
            eventLoop);
  }
}

package coop.cirrane.node.transport;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.RateLimiter;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Encodable;
import coop.cirrane.core.epoch.Release;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.runtime.FileDescriptors;
import coop.cirrane.node.runtime.ReplicaThread;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authenticated, ordered, lossy frames between this node and every other. All state belongs to the
 * replica thread; only the methods that say so may be called elsewhere. docs/internals/transport.md
 * states the protocol and its limits.
 */
public final class PeerTransport implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerTransport.class);

  /** The limit of each of: all outbound queues, all incomplete frames, all inbound backlogs. */
  static final long MAX_BUFFERED_BYTES = 48 << 20;

  /**
   * What each peer may buffer inbound beside that total. Every node can send a new leader one of
   * the largest proposals at once, after a burst of small ones.
   */
  static final int RESERVED_BYTES_PER_PEER = 224 << 10;

  public static final int MAX_GUEST_PAYLOAD_BYTES = 64 << 10;

  /** A broadcast or a large frame is written at once. Others wait for the end of the task. */
  private static final int BROADCAST_PEER_COUNT = 8;

  private static final int LARGE_FRAME_BYTES = 8 << 10;

  /** A peer that loses its connection sooner than this is redialed with a growing backoff. */
  private static final Duration STABLE_CONNECTION_AGE = Duration.ofSeconds(10);

  /** Receives the frames of one channel on the replica thread. */
  @FunctionalInterface
  public interface Handler {
    /**
     * May throw {@link DecodingException} before it has changed anything; the frame is then logged.
     */
    void onFrame(String peerId, byte[] payload);

    /** Does the part of {@link #onFrame} that may run on any thread, and returns the rest. */
    default Runnable decodeFrame(String peerId, byte[] payload) {
      return () -> onFrame(peerId, payload);
    }
  }

  /**
   * A handler whose {@code readMessage} is thread-safe, and runs off the replica thread for large
   * frames.
   */
  public record DecodingHandler<T>(
      Function<ByteReader, T> readMessage, BiConsumer<String, T> onMessage) implements Handler {
    @Override
    public void onFrame(String peerId, byte[] payload) {
      decodeFrame(peerId, payload).run();
    }

    @Override
    public Runnable decodeFrame(String peerId, byte[] payload) {
      T message = ByteReader.decode(payload, readMessage);
      return () -> onMessage.accept(peerId, message);
    }
  }

  private final ReplicaThread thread;
  private final Digest ledgerId;
  private final long incarnation = new SecureRandom().nextLong();
  private final OutboundQueue.Totals outboundTotals = new OutboundQueue.Totals();
  private final PeerTable peers;
  private final PeerSockets sockets;
  private final PeerTls tls;
  private final Dialer dialer;
  private final DuplicateGuard duplicateGuard;
  private final InboundScheduler inboundScheduler;
  private final Map<Integer, Handler> handlers = new ConcurrentHashMap<>();
  private final Map<Integer, Handler> responseHandlers = new ConcurrentHashMap<>();
  private final List<Peer> unflushedPeers = new ArrayList<>();
  private volatile Consumer<String> disconnectListener = _ -> {};
  private volatile Consumer<String> lossListener = _ -> {};
  private volatile Consumer<String> keyChangeListener = _ -> {};
  private volatile boolean areChannelsRegistered;
  private final RateLimiter logLimiter = RateLimiter.create(5);

  /** Accepted connections without a hello, oldest first. */
  private final Set<Connection> unauthenticatedConnections = new LinkedHashSet<>();

  final AtomicInteger openSocketCount = new AtomicInteger();
  final LivenessMonitor livenessMonitor;
  final TransportMetrics metrics = new TransportMetrics();
  final IncompleteFrames incompleteFrames = new IncompleteFrames();

  /** {@code onFailure} is called if peers show that another process of this node is running. */
  public PeerTransport(
      ReplicaThread thread,
      Digest ledgerId,
      String nodeId,
      TlsKey key,
      Consumer<Throwable> onFailure)
      throws IOException {
    this(thread, ledgerId, nodeId, key, onFailure, EpollSocketChannel::new);
  }

  PeerTransport(
      ReplicaThread thread,
      Digest ledgerId,
      String nodeId,
      TlsKey key,
      Consumer<Throwable> onFailure,
      ChannelFactory<Channel> channelFactory)
      throws IOException {
    this.thread = thread;
    this.ledgerId = ledgerId;
    peers = new PeerTable(nodeId, outboundTotals);
    sockets = new PeerSockets(thread.getEventLoop(), channelFactory);
    tls = new PeerTls(key, peers::isKnownKey);
    dialer = new Dialer(thread, this::dial);
    duplicateGuard =
        new DuplicateGuard(thread, incarnation, metrics, this::acceptConnection, onFailure);
    inboundScheduler = new InboundScheduler(thread, System::nanoTime, this::decodeFrame);
    livenessMonitor = new LivenessMonitor(thread, peers);
    livenessMonitor.scheduleRounds();
  }

  /** Sets the handler of {@code channel}. Until then its frames are dropped. Thread-safe. */
  public void registerChannel(int channel, Handler handler) {
    checkArgument(
        handlers.putIfAbsent(channel, handler) == null,
        "channel %s is already registered",
        channel);
  }

  /**
   * Makes a frame of any other channel invalid input. Until then it may be for a service that has
   * yet to start, as during the fetch of a checkpoint. Thread-safe.
   */
  public void finishRegistration() {
    areChannelsRegistered = true;
  }

  /**
   * Sets the handler of the frames of {@code channel} that come from a node's address, but not from
   * its key. It must accept only responses to {@link #sendRequest}, and verify them. Thread-safe.
   */
  public void registerResponseChannel(int channel, Handler handler) {
    responseHandlers.put(channel, handler);
  }

  /** Starts to accept connections. It must not be called on the replica thread. */
  public void listen(InetSocketAddress address) throws IOException {
    sockets.listen(address, channel -> initializeChannel(channel, null));
  }

  /** Keeps a connection to {@code address}, whatever key it presents, to fetch the chain. */
  public void addBootstrapPeer(String address) {
    peers.addBootstrapPeer(Addresses.toBootstrapPeerId(address), address);
    dialer.setPeers(peers.getAll());
  }

  /** Lets the holder of a key that is not in the snapshot connect as a guest. */
  public void allowGuest(Digest keyHash) {
    peers.allowGuest(keyHash);
  }

  /** Returns how many keys of other nodes, former nodes and guests may connect. Thread-safe. */
  public int getKnownKeyCount() {
    return peers.knownKeyCount.get();
  }

  /** Connects to the nodes of {@code snapshot}. The keys that it drops stay allowed as guests. */
  public void setSnapshot(Snapshot snapshot) {
    peers.setSnapshot(snapshot);
    FileDescriptors.warnIfLimitIsLow(getKnownKeyCount());
    duplicateGuard.setTotalWeight(snapshot.totalWeight());
    dialer.setPeers(peers.getAll());
  }

  /**
   * Encodes {@code payload} once and queues it for each peer, in order. It never blocks, ignores
   * unknown peers, and may be called on any thread.
   */
  public void send(List<String> peerIds, int channel, Encodable payload) {
    if (peerIds.isEmpty()) {
      return;
    }
    Frame frame = new Frame(channel, payload);
    if (thread.isCurrent()) {
      enqueue(peerIds, frame);
    } else {
      List<String> recipients = List.copyOf(peerIds);
      thread.execute(() -> enqueue(recipients, frame));
    }
  }

  /**
   * Like {@link #send}, for a request whose response proves itself. It also reaches a node that has
   * rotated its key in an epoch that this node has yet to fetch.
   */
  public void sendRequest(String peerId, int channel, Encodable payload) {
    Frame frame = new Frame(channel, payload);
    Runnable send =
        () -> {
          Peer peer = peers.find(peerId);
          if (peer != null) {
            enqueue(List.of(requireNonNullElse(peer.unverifiedSource, peer).id), frame);
          }
        };
    if (thread.isCurrent()) {
      send.run();
    } else {
      thread.execute(send);
    }
  }

  private void enqueue(List<String> peerIds, Frame frame) {
    boolean isImmediate =
        peerIds.size() >= BROADCAST_PEER_COUNT || frame.bytes.length >= LARGE_FRAME_BYTES;
    for (String peerId : peerIds) {
      Peer peer = peers.find(peerId);
      if (peer == null) {
        continue;
      }
      peer.outboundQueue.add(frame);
      if (isImmediate) {
        peer.flush();
      } else if (!peer.isFlushPending) {
        if (unflushedPeers.isEmpty()) {
          thread.defer(this::flushPeers);
        }
        peer.isFlushPending = true;
        unflushedPeers.add(peer);
      }
    }
    metrics.sentFrameCount.add(peerIds.size());
    while (outboundTotals.byteCount > MAX_BUFFERED_BYTES) {
      peers.clearOldestQueue();
    }
  }

  private void flushPeers() {
    for (Peer peer : unflushedPeers) {
      peer.isFlushPending = false;
      peer.flush();
    }
    unflushedPeers.clear();
  }

  private void dial(Peer peer) {
    sockets.connect(
        requireNonNull(peer.address),
        peer.failedDialCount,
        channel -> initializeChannel(channel, peer),
        () -> thread.execute(() -> onDialFailed(peer)));
  }

  private void onDialFailed(Peer peer) {
    peer.isDialing = false;
    dialer.retryFailedDial(peer);
  }

  private void initializeChannel(Channel channel, @Nullable Peer dialedPeer) {
    Connection connection = new Connection(this, thread, channel, tls, dialedPeer);
    channel.pipeline().addLast(connection);
    // A separate task, because a failed write closes the channel in the middle of another one.
    channel.closeFuture().addListener(_ -> thread.execute(() -> onClosed(connection)));
    if (dialedPeer == null) {
      unauthenticatedConnections.add(connection);
      if (unauthenticatedConnections.size()
          > Math.min(Limits.MAX_NODE_COUNT, FileDescriptors.getListenerShare(getKnownKeyCount()))) {
        Connection oldest = unauthenticatedConnections.iterator().next();
        unauthenticatedConnections.remove(oldest);
        oldest.close();
      }
    }
  }

  @Nullable Peer admit(Digest keyHash, boolean isBootstrap) {
    return peers.admit(keyHash, isBootstrap);
  }

  void onKeyMismatch(Peer node, Digest keyHash) {
    if (node.isRemoved || node.connection != null) {
      return;
    }
    Peer bootstrapPeer = peers.findBootstrapPeer(keyHash).orElse(null);
    if (bootstrapPeer != null) {
      // The other end keeps only one connection per guest.
      peers.removeUnverifiedSource(node);
      keyChangeListener.accept(bootstrapPeer.id);
    } else if (node.unverifiedSource == null) {
      dialer.addPeer(peers.addUnverifiedSource(node));
    } else if (node.unverifiedSource.connection != null) {
      keyChangeListener.accept(node.id);
    }
  }

  /**
   * {@code listener} gets, on the replica thread and after each dial, the ID of a peer whose
   * address answers with another key.
   */
  public void setKeyChangeListener(Consumer<String> listener) {
    keyChangeListener = listener;
  }

  void onEstablished(Connection connection, Peer peer) {
    unauthenticatedConnections.remove(connection);
    metrics.handshakeCount.increment();
    if (connection.dialedPeer != null) {
      peer.isDialing = false;
    }
    duplicateGuard.onEstablished(peer, connection);
  }

  private void acceptConnection(Connection connection) {
    Peer peer = requireNonNull(connection.peer);
    if (peer.isRemoved) {
      connection.close();
      return;
    }
    connection.markAccepted();
    boolean wasConnected = peer.connection != null;
    if (!wasConnected) {
      peers.addConnected(peer, 1);
      LOG.debug("connected to peer {}", peer.id);
    }
    peers.removeUnverifiedSource(peer);
    peer.attach(connection);
    peer.updateReadInterest();
    if (wasConnected && connection.equals(peer.connection)) {
      lossListener.accept(peer.id);
    }
  }

  /** A separate task, because the queue can drain in the middle of the listener's own send. */
  void onDroppedFrames(Peer peer) {
    thread.execute(() -> lossListener.accept(peer.id));
  }

  /**
   * Like {@link #setDisconnectListener}, for a connected peer that may have missed frames: a newer
   * connection has replaced its open one, or its queue has dropped frames and then drained.
   */
  public void setLossListener(Consumer<String> listener) {
    lossListener = listener;
  }

  /**
   * {@code listener} gets, on the replica thread, the ID of each peer that loses its connection.
   */
  public void setDisconnectListener(Consumer<String> listener) {
    disconnectListener = listener;
  }

  private void onClosed(Connection connection) {
    // Keeps bytes that TLS still holds from reviving the connection.
    connection.close();
    unauthenticatedConnections.remove(connection);
    incompleteFrames.updateBufferedBytes(connection, 0);
    Peer peer = connection.peer;
    if (peer != null && peer.detach(connection)) {
      LOG.debug("lost the connection to peer {}", peer.id);
      peers.addConnected(peer, -1);
      disconnectListener.accept(peer.id);
      if (connection.getAge().compareTo(STABLE_CONNECTION_AGE) > 0) {
        peer.failedDialCount = 0;
      }
      dialer.retry(peer);
    } else if (peer == null && connection.dialedPeer != null) {
      onDialFailed(connection.dialedPeer);
    }
    if (peer != null) {
      duplicateGuard.onClosed(peer, connection);
    }
  }

  void receive(Peer peer, FrameDecoder.Payload payload) {
    inboundScheduler
        .submit(peer, payload)
        .ifPresent(
            dropped ->
                reportInvalidInput(
                    dropped.id, "inbound backlogs exceed " + MAX_BUFFERED_BYTES + " bytes"));
  }

  /** Returns the action that delivers the frame on the replica thread. Thread-safe. */
  private Runnable decodeFrame(Peer peer, FrameDecoder.Payload payload) {
    metrics.receivedFrameCount.increment();
    boolean isEveryChannelKnown = areChannelsRegistered;
    Handler handler =
        payload.channel() == Frame.CONTROL_CHANNEL
            ? (_, bytes) ->
                duplicateGuard.onMessage(peer, ByteReader.decode(bytes, ControlMessage::read))
            : (peer.expectedNode == null ? handlers : responseHandlers).get(payload.channel());
    if (handler == null) {
      return isEveryChannelKnown
          ? () -> reportInvalidInput(peer.id, "unknown channel " + payload.channel())
          : () -> {};
    }
    try {
      Runnable delivery =
          handler.decodeFrame(requireNonNullElse(peer.expectedNode, peer).id, payload.bytes());
      return () -> deliver(peer, payload.channel(), delivery);
    } catch (DecodingException e) {
      return () -> reportMalformedFrame(peer, payload.channel(), e);
    }
  }

  private void deliver(Peer peer, int channel, Runnable delivery) {
    if (peer.isRemoved) {
      return;
    }
    try {
      delivery.run();
    } catch (DecodingException e) {
      reportMalformedFrame(peer, channel, e);
    }
  }

  private void reportMalformedFrame(Peer peer, int channel, DecodingException cause) {
    reportInvalidInput(
        peer.id, "malformed frame on channel " + channel + ": " + cause.getMessage());
  }

  void reportInvalidInput(String sender, String reason) {
    metrics.invalidInputCount.increment();
    if (logLimiter.tryAcquire()) {
      LOG.warn("refused input from peer {}: {}", sender, reason);
    }
  }

  Digest getLedgerId() {
    return ledgerId;
  }

  long getIncarnation() {
    return incarnation;
  }

  /** Returns whether at least {@link #sendRequest} has a connection for {@code peerId}. */
  public boolean isConnected(String peerId) {
    Peer peer = peers.find(peerId);
    return peer != null && requireNonNullElse(peer.unverifiedSource, peer).connection != null;
  }

  /** Returns what each connected peer has announced, by peer ID. */
  public Map<String, Release> getPeerReleases() {
    Map<String, Release> releases = new HashMap<>();
    for (Peer peer : peers.getAll()) {
      if (peer.connection != null) {
        releases.put(peer.id, peer.connection.getRemoteRelease());
      }
    }
    return releases;
  }

  /** Returns the frame bytes written so far, without TLS overhead. Thread-safe. */
  public long getSentByteCount() {
    return metrics.sentByteCount.sum();
  }

  /** Returns the number of snapshot nodes with an established connection. Thread-safe. */
  public int getConnectedPeerCount() {
    return peers.connectedCount.get();
  }

  /** Returns whether a TCP connection is open, even if its handshake is unfinished. Thread-safe. */
  public boolean hasOpenSocket() {
    return openSocketCount.get() > 0;
  }

  public void registerMetrics(MeterRegistry registry) {
    metrics.register(registry, outboundTotals, peers);
  }

  /** Ends the name lookups. The sockets close with the replica thread. */
  @Override
  public void close() {
    sockets.close();
    tls.refuseAllClients();
  }
}

package coop.cirrane.node.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.DecodingException;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Release;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.runtime.ReplicaThread;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One TLS connection: the exchange of {@link Hello} frames, then frames in both directions. */
final class Connection extends ChannelInboundHandlerAdapter {
  /**
   * Frames are encrypted this many bytes at a time, and only while the socket accepts them. A block
   * for many peers thus stays one shared array instead of one ciphertext per peer.
   */
  static final int CHUNK_BYTES = 64 << 10;

  private static final Duration ACCEPT_TIMEOUT = Duration.ofSeconds(20);

  /** Longer than most pauses, since each abandoned dial costs a paused peer one handshake. */
  private static final Duration DIAL_TIMEOUT = Duration.ofSeconds(60);

  private static final int MAX_HELLO_BYTES = 256;

  private final PeerTransport transport;
  private final ReplicaThread thread;
  private final Channel channel;
  private final PeerTls tls;
  private final FrameDecoder decoder = new FrameDecoder();

  /** The peer that this node dialed, or null if the connection was accepted. */
  final @Nullable Peer dialedPeer;

  /** The key that answered this node's dial. */
  @Nullable Digest dialedKeyHash;

  /** The authenticated peer, once its {@link Hello} has arrived. */
  @Nullable Peer peer;

  /** The bytes of an incomplete frame that the transport has accounted for. */
  int bufferedByteCount;

  /** The rounds of the {@link LivenessMonitor} since a byte last arrived. */
  int silentRoundCount;

  private final long creationTimeNs = System.nanoTime();
  private long remoteIncarnation;
  private @Nullable Release remoteRelease;
  private boolean isAccepted;
  private boolean isWriting;
  private boolean isClosed;

  Connection(
      PeerTransport transport,
      ReplicaThread thread,
      Channel channel,
      PeerTls tls,
      @Nullable Peer dialedPeer) {
    this.transport = transport;
    this.thread = thread;
    this.channel = channel;
    this.tls = tls;
    this.dialedPeer = dialedPeer;
  }

  /** Returns whether this connection is kept when {@code newer} to the same peer is established. */
  boolean outranks(Connection newer) {
    boolean isDialed = dialedPeer != null;
    return channel.isActive()
        && remoteIncarnation == newer.remoteIncarnation
        && isDialed != (newer.dialedPeer != null)
        && isDialed == (transport.getIncarnation() < remoteIncarnation);
  }

  long getRemoteIncarnation() {
    return remoteIncarnation;
  }

  /** Requires that the hello has arrived. */
  Release getRemoteRelease() {
    return requireNonNull(remoteRelease);
  }

  /** Starts to deliver frames. Those that arrived since the hello were dropped. */
  void markAccepted() {
    isAccepted = true;
  }

  Duration getAge() {
    return Duration.ofNanos(System.nanoTime() - creationTimeNs);
  }

  /** Starts TLS only now, so that a dial to a node that is down costs no TLS engine. */
  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel.pipeline().addFirst(tls.createHandler(channel, dialedPeer != null));
    Runnable closeIfUnauthenticated =
        () -> {
          if (peer == null) {
            close();
          }
        };
    Duration timeout = dialedPeer == null ? ACCEPT_TIMEOUT : DIAL_TIMEOUT;
    var timer =
        channel
            .eventLoop()
            .schedule(closeIfUnauthenticated, timeout.toMillis(), TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
    transport.openSocketCount.incrementAndGet();
    channel.closeFuture().addListener(_ -> transport.openSocketCount.decrementAndGet());
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof SslHandshakeCompletionEvent handshake
        && handshake.isSuccess()
        && dialedPeer != null) {
      Digest keyHash = getRemoteKeyHash();
      dialedKeyHash = keyHash;
      if (dialedPeer.keyHash == null || dialedPeer.keyHash.equals(keyHash)) {
        writeHello(dialedPeer.keyHash == null);
      } else {
        refuse("TLS key hash must be " + dialedPeer.keyHash + ", got " + keyHash);
        thread.runTask(() -> transport.onKeyMismatch(dialedPeer, keyHash));
      }
    }
  }

  private Digest getRemoteKeyHash() throws IOException {
    SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
    return TlsKey.hashPublicKey(tlsHandler.engine().getSession().getPeerCertificates()[0]);
  }

  private void writeHello(boolean isBootstrap) {
    Hello hello =
        new Hello(
            transport.getLedgerId(), transport.getIncarnation(), isBootstrap, Release.CURRENT);
    writeFrame(new Frame(Frame.CONTROL_CHANNEL, hello));
  }

  /** Bypasses the peer's queue, so it is only for a connection that is not accepted. */
  void writeFrame(Frame frame) {
    channel.writeAndFlush(Unpooled.wrappedBuffer(frame.bytes));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    thread.runTask(() -> readFrames(input));
    input.release();
  }

  private void readFrames(ByteBuf input) {
    silentRoundCount = 0;
    transport.metrics.receivedByteCount.add(input.readableBytes());
    while (input.isReadable() && !isClosed) {
      FrameDecoder.Payload payload;
      try {
        payload = decoder.decode(input, getMaxPayloadLength());
        if (payload != null && peer == null) {
          acceptHello(payload);
          continue;
        }
      } catch (DecodingException | IOException e) {
        refuse(String.valueOf(e.getMessage()));
        return;
      }
      transport.incompleteFrames.updateBufferedBytes(this, decoder.getBufferedByteCount());
      if (payload != null && isAccepted) {
        transport.receive(requireNonNull(peer), payload);
      }
    }
  }

  private int getMaxPayloadLength() {
    if (peer == null) {
      return MAX_HELLO_BYTES;
    }
    return peer.isGuest() ? PeerTransport.MAX_GUEST_PAYLOAD_BYTES : Frame.MAX_PAYLOAD_BYTES;
  }

  private void acceptHello(FrameDecoder.Payload payload) throws IOException {
    if (payload.channel() != Frame.CONTROL_CHANNEL) {
      throw new DecodingException(
          "the first frame must be a hello, got channel " + payload.channel());
    }
    Hello hello = ByteReader.decode(payload.bytes(), Hello::read);
    if (!hello.ledgerId().equals(transport.getLedgerId())) {
      throw new DecodingException(
          "ledger ID must be " + transport.getLedgerId() + ", got " + hello.ledgerId());
    }
    Peer sender =
        dialedPeer != null ? dialedPeer : transport.admit(getRemoteKeyHash(), hello.isBootstrap());
    if (sender == null || sender.isRemoved) {
      close();
      return;
    }
    if (dialedPeer == null) {
      writeHello(false);
    }
    peer = sender;
    remoteIncarnation = hello.incarnation();
    remoteRelease = hello.release();
    transport.onEstablished(this, sender);
  }

  /** Writes queued frames until the socket is full. */
  void writeFrom(OutboundQueue queue) {
    // A flush reports changes of writability, which would call this method again.
    if (isWriting) {
      return;
    }
    isWriting = true;
    while (queue.getByteCount() > 0 && channel.isWritable() && channel.isActive() && !isClosed) {
      int length = Math.min(queue.getByteCount(), CHUNK_BYTES);
      ByteBuf chunk = channel.alloc().directBuffer(length, length);
      queue.transferTo(chunk, length);
      transport.metrics.sentByteCount.add(length);
      channel.writeAndFlush(chunk, channel.voidPromise());
    }
    isWriting = false;
    if (queue.takeDropReport()) {
      transport.onDroppedFrames(requireNonNull(peer));
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (peer != null && equals(peer.connection) && !isWriting && channel.isWritable()) {
      peer.outboundQueue.dropStaleFrames(System.nanoTime());
      writeFrom(peer.outboundQueue);
    }
  }

  void setReading(boolean isReading) {
    channel.config().setAutoRead(isReading);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Throwable rootCause = Throwables.getRootCause(cause);
    if (rootCause instanceof SSLException || !(rootCause instanceof IOException)) {
      refuse(rootCause.toString());
    } else {
      close();
    }
  }

  void refuse(String reason) {
    Peer known = peer != null ? peer : dialedPeer;
    transport.reportInvalidInput(
        known != null ? known.id : String.valueOf(channel.remoteAddress()), reason);
    close();
  }

  void closeAfter(long delayMs) {
    thread.schedule(delayMs, this::close);
  }

  /** Closes the socket at once, without waiting for a TLS close_notify to be written. */
  void close() {
    isClosed = true;
    ChannelHandlerContext tlsContext = channel.pipeline().firstContext();
    if (tlsContext != null) {
      tlsContext.close();
    }
  }
}

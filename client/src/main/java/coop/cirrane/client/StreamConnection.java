package coop.cirrane.client;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.codec.ByteReader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.timeout.ReadTimeoutException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The proposal stream to one node, and that node's health. Confined to one event loop. */
final class StreamConnection {
  private static final long INITIAL_RECONNECT_DELAY_NS = 100_000_000L;
  private static final long MAX_RECONNECT_DELAY_NS = 2_000_000_000L;
  private static final long REJECTION_DELAY_NS = 10_000_000_000L;
  private static final long DOWN_INTERVAL_NS = 2_000_000_000L;
  private static final long HANDSHAKE_TIMEOUT_MS = 10_000;

  /**
   * A connection that is silent for this long is replaced, because its peer may have lost power.
   */
  private static final long MAX_SILENCE_NS = 10_000_000_000L;

  /** Receives the events of a connection on its event loop. */
  interface Listener {
    void onFrame(StreamConnection connection, StreamFrame frame);

    void onOpened(StreamConnection connection);

    void onClosed(StreamConnection connection, String reason);
  }

  private final ClientContext context;
  private final EventLoop eventLoop;
  private final URI node;
  private final Listener listener;
  private final SilenceDetector silenceDetector = new SilenceDetector();
  private final List<SignedProposal> proposalsToSubmit = new ArrayList<>();
  private final List<Digest> idsToSubscribe = new ArrayList<>();
  private final Set<Digest> idsToWatch = new HashSet<>();
  private final Set<Digest> idsToUnsubscribe = new HashSet<>();
  private @Nullable Channel channel;
  private BundleVerifier bundleVerifier;
  private boolean isOpen;
  private boolean isSilent;
  private boolean isBehind;
  private boolean isReady;
  private boolean lacksUpgrade;
  private boolean hasUnflushedFrames;
  private long silentSinceNs;
  private long reportedLedgerSize;
  private long progressTimeNs = System.nanoTime();
  private long lastReceiptNs = System.nanoTime();
  private int failureCount;
  private long connectFailureTimeNs = System.nanoTime();
  private long reconnectTimeNs = System.nanoTime();

  StreamConnection(ClientContext context, EventLoop eventLoop, URI node, Listener listener) {
    this.context = context;
    this.eventLoop = eventLoop;
    this.node = node;
    this.listener = listener;
    bundleVerifier = new BundleVerifier(context);
  }

  BundleVerifier getBundleVerifier() {
    return bundleVerifier;
  }

  URI getNode() {
    return node;
  }

  /** Returns whether the node answers on an open stream. */
  boolean isResponsive() {
    return isOpen && !isSilent;
  }

  /**
   * Returns whether the last handshake got status 400, as it does from a proxy that drops Upgrade.
   */
  boolean lacksUpgrade() {
    return lacksUpgrade;
  }

  /**
   * Returns whether an attempt to connect has failed after {@code timeNs}, and no later one has
   * opened. An earlier failure, or the closure of an open stream, says nothing about the node now.
   */
  boolean hasFailedAfter(long timeNs) {
    return failureCount > 0 && connectFailureTimeNs - timeNs > 0;
  }

  boolean isHealthy() {
    return isResponsive() && !isSuspect();
  }

  /** Returns whether there is evidence against the node. A node that is untried has none. */
  boolean isSuspect() {
    return isSilent || isBehind || failureCount > 0;
  }

  /**
   * Returns whether the node has been silent, or behind without progress, for too long to be slow.
   */
  boolean isDown(long nowNs) {
    return (isSilent && nowNs - silentSinceNs > DOWN_INTERVAL_NS)
        || (isBehind && nowNs - progressTimeNs > DOWN_INTERVAL_NS);
  }

  /** Returns whether the node accepted proposals at its last pong. */
  boolean isReady() {
    return isReady;
  }

  boolean isBehind() {
    return isBehind;
  }

  void recordReceipt(long nowNs) {
    lastReceiptNs = nowNs;
  }

  /** Returns whether the node has delivered an awaited, verified receipt after {@code timeNs}. */
  boolean hasReceiptAfter(long timeNs) {
    return lastReceiptNs - timeNs > 0;
  }

  long getReportedLedgerSize() {
    return reportedLedgerSize;
  }

  void applyPong(StreamFrame.Pong pong, long expectedLedgerSize) {
    isReady = pong.isReady();
    isBehind = !isReady || pong.localLedgerSize() < expectedLedgerSize;
    if (!isBehind || (pong.isReady() && pong.localLedgerSize() > reportedLedgerSize)) {
      progressTimeNs = System.nanoTime();
    }
    reportedLedgerSize = pong.localLedgerSize();
  }

  /** Starts to connect, unless a connection exists or the reconnect delay has not passed. */
  void connect(long nowNs) {
    if (channel != null || nowNs - reconnectTimeNs < 0) {
      return;
    }
    WebSocketClientProtocolConfig config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri(node.resolve(ClientContext.prefixTarget(node, ApiLimits.STREAM_PATH)))
            .subprotocol(ApiLimits.STREAM_SUBPROTOCOL)
            .customHeaders(context.createHeaders())
            .maxFramePayloadLength(ApiLimits.MAX_RESPONSE_BYTES)
            .handshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS)
            .generateOriginHeader(false)
            .sendCloseFrame(null)
            .withUTF8Validator(false)
            .build();
    silenceDetector.recordConnect(nowNs);
    ChannelFuture connected =
        context.connect(
            eventLoop,
            node,
            new ReadObserver(),
            new HttpClientCodec(),
            new HttpObjectAggregator(8_192),
            new PingFilter(bundleVerifier::awaitVerifications),
            new WebSocketClientProtocolHandler(config),
            new WebSocketFrameAggregator(ApiLimits.MAX_RESPONSE_BYTES),
            new FrameHandler());
    channel = connected.channel();
    connected.addListener(
        future -> {
          if (!future.isSuccess()) {
            closeChannel(connected.channel(), describeFailure(future.cause()));
          }
        });
  }

  static String describeFailure(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    if (cause instanceof ReadTimeoutException) {
      return "no answer";
    }
    return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
  }

  /** Updates the health of the node, and writes a ping for the next flush if one is due. */
  void checkLiveness(long nowNs) {
    if (channel == null) {
      return;
    }
    if (isSilent && nowNs - silentSinceNs > MAX_SILENCE_NS) {
      close("no answer");
    } else if (!isSilent && silenceDetector.isSilent(nowNs)) {
      isSilent = true;
      isBehind = true; // Until a pong, since a node that resumes first sends old receipts.
      silentSinceNs = nowNs;
    } else if (isOpen && silenceDetector.isPingDue(nowNs)) {
      silenceDetector.recordPing(nowNs);
      write(new StreamFrame.Ping());
    }
  }

  void enqueueProposal(SignedProposal proposal) {
    idsToUnsubscribe.remove(proposal.id());
    proposalsToSubmit.add(proposal);
  }

  void enqueueSubscribe(Digest proposalId) {
    idsToUnsubscribe.remove(proposalId);
    idsToSubscribe.add(proposalId);
  }

  void enqueueWatch(Digest proposalId) {
    idsToWatch.add(proposalId);
  }

  void enqueueUnsubscribe(Digest proposalId) {
    idsToWatch.remove(proposalId);
    idsToUnsubscribe.add(proposalId);
  }

  /** Requires that the node has the decision, which ends its subscription and its watch. */
  void cancelUnsubscribe(Digest proposalId) {
    idsToUnsubscribe.remove(proposalId);
  }

  /** Sends all that is enqueued, in as few frames as the limits allow. */
  void flush(long knownEpoch) {
    for (List<SignedProposal> proposals :
        ProposalChunks.split(proposalsToSubmit, ApiLimits.MAX_REQUEST_BYTES / 4)) {
      write(new StreamFrame.Submit(knownEpoch, proposals));
    }
    writeIds(idsToSubscribe, ids -> new StreamFrame.Subscribe(knownEpoch, ids));
    writeIds(idsToUnsubscribe, StreamFrame.Unsubscribe::new);
    writeIds(idsToWatch, StreamFrame.Watch::new);
    clearQueues();
    if (channel != null && hasUnflushedFrames) {
      hasUnflushedFrames = false;
      channel.flush();
    }
  }

  private void writeIds(Collection<Digest> ids, Function<List<Digest>, StreamFrame> createFrame) {
    if (!ids.isEmpty()) {
      Lists.partition(List.copyOf(ids), ApiLimits.MAX_ITEMS_PER_REQUEST)
          .forEach(part -> write(createFrame.apply(part)));
    }
  }

  private void clearQueues() {
    proposalsToSubmit.clear();
    idsToSubscribe.clear();
    idsToWatch.clear();
    idsToUnsubscribe.clear();
  }

  private void write(StreamFrame frame) {
    if (channel != null && isOpen) {
      hasUnflushedFrames = true;
      channel.write(
          new BinaryWebSocketFrame(Unpooled.wrappedBuffer(frame.encode())), channel.voidPromise());
    }
  }

  void close(String reason) {
    if (channel != null) {
      closeChannel(channel, reason);
    }
  }

  /** Closes the connection of a node that misbehaved, and keeps it closed for a while. */
  void reject(String reason) {
    close(reason);
    reconnectTimeNs = System.nanoTime() + REJECTION_DELAY_NS;
  }

  private void closeChannel(Channel failedChannel, String reason) {
    if (!failedChannel.equals(channel)) {
      return;
    }
    if (!isOpen) {
      connectFailureTimeNs = System.nanoTime();
    }
    channel = null;
    bundleVerifier = new BundleVerifier(context);
    isOpen = false;
    isSilent = false;
    reconnectTimeNs =
        System.nanoTime()
            + Backoff.computeDelayNs(
                INITIAL_RECONNECT_DELAY_NS, MAX_RECONNECT_DELAY_NS, failureCount++);
    clearQueues();
    failedChannel.close();
    listener.onClosed(this, reason);
  }

  /** Counts any bytes as a sign of life, because a large frame can take longer than the timeout. */
  private final class ReadObserver extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext handlerContext, Object message) {
      silenceDetector.recordRead(System.nanoTime());
      isSilent = false;
      handlerContext.fireChannelRead(message);
    }
  }

  private final class FrameHandler extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
    @Override
    public void userEventTriggered(ChannelHandlerContext handlerContext, Object event) {
      if (event == ClientHandshakeStateEvent.HANDSHAKE_TIMEOUT) {
        closeChannel(handlerContext.channel(), "no answer");
      }
    }

    @Override
    protected void channelRead0(
        ChannelHandlerContext handlerContext, BinaryWebSocketFrame message) {
      if (!handlerContext.channel().equals(channel)) {
        return;
      }
      StreamFrame frame =
          ByteReader.decode(ByteBufUtil.getBytes(message.content()), StreamFrame::read);
      listener.onFrame(StreamConnection.this, frame);
      if (!(frame instanceof StreamFrame.Pong)) {
        return;
      }
      if (isOpen) {
        silenceDetector.recordPong(System.nanoTime());
      } else { // A node starts each stream with a pong.
        silenceDetector.recordOpen();
        isOpen = true;
        lacksUpgrade = false;
        failureCount = 0;
        listener.onOpened(StreamConnection.this);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext handlerContext) {
      closeChannel(handlerContext.channel(), "the connection closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
      lacksUpgrade |=
          cause instanceof WebSocketClientHandshakeException refusal
              && refusal.response() != null
              && refusal.response().status().equals(HttpResponseStatus.BAD_REQUEST);
      closeChannel(handlerContext.channel(), describeFailure(cause));
    }
  }
}

package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.StreamFrame;
import coop.cirrane.core.codec.ByteReader;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import io.netty.handler.timeout.IdleStateEvent;

/** The WebSocket under a {@link StreamSession}: its handshake, control frames and closure. */
final class StreamSocket extends SimpleChannelInboundHandler<WebSocketFrame> {
  private final StreamSession session;
  private final ConnectionGuard guard;
  private final Channel channel;
  private boolean hasIncompleteMessage;

  StreamSocket(
      StreamSession.Services services,
      ConnectionGuard guard,
      Channel channel,
      boolean abridgesTransitions) {
    this.guard = guard;
    this.channel = channel;
    session = new StreamSession(services, guard.getClientAddress(), channel, abridgesTransitions);
  }

  static WebSocketFrame toMessage(StreamFrame frame) {
    return new BinaryWebSocketFrame(
        frame instanceof StreamFrame.Receipts receipts
            ? Unpooled.wrappedBuffer(receipts.encodePrefix(), receipts.bundleBytes())
            : Unpooled.wrappedBuffer(frame.encode()));
  }

  /** Replaces the HTTP handler of {@code context} with this session. */
  void upgrade(ChannelHandlerContext context, FullHttpRequest request) {
    HttpHeaders headers = request.headers();
    checkArgument(
        request.method().equals(HttpMethod.GET)
            && headers.containsValue(HttpHeaderNames.UPGRADE, HttpHeaderValues.WEBSOCKET, true)
            && headers.containsValue(HttpHeaderNames.CONNECTION, HttpHeaderValues.UPGRADE, true)
            && headers.contains(HttpHeaderNames.SEC_WEBSOCKET_KEY)
            && headers.containsValue(
                HttpHeaderNames.SEC_WEBSOCKET_PROTOCOL, ApiLimits.STREAM_SUBPROTOCOL, false),
        "%s needs a WebSocket handshake with the subprotocol %s",
        ApiLimits.STREAM_PATH,
        ApiLimits.STREAM_SUBPROTOCOL);
    new WebSocketServerHandshaker13(
            ApiLimits.STREAM_PATH, ApiLimits.STREAM_SUBPROTOCOL, false, ApiLimits.MAX_REQUEST_BYTES)
        .handshake(channel, request)
        .addListener(_ -> session.start());
    context.pipeline().addLast(new MessageAggregator(), this).remove(context.handler());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame message) {
    hasIncompleteMessage &= !(message instanceof BinaryWebSocketFrame);
    if (!hasIncompleteMessage) {
      guard.releaseBufferedBytes();
    }
    switch (message) {
      case BinaryWebSocketFrame _ ->
          session.applyFrame(
              ByteReader.decode(ByteBufUtil.getBytes(message.content()), StreamFrame::read));
      case PingWebSocketFrame _ ->
          channel.writeAndFlush(new PongWebSocketFrame(message.content().retain()));
      case PongWebSocketFrame _ -> session.onPong();
      case CloseWebSocketFrame _ -> closeStream(WebSocketCloseStatus.NORMAL_CLOSURE, "");
      default -> throw new IllegalArgumentException("expected a binary frame");
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    session.updateAutoRead();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    session.close();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeStream(WebSocketCloseStatus.POLICY_VIOLATION, String.valueOf(cause.getMessage()));
  }

  private void closeStream(WebSocketCloseStatus status, String reason) {
    // A close frame holds 123 bytes of text.
    channel.writeAndFlush(
        new CloseWebSocketFrame(
            status, Ascii.truncate(reason.replaceAll("[^ -~]", "?"), 123, "...")));
    channel.close();
  }

  /**
   * Notes an incomplete message, whose bytes a control frame between its fragments must not
   * release.
   */
  final class MessageAggregator extends WebSocketFrameAggregator {
    MessageAggregator() {
      super(ApiLimits.MAX_REQUEST_BYTES);
    }

    @Override
    protected WebSocketFrame beginAggregation(WebSocketFrame start, ByteBuf content)
        throws Exception {
      hasIncompleteMessage = true;
      return super.beginAggregation(start, content);
    }
  }
}

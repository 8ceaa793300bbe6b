package coop.cirrane.client;

import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.receipt.VerificationException;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends HTTP requests over reused connections. The state is confined to one event loop. */
final class HttpTransport {
  private static final int MAX_IDLE_CONNECTIONS_PER_NODE = 32;

  /**
   * A request with a body is a POST.
   *
   * @param target a path with its query
   * @param isSubmission whether a node that accepts the body forwards it to the ledger
   */
  record Request(
      String target,
      byte @Nullable [] jsonBody,
      @Nullable String operatorToken,
      boolean isSubmission) {
    static Request createGet(String target) {
      return new Request(target, null, null, false);
    }

    static Request createPost(String target, Object body, boolean isSubmission) {
      return new Request(target, Json.toBytes(body), null, isSubmission);
    }
  }

  record Response(int status, byte[] body) {
    /** Throws {@link VerificationException} for the error page of a proxy. */
    ApiError parseError() {
      try {
        return Json.parse(body, ApiError.class);
      } catch (IllegalArgumentException e) {
        throw new VerificationException("HTTP status " + status + " without a Cirrane error body");
      }
    }
  }

  private final ClientContext context;
  private final EventLoop eventLoop;
  private final Map<URI, Deque<Channel>> idleChannelsByNode = new HashMap<>();

  HttpTransport(ClientContext context, EventLoop eventLoop) {
    this.context = context;
    this.eventLoop = eventLoop;
  }

  /**
   * The result fails after {@code readTimeout} without a byte. Cancelling it closes its connection.
   * {@code onRead} runs whenever bytes arrive.
   */
  CompletableFuture<Response> send(
      URI node, Request request, Duration readTimeout, Runnable onRead) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    Deque<Channel> idleChannels = idleChannelsByNode.computeIfAbsent(node, _ -> new ArrayDeque<>());
    idleChannels.removeIf(channel -> !channel.isActive());
    ChannelFuture connected =
        idleChannels.isEmpty()
            ? context.connect(
                eventLoop,
                node,
                new HttpClientCodec(),
                new HttpObjectAggregator(ApiLimits.MAX_RESPONSE_BYTES))
            : idleChannels.pop().newSucceededFuture();
    Channel channel = connected.channel();
    ResponseHandler handler = new ResponseHandler(result);
    var timeoutHandler =
        new ReadTimeoutHandler(readTimeout.toNanos(), TimeUnit.NANOSECONDS) {
          private long lastReadNs = context.getClock().read();

          // After a pause of this process, the handler's timer fires again later.
          @Override
          protected void readTimedOut(ChannelHandlerContext handlerContext) throws Exception {
            if (context.getClock().read() - lastReadNs >= readTimeout.toNanos()) {
              closeChannels(idleChannels); // A retry can start before the cleanup below.
              super.readTimedOut(handlerContext);
            }
          }

          @Override
          public void channelRead(ChannelHandlerContext handlerContext, Object message)
              throws Exception {
            lastReadNs = context.getClock().read();
            onRead.run();
            super.channelRead(handlerContext, message);
          }
        };
    connected.addListener(
        future -> {
          if (future.isSuccess()) {
            channel.pipeline().addFirst(timeoutHandler).addLast(handler);
            channel.writeAndFlush(encodeRequest(node, request), channel.voidPromise());
          } else {
            result.completeExceptionally(future.cause());
          }
        });
    // A thread that has run another stage of the result could run a synchronous one too.
    result.whenCompleteAsync(
        (_, failure) -> {
          if (failure == null && idleChannels.size() < MAX_IDLE_CONNECTIONS_PER_NODE) {
            channel.pipeline().remove(timeoutHandler).remove(handler);
            idleChannels.push(channel);
          } else {
            channel.close();
          }
          if (failure != null) {
            closeChannels(idleChannels);
          }
        },
        eventLoop);
    return result;
  }

  /** A firewall that has forgotten one connection has probably forgotten the idle ones too. */
  private static void closeChannels(Deque<Channel> idleChannels) {
    idleChannels.forEach(Channel::close);
    idleChannels.clear();
  }

  private FullHttpRequest encodeRequest(URI node, Request request) {
    byte[] body = request.jsonBody();
    FullHttpRequest message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            body == null ? HttpMethod.GET : HttpMethod.POST,
            ClientContext.prefixTarget(node, request.target()),
            body == null ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(body));
    message
        .headers()
        .set(HttpHeaderNames.HOST, node.getRawAuthority())
        .add(context.createHeaders());
    if (body != null) {
      message
          .headers()
          .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
          .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    }
    if (request.operatorToken() != null) {
      message.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + request.operatorToken());
    }
    return message;
  }

  void close() {
    idleChannelsByNode.values().forEach(channels -> channels.forEach(Channel::close));
  }

  private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final CompletableFuture<Response> result;

    ResponseHandler(CompletableFuture<Response> result) {
      this.result = result;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext handlerContext, FullHttpResponse response) {
      if (response.decoderResult().isSuccess()) {
        result.complete(
            new Response(response.status().code(), ByteBufUtil.getBytes(response.content())));
      } else {
        result.completeExceptionally(new IOException("the response is not valid HTTP"));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext handlerContext) {
      result.completeExceptionally(new IOException("the connection closed"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
      result.completeExceptionally(cause);
    }
  }
}

package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.TransitionPages;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.concurrent.PromiseNotifier;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the requests of one connection in turn, each on a virtual thread. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
  private static final int BODY_BYTES_PER_REQUEST_UNIT = 16_384;

  /** What all connections of a server share. */
  record Services(
      Digest ledgerId,
      Router router,
      AccessPolicy accessPolicy,
      FairLimiter<InetAddress> requestLimiter,
      FairLimiter<InetAddress> responseLimiter,
      ExecutorService requestThreads,
      QueryExecutor queries,
      LedgerMonitor monitor,
      ApiMetrics metrics,
      Optional<StreamSession.Services> streamServices) {}

  private final Services services;
  private final ConnectionGuard guard;
  private final Cancellation cancellation = new Cancellation();
  private boolean isBusy;
  private boolean closesAfterResponse;
  private boolean acceptsChunks;

  HttpConnection(Services services, ConnectionGuard guard) {
    this.services = services;
    this.guard = guard;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
    guard.releaseBufferedBytes();
    if (isBusy) {
      closesAfterResponse = true; // A client that pipelines repeats its unanswered requests.
      return;
    }
    isBusy = true;
    closesAfterResponse = !HttpUtil.isKeepAlive(message) || message.decoderResult().isFailure();
    acceptsChunks = message.protocolVersion().compareTo(HttpVersion.HTTP_1_1) >= 0;
    try {
      startRequest(context, message);
    } catch (RuntimeException e) {
      sendContent(context, ApiResponse.createError(ApiErrors.fromFailure(e)));
    }
  }

  private void startRequest(ChannelHandlerContext context, FullHttpRequest message) {
    checkArgument(
        message.decoderResult().isSuccess(),
        "the request is not valid HTTP/1.1, or its first line or headers are too long");
    checkLedgerId(message.headers().get(ApiLimits.LEDGER_ID_HEADER));
    QueryStringDecoder target =
        QueryStringDecoder.builder().semicolonIsNormalChar(true).build(message.uri());
    if (target.rawPath().equals(ApiLimits.STREAM_PATH)) {
      services.accessPolicy().checkRequest(message.headers(), target.rawPath(), false);
      Router.checkQuery(target.parameters(), List.of());
      services.monitor().checkNotHalted();
      new StreamSocket(
              services
                  .streamServices()
                  .orElseThrow(
                      () ->
                          new IllegalArgumentException(
                              "a mirror has no proposal stream; use /v1/events or the receipt route")),
              guard,
              context.channel(),
              message.headers().contains(TransitionPages.REQUEST_HEADER))
          .upgrade(context, message);
      return;
    }
    Router.Match match = services.router().match(message.method().name(), target.rawPath());
    services
        .accessPolicy()
        .checkRequest(message.headers(), target.rawPath(), match.route().isOperatorOnly());
    List<String> queryNames = match.route().queryNames();
    if (queryNames != null) {
      Router.checkQuery(target.parameters(), queryNames);
    }
    if (!DiagnosticRoutes.PATHS_SERVED_WHILE_HALTED.contains(target.rawPath())) {
      services.monitor().checkNotHalted();
    }
    InetAddress clientAddress = guard.getClientAddress();
    ApiRequest request =
        new ApiRequest(
            clientAddress,
            message.headers(),
            match.pathParameters(),
            target.parameters(),
            ByteBufUtil.getBytes(message.content()),
            cancellation);
    int cost = 1 + request.body().length / BODY_BYTES_PER_REQUEST_UNIT;
    if (!services.requestLimiter().tryAcquire(clientAddress, cost)) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "too many requests from " + clientAddress.getHostAddress() + " are in progress");
    }
    services
        .requestThreads()
        .execute(
            () -> {
              try {
                serve(context, match.route(), request);
              } catch (InterruptedException | RejectedExecutionException e) {
                // The client has disconnected, or the server is stopping.
              } finally {
                services.requestLimiter().release(clientAddress, cost);
              }
            });
  }

  private void checkLedgerId(@Nullable String expectedId) {
    checkArgument(
        expectedId == null || expectedId.equals(services.ledgerId().toHex()),
        "the node has the ledger ID %s, but the client's genesis has %s",
        services.ledgerId(),
        expectedId);
  }

  /**
   * Returns once the socket has taken the response, so that a slow reader keeps its share in use.
   */
  private void serve(ChannelHandlerContext context, Router.Route route, ApiRequest request)
      throws InterruptedException {
    try {
      switch (LedgerGateway.handleRequest(route.handler(), request)) {
        case ApiResponse.Content content ->
            awaitWrite(context, content.body().length, () -> sendContent(context, content));
        case ApiResponse.Buffers(List<ByteBuffer> parts) -> {
          ByteBuf body = Unpooled.wrappedBuffer(parts.toArray(ByteBuffer[]::new));
          FullHttpResponse response =
              encodeResponse(200, Map.of("content-type", "application/octet-stream"), body);
          awaitWrite(context, body.readableBytes(), () -> sendResponse(context, response));
        }
        case ApiResponse.JsonChunks chunks -> sendJsonChunks(context, request, chunks);
        case ApiResponse.EventStream stream -> sendEvents(context, stream);
      }
    } catch (RuntimeException e) {
      ApiResponse.Content error = ApiResponse.createError(ApiErrors.fromFailure(e));
      awaitWrite(context, 0, () -> sendContent(context, error));
    }
  }

  /**
   * Runs {@code write} on the event loop, and returns whether it succeeded. Handlers can outpace
   * that loop, so the bytes of a large write count against a limit while they wait for it.
   */
  @CanIgnoreReturnValue
  private boolean awaitWrite(
      ChannelHandlerContext context, int byteCount, Supplier<ChannelFuture> write)
      throws InterruptedException {
    int cost = byteCount > BODY_BYTES_PER_REQUEST_UNIT ? byteCount : 0;
    acquireResponseBytes(cost);
    try {
      ChannelPromise written = context.newPromise();
      context.executor().execute(() -> PromiseNotifier.cascade(write.get(), written));
      return written.await().isSuccess();
    } finally {
      services.responseLimiter().release(guard.getClientAddress(), cost);
    }
  }

  private void acquireResponseBytes(int byteCount) {
    InetAddress clientAddress = guard.getClientAddress();
    if (byteCount > 0 && !services.responseLimiter().tryAcquire(clientAddress, byteCount)) {
      throw new ApiException(
          ErrorCode.OVERLOADED,
          "too many response bytes wait for " + clientAddress.getHostAddress());
    }
  }

  /** No limit refuses a chunk. A failure closes the connection, which leaves the JSON invalid. */
  private void sendJsonChunks(
      ChannelHandlerContext context, ApiRequest request, ApiResponse.JsonChunks chunks)
      throws InterruptedException {
    acquireResponseBytes(chunks.heldByteCount());
    try {
      closesAfterResponse |= !acceptsChunks;
      HttpResponse response = startChunkedResponse(ApiResponse.JSON_CONTENT_TYPE);
      HttpUtil.setKeepAlive(response, !closesAfterResponse);
      boolean isOpen = awaitWrite(context, 0, () -> context.writeAndFlush(response));
      while (isOpen) {
        byte[] chunk = services.queries().run(request, chunks.source()::readChunk);
        isOpen =
            awaitWrite(
                    context,
                    0,
                    () ->
                        chunk.length == 0
                            ? sendLastMessage(context, LastHttpContent.EMPTY_LAST_CONTENT)
                            : context.writeAndFlush(
                                new DefaultHttpContent(Unpooled.wrappedBuffer(chunk))))
                && chunk.length > 0;
      }
    } catch (RuntimeException e) {
      LOGGER.warn("Cannot complete a response to {}", guard.getClientAddress(), e);
      context.close();
    } finally {
      services.responseLimiter().release(guard.getClientAddress(), chunks.heldByteCount());
    }
  }

  private ChannelFuture sendContent(ChannelHandlerContext context, ApiResponse.Content content) {
    return sendResponse(context, encodeResponse(content));
  }

  private ChannelFuture sendResponse(ChannelHandlerContext context, FullHttpResponse response) {
    services.metrics().countResponse(response.status().code());
    HttpUtil.setKeepAlive(response, !closesAfterResponse);
    return sendLastMessage(context, response);
  }

  private ChannelFuture sendLastMessage(ChannelHandlerContext context, LastHttpContent message) {
    return context
        .writeAndFlush(message)
        .addListener(
            _ -> {
              isBusy = false;
              if (closesAfterResponse) {
                context.close();
              }
            });
  }

  private HttpResponse startChunkedResponse(String contentType) {
    services.metrics().countResponse(200);
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    addCommonHeaders(response.headers()).set(HttpHeaderNames.CONTENT_TYPE, contentType);
    // HTTP/1.0 has no chunks, so the end of the connection ends the body.
    HttpUtil.setTransferEncodingChunked(response, acceptsChunks);
    return response;
  }

  private void sendEvents(ChannelHandlerContext context, ApiResponse.EventStream stream)
      throws InterruptedException {
    HttpResponse response = startChunkedResponse("text/event-stream");
    // Otherwise nginx holds events back until its buffer is full.
    response.headers().set("x-accel-buffering", "no");
    HttpUtil.setKeepAlive(response, acceptsChunks);
    try {
      context.write(response);
      boolean isOpen = sendChunk(context, stream.preamble().getBytes(StandardCharsets.UTF_8));
      while (isOpen) {
        services.monitor().checkNotHalted();
        isOpen = sendChunk(context, stream.source().readEvents().getBytes(StandardCharsets.UTF_8));
      }
    } catch (RuntimeException e) {
      String error = new String(Json.toBytes(ApiErrors.fromFailure(e)), StandardCharsets.UTF_8);
      context.write(
          new DefaultHttpContent(
              Unpooled.copiedBuffer(
                  "event: error\ndata: " + error + "\n\n", StandardCharsets.UTF_8)));
      context
          .writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT)
          .addListener(ChannelFutureListener.CLOSE);
    }
  }

  private boolean sendChunk(ChannelHandlerContext context, byte[] bytes)
      throws InterruptedException {
    return awaitWrite(
        context,
        bytes.length,
        () -> context.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes))));
  }

  static FullHttpResponse encodeResponse(ApiResponse.Content content) {
    return encodeResponse(
        content.status(), content.headers(), Unpooled.wrappedBuffer(content.body()));
  }

  private static FullHttpResponse encodeResponse(
      int status, Map<String, String> headers, ByteBuf body) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), body);
    addCommonHeaders(response.headers())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, body.readableBytes());
    headers.forEach(response.headers()::set);
    return response;
  }

  private static HttpHeaders addCommonHeaders(HttpHeaders headers) {
    return headers
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set("x-content-type-options", "nosniff");
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    cancellation.cancel();
    context.fireChannelInactive();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the API connection of {}", guard.getClientAddress(), cause);
    context.close();
  }
}

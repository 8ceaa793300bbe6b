package coop.cirrane.node.policy;

import com.google.common.primitives.Longs;
import coop.cirrane.consensus.host.Tuning;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Date;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Posts JSON to one URL over reused HTTP/1.1 connections, on one event loop. It follows no
 * redirects. The JDK's client needs over three times the CPU per request
 * (journal/deferred-ballots.md).
 */
final class HttpPoster implements AutoCloseable {
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  /**
   * The limit of the JDK's client. Netty's default is 8 KiB, which a proxy's headers can exceed.
   */
  private static final int MAX_HEADER_BYTES = 384 << 10;

  /** A firewall may have dropped a connection that was idle for longer. */
  private static final long MAX_IDLE_NS = TimeUnit.SECONDS.toNanos(20);

  private static final long MAX_TIMER_DELAY_NS =
      TimeUnit.MILLISECONDS.toNanos(Tuning.MAX_TICK_DELAY_MS);

  private final URI url;
  private final boolean isTls;
  private final int port;
  private final Optional<Path> caFile;
  private final EventLoop loop;

  /** Once closed, it also closes each channel that is added. */
  private final ChannelGroup channels;

  /** A name lookup blocks, and must not delay the timeouts. */
  private final ExecutorService resolver =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("webhook-resolver").daemon().factory());

  /** The most recently used is first. The event loop owns it and the following fields. */
  private final Deque<Connection> idleConnections = new ArrayDeque<>();

  private @Nullable SslContext tls;
  private byte[] trustedPem = new byte[0];

  /**
   * @param retryAfterMs 0 without a valid {@code Retry-After} header
   * @param isResent whether the server may have answered an earlier attempt, whose response is lost
   */
  record Response(int status, long retryAfterMs, byte[] body, boolean isResent) {}

  private record Exchange(
      byte[] body,
      boolean isIdempotent,
      Optional<String> token,
      int timeoutMs,
      boolean isResent,
      CompletableFuture<Response> response) {
    Exchange createResend() {
      return new Exchange(body, isIdempotent, token, timeoutMs, true, response);
    }
  }

  HttpPoster(EventLoop loop, URI url, Optional<Path> caFile) {
    this.loop = loop;
    channels = new DefaultChannelGroup(loop, true);
    this.url = URI.create(url.toASCIIString());
    this.caFile = caFile;
    isTls = url.getScheme().equals("https");
    port = url.getPort() >= 0 ? url.getPort() : isTls ? 443 : 80;
  }

  /**
   * The timeout covers the name lookup, the connection and the whole response. The request is sent
   * at most once unless {@code isIdempotent}. Thread-safe.
   */
  CompletableFuture<Response> post(
      byte[] body, boolean isIdempotent, Optional<String> token, int timeoutMs) {
    var exchange =
        new Exchange(body, isIdempotent, token, timeoutMs, false, new CompletableFuture<>());
    loop.execute(
        () -> {
          scheduleTimeout(exchange, true);
          while (!idleConnections.isEmpty()
              && System.nanoTime() - idleConnections.getLast().idleSinceNs > MAX_IDLE_NS) {
            idleConnections.removeLast().channel.close();
          }
          if (idleConnections.isEmpty()) {
            resolveAndConnect(exchange);
          } else {
            idleConnections.removeFirst().send(exchange);
          }
        });
    return exchange.response();
  }

  /**
   * A timer that is late shows that this process was stopped, and can precede a response that waits
   * in its socket. The webhook hands out a promised answer only once, so the timeout starts again.
   */
  private void scheduleTimeout(Exchange exchange, boolean allowsRestart) {
    long dueNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(exchange.timeoutMs());
    var timeout =
        loop.schedule(
            () -> {
              if (allowsRestart && System.nanoTime() - dueNs > MAX_TIMER_DELAY_NS) {
                scheduleTimeout(exchange, false);
              } else {
                exchange
                    .response()
                    .completeExceptionally(
                        new IOException(
                            "no complete response within " + exchange.timeoutMs() + " ms"));
              }
            },
            exchange.timeoutMs(),
            TimeUnit.MILLISECONDS);
    var _ = exchange.response().whenComplete((_, _) -> timeout.cancel(false));
  }

  private void resolveAndConnect(Exchange exchange) {
    if (resolver.isShutdown() || loop.isShuttingDown()) {
      exchange.response().completeExceptionally(new IOException("the client is closed"));
      return;
    }
    resolver.execute(
        () -> {
          if (!exchange.response().isDone()) {
            try {
              List<InetAddress> addresses = List.of(InetAddress.getAllByName(url.getHost()));
              if (!loop.isShuttingDown()) {
                loop.execute(() -> connect(addresses, exchange));
              }
            } catch (UnknownHostException e) {
              failConnect(exchange, e);
            }
          }
        });
  }

  /** Tries the addresses of the host in order. Each but the last gets a part of the timeout. */
  private void connect(List<InetAddress> addresses, Exchange exchange) {
    try {
      if (isTls) {
        updateTlsContext();
      }
    } catch (IOException | IllegalArgumentException e) {
      exchange.response().completeExceptionally(e);
      return;
    }
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                Math.ceilDiv(exchange.timeoutMs(), addresses.size() > 1 ? 4 : 1))
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (tls != null) {
                      String host = url.getHost().replaceAll("[\\[\\]]", "");
                      SslHandler handler = tls.newHandler(channel.alloc(), host, port);
                      handler.setHandshakeTimeoutMillis(exchange.timeoutMs());
                      channel.pipeline().addLast(handler);
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new HttpClientCodec(
                                new HttpDecoderConfig()
                                    .setMaxInitialLineLength(MAX_HEADER_BYTES)
                                    .setMaxHeaderSize(MAX_HEADER_BYTES),
                                false,
                                false),
                            new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                            new Connection(channel));
                  }
                })
            .connect(addresses.getFirst(), port);
    channels.add(connecting.channel());
    closeOnFailure(exchange, connecting.channel());
    connecting.addListener(
        _ -> {
          if (connecting.isSuccess()) {
            connecting.channel().pipeline().get(Connection.class).send(exchange);
          } else if (addresses.size() > 1 && !exchange.response().isDone()) {
            connect(addresses.subList(1, addresses.size()), exchange);
          } else {
            failConnect(exchange, connecting.cause());
          }
        });
  }

  /** A caller takes a failed connect to mean that nothing was sent, which is false for a resend. */
  private static void failConnect(Exchange exchange, Throwable cause) {
    exchange
        .response()
        .completeExceptionally(
            exchange.isResent()
                ? new IOException(
                    "the connection closed before a complete response, and a new one failed: "
                        + cause)
                : cause);
  }

  /** Follows {@link #caFile}, whose certificates are replaced before they expire. */
  private void updateTlsContext() throws IOException {
    byte[] pem = caFile.isPresent() ? Files.readAllBytes(caFile.get()) : new byte[0];
    if (tls == null || !Arrays.equals(pem, trustedPem)) {
      SslContextBuilder builder =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.OPENSSL)
              .endpointIdentificationAlgorithm("HTTPS");
      if (caFile.isPresent()) {
        try {
          builder.trustManager(new ByteArrayInputStream(pem));
        } catch (IllegalArgumentException _) {
          throw new IOException(
              "webhook.ca_file " + caFile.get() + " holds no valid PEM certificate");
        }
      }
      tls = builder.build();
      trustedPem = pem;
    }
  }

  /** The header holds seconds or a date. */
  private static long parseRetryAfterMs(FullHttpResponse response) {
    String text = response.headers().get(HttpHeaderNames.RETRY_AFTER);
    if (text == null) {
      return 0;
    }
    Long seconds = Longs.tryParse(text);
    if (seconds != null) {
      return TimeUnit.SECONDS.toMillis(seconds);
    }
    Date date = DateFormatter.parseHttpDate(text);
    return date == null ? 0 : date.toInstant().toEpochMilli() - System.currentTimeMillis();
  }

  private static void closeOnFailure(Exchange exchange, Channel channel) {
    var _ =
        exchange
            .response()
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    channel.close();
                  }
                });
  }

  /** Aborts the running requests, which may then never complete. */
  @Override
  public void close() {
    resolver.shutdownNow();
    if (!loop.isShuttingDown()) {
      channels.close();
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    final Channel channel;
    long idleSinceNs;
    private @Nullable Exchange running;
    private boolean isReused;

    Connection(Channel channel) {
      this.channel = channel;
    }

    void send(Exchange exchange) {
      running = exchange;
      closeOnFailure(exchange, channel);
      String path = url.getRawPath().isEmpty() ? "/" : url.getRawPath();
      var request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1,
              HttpMethod.POST,
              url.getRawQuery() == null ? path : path + "?" + url.getRawQuery(),
              Unpooled.wrappedBuffer(exchange.body()));
      request
          .headers()
          .set("Host", url.getRawAuthority())
          .set("User-Agent", "cirrane")
          .set("Content-Type", "application/json")
          .setInt("Content-Length", exchange.body().length);
      exchange
          .token()
          .ifPresent(token -> request.headers().set("Authorization", "Bearer " + token));
      channel.writeAndFlush(request).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      Exchange exchange = running;
      if (exchange == null || response.decoderResult().isFailure()) {
        endConnection(new IOException("the response is not valid HTTP"));
      } else if (response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
        running = null;
        if (HttpUtil.isKeepAlive(response) && channel.isActive()) {
          isReused = true;
          idleSinceNs = System.nanoTime();
          idleConnections.addFirst(this);
        } else {
          channel.close();
        }
        exchange
            .response()
            .complete(
                new Response(
                    response.status().code(),
                    parseRetryAfterMs(response),
                    ByteBufUtil.getBytes(response.content()),
                    exchange.isResent()));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      endConnection(new IOException("the connection closed before a complete response"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      endConnection(cause);
    }

    /** A server may close an idle connection just as a request leaves, so that gets a new one. */
    private void endConnection(Throwable cause) {
      Exchange exchange = running;
      running = null;
      idleConnections.remove(this);
      channel.close();
      if (exchange != null && isReused && exchange.isIdempotent()) {
        resolveAndConnect(exchange.createResend());
      } else if (exchange != null) {
        exchange.response().completeExceptionally(cause);
      }
    }
  }
}

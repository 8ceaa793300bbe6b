package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.ApiConfig;
import coop.cirrane.node.runtime.FileDescriptors;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** The socket, the TLS certificate and the threads of an HTTP API. */
final class HttpListener implements AutoCloseable {
  private static final int MAX_REQUEST_COUNT = 2_048;
  private static final long IDLE_TIMEOUT_MS = ApiLimits.MAX_WAIT_MS + 30_000;
  private static final int HIGH_WATER_MARK_BYTES = 4 << 20;

  private final InetSocketAddress address;

  private final Optional<ApiCertificate> certificate;
  private final List<String> allowedHosts;
  private final ConnectionGuard.Totals connectionTotals;
  private final ExecutorService requestThreads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("api-request").factory());

  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("api-io", true), NioIoHandler.newFactory());

  /**
   * {@code peerKeyCount} counts the keys for whose connections the process reserves descriptors.
   */
  HttpListener(ApiConfig config, PrometheusMeterRegistry registry, IntSupplier peerKeyCount)
      throws IOException {
    address = Addresses.resolve(config.listenAddress());
    checkArgument(
        !address.isUnresolved(),
        "cannot resolve the API's listen_address %s",
        config.listenAddress());
    allowedHosts = config.allowedHosts();
    connectionTotals =
        new ConnectionGuard.Totals(() -> FileDescriptors.getListenerShare(peerKeyCount.getAsInt()));
    certificate =
        config.tlsCertificateFile() == null || config.tlsKeyFile() == null
            ? Optional.empty()
            : Optional.of(new ApiCertificate(config.tlsCertificateFile(), config.tlsKeyFile()));
    ApiCertificate.registerMetrics(registry, certificate);
  }

  ConnectionGuard.Totals getConnectionTotals() {
    return connectionTotals;
  }

  Optional<ApiCertificate> getCertificate() {
    return certificate;
  }

  HttpConnection.Services createServices(
      Digest ledgerId,
      Router router,
      String operatorToken,
      LedgerGateway gateway,
      LedgerMonitor monitor,
      ApiMetrics metrics,
      Optional<StreamSession.Services> streamServices) {
    return new HttpConnection.Services(
        ledgerId,
        router,
        new AccessPolicy(address.getAddress().isLoopbackAddress(), allowedHosts, operatorToken),
        new FairLimiter<>(MAX_REQUEST_COUNT),
        new FairLimiter<>(ConnectionGuard.MAX_UNSENT_BYTES),
        requestThreads,
        gateway.getQueries(),
        monitor,
        metrics,
        streamServices);
  }

  /** Starts to listen, and returns the bound address. */
  InetSocketAddress start(HttpConnection.Services httpServices) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(HIGH_WATER_MARK_BYTES / 2, HIGH_WATER_MARK_BYTES))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    ConnectionGuard guard =
                        new ConnectionGuard(connectionTotals, channel.remoteAddress().getAddress());
                    channel.pipeline().addLast(guard, new IdleDetector(IDLE_TIMEOUT_MS));
                    if (certificate.isPresent()) {
                      channel
                          .pipeline()
                          .addLast(certificate.get().getContext().newHandler(channel.alloc()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new RequestAggregator(),
                            new HttpConnection(httpServices, guard));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on the API address " + address + ": " + bound.cause().getMessage(),
          bound.cause());
    }

    certificate.ifPresent(ApiCertificate::startPolling);
    return (InetSocketAddress) bound.channel().localAddress();
  }

  /** Returns once every request has ended. */
  @Override
  public void close() {
    certificate.ifPresent(ApiCertificate::close);
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    requestThreads.shutdownNow();
    requestThreads.close();
  }
}

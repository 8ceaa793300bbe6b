package coop.cirrane.node.api;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.api.ApiLimits;
import coop.cirrane.node.config.Addresses;
import coop.cirrane.node.config.ApiConfig;
import coop.cirrane.node.config.SecretFiles;
import coop.cirrane.node.runtime.FileDescriptors;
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
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A node's HTTP API. Add {@link #getListeners} to the replica before it starts, register further
 * routes with {@link #getRouter}, and then call {@link #start}.
 */
public final class ApiServer implements AutoCloseable {
  private static final int MAX_REQUEST_COUNT = 2_048;
  private static final int MAX_SUBSCRIPTION_COUNT = 131_072;
  private static final long IDLE_TIMEOUT_MS = ApiLimits.MAX_WAIT_MS + 30_000;
  private static final int HIGH_WATER_MARK_BYTES = 4 << 20;

  private final InetSocketAddress address;

  private final Optional<ApiCertificate> certificate;
  private final Router router = new Router();
  private final ConnectionGuard.Totals connectionTotals;
  private final ExecutorService requestThreads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("api-request").factory());

  /** Discards the tasks of the commits between {@link #close} and the end of the replica. */
  private final ExecutorService receiptThread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("api-receipts").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("api-io", true), NioIoHandler.newFactory());
  private final ReplicaGateway gateway;
  private final NodeMonitor monitor;
  private final Subscriptions subscriptions;
  private final ProposalIntake intake;
  private final HttpConnection.Services httpServices;

  public ApiServer(ApiConfig config, NodeAccess node) throws IOException {
    address = Addresses.resolve(config.listenAddress());
    checkArgument(
        !address.isUnresolved(),
        "cannot resolve the API's listen_address %s",
        config.listenAddress());
    int nodeCount = node.ledger().getFinalizedState().epoch().snapshot().nodeCount();
    FileDescriptors.checkLimit(nodeCount);
    connectionTotals =
        new ConnectionGuard.Totals(
            () -> FileDescriptors.getListenerShare(node.peerKeyCount().getAsInt()));

    certificate =
        config.tlsCertificateFile() == null || config.tlsKeyFile() == null
            ? Optional.empty()
            : Optional.of(new ApiCertificate(config.tlsCertificateFile(), config.tlsKeyFile()));
    ApiCertificate.registerMetrics(node.meterRegistry(), certificate);
    ApiMetrics metrics = new ApiMetrics(node.meterRegistry());
    gateway = new ReplicaGateway(node);
    monitor = new NodeMonitor(node, gateway);
    subscriptions = new Subscriptions(node.archive(), receiptThread);
    intake = new ProposalIntake(node, gateway, monitor, subscriptions, metrics);
    var streamServices =
        new StreamSession.Services(
            node.archive(),
            monitor,
            intake,
            subscriptions,
            new FairLimiter<>(MAX_SUBSCRIPTION_COUNT),
            receiptThread,
            metrics);

    AccessPolicy accessPolicy =
        new AccessPolicy(
            address.getAddress().isLoopbackAddress(),
            config.allowedHosts(),
            SecretFiles.read(config.operatorTokenFile()).strip());
    httpServices =
        new HttpConnection.Services(
            node.genesis().ledgerId(),
            router,
            accessPolicy,
            new FairLimiter<>(MAX_REQUEST_COUNT),
            new FairLimiter<>(ConnectionGuard.MAX_UNSENT_BYTES),
            requestThreads,
            monitor,
            metrics,
            streamServices);
    new ProposalRoutes(node, gateway, intake, subscriptions).register(router);
    new LedgerRoutes(node, gateway).register(router);
    new EvidenceRoutes(node, gateway).register(router);
    new ValueProofRoutes(node.archive(), gateway, monitor).register(router);
    FilterValidator filters = new FilterValidator(node, gateway, monitor);
    new EntryRoutes(node.archive(), gateway, monitor, filters).register(router);
    new DryRunRoute(node.archive(), gateway, node.scheme()).register(router);
    new OpenProposalRoute(node.archive(), gateway, filters).register(router);
    new TallyRoute(node.archive(), gateway).register(router);
    new StatusRoute(node, gateway, monitor).register(router);
    new RecoveryRoutes(node.nodeId(), gateway).register(router);
    new DiagnosticRoutes(node, gateway, monitor, connectionTotals, certificate).register(router);
  }

  public Router getRouter() {
    return router;
  }

  public ReplicaGateway getGateway() {
    return gateway;
  }

  public List<ReplicaListener> getListeners() {
    return List.of(subscriptions, monitor);
  }

  /** Starts to listen, and returns the bound address. */
  public InetSocketAddress start() throws IOException {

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
    intake.start();
    certificate.ifPresent(ApiCertificate::startPolling);
    return (InetSocketAddress) bound.channel().localAddress();
  }

  /** Returns once no thread of the API reads the archive any more. */
  @Override
  public void close() {
    certificate.ifPresent(ApiCertificate::close);
    intake.close();
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    requestThreads.shutdownNow();
    requestThreads.close();
    gateway.getQueries().close();
    receiptThread.close();
  }
}

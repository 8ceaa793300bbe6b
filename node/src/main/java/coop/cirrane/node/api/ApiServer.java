package coop.cirrane.node.api;

import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.node.config.ApiConfig;
import coop.cirrane.node.config.SecretFiles;
import coop.cirrane.node.runtime.FileDescriptors;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A node's HTTP API. Add {@link #getListeners} to the replica before it starts, register further
 * routes with {@link #getRouter}, and then call {@link #start}.
 */
public final class ApiServer implements AutoCloseable {

  private static final int MAX_SUBSCRIPTION_COUNT = 131_072;
  private final Router router = new Router();
  private final HttpListener listener;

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

  private final ReplicaGateway gateway;
  private final NodeMonitor monitor;
  private final Subscriptions subscriptions;
  private final OpeningWatcher openings;
  private final ProposalIntake intake;
  private final HttpConnection.Services httpServices;

  public ApiServer(ApiConfig config, NodeAccess node) throws IOException {
    int nodeCount = node.ledger().getFinalizedState().epoch().snapshot().nodeCount();
    FileDescriptors.checkLimit(nodeCount);
    listener = new HttpListener(config, node.meterRegistry(), node.peerKeyCount());
    ApiMetrics metrics = new ApiMetrics(node.meterRegistry());
    gateway = new ReplicaGateway(node);
    monitor = new NodeMonitor(node, gateway);
    subscriptions = new Subscriptions(node.archive(), receiptThread);
    openings = new OpeningWatcher(node, gateway);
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

    httpServices =
        listener.createServices(
            node.genesis().ledgerId(),
            router,
            SecretFiles.read(config.operatorTokenFile()).strip(),
            gateway,
            monitor,
            metrics,
            Optional.of(streamServices));
    new ProposalRoutes(node, gateway, intake, subscriptions, openings).register(router);
    ReadRoutes.register(router, node, gateway, monitor, subscriptions);
    new StatusRoute(node, gateway, monitor).register(router);
    new RecoveryRoutes(node.nodeId(), gateway).register(router);
    new DiagnosticRoutes(
            node, gateway, monitor, listener.getConnectionTotals(), listener.getCertificate())
        .register(router);
  }

  public Router getRouter() {
    return router;
  }

  public ReplicaGateway getGateway() {
    return gateway;
  }

  public List<ReplicaListener> getListeners() {
    return List.of(subscriptions, openings, monitor);
  }

  /** Starts to listen, and returns the bound address. */
  public InetSocketAddress start() throws IOException {

    InetSocketAddress address = listener.start(httpServices);
    intake.start();
    return address;
  }

  /** Returns once no thread of the API reads the archive any more. */
  @Override
  public void close() {

    intake.close();
    listener.close();
    gateway.getQueries().close();
    receiptThread.close();
  }
}

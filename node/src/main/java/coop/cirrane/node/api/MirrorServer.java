package coop.cirrane.node.api;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.archive.LedgerArchive;
import coop.cirrane.node.config.ApiConfig;
import coop.cirrane.node.storage.QueryIndexes;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** A mirror's HTTP API: the read routes of a node, and the mirror's own status. */
public final class MirrorServer implements AutoCloseable {
  private static final ImmutableList<String> SUBMISSION_PATHS =
      ImmutableList.of("/v1/proposals", "/v1/proposals/batch", "/v1/withdrawals", "/v1/evidence");

  private final Router router = new Router();
  private final ExecutorService lookupThread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("api-receipts").daemon().factory());
  private final LedgerArchive archive;
  private final LedgerGateway gateway;
  private final LedgerMonitor monitor;
  private final Subscriptions subscriptions;
  private final HttpListener listener;
  private final HttpConnection.Services httpServices;

  /** It reads no operator token, since a mirror has no operator route. */
  public MirrorServer(
      ApiConfig config,
      LedgerAccess access,
      LedgerGateway gateway,
      QueryIndexes indexes,
      PrometheusMeterRegistry registry,
      Supplier<ClusterStatus> collectStatus)
      throws IOException {
    archive = access.archive();
    this.gateway = gateway;
    listener = new HttpListener(config, registry, () -> 0);
    monitor = new LedgerMonitor(access);
    monitor.onEpochStarted(gateway.readState(LedgerState::epoch));
    subscriptions = new Subscriptions(access.archive(), lookupThread);
    Digest ledgerId = access.genesis().ledgerId();
    httpServices =
        listener.createServices(
            ledgerId,
            router,
            UUID.randomUUID().toString(),
            gateway,
            monitor,
            new ApiMetrics(registry),
            Optional.empty());

    ReadRoutes.register(router, access, gateway, monitor, subscriptions);
    new ReportRoute(access.archive(), gateway, indexes).register(router);
    DiagnosticRoutes.registerCommonRoutes(router, registry);
    router.addPublicRoute("GET", "/v1/status", _ -> ApiResponse.createJson(collectStatus.get()));
    router.addPublicRoute(
        "GET", "/v1/version", _ -> ApiResponse.createJson(collectStatus.get().versions()));
    router.addPublicRoute(
        "GET",
        "/v1/quotas",
        _ -> {
          gateway.awaitBarrier();
          return ApiResponse.createJson(
              gateway.readState(state -> state.getQuotaStatus(System.currentTimeMillis())));
        });
    router.addPublicRoute("GET", "/v1/health", _ -> describePhase(collectStatus.get(), ledgerId));
    router.addPublicRoute(
        "GET", "/v1/ready", _ -> describePhase(checkReadiness(collectStatus.get()), ledgerId));
    for (String path : SUBMISSION_PATHS) {
      router.addPublicRoute(
          "POST",
          path,
          _ -> {
            throw new ApiException(
                ErrorCode.METHOD_NOT_ALLOWED,
                "this is a mirror, which accepts no submission; send it to a node");
          },
          "wait_ms");
    }
  }

  private ClusterStatus checkReadiness(ClusterStatus status) {
    Optional<String> fault =
        listener.getCertificate().flatMap(ApiCertificate::findFault).or(this::findClockFault);
    if (fault.isPresent() || !requireNonNull(status.mirror()).isCurrent()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, fault.orElse(status.explanation()));
    }
    return status;
  }

  private Optional<String> findClockFault() {
    PresentTime present = gateway.readPresentTime();
    long offsetMs = present.clockOffsetMs();
    return present
        .findClockFault()
        .map(
            _ ->
                "this mirror's clock is %d ms %s those of its sources"
                    .formatted(Math.abs(offsetMs), offsetMs > 0 ? "ahead of" : "behind"));
  }

  private ApiResponse describePhase(ClusterStatus status, Digest ledgerId) {
    return ApiResponse.createJson(
        Json.MAPPER
            .createObjectNode()
            .put("node_id", status.nodeId())
            .put("ledger_id", ledgerId.toHex())
            .put("phase", status.phase())
            .put("time_ms", gateway.readPresentTime().getReferenceTimeMs())
            .put("confirmation_age_ms", requireNonNull(status.mirror()).confirmationAgeMs()));
  }

  public Router getRouter() {
    return router;
  }

  /** Returns the listeners that must get each commit. */
  public List<ReplicaListener> getListeners() {
    return List.of(subscriptions, monitor);
  }

  /** Starts to listen, and returns the bound address. */
  public InetSocketAddress start() throws IOException {
    PageWarmUp.buildPages(archive);
    return listener.start(httpServices);
  }

  /** Requires that the commits have ended. */
  @Override
  public void close() {
    listener.close();
    gateway.getQueries().close();
    lookupThread.close();
  }
}

package coop.cirrane.node.api;

import com.google.common.collect.ImmutableSet;
import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.core.api.ApiError;
import coop.cirrane.core.api.ApiException;
import coop.cirrane.core.api.ErrorCode;
import coop.cirrane.core.api.NodeDiagnostics;
import coop.cirrane.core.json.Json;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/** The routes that describe this process. None of them is a view of the ledger. */
final class DiagnosticRoutes {
  static final ImmutableSet<String> PATHS_SERVED_WHILE_HALTED =
      ImmutableSet.of("/metrics", "/v1/diagnostics");

  private final NodeAccess node;
  private final ReplicaGateway gateway;
  private final NodeMonitor monitor;
  private final ConnectionGuard.Totals connectionTotals;
  private final Optional<ApiCertificate> certificate;
  private final ProcessUsage usage;

  DiagnosticRoutes(
      NodeAccess node,
      ReplicaGateway gateway,
      NodeMonitor monitor,
      ConnectionGuard.Totals connectionTotals,
      Optional<ApiCertificate> certificate) {
    this.certificate = certificate;
    this.node = node;
    this.gateway = gateway;
    this.monitor = monitor;
    this.connectionTotals = connectionTotals;
    usage = new ProcessUsage(node.dataDirectory());
  }

  void register(Router router) {
    registerCommonRoutes(router, node.meterRegistry());
    router.addPublicRoute("GET", "/v1/health", _ -> describePhase(monitor.fetchStatus().join()));
    router.addPublicRoute("GET", "/v1/ready", _ -> checkReadiness());
    router.addPublicRoute(
        "GET", "/v1/diagnostics", _ -> ApiResponse.createJson(collectDiagnostics()));
  }

  /** Registers the routes that a mirror has too. */
  static void registerCommonRoutes(Router router, PrometheusMeterRegistry registry) {
    router.addPublicRoute(
        "GET",
        "/metrics",
        _ ->
            ApiResponse.createContent(
                200,
                "text/plain; version=0.0.4; charset=utf-8",
                registry.scrape().getBytes(StandardCharsets.UTF_8)));
    router.addPublicRoute(
        "GET",
        "/v1/openapi.json",
        _ -> ApiResponse.createContent(200, ApiResponse.JSON_CONTENT_TYPE, readOpenApiDocument()));
  }

  private static byte[] readOpenApiDocument() {
    try {
      return Resources.toByteArray(Resources.getResource(DiagnosticRoutes.class, "openapi.json"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ApiResponse describePhase(ReplicaStatus status) {
    // A health check must not queue behind the readers of the state.
    long wallTimeMs = gateway.call(Replica::getWallTimeMs).join();
    return ApiResponse.createJson(
        Json.MAPPER
            .createObjectNode()
            .put("node_id", node.nodeId())
            .put("ledger_id", node.genesis().ledgerId().toHex())
            .put("phase", Json.toName(status.phase()))
            .put(
                "time_ms",
                new PresentTime(wallTimeMs, 0, status.clockOffsetMs()).getReferenceTimeMs()));
  }

  private ApiResponse checkReadiness() {
    Optional<String> certificateFault = certificate.flatMap(ApiCertificate::findFault);
    if (certificateFault.isPresent()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, certificateFault.get());
    }
    checkNoFault();
    Optional<ApiError> quorumError = monitor.checkQuorum().join();
    // The barrier's replies can show that this node is behind, or that its clock is wrong.
    ReplicaStatus status = checkNoFault();
    if (quorumError.isPresent()) {
      throw new ApiException(quorumError.get());
    }
    return describePhase(status);
  }

  @CanIgnoreReturnValue
  private ReplicaStatus checkNoFault() {
    ReplicaStatus status = monitor.fetchStatus().join();
    List<String> faults = NodeFaults.listFaults(node, gateway, status);
    if (!faults.isEmpty()) {
      throw new ApiException(ErrorCode.UNAVAILABLE, String.join(" ", faults));
    }
    Optional<String> ballotFault = node.ballotHealth().get().findFault();
    if (ballotFault.isPresent()) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE,
          "node " + node.nodeId() + " withholds ballots, because " + ballotFault.get());
    }
    return status;
  }

  private NodeDiagnostics collectDiagnostics() {
    ReplicaStatus status = monitor.fetchStatus().join();
    NodeMonitor.Progress progress = monitor.getProgress();
    ProcessUsage.Sample sample = usage.getSample();
    return new NodeDiagnostics(
        node.nodeId(),
        Json.toName(status.phase()),
        status.epoch(),
        status.view(),
        status.leaderId(),
        status.finalizedView(),
        status.finalizedHeight(),
        status.pendingProposalCount(),
        status.nullifiedWindowCount(),
        node.archive().getLedgerSize(),
        progress.commitTimeMs(),
        progress.blockTimeMs(),
        progress.recordedBallotCount(),
        sample.cpuTimeMs(),
        sample.residentBytes(),
        node.peerBytesSent().getAsLong(),
        connectionTotals.getSentByteCount(),
        usage.getDiskBytes());
  }
}

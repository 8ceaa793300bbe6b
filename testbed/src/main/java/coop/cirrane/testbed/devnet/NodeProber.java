package coop.cirrane.testbed.devnet;

import static java.util.Objects.requireNonNull;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.client.Freshness;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.core.api.NodeDiagnostics;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads the diagnostics of a network's nodes. */
public final class NodeProber implements AutoCloseable {
  /** A node that does not answer within this time counts as not running. */
  public static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final ClientContext context;
  private final Map<String, CirraneClient> clientsByNodeId = new ConcurrentHashMap<>();

  public NodeProber(Genesis genesis) {
    context = new ClientContext(genesis);
    // These nodes are local and run a barrier, and a devnet's time can be ahead of the clock.
    context.setFreshness(new Freshness(Optional.empty(), false));
  }

  public static boolean isReady(NodeDiagnostics diagnostics) {
    return diagnostics.phase().equals(Json.toName(ReplicaStatus.Phase.READY));
  }

  /** Completes with empty if the node does not answer. */
  public CompletableFuture<Optional<NodeDiagnostics>> probeNode(DevnetNode node) {
    return clientsByNodeId
        .computeIfAbsent(node.nodeId(), _ -> new CirraneClient(context, List.of(node.apiUrl())))
        .getDiagnostics(PROBE_TIMEOUT)
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty());
  }

  /** Returns the diagnostics of the nodes that answered, by node ID. */
  public Map<String, NodeDiagnostics> probeNodes(List<DevnetNode> nodes) {
    Map<String, NodeDiagnostics> answers = new HashMap<>();
    for (var probe : nodes.stream().map(this::probeNode).toList()) {
      probe.join().ifPresent(diagnostics -> answers.put(diagnostics.nodeId(), diagnostics));
    }
    return answers;
  }

  /**
   * Waits until each node has answered and, if {@code isReadinessRequired}, is ready or no longer
   * in the ledger.
   *
   * @param supervisor if not null, the wait fails as soon as one of its nodes exits
   */
  void awaitNodes(
      List<DevnetNode> nodes,
      boolean isReadinessRequired,
      Duration timeout,
      @Nullable Supervisor supervisor)
      throws IOException, InterruptedException, TimeoutException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    List<DevnetNode> remaining = new ArrayList<>(nodes);
    DevnetNode readyNode = null;
    while (true) {
      Map<String, NodeDiagnostics> answers = probeNodes(remaining);
      for (DevnetNode node : remaining) {
        if (Optional.ofNullable(answers.get(node.nodeId()))
            .filter(NodeProber::isReady)
            .isPresent()) {
          readyNode = node;
        }
      }
      if (supervisor != null) {
        supervisor.checkAlive(nodes);
      }
      remaining.removeIf(
          node ->
              Optional.ofNullable(answers.get(node.nodeId()))
                  .filter(answer -> !isReadinessRequired || isReady(answer))
                  .isPresent());
      if (readyNode != null && !remaining.isEmpty()) {
        Set<String> removedIds = fetchRemovedNodeIds(readyNode);
        remaining.removeIf(
            node -> answers.containsKey(node.nodeId()) && removedIds.contains(node.nodeId()));
      }
      if (remaining.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNs > 0) {
        throw new TimeoutException(
            "%d of %d nodes are not ready after %d s, among them %s"
                .formatted(
                    remaining.size(),
                    nodes.size(),
                    timeout.toSeconds(),
                    remaining.stream().limit(10).map(DevnetNode::nodeId).toList()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the nodes of the genesis that the current epoch lacks, or none if that is unknown. */
  private Set<String> fetchRemovedNodeIds(DevnetNode readyNode) {
    return requireNonNull(clientsByNodeId.get(readyNode.nodeId()))
        .getCurrentEpoch(PROBE_TIMEOUT)
        .thenApply(
            epoch ->
                epoch.genesis().snapshot().nodes().stream()
                    .map(NodeInfo::nodeId)
                    .filter(nodeId -> epoch.snapshot().indexOf(nodeId) < 0)
                    .collect(Collectors.toSet()))
        .exceptionally(_ -> Set.of())
        .join();
  }

  @Override
  public void close() {
    clientsByNodeId.values().forEach(CirraneClient::close);
    context.close();
  }
}

package coop.cirrane.node.api;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.read.Reachability;
import coop.cirrane.core.api.BallotHealth;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.api.VersionStatus;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Explains which decisions the reachable nodes can make. */
final class StatusRoute {
  private static final String COMMIT_QUORUM = "commit quorum";
  private static final long STALL_TIME_MS = 2_000;
  private static final int MAX_NAMED_NODE_COUNT = 10;

  private final NodeAccess node;
  private final ReplicaGateway gateway;
  private final NodeMonitor monitor;
  private final CharterStatusRoutes charter;

  StatusRoute(NodeAccess node, ReplicaGateway gateway, NodeMonitor monitor) {
    this.node = node;
    this.gateway = gateway;
    this.monitor = monitor;
    charter = new CharterStatusRoutes(node, gateway);
  }

  void register(Router router) {
    router.addPublicRoute("GET", "/v1/status", _ -> ApiResponse.createJson(collectStatus()));
    charter.register(router);
  }

  private ClusterStatus collectStatus() throws InterruptedException {
    Reachability reachability = gateway.<Reachability>callWithCallback(Replica::probeNodes).join();
    ReplicaStatus status = monitor.fetchStatus().join();
    Epoch epoch = reachability.epoch();
    Snapshot snapshot = epoch.snapshot();
    long reachableWeight = reachability.getWeight();
    List<ClusterStatus.Threshold> thresholds = new ArrayList<>();
    thresholds.add(createThreshold(COMMIT_QUORUM, epoch.getCommitQuorum(), reachableWeight));
    epoch.types().stream()
        .sorted(Comparator.comparingInt(ProposalType::thresholdPercent))
        .forEach(
            type ->
                thresholds.add(
                    createThreshold(
                        type.name(),
                        Math.max(epoch.getRequiredWeight(type), epoch.getCommitQuorum()),
                        reachableWeight)));
    List<ClusterStatus.MissingNode> missingNodes =
        IntStream.range(0, snapshot.nodeCount())
            .filter(index -> !reachability.nodes().contains(index))
            .mapToObj(snapshot::getNode)
            .sorted(Comparator.comparingInt(NodeInfo::weight).reversed())
            .map(
                info ->
                    new ClusterStatus.MissingNode(
                        info.nodeId(), info.memberId(), info.region(), info.weight()))
            .toList();
    VersionStatus versions = charter.collectVersions();
    List<String> exhaustedQuotas = charter.listExhaustedQuotas();
    BallotHealth ballots = node.ballotHealth().get();
    return new ClusterStatus(
        explainOwnFaults(status)
            + ballots.explain()
            + explainProgress(status, thresholds, missingNodes)
            + CharterStatusRoutes.explainLimits(versions, exhaustedQuotas),
        node.nodeId(),
        Json.toName(status.phase()),
        epoch.number(),
        status.leaderId(),
        status.finalizedHeight(),
        status.pendingProposalCount(),
        gateway.readState(LedgerState::getOpenProposalCount),
        reachableWeight,
        snapshot.totalWeight(),
        thresholds,
        missingNodes,
        exhaustedQuotas,
        versions,
        ballots);
  }

  private static ClusterStatus.Threshold createThreshold(
      String name, long requiredWeight, long reachableWeight) {
    return new ClusterStatus.Threshold(
        name, requiredWeight, Math.max(0, requiredWeight - reachableWeight));
  }

  private String explainOwnFaults(ReplicaStatus status) {
    List<String> sentences = NodeFaults.listFaults(node, gateway, status);
    if (sentences.isEmpty()) {
      return status
          .declineReason()
          .map(reason -> "This node leaves its turns as leader to others, because " + reason + ". ")
          .orElse("");
    }
    return String.join(" ", sentences) + " ";
  }

  private String explainProgress(
      ReplicaStatus status,
      List<ClusterStatus.Threshold> thresholds,
      List<ClusterStatus.MissingNode> missingNodes)
      throws InterruptedException {
    if (thresholds.getFirst().missingWeight() > 0) {
      return "Nothing can commit among the nodes that this node reaches. "
          + describeRemedy(thresholds.getFirst().missingWeight(), missingNodes);
    }
    if (isStalled(status)) {
      return "Proposals wait here and no block commits, although enough weight answers. Some of those nodes do not vote;"
          + " /v1/ready or /v1/status of each names the cause, such as its clock, its signer or its disk.";
    }
    List<ClusterStatus.Threshold> blocked =
        thresholds.stream().filter(threshold -> threshold.missingWeight() > 0).toList();
    if (blocked.isEmpty()) {
      return "The reachable nodes can pass every type. A proposal that stays open waits for ballots; see its tally.";
    }
    return "The reachable nodes form a commit quorum, but these types cannot pass: "
        + String.join(", ", Lists.transform(blocked, ClusterStatus.Threshold::name))
        + ". "
        + describeRemedy(blocked.getLast().missingWeight(), missingNodes);
  }

  /** An idle ledger has no recent commit either, so a new proposal gets time for its block. */
  private boolean isStalled(ReplicaStatus status) throws InterruptedException {
    long commitTimeMs = monitor.getProgress().commitTimeMs();
    return status.pendingProposalCount() > 0
        && System.currentTimeMillis() - commitTimeMs > STALL_TIME_MS
        && !monitor.awaitNextHead(STALL_TIME_MS)
        && monitor.getProgress().commitTimeMs() == commitTimeMs;
  }

  private static String describeRemedy(
      long missingWeight, List<ClusterStatus.MissingNode> missingNodes) {
    List<String> nodeIds = new ArrayList<>();
    for (long weight = 0; weight < missingWeight; ) {
      ClusterStatus.MissingNode missing = missingNodes.get(nodeIds.size());
      nodeIds.add(missing.nodeId());
      weight += missing.weight();
    }
    return "A further weight of "
        + missingWeight
        + " is needed, which the return of "
        + (nodeIds.size() <= MAX_NAMED_NODE_COUNT
            ? String.join(", ", nodeIds)
            : "the " + nodeIds.size() + " heaviest missing nodes")
        + " would supply.";
  }
}

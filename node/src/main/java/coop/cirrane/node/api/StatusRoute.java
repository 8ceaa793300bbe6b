package coop.cirrane.node.api;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.read.Reachability;
import coop.cirrane.core.api.ArchiveStatus;
import coop.cirrane.core.api.BallotHealth;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.api.VersionStatus;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.node.health.VoterFault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Explains which decisions the reachable nodes can make. */
final class StatusRoute {
  private static final String COMMIT_QUORUM = "commit quorum";
  private static final long STALL_TIME_MS = 2_000;
  private static final int MAX_NAMED_NODE_COUNT = 10;

  /** A node that gives no ballots. */
  private record Absence(NodeInfo node, boolean hasAnswered, VoterFault fault) {
    boolean votesOnBlocks() {
      return hasAnswered && fault.allowsBlockVotes();
    }

    ClusterStatus.MissingNode toMissingNode() {
      return new ClusterStatus.MissingNode(
          node.nodeId(), node.memberId(), node.region(), node.weight());
    }
  }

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
    List<Absence> absences = listAbsences(reachability, status);
    List<Absence> blockAbsences =
        absences.stream().filter(absence -> !absence.votesOnBlocks()).toList();
    List<ClusterStatus.Threshold> thresholds = new ArrayList<>();
    ClusterStatus.Threshold quorum =
        createThreshold(COMMIT_QUORUM, epoch.getCommitQuorum(), snapshot, blockAbsences);
    thresholds.add(quorum);
    epoch.types().stream()
        .sorted(Comparator.comparingInt(ProposalType::thresholdPercent))
        .forEach(
            type ->
                thresholds.add(
                    createThreshold(
                        type.name(),
                        Math.max(epoch.getRequiredWeight(type), epoch.getCommitQuorum()),
                        snapshot,
                        absences)));
    String progress =
        quorum.missingWeight() > 0
            ? "Nothing can commit among the nodes that this node reaches. "
                + describeRemedy(quorum.missingWeight(), blockAbsences)
            : explainProgress(status, thresholds, absences);
    if (!status.phase().isUpToDate()) {
      // A node outside its snapshot that reaches no quorum is probably replaying earlier epochs.
      boolean isJoining = quorum.missingWeight() > 0 && snapshot.indexOf(node.nodeId()) < 0;
      progress =
          "This report is of epoch %d, the last that this node has verified; the ledger may have later ones.%s"
              .formatted(
                  epoch.number(),
                  isJoining ? " Ask a ready node for the ledger's status." : " " + progress);
    }
    VersionStatus versions = charter.collectVersions();
    List<String> exhaustedQuotas = charter.listExhaustedQuotas();
    BallotHealth ballots = node.ballotHealth().get();
    PresentTime present = gateway.readPresentTime();
    Optional<ArchiveStatus> archive = node.archive().findTierStatus();
    return new ClusterStatus(
        explainOwnFaults(status)
            + archive.map(ArchiveStatus::explainFault).orElse("")
            + present.explainLedgerLead()
            + ballots.explain()
            + progress
            + describePeerFaults(absences)
            + CharterStatusRoutes.explainLimits(exhaustedQuotas),
        node.nodeId(),
        Json.toName(status.phase()),
        epoch.number(),
        status.leaderId(),
        status.finalizedHeight(),
        status.pendingProposalCount(),
        gateway.readState(LedgerState::getOpenProposalCount),
        reachability.getWeight(),
        snapshot.totalWeight(),
        thresholds,
        absences.stream().map(Absence::toMissingNode).toList(),
        exhaustedQuotas,
        versions,
        ballots,
        present.findLedgerLeadMs(),
        status.upgrade().orElse(null),
        null,
        archive.orElse(null));
  }

  /** Returns the nodes that give no ballots, heaviest first. */
  private List<Absence> listAbsences(Reachability reachability, ReplicaStatus status) {
    VoterFault ownFault =
        VoterFault.detect(
            status, node.isSignerConnected().getAsBoolean(), node.ballotHealth().get());
    Snapshot snapshot = reachability.epoch().snapshot();
    List<Absence> absences = new ArrayList<>();
    for (int index = 0; index < snapshot.nodeCount(); index++) {
      NodeInfo info = snapshot.getNode(index);
      boolean hasAnswered = reachability.nodes().contains(index);
      VoterFault fault =
          info.nodeId().equals(node.nodeId())
              ? ownFault
              : node.peerHealth().findFault(info.nodeId()).orElse(VoterFault.NONE);
      // Only a recovered node answers, and its answer is newer than its report.
      if (!hasAnswered || (fault != VoterFault.NONE && fault != VoterFault.NOT_READY)) {
        absences.add(new Absence(info, hasAnswered, fault));
      }
    }
    absences.sort(Comparator.comparingInt(absence -> -absence.node().weight()));
    return absences;
  }

  private static ClusterStatus.Threshold createThreshold(
      String name, long requiredWeight, Snapshot snapshot, List<Absence> absences) {
    long presentWeight =
        snapshot.totalWeight()
            - absences.stream().mapToLong(absence -> absence.node().weight()).sum();
    return new ClusterStatus.Threshold(
        name, requiredWeight, Math.max(0, requiredWeight - presentWeight));
  }

  private String describePeerFaults(List<Absence> absences) {
    return absences.stream()
        .filter(
            absence ->
                absence.fault() != VoterFault.NONE
                    && !absence.node().nodeId().equals(node.nodeId()))
        .limit(MAX_NAMED_NODE_COUNT)
        .map(
            absence ->
                " Node %s %s, because %s."
                    .formatted(
                        absence.node().nodeId(),
                        absence.fault().allowsBlockVotes() ? "withholds ballots" : "does not vote",
                        absence.fault().getDescription()))
        .collect(Collectors.joining());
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
      ReplicaStatus status, List<ClusterStatus.Threshold> thresholds, List<Absence> absences)
      throws InterruptedException {
    if (status.upgrade().isPresent()) {
      return "The reachable nodes form a commit quorum, but no proposal opens before the upgrade.";
    }
    if (isStalled(status)) {
      return "Proposals wait here and no block commits, although enough weight answers. Some of those nodes do not vote;"
          + " /v1/ready or /v1/status of each names the cause, such as its clock, its signer or its disk.";
    }
    if (monitor.checkQuorum().join().isPresent()) {
      return "Enough weight answers, but this node has not caught up with the blocks that they have voted for, and commits none."
          + " After a restore, start a node that has those blocks.";
    }
    List<ClusterStatus.Threshold> blocked =
        thresholds.stream().filter(threshold -> threshold.missingWeight() > 0).toList();
    if (blocked.isEmpty()) {
      return "The reachable nodes can pass every type. A proposal that stays open waits for ballots; see its tally.";
    }
    return "The reachable nodes form a commit quorum, but these types cannot pass: "
        + String.join(", ", Lists.transform(blocked, ClusterStatus.Threshold::name))
        + ". "
        + describeRemedy(blocked.getLast().missingWeight(), absences);
  }

  /** An idle ledger has no recent commit either, so a new proposal gets time for its block. */
  private boolean isStalled(ReplicaStatus status) throws InterruptedException {
    long commitTimeMs = monitor.getProgress().commitTimeMs();
    return status.pendingProposalCount() > 0
        && System.currentTimeMillis() - commitTimeMs > STALL_TIME_MS
        && !monitor.awaitNextHead(STALL_TIME_MS)
        && monitor.getProgress().commitTimeMs() == commitTimeMs;
  }

  private String describeRemedy(long missingWeight, List<Absence> absences) {
    // This node comes first, because the sentences before have named its fault.
    long ownWeight =
        absences.stream()
            .map(Absence::node)
            .filter(info -> info.nodeId().equals(node.nodeId()))
            .mapToLong(NodeInfo::weight)
            .sum();
    List<String> nodeIds = new ArrayList<>();
    long weight = ownWeight;
    for (Absence absence : absences) {
      if (weight < missingWeight && !absence.node().nodeId().equals(node.nodeId())) {
        nodeIds.add(absence.node().nodeId());
        weight += absence.node().weight();
      }
    }
    List<String> remedies = new ArrayList<>();
    if (ownWeight > 0) {
      remedies.add("the votes of this node");
    }
    if (!nodeIds.isEmpty()) {
      remedies.add(
          "the return of "
              + (nodeIds.size() <= MAX_NAMED_NODE_COUNT
                  ? String.join(", ", nodeIds)
                  : "the " + nodeIds.size() + " heaviest missing nodes"));
    }
    return "A further weight of "
        + missingWeight
        + " is needed, which "
        + String.join(" and ", remedies)
        + " would supply.";
  }
}

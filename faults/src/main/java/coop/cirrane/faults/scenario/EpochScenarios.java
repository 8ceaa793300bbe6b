package coop.cirrane.faults.scenario;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.faults.recorder.DoubleSigner;
import coop.cirrane.faults.recorder.Submitter;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.votes.DevnetTypes;
import coop.cirrane.testbed.votes.VotePattern;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Scenarios that change the snapshot. */
final class EpochScenarios {
  private static final int MIN_OPEN_COUNT = 2_000;
  private static final int HELD_COUNT = 2_500;
  private static final Duration MAX_PROOF_TIME = Duration.ofSeconds(10);

  private EpochScenarios() {}

  /**
   * Holds proposals open by choosing ones that only a paused node's ballot can decide. The weight
   * change then decides some of them, so a ballot counted under the wrong weights shows.
   */
  static void changeWeightWithOpenProposals(Run run) throws Exception {
    Epoch epoch = run.recorder.getLatestEpoch();
    List<String> pausedIds = List.of(run.nodeIds.getFirst());
    ProposalType type = DevnetTypes.WORKLOAD_TYPES.getLast();
    run.pauseNodes(pausedIds);
    Submitter submitter = run.recorder.getSubmitter();
    List<CompletableFuture<VerifiedReceipt>> receipts =
        Stream.generate(
                () ->
                    submitter.signProposal(
                        type.name(),
                        VotePattern.INDEPENDENT.getKeyPrefix() + "held",
                        "1",
                        run.random))
            .filter(
                proposal ->
                    isUndecidedWithout(
                        pausedIds.getFirst(),
                        proposal,
                        epoch.getRequiredWeight(type),
                        epoch.snapshot()))
            .limit(HELD_COUNT)
            .map(submitter::submitProposal)
            .toList();
    run.waitUntil(
        HELD_COUNT + " proposals are open", () -> countOpenProposals(run, epoch) >= HELD_COUNT);
    run.changeSnapshot(ProposalType.WEIGHT_CHANGE, run.nodeIds.get(1), "1");
    long openCount = countOpenProposals(run, epoch);
    checkState(
        openCount >= MIN_OPEN_COUNT,
        "%s proposals were open at the boundary, expected at least %s",
        openCount,
        MIN_OPEN_COUNT);
    run.awaitCommits();
    run.history.appendNote(
        "%d proposals were open at the boundary; the new weights decided %d held ones"
            .formatted(openCount, receipts.stream().filter(CompletableFuture::isDone).count()));
    run.resumeNodes(pausedIds);
    run.waitUntil(
        "all held proposals are decided",
        () -> receipts.stream().allMatch(CompletableFuture::isDone));
    checkState(
        receipts.stream().allMatch(receipt -> receipt.join().entry().epoch() == 1),
        "a held proposal was not decided in epoch 1");
  }

  private static boolean isUndecidedWithout(
      String absentId, SignedProposal proposal, long requiredWeight, Snapshot snapshot) {
    long yesWeight =
        snapshot.nodes().stream()
            .filter(
                node ->
                    !node.nodeId().equals(absentId)
                        && VotePattern.INDEPENDENT.isYes(
                            proposal.id().word0(),
                            VotePattern.Voter.create(node.nodeId(), node.memberId())))
            .mapToLong(NodeInfo::weight)
            .sum();
    return yesWeight < requiredWeight
        && yesWeight + snapshot.getWeight(snapshot.indexOf(absentId)) >= requiredWeight;
  }

  /** Counts from the headers of the first epoch, up to its boundary or its newest block. */
  private static long countOpenProposals(Run run, Epoch firstEpoch) {
    CirraneClient client = run.recorder.getClient();
    long lastHeight = requireNonNull(client.getHead(Run.TIMEOUT).join().head()).header().height();
    long openedCount = 0;
    for (long height = 1; ; ) {
      for (Block block : client.getBlocks(height, firstEpoch, Run.TIMEOUT).join().blocks()) {
        BlockHeader header = block.header();
        openedCount += header.batchSize();
        if (header.closesEpoch() || height++ == lastHeight) {
          return openedCount - header.ledgerSize();
        }
      }
    }
  }

  /** Sends each kind of offense once to one node, and in the next epoch once split over two. */
  static void proveAndBanDoubleSigner(Run run) throws Exception {
    String offenderId = getOffenderId(run);
    DoubleSigner signer = run.recorder.connectDoubleSigner(offenderId);
    for (boolean isSplit : new boolean[] {false, true}) {
      run.awaitCommits();
      Thread.sleep(Duration.ofSeconds(2));
      for (OffenseKind kind : OffenseKind.values()) {
        Duration proofTime = awaitProof(run, signer, kind, isSplit);
        checkState(
            proofTime.compareTo(MAX_PROOF_TIME) <= 0,
            "proving %s took %s, expected at most %s",
            kind,
            proofTime,
            MAX_PROOF_TIME);
      }
      run.changeSnapshot(
          isSplit ? ProposalType.NODE_BAN : ProposalType.WEIGHT_CHANGE,
          offenderId,
          isSplit ? "\"double signing\"" : "300");
    }
    checkState(
        run.recorder.getLatestEpoch().snapshot().indexOf(offenderId) < 0,
        "%s is still in the snapshot",
        offenderId);
  }

  private static Duration awaitProof(
      Run run, DoubleSigner signer, OffenseKind kind, boolean isSplit) throws Exception {
    CompletableFuture<Duration> proofTime = signer.startOffense(kind, isSplit, false);
    run.waitUntil("%s (split: %s) is proven".formatted(kind, isSplit), proofTime::isDone);
    run.history.appendNote("the proof took " + proofTime.join().toMillis() + " ms");
    return proofTime.join();
  }

  static String getOffenderId(Run run) {
    return run.network.getNodes().stream()
        .map(DevnetNode::nodeId)
        .filter(nodeId -> !run.nodeIds.contains(nodeId))
        .findFirst()
        .orElseThrow();
  }

  /** The new node can reach only its one bootstrap peer until it has learnt of its own epoch. */
  static void joinNewNode(Run run) throws Exception {
    Snapshot snapshot = run.recorder.getLatestEpoch().snapshot();
    NodeInfo bootstrap = snapshot.getNode(snapshot.indexOf(run.nodeIds.getLast()));
    run.changeSnapshot(
        ProposalType.WEIGHT_CHANGE, bootstrap.nodeId(), Integer.toString(bootstrap.weight() + 1));
    NodeInfo node =
        run.network.createNode(
            "node-new",
            bootstrap.memberId(),
            snapshot.getWeight(snapshot.indexOf(run.nodeIds.get(1))),
            bootstrap.address());
    List<String> newIds = List.of(node.nodeId());
    List<String> unreachableIds = run.getOtherIds(List.of(bootstrap.nodeId()));
    run.network.proxy.blockLinks(newIds, unreachableIds);
    run.network.proxy.blockLinks(unreachableIds, newIds);
    run.recorder.addNode(run.network.getNode(node.nodeId()));
    run.startNodes(newIds);
    run.changeSnapshot(
        ProposalType.MEMBERSHIP_CHANGE,
        node.nodeId(),
        Json.MAPPER.writeValueAsString(Map.of("action", "add_node", "node", node)));
    run.nodeIds.add(node.nodeId());
    run.waitUntil(
        "the new node reaches epoch 2",
        () -> run.probeNode(node.nodeId()).filter(status -> status.epoch() == 2).isPresent());
    run.healPartition();
    run.awaitBallots(newIds);
    requireNodeForQuorum(run, node.nodeId());
  }

  static void rotateKeys(Run run) throws Exception {
    for (String nodeId : List.of(run.nodeIds.getFirst(), run.nodeIds.getLast())) {
      rotateNodeKeys(run, nodeId);
      requireNodeForQuorum(run, nodeId);
    }
  }

  /** Returns when the node votes with its new keys. */
  static void rotateNodeKeys(Run run, String nodeId) throws Exception {
    Path configDirectory = run.network.getConfigDirectory(nodeId);
    Path newKeys = Files.createTempDirectory(configDirectory, "new-keys");
    JsonNode change =
        LocalNetwork.runCommand(
            List.of(
                "membership",
                "rotate-keys",
                nodeId,
                "--old-keys",
                "trusted",
                "--output-dir",
                newKeys.toString()));
    run.changeSnapshot(ProposalType.MEMBERSHIP_CHANGE, nodeId, change.path("value").toString());
    run.awaitCommits();
    run.stopNodes(List.of(nodeId));
    for (String name : List.of(NodeConfig.SIGNING_KEY_FILE_NAME, NodeConfig.TLS_KEY_FILE_NAME)) {
      Files.move(
          newKeys.resolve(name),
          configDirectory.resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }
    run.startNodes(List.of(nodeId));
    run.awaitBallots(List.of(nodeId));
  }

  /** Checks that commits continue while nearly a third of the other weight is paused. */
  private static void requireNodeForQuorum(Run run, String nodeId) throws Exception {
    List<String> pausedIds =
        Stream.generate(() -> run.drawNodeIds(33))
            .filter(drawnIds -> !drawnIds.contains(nodeId))
            .findFirst()
            .orElseThrow();
    run.pauseNodes(pausedIds);
    run.awaitCommits();
    run.resumeNodes(pausedIds);
  }
}

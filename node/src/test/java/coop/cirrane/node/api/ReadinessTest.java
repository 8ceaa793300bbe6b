package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.range.RangeRecord;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.config.ApiConfig;
import coop.cirrane.node.config.TlsKey;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadinessTest {
  @TempDir Path directory;

  private static void commitProposal(ApiCluster cluster, String type, String key, String value) {
    cluster
        .createClient(cluster.getUrl(0))
        .propose(
            cluster.createProposal(cluster.getMemberKey(0), type, key, value, 600_000),
            ApiCluster.TIMEOUT)
        .join();
  }

  private static void waitUntilReady(ApiCluster cluster, int index) {
    TestSupport.waitUntil(
        "node " + index + " is ready", () -> cluster.get(index, "/v1/ready").statusCode() == 200);
  }

  /** Returns a monitor that computes the pongs of the node's streams. */
  private static NodeMonitor createMonitor(ApiCluster cluster, int index) {
    NodeAccess node = cluster.getNode(index).createNodeAccess();
    NodeMonitor monitor = new NodeMonitor(node, new ReplicaGateway(node));
    cluster.getNode(index).addListener(monitor);
    return monitor;
  }

  @Test
  void nodeWithoutAQuorumIsUnreadyUntilThePeersReturn() throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      NodeMonitor monitor = createMonitor(cluster, 4);
      TestSupport.waitUntil("the pong is ready", monitor::pollReadiness);
      cluster.stopNode(0);
      cluster.stopNode(1);
      HttpResponse<String> response = cluster.get(4, "/v1/ready");
      assertEquals(503, response.statusCode());
      assertTrue(response.body().contains("does not reach a commit quorum"), response.body());
      assertEquals(200, cluster.get(4, "/v1/health").statusCode());
      TestSupport.waitUntil("the pong is not ready", () -> !monitor.pollReadiness());

      cluster.startNodes(0, 1);
      waitUntilReady(cluster, 4);
      TestSupport.waitUntil("the pong is ready again", monitor::pollReadiness);
    }
  }

  /** A node that receives and cannot send commits such blocks, while its barriers fail. */
  @Test
  void aCommitWithoutItsOwnBallotLeavesANodeWithoutAQuorumUnready() throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      // Block times in the future keep the saved blocks recent, however long the test takes.
      for (int index = 0; index < 5; index++) {
        cluster.stopNode(index);
        cluster.setClockOffset(index, Duration.ofMinutes(5));
      }
      cluster.startNodes(0, 1, 2, 3, 4);
      Map<Boolean, ExecutedBlock> blocksByOwnBallot = new ConcurrentHashMap<>();
      cluster
          .getNode(4)
          .addListener(
              new ReplicaListener() {
                @Override
                public void onCommitted(ExecutedBlock block, Optional<Head> head) {
                  List<RangeRecord> records = block.block().listRecords();
                  Snapshot snapshot = block.epoch().snapshot();
                  if (!records.isEmpty()) {
                    blocksByOwnBallot.put(
                        records.stream()
                            .map(record -> record.attestation().listNodeIndexes(snapshot))
                            .flatMapToInt(Arrays::stream)
                            .anyMatch(index -> index == snapshot.indexOf("node-4")),
                        block);
                  }
                }
              });
      commitProposal(cluster, ProposalType.DISPATCH_RULE, "key", "1");
      // Only node-1 votes on this key.
      cluster
          .createClient(cluster.getUrl(0))
          .submit(
              cluster.createProposal(
                  cluster.getMemberKey(0), ProposalType.DISPATCH_RULE, "open", "1", 600_000),
              ApiCluster.TIMEOUT)
          .join();
      TestSupport.waitUntil("both kinds of block are final", () -> blocksByOwnBallot.size() == 2);
      NodeMonitor monitor = createMonitor(cluster, 4);
      TestSupport.waitUntil("the pong is ready", monitor::pollReadiness);
      cluster.stopNode(0);
      cluster.stopNode(1);
      TestSupport.waitUntil(
          "the pong is not ready",
          () -> {
            monitor.onCommitted(blocksByOwnBallot.get(false), Optional.empty());
            monitor.onWindowNullified(0);
            return !monitor.pollReadiness();
          });

      monitor.onCommitted(blocksByOwnBallot.get(false), Optional.empty());
      assertFalse(monitor.pollReadiness());
      TestSupport.waitUntil(
          "the node's own ballot makes the pong ready",
          () -> {
            monitor.onCommitted(blocksByOwnBallot.get(true), Optional.empty());
            return monitor.pollReadiness();
          });
    }
  }

  @Test
  void onlyAStallSpacesTheBarriersOfANodeWithProposalsByTheNodeCount() {
    long smallClusterNs = NodeMonitor.computeCheckIntervalNs(4, true, true, true);
    assertEquals(smallClusterNs, NodeMonitor.computeCheckIntervalNs(1_000, true, true, true));
    assertEquals(smallClusterNs, NodeMonitor.computeCheckIntervalNs(1_000, false, false, true));
    assertTrue(NodeMonitor.computeCheckIntervalNs(1_000, true, true, false) > 4 * smallClusterNs);
    assertTrue(NodeMonitor.computeCheckIntervalNs(1_000, true, false, true) > 4 * smallClusterNs);
  }

  @Test
  void rollingRestartLeavesTheOtherNodesReady() throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      commitProposal(cluster, ProposalType.DISPATCH_RULE, "key", "1");
      for (int stoppedIndex = 0; stoppedIndex < 5; stoppedIndex++) {
        cluster.stopNode(stoppedIndex);
        for (int index = 0; index < 5; index++) {
          if (index != stoppedIndex) {
            waitUntilReady(cluster, index);
          }
        }
        cluster.startNodes(stoppedIndex);
      }
    }
  }

  @Test
  void nodeWithARetiredTlsKeyObservesUntilItHasTheNewOne() throws IOException {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      TlsKey newKey = TlsKey.generate();
      commitProposal(
          cluster,
          ProposalType.MEMBERSHIP_CHANGE,
          "node-4",
          "{\"action\":\"update_node\",\"node\":{\"tls_key_hash\":\"%s\"}}"
              .formatted(newKey.computeKeyHash().toHex()));
      TestSupport.waitUntil(
          "node-4 is in epoch 1",
          () -> cluster.get(4, "/v1/diagnostics").body().contains("\"epoch\":1"));
      HttpResponse<String> response = cluster.get(4, "/v1/ready");
      assertEquals(503, response.statusCode());
      assertTrue(response.body().contains("is observing"), response.body());

      Path keyFile = cluster.getNode(4).getConfig().tlsKeyFile();
      cluster.stopNode(4);
      Files.delete(keyFile);
      newKey.write(keyFile);
      cluster.startNodes(4);
      // Without node-1, the commit quorum needs node-4.
      cluster.stopNode(1);
      commitProposal(cluster, ProposalType.DISPATCH_RULE, "key", "1");
    }
  }

  @Test
  void aFaultThatStartsDuringTheBarrierIsReported() throws Exception {
    try (ApiCluster cluster = new ApiCluster(directory)) {
      NodeAccess node = cluster.getNode(4).createNodeAccess();
      AtomicInteger checkCount = new AtomicInteger();
      NodeAccess failing =
          new NodeAccess(
              node.nodeId(),
              node.genesis(),
              node.scheme(),
              node.replica(),
              node.ledger(),
              node.archive(),
              node.meterRegistry(),
              node.dataDirectory(),
              node.peerBytesSent(),
              node.peerReleases(),
              node.fetchReceiptFromPeers(),
              node.ballotHealth(),
              () -> checkCount.getAndIncrement() == 0,
              node.isBackfillUrgent(),
              node.peerHealth(),
              node.peerKeyCount(),
              node.submissions());
      try (Resources resources = new Resources()) {
        ApiConfig config =
            new ApiConfig(
                TestSupport.reserveAddress(resources),
                null,
                null,
                List.of(),
                cluster.getNode(4).getConfig().api().operatorTokenFile());
        int port = resources.add(new ApiServer(config, failing)).start().getPort();
        HttpResponse<String> response = cluster.get(4, "http://127.0.0.1:" + port + "/v1/ready");
        assertTrue(response.body().contains("signer is unreachable"), response.body());
      }
    }
  }

  @Test
  void commitsOfOldBlocksDoNotStandInForABarrier() {
    var start = new NodeMonitor.Progress(100_000, 79_000, 0);
    assertFalse(start.followsQuorumSince(start));
    assertFalse(new NodeMonitor.Progress(102_500, 81_500, 9).followsQuorumSince(start));
    assertTrue(new NodeMonitor.Progress(102_500, 101_000, 9).followsQuorumSince(start));
  }
}

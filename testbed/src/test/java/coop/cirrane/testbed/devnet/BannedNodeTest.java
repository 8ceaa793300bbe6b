package coop.cirrane.testbed.devnet;

import static org.junit.jupiter.api.Assertions.assertTrue;

import coop.cirrane.client.MemberSigner;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.KeyChange;
import coop.cirrane.node.TestSupport;
import coop.cirrane.node.api.ApiCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BannedNodeTest {
  @Test
  void aBannedNodeIsNotAwaitedAndQualifiesItsStatus(@TempDir Path directory) throws Exception {
    try (ApiCluster cluster = new ApiCluster(directory);
        NodeProber prober = new NodeProber(cluster.getGenesis())) {
      List<KeyChange> changes =
          List.of(
              new KeyChange(ProposalType.WEIGHT_CHANGE, "node-0", "25"),
              new KeyChange(ProposalType.NODE_BAN, "node-4", "\"test\""));
      MemberSigner signer = MemberSigner.load(cluster.getGenesis(), cluster.getMemberKeyFile(0));
      cluster
          .createClient(cluster.getUrl(0))
          .propose(
              signer.signProposal(changes, "", null, Duration.ofMinutes(5)), ApiCluster.TIMEOUT)
          .join();
      TestSupport.waitUntil(
          "node-4 is not ready", () -> cluster.get(4, "/v1/ready").statusCode() != 200);
      List<DevnetNode> nodes =
          Stream.of(0, 4)
              .map(
                  index ->
                      Json.MAPPER.convertValue(
                          Map.of(
                              "node_id",
                              "node-" + index,
                              "member_id",
                              "member-" + index,
                              "weight",
                              1,
                              "api_url",
                              cluster.getUrl(index)),
                          DevnetNode.class))
              .toList();
      prober.awaitNodes(nodes, true, Duration.ofSeconds(30), null);
      String status = cluster.get(4, "/v1/status").body();
      assertTrue(status.contains("the last that this node has verified"), status);
    }
  }
}

package coop.cirrane.node.api;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.ledger.TestNetwork;
import coop.cirrane.node.TestSupport;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GovernedSettingsTest {
  private ApiCluster cluster;
  private CirraneClient client;
  private int epochNumber;

  private void commitChange(String type, String value) {
    commitChange(type, "node-4", value);
  }

  private void commitChange(String type, String key, String value) {
    assertEquals(
        Outcome.PASSED,
        client
            .propose(
                cluster.createProposal(cluster.getMemberKey(0), type, key, value, 600_000),
                ApiCluster.TIMEOUT)
            .join()
            .outcome());
    epochNumber++;
    TestSupport.waitUntil(
        "epoch " + epochNumber + " has started",
        () -> cluster.get(0, "/v1/epochs/" + epochNumber).statusCode() == 200);
  }

  private void assertInForce(boolean isExpected, String type) {
    String query = "?key=node-4&type=" + type;
    assertEquals(isExpected ? 200 : 404, cluster.get(0, "/v1/values" + query).statusCode(), type);
    assertEquals(
        isExpected, cluster.get(0, "/v1/history" + query).body().contains("in_force"), type);
    assertEquals(
        isExpected,
        cluster.get(0, "/v1/keys?prefix=node-4&type=" + type).body().contains("\"in_force\":{"),
        type);
  }

  @Test
  void anEndedWeightOrBanStaysEndedWhenItsStateReturns(@TempDir Path directory) throws IOException {
    try (ApiCluster started = new ApiCluster(directory)) {
      cluster = started;
      client = cluster.createClient(cluster.getUrl(0));
      // Without it, the ban would give node-0 a third of the weight.
      commitChange(ProposalType.WEIGHT_CHANGE, "node-3", "16");
      commitChange(ProposalType.WEIGHT_CHANGE, "11");
      commitChange(
          ProposalType.MEMBERSHIP_CHANGE,
          "{\"action\":\"update_node\",\"node\":{\"region\":\"east\"}}");
      assertInForce(true, ProposalType.WEIGHT_CHANGE);
      commitChange(ProposalType.NODE_BAN, "\"signed twice\"");
      assertInForce(true, ProposalType.NODE_BAN);
      long banTimeMs = System.currentTimeMillis();

      commitChange(
          ProposalType.MEMBERSHIP_CHANGE,
          TestNetwork.formatNodeAddition(
              cluster.getGenesis().snapshot().getNode(4).withWeight(11)));
      assertInForce(false, ProposalType.WEIGHT_CHANGE);
      commitChange(
          ProposalType.MEMBERSHIP_CHANGE,
          "{\"action\":\"update_node\",\"node\":{\"region\":\"west\"}}");
      assertInForce(false, ProposalType.WEIGHT_CHANGE);
      commitChange(ProposalType.MEMBERSHIP_CHANGE, "{\"action\":\"remove_node\"}");
      assertInForce(false, ProposalType.NODE_BAN);
      assertEquals(
          200,
          cluster.get(0, "/v1/values?key=node-4&type=node_ban&at_ms=" + banTimeMs).statusCode());
    }
  }
}

package coop.cirrane.testbed.votes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.ledger.TestNetwork;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebhookWarmUpTest {
  @Test
  void getsAResponseToEachRequestOverTls(@TempDir Path directory) throws Exception {
    Genesis genesis = TestNetwork.createModelled(10, 10, 10, 10).genesis();
    List<String> nodeIds = genesis.snapshot().nodes().stream().map(NodeInfo::nodeId).toList();
    var tls = new WebhookCertificate(directory.resolve("crt"), directory.resolve("key"));
    tls.generate(List.of("webhook-host"));
    assertEquals(4 * 2 * 3, WebhookWarmUp.run(genesis, nodeIds, tls, 3));
  }
}

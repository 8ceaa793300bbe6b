package coop.cirrane.testbed.devnet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.disk.DurableFiles;
import coop.cirrane.testbed.votes.DevnetPolicy;
import java.io.IOException;
import java.nio.file.Path;

/** Gives a policy file to a devnet's node whose configuration has {@code policy.devnet}. */
final class PolicyUpgrade {
  private PolicyUpgrade() {}

  static void upgradeNode(Devnet devnet, DevnetNode node) throws IOException {
    Path file = devnet.getConfigFile(node.nodeId());
    ObjectNode config = Json.readFile(file, ObjectNode.class);
    if (config.at("/policy/devnet").asBoolean()) {
      devnet.writePolicy(node, WebhookPlan.read(devnet));
      config.putObject("policy").put("file", DevnetPolicy.FILE_NAME);
      DurableFiles.replace(file, (config.toPrettyString() + "\n").getBytes(UTF_8));
    }
  }
}

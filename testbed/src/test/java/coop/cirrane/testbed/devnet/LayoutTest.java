package coop.cirrane.testbed.devnet;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.CommandResult;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.testbed.votes.DevnetPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayoutTest {
  @TempDir Path directory;

  private CommandResult createLayout(String hosts, Object... options) throws IOException {
    Path weightsFile =
        Files.writeString(
            directory.resolve("weights.csv"),
            "node_id,member_id,weight,region\na,m1,30,north\nb,m1,25,north\nc,m2,5,north\nd,m2,10,north\ne,m1,30,east\n");
    Path hostsFile = Files.writeString(directory.resolve("hosts.csv"), "host,region\n" + hosts);
    return runCommand(
        Stream.concat(
                Stream.of(
                    "devnet",
                    "layout",
                    "--dir",
                    directory.resolve("layout"),
                    "--weights",
                    weightsFile,
                    "--hosts",
                    hostsFile),
                Arrays.stream(options))
            .toArray());
  }

  @Test
  void layoutSpreadsHeavyNodesAndCanBeMoved() throws IOException {
    createLayout("h1,north\nh2,north\nh3,east\n", "--set", "replica.view_timeout_ms=800").getJson();
    Path movedDirectory = Files.move(directory.resolve("layout"), directory.resolve("moved"));
    Devnet devnet = Devnet.open(movedDirectory);
    assertEquals(
        List.of(
            "http://h1:7000",
            "http://h2:7000",
            "http://h1:7001",
            "http://h2:7001",
            "http://h3:7000"),
        devnet.readNodes().stream().map(node -> node.apiUrl().toString()).toList());
    assertEquals("h1:7003", devnet.readGenesis().snapshot().getNode(2).address());
    NodeConfig config = NodeConfig.read(devnet.getConfigFile("c"));
    assertEquals(devnet.getGenesisFile(), config.genesisFile());
    assertEquals(
        devnet.getConfigDirectory("c").resolve(NodeConfig.TLS_KEY_FILE_NAME), config.tlsKeyFile());
    assertEquals(800, config.replica().viewTimeoutMs());

    runCommand("devnet", "kill", "--dir", movedDirectory, "a").assertBadInput("pass --host");
    runCommand("devnet", "kill", "--dir", movedDirectory, "--host", "h1", "x")
        .assertBadInput("no node x");
    assertEquals(
        List.of("a"),
        runCommand("devnet", "kill", "--dir", movedDirectory, "--host", "h1", "a", "b")
            .getJson()
            .findValuesAsText("node_id"));
  }

  @Test
  void refusedLayoutLeavesNoFiles() throws IOException {
    createLayout("h1,north\n").assertBadInput("no host is in region east of node e");
    createLayout("h1,north\nh3,east\n", "--set", "replica.view_timeout=800")
        .assertBadInput("view_timeout");
    createLayout("h1,north\nh3,east\n", "--base-port", 65_530)
        .assertBadInput("--base-port must be in");
    createLayout("h1,north\nh3,east\n").getJson();
    createLayout("h1,north\nh3,east\n").assertBadInput("holds a network already");
  }

  @Test
  void newNetworkLeavesOtherFilesAlone() throws IOException {
    Path file = Files.writeString(directory.resolve("notes.txt"), "text");
    runCommand("devnet", "up", "--dir", directory, "--nodes", 4).assertBadInput("must be empty");
    assertEquals("text", Files.readString(file));
  }

  @Test
  void builtInApprovalOfAnEarlierDevnetBecomesAPolicyFile() throws IOException {
    createLayout("h1,north\nh3,east\n").getJson();
    Devnet devnet = Devnet.open(directory.resolve("layout"));
    DevnetNode node = devnet.readNodes().getFirst();
    Path policyFile = devnet.getConfigDirectory(node.nodeId()).resolve(DevnetPolicy.FILE_NAME);
    String expectedPolicy = Files.readString(policyFile);
    Files.delete(policyFile);
    Path configFile = devnet.getConfigFile(node.nodeId());
    ObjectNode config = Json.readFile(configFile, ObjectNode.class);
    config.putObject("policy").put("devnet", true);
    Json.writeFile(configFile, config);
    runCommand("node", "--config", configFile).assertBadInput("devnet is refused");

    PolicyUpgrade.upgradeNode(devnet, node);
    assertTrue(devnet.hasVotePatterns(node.nodeId()));
    assertEquals(expectedPolicy, Files.readString(policyFile));
  }
}

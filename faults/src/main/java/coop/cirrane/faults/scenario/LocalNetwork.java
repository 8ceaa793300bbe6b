package coop.cirrane.faults.scenario;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import coop.cirrane.cli.Main;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.node.config.NodeInitializer;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.devnet.WebhookPlan;
import coop.cirrane.testbed.votes.WebhookServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Node processes on this machine, managed through the devnet commands and linked by a proxy. */
final class LocalNetwork implements AutoCloseable {
  private static final String HOST = "localhost";
  private static final String LOOPBACK = "127.0.0.1";

  final Devnet devnet;
  final LinkProxy proxy = new LinkProxy();
  private final Path directory;
  private final List<DevnetNode> nodes;
  private final int sparePort;

  /** Creates the network and starts nothing. It needs two ports per node, and two spare ones. */
  LocalNetwork(Path runDirectory, Path weightsFile, int basePort, List<String> javaOptions)
      throws IOException {
    directory = runDirectory.toAbsolutePath().resolve("network");
    Path hostsFile = Files.writeString(runDirectory.resolve("hosts.csv"), "host\n" + HOST + "\n");
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "devnet",
                "layout",
                "--dir",
                directory.toString(),
                "--hosts",
                hostsFile.toString(),
                "--weights",
                weightsFile.toString(),
                "--base-port",
                Integer.toString(basePort),
                "--java-option=-Djdk.net.hosts.file="
                    + getConfigDirectory("NODE_ID").resolve("hosts")));
    javaOptions.forEach(option -> arguments.add("--java-option=" + option));
    runCommand(arguments);
    devnet = Devnet.open(directory);
    nodes = new ArrayList<>(devnet.readNodes());
    sparePort = basePort + 2 * nodes.size();
    for (NodeInfo node : devnet.readGenesis().snapshot().nodes()) {
      // A layout listens on all interfaces, which would include the proxy's addresses.
      Path configFile = getConfigDirectory(node.nodeId()).resolve(NodeConfig.FILE_NAME);
      Files.writeString(
          configFile, Files.readString(configFile).replace("0.0.0.0:", LOOPBACK + ":"));
      NodeInitializer.createJournal(getDataDirectory(node.nodeId()));
      routeThroughProxy(node);
    }
  }

  private void routeThroughProxy(NodeInfo node) throws IOException {
    InetAddress address = proxy.addNode(node.nodeId(), URI.create("//" + node.address()).getPort());
    Files.writeString(
        getConfigDirectory(node.nodeId()).resolve("hosts"),
        address.getHostAddress() + " " + HOST + "\n");
  }

  /** Creates the files of one node that is not in the genesis, on the spare ports. */
  NodeInfo createNode(String nodeId, String memberId, int weight, String bootstrapAddress)
      throws IOException {
    NodeInfo node =
        NodeInitializer.initialize(
            getConfigDirectory(nodeId),
            getDataDirectory(nodeId),
            new NodeInitializer.Request(
                nodeId, memberId, weight, "north", HOST + ":" + (sparePort + 1)));
    NodeConfig.createDefault(
            nodeId,
            devnet.getGenesisFile(),
            getDataDirectory(nodeId),
            LOOPBACK + ":" + (sparePort + 1),
            LOOPBACK + ":" + sparePort)
        .withPolicy(devnet.writePolicy(nodeId, memberId))
        .withBootstrapPeers(List.of(bootstrapAddress))
        .write(getConfigDirectory(nodeId).resolve(NodeConfig.FILE_NAME));
    routeThroughProxy(node);
    nodes.add(
        new DevnetNode(
            nodeId,
            memberId,
            weight,
            node.region(),
            HOST,
            URI.create("http://" + LOOPBACK + ":" + sparePort),
            null));
    Json.writeFile(directory.resolve("nodes.json"), nodes);
    return node;
  }

  /** Listens on the port below the base port. */
  WebhookServer startWebhook() throws IOException {
    return WebhookPlan.startServer(devnet, HOST).orElseThrow();
  }

  List<DevnetNode> getNodes() {
    return List.copyOf(nodes);
  }

  DevnetNode getNode(String nodeId) {
    return nodes.stream().filter(node -> node.nodeId().equals(nodeId)).findFirst().orElseThrow();
  }

  Path getConfigDirectory(String nodeId) {
    return directory.resolve("nodes").resolve(nodeId);
  }

  Path getDataDirectory(String nodeId) {
    return directory.resolve("data").resolve(nodeId);
  }

  Path getLogFile(String nodeId) {
    return directory.resolve("logs").resolve(nodeId + ".log");
  }

  /** Returns empty if the node's process has exited. */
  OptionalLong findProcessId(String nodeId) {
    // Resuming changes nothing for a process that is not paused, and prints its ID.
    JsonNode processId = runDevnet("resume", List.of(nodeId)).at("/0/pid");
    return processId.isNumber() ? OptionalLong.of(processId.longValue()) : OptionalLong.empty();
  }

  @CanIgnoreReturnValue
  JsonNode runDevnet(String subcommand, Collection<String> nodeIds, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of("devnet", subcommand, "--dir", directory.toString(), "--host", HOST));
    arguments.addAll(List.of(options));
    arguments.addAll(nodeIds);
    return runCommand(arguments);
  }

  /** Runs a cirrane command in this process, and throws unless it succeeds. */
  @CanIgnoreReturnValue
  static JsonNode runCommand(List<String> arguments) {
    StringWriter stdout = new StringWriter();
    StringWriter stderr = new StringWriter();
    int exitCode =
        Main.execute(
            new PrintWriter(stdout),
            new PrintWriter(stderr),
            Stream.concat(arguments.stream(), Stream.of("--json")).toArray(String[]::new));
    checkState(
        exitCode == 0,
        "cirrane %s exited with %s: %s %s",
        String.join(" ", arguments),
        exitCode,
        stdout,
        stderr);
    return Json.parse(stdout.toString(), JsonNode.class);
  }

  @Override
  public void close() throws IOException {
    runDevnet("kill", List.of("all"));
    proxy.close();
  }
}

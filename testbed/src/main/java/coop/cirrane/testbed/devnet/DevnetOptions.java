package coop.cirrane.testbed.devnet;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.Output;
import coop.cirrane.core.api.NodeDiagnostics;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin that selects a network and, in a layout for several hosts, one host. */
final class DevnetOptions {
  @Mixin Output output;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The network's directory.")
  Path directory;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "This machine's name in a layout; selects its nodes.")
  private @Nullable String host;

  @Option(
      names = "--state-dir",
      paramLabel = "DIRECTORY",
      description = "Where this host keeps its nodes' data, logs and process IDs (default: --dir).")
  private @Nullable Path stateDirectory;

  Devnet openDevnet() {
    return Devnet.open(directory);
  }

  /** Returns whether the selected nodes run on this machine. */
  boolean isLocal() throws IOException {
    return host != null || openDevnet().readManifest().isLoopback();
  }

  Supervisor createSupervisor() throws IOException {
    checkArgument(isLocal(), "%s is a layout for several hosts; pass --host", directory);
    checkArgument(
        stateDirectory == null || !openDevnet().readManifest().isLoopback(),
        "--state-dir applies only to a network from devnet layout");
    return new Supervisor(
        openDevnet(), new StateDirectory(stateDirectory == null ? directory : stateDirectory));
  }

  /** Returns the nodes of the host that are in {@code nodeIds}, or all of them if it is empty. */
  List<DevnetNode> selectNodes(List<String> nodeIds) throws IOException {
    List<DevnetNode> nodes = openDevnet().readNodes();
    Set<String> knownIds = nodes.stream().map(DevnetNode::nodeId).collect(Collectors.toSet());
    nodeIds.forEach(
        nodeId -> checkArgument(knownIds.contains(nodeId), "the network has no node %s", nodeId));
    List<DevnetNode> hostNodes =
        nodes.stream().filter(node -> host == null || node.host().equals(host)).toList();
    checkArgument(!hostNodes.isEmpty(), "the network has no node on --host %s", host);
    return hostNodes.stream()
        .filter(node -> nodeIds.isEmpty() || nodeIds.contains(node.nodeId()))
        .toList();
  }

  /** Prints the process state of each node, if it is local, and its entry in {@code answers}. */
  void printNodes(List<DevnetNode> nodes, Map<String, NodeDiagnostics> answers) throws IOException {
    Supervisor supervisor = isLocal() ? createSupervisor() : null;
    ArrayNode rows = Output.createArray();
    for (DevnetNode node : nodes) {
      ObjectNode row =
          rows.addObject()
              .put("node_id", node.nodeId())
              .put("member_id", node.memberId())
              .put("weight", node.weight())
              .put("api_url", node.apiUrl().toString());
      if (supervisor != null) {
        Optional<NodeProcess> process = supervisor.findProcess(node);
        row.put(
            "state",
            Json.toName(process.map(NodeProcess::getState).orElse(NodeProcess.State.STOPPED)));
        row.put("pid", process.map(NodeProcess::pid).orElse(null));
      }
      NodeDiagnostics answer = answers.get(node.nodeId());
      if (answer != null) {
        row.put("phase", answer.phase())
            .put("epoch", answer.epoch())
            .put("finalized_height", answer.finalizedHeight())
            .put("leader_id", answer.leaderId());
      }
    }
    output.printResult(rows);
  }
}

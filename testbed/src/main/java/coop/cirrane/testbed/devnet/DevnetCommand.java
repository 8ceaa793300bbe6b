package coop.cirrane.testbed.devnet;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ArrayNode;
import coop.cirrane.cli.Output;
import coop.cirrane.node.config.NodeInitializer;
import coop.cirrane.node.runtime.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code cirrane devnet}. */
@Command(name = "devnet", description = "Runs a test network, on this machine or on several hosts.")
final class DevnetCommand {
  private static final String ALL_NODES = "all";
  private static final String LEADER = "leader";

  /** A mixin that names the nodes of a command. */
  static final class NodeSelection {
    @Mixin DevnetOptions network;

    @Parameters(
        arity = "1..*",
        paramLabel = "NODE_ID",
        description =
            "Node IDs, or 'all', or 'leader'. With --host, other hosts' nodes are skipped.")
    private List<String> nodeIds;

    List<DevnetNode> selectNodes() throws IOException {
      List<DevnetNode> nodes = network.selectNodes(List.of());
      boolean isNodeId =
          network.openDevnet().readNodes().stream()
              .anyMatch(node -> nodeIds.contains(node.nodeId()));
      if (!isNodeId && nodeIds.equals(List.of(ALL_NODES))) {
        return nodes;
      }
      if (!isNodeId && nodeIds.equals(List.of(LEADER))) {
        return network.selectNodes(List.of(findLeaderId(nodes)));
      }
      return network.selectNodes(nodeIds);
    }

    /** Takes the first answer of a ready node, because leaders change within seconds. */
    private String findLeaderId(List<DevnetNode> nodes) throws IOException {
      try (NodeProber prober = new NodeProber(network.openDevnet().readGenesis())) {
        return nodes.stream()
            .flatMap(node -> prober.probeNode(node).join().stream())
            .filter(NodeProber::isReady)
            .findFirst()
            .orElseThrow(() -> new IOException("no node is ready, so there is no leader"))
            .leaderId();
      }
    }
  }

  /** A mixin with the time limit of a wait. */
  static final class WaitOptions {
    @Option(
        names = "--timeout",
        defaultValue = "5m",
        paramLabel = "DURATION",
        description = "How long to wait for the nodes (default: ${DEFAULT-VALUE}).")
    Duration timeout;
  }

  @Command(
      name = "up",
      description =
          "Creates a network on loopback, or starts its stopped nodes, and waits until all are ready.")
  void startNetwork(
      @Mixin DevnetOptions network, @Mixin CreationOptions creation, @Mixin WaitOptions wait)
      throws IOException, InterruptedException, TimeoutException {
    Devnet devnet = new Devnet(network.directory);
    if (devnet.exists() && !creation.isAnyGiven()) {
      startAllNodes(network, creation.overrides, wait.timeout);
      return;
    }
    try (Resources resources = new Resources()) {
      creation.createLoopbackNetwork(devnet, resources);
      try {
        startAllNodes(network, new NodeOverrides(), wait.timeout);
      } catch (IOException | TimeoutException e) {
        network.createSupervisor().signalNodes(NodeProcess.Signal.TERM, devnet.readNodes());
        throw e;
      }
    }
  }

  private static void startAllNodes(
      DevnetOptions network, NodeOverrides overrides, Duration timeout)
      throws IOException, InterruptedException, TimeoutException {
    Devnet devnet = network.openDevnet();
    List<DevnetNode> nodes = network.selectNodes(List.of());
    Supervisor supervisor = network.createSupervisor();
    network.output.printProgress("Starting " + nodes.size() + " nodes in " + devnet.getDirectory());
    supervisor.signalNodes(NodeProcess.Signal.CONT, nodes);
    for (DevnetNode node : nodes) {
      supervisor.startNode(node, overrides, OptionalInt.empty());
    }
    try (NodeProber prober = new NodeProber(devnet.readGenesis())) {
      prober.awaitNodes(nodes, true, timeout, supervisor);
      network.printNodes(nodes, prober.probeNodes(nodes));
    }
  }

  @Command(name = "down", description = "Stops all nodes and keeps their data.")
  void stopNetwork(@Mixin DevnetOptions network) throws IOException, InterruptedException {
    signalNodes(network, NodeProcess.Signal.TERM, network.selectNodes(List.of()));
  }

  @Command(name = "status", description = "Shows each node.")
  void printStatus(@Mixin DevnetOptions network) throws IOException {
    List<DevnetNode> nodes = network.selectNodes(List.of());
    try (NodeProber prober = new NodeProber(network.openDevnet().readGenesis())) {
      network.printNodes(nodes, prober.probeNodes(nodes));
    }
  }

  @Command(name = "wait", description = "Waits until all nodes are ready.")
  void awaitReadiness(@Mixin DevnetOptions network, @Mixin WaitOptions wait)
      throws IOException, InterruptedException, TimeoutException {
    List<DevnetNode> nodes = network.selectNodes(List.of());
    try (NodeProber prober = new NodeProber(network.openDevnet().readGenesis())) {
      prober.awaitNodes(nodes, true, wait.timeout, null);
    }
    network.output.printResult(Output.createObject().put("ready_node_count", nodes.size()));
  }

  @Command(
      name = "layout",
      description = "Creates a network for several hosts, and starts nothing.")
  void createLayout(
      @Mixin Output output,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIRECTORY",
              description = "The directory to create and then copy to every host.")
          Path directory,
      @Option(
              names = "--hosts",
              required = true,
              paramLabel = "CSV",
              description = "A table with the columns host and optionally region and role.")
          Path hostsFile,
      @Mixin CreationOptions creation)
      throws IOException {
    Devnet devnet = new Devnet(directory);
    creation.createLayout(devnet, HostTable.read(hostsFile));
    ArrayNode rows = Output.createArray();
    devnet.readNodes().stream()
        .collect(Collectors.groupingBy(DevnetNode::host, LinkedHashMap::new, Collectors.toList()))
        .forEach(
            (host, nodes) ->
                rows.addObject()
                    .put("host", host)
                    .put("node_count", nodes.size())
                    .put("weight", nodes.stream().mapToLong(DevnetNode::weight).sum())
                    .put("first_node_id", nodes.getFirst().nodeId()));
    output.printResult(rows);
  }

  @Command(name = "start", description = "Starts stopped nodes and waits until their APIs answer.")
  void startNodes(
      @Mixin NodeSelection selection,
      @Mixin NodeOverrides overrides,
      @Mixin WaitOptions wait,
      @Option(
              names = "--initialize",
              description =
                  "Create the signing journals of a layout's nodes. Safe only if their keys have never signed.")
          boolean isFirstStart,
      @Option(
              names = "--pin-cores",
              description =
                  "Confine the host's n-th node to the n-th core of this command's affinity.")
          boolean isPinned,
      @Option(names = "--no-wait", description = "Return when the processes exist.")
          boolean isWaitSkipped)
      throws IOException, InterruptedException, TimeoutException {
    DevnetOptions network = selection.network;
    Supervisor supervisor = network.createSupervisor();
    List<DevnetNode> hostNodes = network.selectNodes(List.of());
    List<DevnetNode> nodes = selection.selectNodes();
    checkArgument(
        !isFirstStart || !network.openDevnet().readManifest().isLoopback(),
        "--initialize applies only to a network from devnet layout");
    List<Integer> cores = CpuAffinity.readCores(ProcessHandle.current().pid());
    for (DevnetNode node : nodes) {
      if (isFirstStart) {
        NodeInitializer.createJournal(
            supervisor.getStateDirectory().getDataDirectory(node.nodeId()));
      }
      supervisor.startNode(
          node,
          overrides,
          isPinned
              ? OptionalInt.of(cores.get(hostNodes.indexOf(node) % cores.size()))
              : OptionalInt.empty());
    }
    if (!isWaitSkipped) {
      try (NodeProber prober = new NodeProber(network.openDevnet().readGenesis())) {
        prober.awaitNodes(nodes, false, wait.timeout, supervisor);
      }
    }
    network.printNodes(nodes, Map.of());
  }

  @Command(name = "stop", description = "Shuts nodes down with SIGTERM.")
  void stopNodes(@Mixin NodeSelection selection) throws IOException, InterruptedException {
    signalNodes(selection.network, NodeProcess.Signal.TERM, selection.selectNodes());
  }

  @Command(name = "kill", description = "Sends SIGKILL to nodes.")
  void killNodes(@Mixin NodeSelection selection) throws IOException, InterruptedException {
    signalNodes(selection.network, NodeProcess.Signal.KILL, selection.selectNodes());
  }

  @Command(name = "pause", description = "Sends SIGSTOP to nodes.")
  void pauseNodes(@Mixin NodeSelection selection) throws IOException, InterruptedException {
    signalNodes(selection.network, NodeProcess.Signal.STOP, selection.selectNodes());
  }

  @Command(name = "resume", description = "Sends SIGCONT to nodes.")
  void resumeNodes(@Mixin NodeSelection selection) throws IOException, InterruptedException {
    signalNodes(selection.network, NodeProcess.Signal.CONT, selection.selectNodes());
  }

  private static void signalNodes(
      DevnetOptions network, NodeProcess.Signal signal, List<DevnetNode> nodes)
      throws IOException, InterruptedException {
    network.createSupervisor().signalNodes(signal, nodes);
    network.printNodes(nodes, Map.of());
  }
}

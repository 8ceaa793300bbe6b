package coop.cirrane.testbed.devnet;

import com.google.common.collect.Lists;
import coop.cirrane.cli.Main;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.config.NodeConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Starts and signals the node processes of one host. They outlive this process. */
final class Supervisor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  /**
   * Runs a command in its own process group, which the terminal's signals do not reach, and prints
   * its process ID. A session of its own would also be a scheduling group of its own, and then the
   * load generator would get no more CPU than one node (journal/load-generator.md).
   */
  private static final String DETACH_SCRIPT = "set -m; \"$@\" </dev/null >>\"$0\" 2>&1 & echo $!";

  private final Devnet devnet;
  private final StateDirectory state;

  Supervisor(Devnet devnet, StateDirectory state) {
    this.devnet = devnet;
    this.state = state;
  }

  StateDirectory getStateDirectory() {
    return state;
  }

  /** Returns the node's process if it is running or paused. */
  Optional<NodeProcess> findProcess(DevnetNode node) throws IOException {
    Path file = state.getProcessFile(node.nodeId());
    // A power loss can leave the file empty.
    if (!Files.exists(file) || Files.size(file) == 0) {
      return Optional.empty();
    }
    return Optional.of(Json.readFile(file, NodeProcess.class))
        .filter(process -> process.getState() != NodeProcess.State.STOPPED);
  }

  /** Starts the node unless it has a process, on the core {@code coreIndex} if that is present. */
  void startNode(DevnetNode node, NodeOverrides overrides, OptionalInt coreIndex)
      throws IOException {
    if (findProcess(node).isPresent()) {
      return;
    }
    PolicyUpgrade.upgradeNode(devnet, node);
    String nodeId = node.nodeId();
    Path configFile = state.getEffectiveConfigFile(nodeId);
    Path logFile = state.getLogFile(nodeId);
    Files.createDirectories(configFile.getParent());
    Files.createDirectories(logFile.getParent());
    overrides
        .applyTo(
            NodeConfig.read(devnet.getConfigFile(nodeId))
                .withDataDirectory(state.getDataDirectory(nodeId)))
        .write(configFile);

    List<String> javaOptions =
        Stream.concat(
                devnet.readManifest().javaOptions().stream(), overrides.getJavaOptions().stream())
            .map(option -> option.replace("NODE_ID", nodeId))
            .toList();
    ProcessBuilder builder =
        new ProcessBuilder(
            new ArrayList<>(List.of("bash", "-c", DETACH_SCRIPT, logFile.toString())));
    coreIndex.ifPresent(
        index ->
            builder.command().addAll(List.of("taskset", "--cpu-list", Integer.toString(index))));
    if (devnet.readManifest().isLoopback()) { // Its nodes would take the cores from each other.
      builder.environment().putIfAbsent("CIRRANE_EAGER_COMPILATION", "false");
    }
    addLauncher(builder, javaOptions);
    builder.command().addAll(List.of("node", "--config", configFile.toString()));
    long pid;
    try (BufferedReader shellOutput =
        builder.redirectError(ProcessBuilder.Redirect.DISCARD).start().inputReader()) {
      pid = Long.parseLong(shellOutput.readLine());
    }
    Json.writeFile(
        state.getProcessFile(nodeId),
        NodeProcess.find(pid).orElseThrow(() -> createExitError(node)));
  }

  /** Uses the launcher script, or this JVM's class path when run from a build tool or an IDE. */
  private static void addLauncher(ProcessBuilder builder, List<String> javaOptions) {
    String launcher = System.getProperty("cirrane.launcher");
    if (launcher != null) {
      builder
          .environment()
          .merge(
              "CIRRANE_JAVA_OPTS",
              String.join(" ", javaOptions),
              (first, second) -> first + " " + second);
      builder.command().add(launcher);
      return;
    }
    builder
        .command()
        .addAll(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.module=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path")));
    builder.command().addAll(javaOptions);
    builder.command().add(Main.class.getName());
  }

  /** Throws, with the end of the node's log, if one of {@code nodes} has no process. */
  void checkAlive(List<DevnetNode> nodes) throws IOException {
    for (DevnetNode node : nodes) {
      if (findProcess(node).isEmpty()) {
        throw createExitError(node);
      }
    }
  }

  private IOException createExitError(DevnetNode node) {
    Path logFile = state.getLogFile(node.nodeId());
    try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
      String lastLine =
          lines
              .filter(line -> !line.isBlank() && !line.startsWith("\t"))
              .reduce("", (_, line) -> line);
      return new IOException(
          node.nodeId() + " has exited; the end of " + logFile + " is: " + lastLine);
    } catch (IOException e) {
      return e;
    }
  }

  /** Sends {@code signal}, and after TERM or KILL waits until the processes have exited. */
  void signalNodes(NodeProcess.Signal signal, List<DevnetNode> nodes)
      throws IOException, InterruptedException {
    List<NodeProcess> processes = new ArrayList<>();
    for (DevnetNode node : nodes) {
      findProcess(node).ifPresent(processes::add);
    }
    NodeProcess.sendSignal(signal, processes);
    if (signal == NodeProcess.Signal.TERM) {
      NodeProcess.sendSignal(
          NodeProcess.Signal.CONT,
          processes.stream()
              .filter(process -> process.getState() == NodeProcess.State.PAUSED)
              .toList());
      NodeProcess.sendSignal(NodeProcess.Signal.KILL, awaitExit(processes, SHUTDOWN_TIMEOUT));
    }
    if (signal == NodeProcess.Signal.TERM || signal == NodeProcess.Signal.KILL) {
      List<NodeProcess> remaining = awaitExit(processes, KILL_TIMEOUT);
      if (!remaining.isEmpty()) {
        throw new IOException(
            "processes did not exit after SIGKILL: "
                + Lists.transform(remaining, NodeProcess::pid));
      }
    }
  }

  /** Returns the processes that have not exited after {@code timeout}. */
  private static List<NodeProcess> awaitExit(List<NodeProcess> processes, Duration timeout)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    List<NodeProcess> remaining = new ArrayList<>(processes);
    while (true) {
      remaining.removeIf(process -> process.getState() == NodeProcess.State.STOPPED);
      if (remaining.isEmpty() || System.nanoTime() - deadlineNs > 0) {
        return remaining;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}

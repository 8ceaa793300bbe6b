package coop.cirrane.testbed.devnet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import coop.cirrane.node.config.NodeInitializer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Properties;

/** The node processes of this machine, for a program that causes faults. */
public final class HostNodes {
  /** Stops and continues the processes in periods of 100 ms, as a CPU quota does. */
  private static final String THROTTLE_SCRIPT =
      """
      stopped=$0 running=$1; shift
      trap 'kill -CONT "$@"' EXIT
      while kill -STOP "$@"; read -r -t "$stopped"; status=$?; kill -CONT "$@"; ((status > 128)); do
        read -r -t "$running"
      done
      """;

  private final Supervisor supervisor;
  private final List<DevnetNode> nodes;
  private final boolean isLoopback;

  public HostNodes(Devnet devnet, String host, Path stateDirectory) throws IOException {
    supervisor = new Supervisor(devnet, new StateDirectory(stateDirectory));
    nodes = devnet.readNodes().stream().filter(node -> node.host().equals(host)).toList();
    isLoopback = devnet.readManifest().isLoopback();
  }

  public List<DevnetNode> getNodes() {
    return nodes;
  }

  /** Gives a layout's nodes their empty signing journals. Their keys must never have signed. */
  public void createJournals() throws IOException {
    for (DevnetNode node : nodes) {
      NodeInitializer.createJournal(supervisor.getStateDirectory().getDataDirectory(node.nodeId()));
    }
  }

  /** Deletes all that the node has written. Requires that it has no process. */
  public void deleteData(DevnetNode node) throws IOException {
    MoreFiles.deleteDirectoryContents(
        supervisor.getStateDirectory().getDataDirectory(node.nodeId()));
  }

  /** Starts the nodes that have no process. In a layout, each gets one core. */
  public void startNodes(List<DevnetNode> selection) throws IOException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    for (DevnetNode node : selection) {
      supervisor.startNode(
          node,
          new NodeOverrides(),
          isLoopback ? OptionalInt.empty() : OptionalInt.of(nodes.indexOf(node) % coreCount));
    }
  }

  public void signalNodes(NodeProcess.Signal signal, List<DevnetNode> selection)
      throws IOException, InterruptedException {
    supervisor.signalNodes(signal, selection);
  }

  /**
   * Lets the nodes run for {@code percent} of the time, until the result or this process closes.
   */
  public Closeable throttleNodes(List<DevnetNode> selection, int percent) throws IOException {
    List<String> command =
        Lists.newArrayList("bash", "-c", THROTTLE_SCRIPT, "0.0" + (100 - percent), "0.0" + percent);
    checkArgument(percent >= 10 && percent <= 90, "percent must be in 10..90, got %s", percent);
    for (DevnetNode node : selection) {
      supervisor.findProcess(node).ifPresent(process -> command.add(Long.toString(process.pid())));
    }
    Process shell =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    // The script ends when its input does.
    return () -> {
      shell.getOutputStream().close();
      shell.onExit().join();
    };
  }

  /** Returns the bytes that the node's process has sent to the block layer since its start. */
  public long readWrittenBytes(DevnetNode node) throws IOException {
    NodeProcess process =
        supervisor
            .findProcess(node)
            .orElseThrow(() -> new IOException(node.nodeId() + " has no process"));
    var counters = new Properties();
    try (var input = Files.newInputStream(Path.of("/proc", Long.toString(process.pid()), "io"))) {
      counters.load(input);
    }
    return Long.parseLong(counters.getProperty("write_bytes"));
  }

  /** Returns the nodes that have no process. */
  public List<DevnetNode> listStoppedNodes() throws IOException {
    List<DevnetNode> stoppedNodes = new ArrayList<>();
    for (DevnetNode node : nodes) {
      if (supervisor.findProcess(node).isEmpty()) {
        stoppedNodes.add(node);
      }
    }
    return stoppedNodes;
  }
}

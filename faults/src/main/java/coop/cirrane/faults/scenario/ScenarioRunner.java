package coop.cirrane.faults.scenario;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.json.Json;
import coop.cirrane.faults.checker.HistoryChecker;
import coop.cirrane.faults.history.History;
import coop.cirrane.faults.recorder.Recorder;
import coop.cirrane.node.config.NodeConfig;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.devnet.PortReservation;
import coop.cirrane.testbed.votes.WebhookServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a scenario on a new local network under load, and checks its history.
 *
 * @param weightsFile replaces the scenario's own weights
 * @param basePort the webhook's port, which those of the nodes follow, or null to pick a free range
 */
public record ScenarioRunner(
    long seed,
    double proposalsPerSecond,
    double delayedProposalsPerSecond,
    @Nullable Path weightsFile,
    @Nullable Integer basePort,
    List<String> javaOptions) {
  /** {@code failure} names the scenario's own expectation that was missed, if any. */
  public record Result(
      Scenario scenario,
      long seed,
      boolean passed,
      @Nullable String failure,
      HistoryChecker.Report report) {}

  /** Leaves the history, the logs and the nodes' files in {@code directory}. */
  public Result runScenario(Scenario scenario, Path directory)
      throws IOException, InterruptedException {
    Files.createDirectories(directory);
    Path weights = weightsFile != null ? weightsFile : writeWeights(scenario.shape, directory);
    Path historyFile = directory.resolve("history.jsonl");
    String failure;
    try (PortReservation ports =
            basePort == null
                ? PortReservation.reserveFreeRange(Files.readAllLines(weights).size() + 2)
                : null;
        LocalNetwork network =
            new LocalNetwork(
                directory,
                weights,
                1 + (ports != null ? ports.getPort(0) : requireNonNull(basePort)),
                javaOptions);
        WebhookServer _ = network.startWebhook()) {
      Thread killOnExit = new Thread(() -> network.runDevnet("kill", List.of("all")));
      Runtime.getRuntime().addShutdownHook(killOnExit);
      failure = recordHistory(scenario, network, historyFile);
      Runtime.getRuntime().removeShutdownHook(killOnExit);
    }
    HistoryChecker.Report report = HistoryChecker.checkHistory(History.read(historyFile));
    return new Result(
        scenario, seed, failure == null && report.violations().isEmpty(), failure, report);
  }

  private static Path writeWeights(Scenario.Shape shape, Path directory) throws IOException {
    List<String> lines = new ArrayList<>(List.of("node_id,member_id,weight,region"));
    for (int index = 0; index < shape.weights.length; index++) {
      lines.add(
          "node-%03d,member-%03d,%d,%s"
              .formatted(
                  index,
                  index,
                  shape.weights[index],
                  List.of("north", "east", "west").get(index % 3)));
    }
    return Files.write(directory.resolve("weights.csv"), lines);
  }

  private static void enableRelays(LocalNetwork network) throws IOException {
    for (DevnetNode node : network.getNodes()) {
      Path file = network.getConfigDirectory(node.nodeId()).resolve(NodeConfig.FILE_NAME);
      ObjectNode config = Json.readFile(file, ObjectNode.class);
      config.withObjectProperty("replica").put("direct_send_limit", 0);
      Json.writeFile(file, config);
    }
  }

  private @Nullable String recordHistory(Scenario scenario, LocalNetwork network, Path historyFile)
      throws IOException, InterruptedException {
    List<DevnetNode> nodes =
        network.getNodes().stream()
            .sorted(Comparator.comparingInt(node -> -node.weight()))
            .limit(network.getNodes().size() - scenario.shape.faultyCount)
            .toList();
    List<String> nodeIds = nodes.stream().map(DevnetNode::nodeId).toList();
    if (scenario.shape == Scenario.Shape.RELAYED) {
      enableRelays(network);
    }
    network.runDevnet("start", nodeIds);
    try (Recorder recorder =
            new Recorder(network.devnet, nodes, historyFile, proposalsPerSecond / 2, seed);
        Run run = new Run(network, nodeIds, recorder, seed)) {
      run.history.appendNote("scenario " + Json.toName(scenario) + ", seed " + seed);
      recorder.startProposals(proposalsPerSecond);
      if (delayedProposalsPerSecond > 0) {
        recorder.startDelayedProposals(delayedProposalsPerSecond);
      }
      try {
        run.awaitBallots(nodeIds);
        scenario.schedule.injectFaults(run);
        run.awaitBallots(run.nodeIds);
      } catch (Exception e) {
        run.history.appendNote("failed: " + e);
        run.nodeIds.forEach(
            nodeId -> run.history.appendNote(nodeId + ": " + run.probeNode(nodeId)));
        // The safety promises are checked after a missed expectation too.
        run.healPartition();
        run.resumeNodes(run.nodeIds);
        run.startNodes(run.nodeIds);
        recorder.finish(Run.TIMEOUT.dividedBy(4), true);
        return e.toString();
      }
      recorder.finish(Run.TIMEOUT, true);
      return null;
    }
  }
}

package coop.cirrane.faults;

import static java.util.Objects.requireNonNullElse;

import coop.cirrane.cli.DurationConverter;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.core.json.Json;
import coop.cirrane.faults.byzantine.ByzantineCommand;
import coop.cirrane.faults.checker.HistoryChecker;
import coop.cirrane.faults.history.Event;
import coop.cirrane.faults.history.History;
import coop.cirrane.faults.history.HistoryWriter;
import coop.cirrane.faults.recorder.Recorder;
import coop.cirrane.faults.scenario.Scenario;
import coop.cirrane.faults.scenario.ScenarioRunner;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.DevnetNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of {@code bin/faults}. */
@Command(
    name = "faults",
    subcommands = ByzantineCommand.class,
    description = "Tests real nodes under faults, and checks what clients saw.",
    footer = "%nExit codes: 0 no violation, 1 a violation or an error, 2 bad usage.")
public final class FaultsCommand {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Print this help text.")
  boolean isHelpRequested;

  /** The options of both commands that generate load. */
  static final class Load {
    @Option(names = "--rate", description = "Proposals per second (default: ${DEFAULT-VALUE}).")
    double rate = 200;

    @Option(
        names = "--delayed-rate",
        description =
            "Further proposals per second, which the nodes' webhooks answer (default: ${DEFAULT-VALUE}).")
    double delayedRate = 0;

    @Option(
        names = "--seed",
        description = "Seeds the load and the faults (default: ${DEFAULT-VALUE}).")
    long seed = 1;
  }

  private FaultsCommand() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FaultsCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(Duration.class, DurationConverter::parseDuration)
            .execute(arguments));
  }

  @Command(
      name = "run",
      description = "Runs scenarios on local networks, and prints one JSON line for each.")
  int runScenarios(
      @Mixin Load load,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIRECTORY",
              description = "Receives one new directory per scenario and seed.")
          Path directory,
      @Option(
              names = "--weights",
              paramLabel = "CSV",
              description = "Replaces the scenarios' weights.")
          @Nullable Path weightsFile,
      @Option(
              names = "--base-port",
              paramLabel = "PORT",
              description = "The first port (default: a free range).")
          @Nullable Integer basePort,
      @Option(
              names = "--java-option",
              paramLabel = "OPTION",
              description = "Adds a JVM option to the nodes.")
          @Nullable List<String> javaOptions,
      @Parameters(
              paramLabel = "SCENARIO",
              description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
          @Nullable List<Scenario> scenarios)
      throws IOException, InterruptedException {
    ScenarioRunner runner =
        new ScenarioRunner(
            load.seed,
            load.rate,
            load.delayedRate,
            weightsFile,
            basePort,
            javaOptions == null ? List.of() : javaOptions);
    boolean hasPassed = true;
    for (Scenario scenario : scenarios == null ? List.of(Scenario.values()) : scenarios) {
      ScenarioRunner.Result result =
          runner.runScenario(scenario, directory.resolve(Json.toName(scenario) + "-" + load.seed));
      System.out.println(Json.MAPPER.writeValueAsString(result));
      hasPassed &= result.passed();
    }
    return hasPassed ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }

  @Command(
      name = "record",
      description = "Records the history of a running network, to which others apply faults.")
  void recordHistory(
      @Mixin Load load,
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "DIRECTORY",
              description = "A devnet or layout: its genesis, keys, and the URLs in nodes.json.")
          Path directory,
      @Option(
              names = "--history",
              required = true,
              paramLabel = "FILE",
              description = "The file to create. A name that ends with .gz selects compression.")
          Path historyFile,
      @Option(
              names = "--duration",
              required = true,
              paramLabel = "DURATION",
              description = "How long to submit proposals.")
          Duration duration,
      @Option(
              names = "--read-rate",
              defaultValue = "100",
              paramLabel = "RATE",
              description = "Reads per second over all nodes (default: ${DEFAULT-VALUE}).")
          double readRate,
      @Option(
              names = "--weight-change-interval",
              paramLabel = "DURATION",
              description = "The mean time between weight changes (default: none).")
          @Nullable Duration weightChangeInterval,
      @Option(
              names = "--double-signer",
              split = ",",
              paramLabel = "NODE_ID",
              description = "Double sign with these nodes' keys. Their own processes must not run.")
          @Nullable List<String> offenderIds,
      @Option(
              names = "--byzantine",
              split = ",",
              paramLabel = "NODE_ID",
              description = "The nodes that run as faults byzantine. They get no requests.")
          @Nullable List<String> byzantineNodeIds,
      @Option(
              names = "--offense-interval",
              defaultValue = "10s",
              paramLabel = "DURATION",
              description = "The mean time between offenses (default: ${DEFAULT-VALUE}).")
          Duration offenseInterval,
      @Option(
              names = "--timeout",
              defaultValue = "2m",
              paramLabel = "DURATION",
              description =
                  "How long to wait at the end for receipts, and then for nodes (default: ${DEFAULT-VALUE}).")
          Duration timeout)
      throws IOException, InterruptedException {
    Devnet devnet = Devnet.open(directory);
    List<String> doubleSignerIds = requireNonNullElse(offenderIds, List.of());
    List<String> byzantineIds = requireNonNullElse(byzantineNodeIds, List.of());
    List<DevnetNode> nodes =
        devnet.readNodes().stream()
            .filter(
                node ->
                    !doubleSignerIds.contains(node.nodeId())
                        && !byzantineIds.contains(node.nodeId()))
            .toList();
    try (Recorder recorder = new Recorder(devnet, nodes, historyFile, readRate, load.seed)) {
      AtomicLong receiptCount = new AtomicLong();
      recorder.getSubmitter().addListener((_, _) -> receiptCount.incrementAndGet());
      for (String nodeId : byzantineIds) {
        recorder.getHistory().append(new Event.Byzantine(0, nodeId, "external"));
      }
      for (String nodeId : doubleSignerIds) {
        recorder.startOffenses(recorder.connectDoubleSigner(nodeId), offenseInterval);
      }
      if (weightChangeInterval != null) {
        recorder.startWeightChanges(weightChangeInterval);
      }
      recorder.startProposals(load.rate);
      if (load.delayedRate > 0) {
        recorder.startDelayedProposals(load.delayedRate);
      }
      HistoryWriter history = recorder.getHistory();
      long endNs = history.getTimeNs() + duration.toNanos();
      while (history.getTimeNs() < endNs) {
        Thread.sleep(
            Duration.ofNanos(Math.min(PROGRESS_INTERVAL.toNanos(), endNs - history.getTimeNs())));
        history.appendNote(
            "%d receipts, %d pending, epoch %d"
                .formatted(
                    receiptCount.get(),
                    recorder.getSubmitter().getPendingCount(),
                    recorder.getLatestEpoch().number()));
      }
      recorder.finish(timeout, false);
    }
  }

  @Command(name = "check", description = "Checks a history against each promise, offline.")
  int checkHistory(
      @Parameters(paramLabel = "FILE", description = "From run or record.") Path historyFile,
      @Option(
              names = "--lost-journal",
              split = ",",
              paramLabel = "NODE_ID",
              description = "The nodes whose disks were wiped or rolled back during record.")
          @Nullable List<String> lostJournalIds)
      throws IOException {
    List<Event> events = new ArrayList<>(History.read(historyFile).events());
    if (lostJournalIds != null) {
      lostJournalIds.forEach(nodeId -> events.add(new Event.LostJournal(nodeId, null)));
    }
    HistoryChecker.Report report = HistoryChecker.checkHistory(new History(events));
    System.out.println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(report));
    return report.violations().isEmpty() ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }
}

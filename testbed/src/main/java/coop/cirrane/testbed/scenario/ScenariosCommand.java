package coop.cirrane.testbed.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.Limits;
import coop.cirrane.core.json.Json;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.testbed.bench.AnswerTimes;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.devnet.Host;
import coop.cirrane.testbed.devnet.HostNodes;
import coop.cirrane.testbed.devnet.NodeProber;
import coop.cirrane.testbed.devnet.NodeProcess;
import coop.cirrane.testbed.devnet.WebhookPlan;
import coop.cirrane.testbed.votes.WebhookServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code cirrane scenarios}. */
@Command(
    name = "scenarios",
    description = "Runs all benchmark scenarios on a schedule that every host follows.")
final class ScenariosCommand {
  private static final long IDLE_MS = 3_000;
  private static final long MAX_TOUCHED_BYTES = 3L << 30;

  @Command(name = "plan", description = "Prints when each step and its fault start and end.")
  void printPlan(@Mixin Output output, @Mixin ScheduleOptions options) throws IOException {
    Timetable timetable = options.createTimetable(Devnet.open(options.directory));
    long startMs = timetable.startMs();
    ObjectNode result = Output.createObject().put("total_s", (timetable.endMs() - startMs) / 1e3);
    for (Step step : timetable.steps()) {
      ObjectNode row =
          result
              .withArrayProperty("steps")
              .addObject()
              .put("step", step.name())
              .put("rate", Math.round(step.rate()))
              .put("start_s", (step.startMs() - startMs) / 1e3)
              .put("end_s", (step.getEndMs() - startMs) / 1e3);
      if (step.fault() != Step.Fault.NONE) {
        row.put("fault_start_s", (step.getFaultStartMs() - startMs) / 1e3)
            .put("fault_end_s", (step.getFaultEndMs() - startMs) / 1e3)
            .put(
                "node_ids",
                String.join(
                    ",",
                    Lists.transform(timetable.listAffectedNodes(step), WeightTable.Row::nodeId)));
      }
    }
    output.printResult(result);
  }

  @Command(
      name = "run",
      description =
          "Does one host's part of the run. Start it on every host with the same options.",
      footer = "%nExits with 3 if this host met an error. The run goes on after one.")
  int runHost(@Mixin Output output, @Mixin ScheduleOptions options, @Mixin HostOptions hostOptions)
      throws IOException, InterruptedException {
    Devnet devnet = Devnet.open(options.directory);
    Timetable timetable = options.createTimetable(devnet);
    boolean isLoopback = devnet.readManifest().isLoopback();
    checkArgument(isLoopback || options.startTimeSeconds != null, "a layout needs --start-at");
    long firstMs = timetable.steps().getFirst().startMs();
    checkArgument(
        System.currentTimeMillis() < firstMs,
        "--start-at is too early: the first load was due at %s, and this host was ready at %s",
        firstMs / 1000,
        System.currentTimeMillis() / 1000);
    Host host = hostOptions.selectHost(devnet);
    List<Host> generators =
        isLoopback ? List.of(host) : devnet.readManifest().listHosts(Host.Role.GENERATOR);
    GeneratorRole.checkRegions(generators, devnet.readNodes());
    Path outputDirectory = Files.createDirectories(hostOptions.outputDirectory);
    var log = new RunLog(outputDirectory.resolve(host.name() + RunLog.FILE_SUFFIX), output);

    List<Thread> threads = new ArrayList<>();
    HostNodes nodes = hostOptions.prepareNodes(devnet, host);
    try (Resources resources = new Resources()) {
      Optional<WebhookServer> webhook =
          timetable.backlogStartMs() == 0
              ? Optional.empty()
              : WebhookPlan.startServer(devnet, host.name()).map(resources::add);
      if (host.role() != Host.Role.NODE) {
        threads.add(
            log.startTask(
                "",
                () -> {
                  touchHeap();
                  if (webhook.isPresent() && host.role() == Host.Role.WEBHOOK) {
                    WebhookPlan.warmUp(devnet, host.name());
                  }
                }));
      }
      if (!nodes.getNodes().isEmpty()) {
        var role = new NodeRole(timetable, devnet.readGenesis(), nodes, options, log);
        threads.add(log.startTask("", role::run));
      }
      if (generators.contains(host)) {
        Json.writeFile(outputDirectory.resolve(Timetable.FILE_NAME), timetable);
        var role = new GeneratorRole(timetable, devnet, generators, host, outputDirectory, log);
        threads.add(log.startTask("", () -> role.run(output::printProgress)));
      }
      RunLog.joinAll(threads);
      if (!generators.contains(host)) {
        awaitIdleNetwork(timetable, devnet);
      }
      if (webhook.isPresent()) {
        AnswerTimes.write(
            outputDirectory.resolve(host.name() + AnswerTimes.FILE_SUFFIX),
            webhook.get().finishLog());
      }
    }
    if (!hostOptions.keepsNodes) {
      nodes.signalNodes(NodeProcess.Signal.TERM, nodes.getNodes());
    }
    output.printResult(
        Output.createObject().put("host", host.name()).put("has_errors", log.hasErrors()));
    return log.hasErrors() ? ExitCode.UNAVAILABLE : ExitCode.SUCCESS;
  }

  /** The first use of a page is slow on a virtual machine, and would fall into a burst of load. */
  private static void touchHeap() {
    long byteCount = Math.min(MAX_TOUCHED_BYTES, Runtime.getRuntime().maxMemory() / 2);
    // A single two-dimensional allocation has no safepoint, and would stop all threads for seconds.
    Arrays.setAll(new byte[(int) (byteCount >> 16)][], _ -> new byte[1 << 16]);
  }

  /** Waits for the drain, and then for as long as a generator can still get a receipt. */
  private static void awaitIdleNetwork(Timetable timetable, Devnet devnet)
      throws IOException, InterruptedException {
    long timeoutMs = timetable.steps().getLast().getEndMs() + Timetable.PROPOSAL_TIMEOUT.toMillis();
    Timetable.sleepUntil(timetable.endMs());
    List<DevnetNode> nodes = devnet.readNodes().subList(0, Limits.MIN_NODE_COUNT);
    try (NodeProber prober = new NodeProber(devnet.readGenesis())) {
      while (System.currentTimeMillis() < timeoutMs
          && prober.probeNodes(nodes).values().stream()
              .anyMatch(
                  node ->
                      node.pendingProposalCount() > 0
                          || System.currentTimeMillis() - node.lastCommitTimeMs() < IDLE_MS)) {
        Thread.sleep(IDLE_MS / 3);
      }
    }
  }

  @Command(
      name = "report",
      description = "Merges the hosts' output, and prints each figure beside its target.",
      footer =
          "%nExits with 1 after a wrong outcome, a proposal without a receipt outside the peak steps, an error of a host or missing output. A missed target does not change the exit code.")
  int printReport(
      @Mixin Output output,
      @Parameters(
              arity = "1..*",
              paramLabel = "DIRECTORY",
              description = "Searched for the output directories of one run.")
          List<Path> directories,
      @Option(
              names = "--results-dir",
              paramLabel = "DIRECTORY",
              description = "Also write each step's whole bench result here, for bench-plot.")
          @Nullable Path resultsDirectory)
      throws IOException {
    RunResults results = RunResults.read(directories);
    if (resultsDirectory != null) {
      Files.createDirectories(resultsDirectory);
      for (Map.Entry<String, ObjectNode> step : results.resultsByStep().entrySet()) {
        Json.writeFile(resultsDirectory.resolve(step.getKey() + ".json"), step.getValue());
      }
    }
    output.printResult(new ScenarioReport(results).toJson());
    return results.problems().isEmpty() ? ExitCode.SUCCESS : ExitCode.NEGATIVE_RESULT;
  }
}

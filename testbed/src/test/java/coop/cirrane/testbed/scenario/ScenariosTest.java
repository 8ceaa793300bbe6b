package coop.cirrane.testbed.scenario;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.json.Json;
import coop.cirrane.testbed.votes.VotePattern;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs every scenario in a small form. Nothing here asserts a time; the timeout bounds a hang. */
@Timeout(value = 8, unit = TimeUnit.MINUTES)
class ScenariosTest {
  @TempDir Path directory;

  private Path createLayout(String hosts) throws IOException {
    Path layout = directory.resolve("layout");
    Path hostsFile = Files.writeString(directory.resolve("hosts.csv"), "host,role\n" + hosts);
    runCommand("devnet", "layout", "--dir", layout, "--nodes", 4, "--hosts", hostsFile).getJson();
    return layout;
  }

  @Test
  void defaultRunFitsSixteenMinutes() throws IOException {
    Path layout = createLayout("a,node\nb,generator\n");
    JsonNode plan =
        runCommand("scenarios", "plan", "--dir", layout, "--delay-command", "true").getJson();
    assertEquals(20, plan.path("steps").size());
    assertTrue(plan.path("total_s").asInt() <= 16 * 60, plan.toString());
  }

  @Test
  void thePartitionCutsOffTheLightestRegion() throws IOException {
    Path layout = directory.resolve("regions");
    runCommand(
            List.of("devnet", "layout", "--dir", layout),
            "--weights",
            Files.writeString(
                directory.resolve("weights.csv"),
                "node_id,member_id,weight,region\na,a,30,x\nb,b,10,y\nc,c,15,y\nd,d,30,z\ne,e,15,z\n"),
            "--hosts",
            Files.writeString(directory.resolve("hosts.csv"), "host,role\na,node\nb,generator\n"))
        .getJson();
    List<Object> plan = List.of("scenarios", "plan", "--dir", layout, "--steps", "partition");
    runCommand(plan).assertBadInput("--partition-command");
    JsonNode step = runCommand(plan, "--partition-command", "true").getJson().at("/steps/0");
    assertEquals("b,c", step.path("node_ids").asText());
    assertEquals(60, step.path("fault_end_s").asInt() - step.path("fault_start_s").asInt());
  }

  @Test
  void onlyTheOverloadAndThePeaksMayLackReceipts() {
    assertEquals(
        List.of("overload", "peak-6000"),
        Stream.of("delayed", "overload", "after-overload", "peak-6000")
            .filter(
                name -> new Step(name, VotePattern.DELAYED, 1, Step.Fault.NONE, 0, 1).mayOverload())
            .toList());
  }

  @Test
  void aStepNamesEachErrorCodeWithItsCount() {
    ObjectNode result = Json.MAPPER.createObjectNode();
    result.putObject("error_counts").put("deadline_passed", 9).put("overloaded", 100);
    ObjectNode row = Json.MAPPER.createObjectNode();
    ScenarioReport.describeStep(row, result);
    assertEquals("9 deadline_passed, 100 overloaded", row.path("errors").asText());
  }

  @Test
  void badUsageNamesItsCause() throws IOException {
    Path layout = createLayout("a,node\nb,generator\n");
    runCommand("scenarios", "plan", "--dir", layout, "--steps", "warm")
        .assertBadInput("--steps must be among");
    runCommand("scenarios", "plan", "--dir", layout, "--steps", "delay")
        .assertBadInput("--delay-command");
    List<Object> run =
        List.of("scenarios", "run", "--dir", layout, "--output-dir", directory.resolve("out"));
    runCommand(run, "--host", "a").assertBadInput("needs --start-at");
    runCommand(run, "--host", "a", "--start-at", 1).assertBadInput("--start-at is too early");
    runCommand(run, "--host-index", 2, "--start-at", System.currentTimeMillis() / 1000 + 600)
        .assertBadInput("--host-index must be in 0..1");
    runCommand("scenarios", "report", directory).assertBadInput("exactly one run");
  }

  /** Waits until every node is ready, runs {@code stepNames}, and returns their report. */
  private JsonNode runSteps(Path network, String outputName, String stepNames) {
    Path outputDirectory = directory.resolve(outputName);
    runCommand(
            "devnet",
            "up",
            "--dir",
            network,
            "--java-option=-XX:TieredStopAtLevel=1",
            Files.exists(network) ? List.of() : List.of("--nodes", 4))
        .getJson();
    runCommand(
            List.of("scenarios", "run", "--dir", network, "--output-dir", outputDirectory),
            List.of("--steps", stepNames, "--keep-nodes", "--startup", "8s", "--drain", "2m"),
            List.of("--time-scale", 0.06, "--delay-command", "true", "--slow-sync-command", "true"),
            List.of("--rate", 30, "--peak-rates", 40, "--delayed-peak-rates", 40, "--backlog", 200))
        .getJson();
    // The next run would restart a node that has exited, and so hide the exit.
    JsonNode nodes = runCommand("devnet", "status", "--dir", network).getJson();
    assertEquals(Collections.nCopies(4, "running"), nodes.findValuesAsText("state"));
    return Json.parse(runCommand("scenarios", "report", outputDirectory).stdout(), JsonNode.class);
  }

  /**
   * The compressed kill-leader step leaves no quorum until its nodes have restarted. The delayed
   * pattern has deadlines of 10 s, so its steps are a second run, which waits for those nodes.
   */
  @Test
  void everyStepDecidesEveryProposalAsItsPatternSays() {
    Path network = directory.resolve("net");
    ArrayNode reports = Json.MAPPER.createArrayNode();
    try {
      reports.add(
          runSteps(
              network,
              "prompt",
              "cold,unanimous,blocs,independent,slow-sync,mean-rate,throttle,delay,stall,kill-leader,"
                  + "pause-unanimous,pause-blocs,pause-independent,flood"));
      reports.add(
          runSteps(
              network,
              "delayed",
              "delayed,epoch-change,weight-changes,pause-delayed,overload,after-overload,peak-delayed-40,peak-40"));
      reports.add(runSteps(network, "all-killed", "power-loss"));
      reports.add(runSteps(network, "wiped", "mass-restart"));
    } finally {
      runCommand("devnet", "kill", "--dir", network, "all");
    }
    List<JsonNode> steps =
        reports.valueStream().flatMap(report -> report.path("steps").valueStream()).toList();
    assertEquals(25, steps.size(), reports.toString());
    for (JsonNode step : steps) {
      assertEquals(0, step.path("wrong").asInt(-1), step.toString());
      if (!step.path("step").asText().endsWith(GeneratorRole.FLOOD_SUFFIX)) {
        assertEquals(0, step.path("failed").asInt(-1), step.toString());
      }
    }
    assertTrue(reports.findValues("ballots_per_s").stream().anyMatch(rate -> rate.asInt() > 0));
    assertEquals(
        List.of(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 12, 13, 14, 15, 16, 17, 19, 20, 21, 22, 23, 24),
        reports.findValues("scenario").stream().map(JsonNode::asInt).distinct().sorted().toList());
    assertEquals(
        List.of(21, 22),
        reports
            .get(0)
            .path("figures")
            .valueStream()
            .filter(figure -> figure.path("scenario").asInt() > 17 && figure.hasNonNull("measured"))
            .map(figure -> figure.path("scenario").asInt())
            .toList());
    assertEquals(
        List.of(23, 23, 24),
        reports.findParents("scenario").stream()
            .filter(figure -> figure.path("scenario").asInt() > 22 && figure.hasNonNull("measured"))
            .map(figure -> figure.path("scenario").asInt())
            .toList());
    List<String> events = reports.findValuesAsText("event");
    assertEquals(12, events.stream().filter(event -> event.startsWith("paused")).count());
    assertTrue(events.contains("changed the weight of node-000 to 101"), events.toString());
    assertFalse(
        reports.findValues("problems").toString().contains("answer log"), reports.toString());
  }
}

package coop.cirrane.testbed.bench;

import static coop.cirrane.cli.CommandResult.runCommand;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.codec.Fuzzer;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.json.Json;
import coop.cirrane.testbed.votes.VotePattern;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchReportTest {
  private static final int PASSED = Outcome.PASSED.ordinal();
  private static final WeightTable WEIGHTS = WeightTable.createFromWeights(List.of(22, 26, 26, 26));
  private static final long DOWN = NodeTrace.Probe.NOT_RUNNING;

  @TempDir Path directory;

  private record Row(long scheduledMs, int latencyMs, int thresholdPercent, int result) {}

  /** The run has a warm-up of 1 s and a measured period of 10 s. */
  private static Recording createRecording(List<Row> rows, NodeTrace... nodes) {
    Samples samples =
        Samples.allocate(rows.stream().mapToLong(row -> row.scheduledMs() * 1000).toArray());
    for (int index = 0; index < rows.size(); index++) {
      Row row = rows.get(index);
      samples.storeResult(index, row.result(), (row.scheduledMs() + row.latencyMs()) * 1000);
      samples.thresholdPercents()[index] = row.thresholdPercent();
    }
    var settings =
        new BenchSettings(Digest.ZERO, 10, VotePattern.UNANIMOUS, 1, 1, 1, 0, 1_000, 0, 10_000, 1);
    return new Recording(
        Recording.FORMAT_VERSION,
        settings,
        samples,
        Samples.allocate(new long[0]),
        Map.of(0, WEIGHTS),
        Map.of(),
        List.of(nodes),
        List.of());
  }

  private static BenchReport createReport(Recording recording) {
    return new BenchReport(recording, AnswerTimes.NONE, Outages.fromProbes(recording.nodes()));
  }

  private static JsonNode computeReport(List<Row> rows, NodeTrace... nodes) {
    return Json.parse(
        Json.toBytes(createReport(createRecording(rows, nodes)).toJson()), JsonNode.class);
  }

  private static NodeTrace createTrace(String nodeId, NodeTrace.Probe... probes) {
    return new NodeTrace(nodeId, List.of(probes), NodeTrace.Usage.NONE, Map.of());
  }

  /** Returns one row per 100 ms of the measured period, with latencies from 1 to 100 ms. */
  private static List<Row> createSteadyRows() {
    return IntStream.range(0, 100)
        .mapToObj(index -> new Row(1_000 + 100L * index, 100 - index, 67, PASSED))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  @Test
  void missingReceiptsHaveInfiniteLatency() {
    List<Row> rows = createSteadyRows();
    assertEquals(99, computeReport(rows).at("/latency_ms/p99").asDouble());
    rows.set(50, new Row(6_000, 1, 67, Samples.FAILED));
    assertEquals(100, computeReport(rows).at("/latency_ms/p99").asDouble());
    assertEquals("Infinity", computeReport(rows).at("/latency_ms/max").asText());
    rows.set(51, new Row(6_100, 1, 80, Samples.FAILED));
    JsonNode report = computeReport(rows);
    assertEquals("Infinity", report.at("/latency_ms/p99").asText());
    assertEquals("Infinity", report.at("/by_threshold/80/latency_ms/p50").asText());
    assertEquals(2, report.get("failed_count").asInt());
    assertEquals(9.8, report.get("decisions_per_second").asDouble());
    assertEquals(297, report.get("max_commit_gap_ms").asDouble());
    assertEquals(8, report.at("/time_series/6/receipt_count").asInt());
  }

  @Test
  void theReceiptIntervalOmitsTheFirstProposalsLatency() {
    List<Row> rows = createSteadyRows();
    rows.subList(0, 9).clear();
    rows.remove(50);
    JsonNode report = computeReport(rows);
    assertEquals(991, report.get("max_commit_gap_ms").asDouble());
    assertEquals(198, report.get("max_receipt_interval_ms").asDouble());
    assertEquals(10_000, computeReport(List.of()).get("max_receipt_interval_ms").asDouble());
  }

  @Test
  void pauseSeparatesTheProposalsThatNeedThePausedNode() {
    // Without node-000, 78% of the weight runs. It resumes at 4 s.
    List<Row> rows = createSteadyRows();
    rows.add(new Row(2_000, 3_500, 80, PASSED));
    rows.add(new Row(6_500, 1_200, 80, PASSED));
    rows.add(new Row(7_500, 900, 80, PASSED));
    JsonNode summary =
        createReport(createRecording(rows)).summarizePause(Set.of("node-000"), 4_000, 1_000);
    assertEquals(100, summary.at("/latency_ms/max").asDouble());
    assertEquals(0, summary.at("/by_threshold/80/offered_count").asInt(-1));
    assertEquals(1_500, summary.get("drain_ms").asDouble());
    assertEquals(3_000, summary.get("recovery_ms").asDouble());
  }

  @Test
  void recoveryEndsWithTheLastSlowSecond() {
    List<Row> rows = createSteadyRows();
    assertEquals(0, createReport(createRecording(rows)).computeRecoveryMs(0, 900));
    rows.add(new Row(4_200, 1, 67, Samples.FAILED));
    assertEquals(5_000, createReport(createRecording(rows)).computeRecoveryMs(0, 900));
    rows.add(new Row(10_200, 900, 67, PASSED));
    assertEquals(
        Double.POSITIVE_INFINITY, createReport(createRecording(rows)).computeRecoveryMs(0, 900));
  }

  @Test
  void warmupIsReportedApart() {
    List<Row> rows = createSteadyRows();
    rows.add(new Row(999, 5_000, 67, PASSED));
    JsonNode report = computeReport(rows);
    assertEquals(100, report.get("offered_count").asInt());
    assertEquals(100, report.at("/latency_ms/max").asDouble());
    assertEquals(5_000, report.at("/warmup/latency_ms/max").asDouble());
  }

  @Test
  void gapExtendsToTheEndWithoutFurtherReceipts() {
    assertEquals(
        9_900,
        computeReport(
                List.of(new Row(1_000, 100, 67, PASSED), new Row(2_000, 100, 67, Samples.FAILED)))
            .get("max_commit_gap_ms")
            .asDouble());
    assertEquals(10_000, computeReport(List.of()).get("max_commit_gap_ms").asDouble());
  }

  @Test
  void wrongOutcomeGivesANegativeResult() {
    List<Row> rows =
        List.of(
            new Row(1_000, 10, 67, PASSED),
            new Row(1_000, 10, 67, Outcome.REJECTED.ordinal()),
            new Row(1_000, 10, 67, Outcome.EXPIRED.ordinal()));
    assertEquals(2, computeReport(rows).get("wrong_outcome_count").asInt());
    assertEquals(ExitCode.NEGATIVE_RESULT, createReport(createRecording(rows)).getExitCode());
  }

  @Test
  void countsRefusalsExpiriesAndWrongDecisionsApart() {
    List<Row> rows = createSteadyRows();
    rows.add(new Row(2_000, 10, 67, Outcome.REJECTED.ordinal()));
    rows.addAll(Collections.nCopies(2, new Row(2_000, 10, 67, Outcome.EXPIRED.ordinal())));
    rows.addAll(Collections.nCopies(3, new Row(2_000, 10, 67, Samples.REFUSED)));
    rows.add(new Row(2_000, 10, 67, Samples.FAILED));
    JsonNode report = computeReport(rows);
    assertEquals(1, report.get("wrong_decision_count").asInt());
    assertEquals(2, report.get("unexpected_expiry_count").asInt());
    assertEquals(3, report.get("refused_count").asInt());
    assertEquals(4, report.get("failed_count").asInt());
  }

  @Test
  void onlyUndecidableProposalsDuringAnOutageAreReportedApart() {
    // 78% of the weight runs from 3 s to 6 s.
    NodeTrace outage =
        createTrace(
            "node-000",
            new NodeTrace.Probe(3_000, 1, 0),
            new NodeTrace.Probe(5_000, DOWN, 0),
            new NodeTrace.Probe(6_000, 1, 0));
    JsonNode report =
        computeReport(
            List.of(
                new Row(2_000, 500, 80, PASSED),
                new Row(2_900, 3_200, 80, PASSED),
                new Row(4_000, 2_500, 75, PASSED),
                new Row(4_000, 9_000, 80, Samples.FAILED),
                new Row(6_100, 700, 80, PASSED)),
            outage);
    assertEquals(2, report.at("/unreachable/offered_count").asInt());
    assertEquals(1, report.at("/unreachable/failed_count").asInt());
    assertEquals(1, report.get("failed_count").asInt());
    assertEquals(2_500, report.at("/latency_ms/max").asDouble());
    assertEquals(700, report.at("/by_threshold/80/latency_ms/max").asDouble());
  }

  @Test
  void lagIsTheTimeSinceAnyNodeCommittedAHigherBlock() {
    JsonNode report =
        computeReport(
            List.of(),
            createTrace(
                "node-000",
                new NodeTrace.Probe(2_000, 5, 1_900),
                new NodeTrace.Probe(3_000, 9, 2_950)),
            createTrace(
                "node-001",
                new NodeTrace.Probe(2_700, 4, 2_600),
                new NodeTrace.Probe(9_000, 9, 3_100)),
            createTrace("node-002", new NodeTrace.Probe(8_000, DOWN, 0)));
    assertEquals(800, report.get("max_node_lag_ms").asInt());
    assertEquals("node-001", report.get("max_lag_node_id").asText());
  }

  @Test
  void mergedShardFilesGiveTheResultOfOneGenerator() throws IOException {
    List<Row> rows = createSteadyRows();
    NodeTrace first = createTrace("node-000", new NodeTrace.Probe(2_000, 5, 1_900));
    NodeTrace second =
        createTrace(
            "node-001", new NodeTrace.Probe(2_700, 4, 2_600), new NodeTrace.Probe(9_000, DOWN, 0));
    Path firstFile = directory.resolve("first.gz");
    Path secondFile = directory.resolve("second.gz");
    createRecording(rows.stream().filter(row -> row.latencyMs() % 3 == 0).toList(), first)
        .write(firstFile);
    createRecording(rows.stream().filter(row -> row.latencyMs() % 3 != 0).toList(), second)
        .write(secondFile);
    assertEquals(
        computeReport(rows, first, second),
        runCommand("bench-merge", firstFile, secondFile).getJson());
    runCommand("bench-merge", firstFile, firstFile).assertBadInput("two shards cover node-000");
    Files.write(secondFile, Arrays.copyOf(Files.readAllBytes(secondFile), 100));
    runCommand("bench-merge", secondFile).assertBadInput("is not a complete file");
  }

  @Test
  void plotIsWellFormedAndMarksMissingReceipts() throws Exception {
    List<Row> rows = createSteadyRows();
    rows.set(50, new Row(6_000, 1, 67, Samples.FAILED));
    Path resultFile = directory.resolve("result.json");
    Path svgFile = directory.resolve("plot.svg");
    Json.writeFile(resultFile, computeReport(rows));
    runCommand("bench-plot", resultFile, "--title", "<script>&", "--output", svgFile).getJson();
    var document =
        DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(svgFile.toFile());
    assertEquals(1, document.getElementsByTagName("circle").getLength());
    assertTrue(document.getDocumentElement().getTextContent().contains("<script>&"));
    assertFalse(Files.readString(svgFile).matches("(?s).*(NaN|Infinity).*"));
  }

  private static Recording createFuzzRecording() {
    return createRecording(
        createSteadyRows().subList(0, 2),
        createTrace("node-000", new NodeTrace.Probe(2_000, 5, 1_900)));
  }

  @Test
  void readsOrRefusesARecordingWithMutatedJson() {
    Path file = directory.resolve("recording.gz");
    Fuzzer.fuzzDocument(
        Json.toBytes(createFuzzRecording()),
        new Random(1),
        2_000,
        input -> {
          try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(input);
          }
          Recording.merge(List.of(Recording.read(file)));
        });
  }

  @Test
  void readsOrRefusesARecordingWithMutatedGzipBytes() throws IOException {
    Path file = directory.resolve("recording.gz");
    createFuzzRecording().write(file);
    Fuzzer.fuzzDocument(
        Files.readAllBytes(file),
        new Random(1),
        2_000,
        input -> Recording.read(Files.write(file, input)));
  }
}

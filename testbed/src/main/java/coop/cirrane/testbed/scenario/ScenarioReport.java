package coop.cirrane.testbed.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableMap;
import coop.cirrane.cli.Output;
import coop.cirrane.testbed.votes.VotePattern;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Stream;

/** Puts the figures of a run beside their targets, which are for 600 nodes. */
final class ScenarioReport {
  static final int REQUIRED_UNANIMOUS_MS = 400;
  static final int REQUIRED_DELAYED_MS = 500;
  static final int RECOVERED_AFTER_PAUSE_MS = 1_000;

  private static final double MAX_PEAK_P99_MS = 1_000;

  /** From this size on, the latencies of these scenarios count as scenario 18, with 25% more. */
  private static final int LARGE_NODE_COUNT = 1_000;

  private static final Set<Integer> SCALED_SCENARIOS = Set.of(1, 2, 3, 6);

  /** A fault that acts on more nodes is not listed. */
  private static final int MAX_LISTED_FAULT_COUNT = 6;

  private final RunResults results;
  private final ArrayNode figures = Output.createArray();

  ScenarioReport(RunResults results) {
    this.results = results;
    addLatency(1, "unanimous", REQUIRED_UNANIMOUS_MS, 250);
    addLatency(2, "independent", 450, 300);
    addLatency(2, "blocs", 450, 300);
    addLatency(3, "delayed", REQUIRED_DELAYED_MS, 300);
    addField(4, "delayed", "p99 of expiry delay, ms", "/expiry_delay_ms/p99", 500, 250);
    addField(5, "epoch-change", "longest gap, ms", "/max_receipt_interval_ms", 500, 200);
    addField(5, "weight-changes", "longest gap, ms", "/max_receipt_interval_ms", 1_000, 500);
    List<String> pauses =
        List.of("pause-unanimous", "pause-blocs", "pause-independent", "pause-delayed");
    pauses.forEach(step -> addLatency(6, step, 750, 500));
    pauses.forEach(
        step -> addField(7, step, "resume to recovery, ms", "/recovery_ms", 6_000, 3_000));
    List.of("throttle", "delay", "kill-leader").forEach(step -> addLatency(8, step, 550, 400));
    addLatency(9, "flood", 500, 400);
    addLatency(10, "cold", 550, 400);
    addLatency(12, Step.MEAN_RATE, 280, 200);
    addPeakRate(VotePattern.INDEPENDENT, Step.PEAK_PREFIX, 10_000, 20_000);
    addPeakRate(VotePattern.DELAYED, Step.DELAYED_PEAK_PREFIX, 6_000, 10_000);
    addWorst(
        14,
        List.of("unanimous", "independent", "blocs", "delayed"),
        "peak_sent_mbit_per_second",
        300,
        100);
    addWorst(15, List.copyOf(results.resultsByStep().keySet()), "peak_resident_mb", 768, 400);
    addLatency(16, Step.STALL, 500, 400);
    addField(17, Step.OVERLOAD, "decisions per second", "/decisions_per_second", 5_400, 9_000);
    addField(17, Step.AFTER_OVERLOAD, "time to recovery, ms", "/recovery_ms", 5_000, 0);
    addField(
        19, "partition", "p99 of what the others can decide, ms", "/latency_ms/p99", 1_000, 500);
    addField(19, "partition", "reconnection to recovery, ms", "/recovery_ms", 15_000, 5_000);
    for (String step : List.of("restart", "rolling-restart")) {
      OptionalDouble startMs =
          results.streamMeasurements(step, RunLog.Kind.START_MS).asDoubleStream().max();
      addFigure(20, step, "longest time from a start to readiness, ms", startMs, 10_000, 4_000);
    }
    addSyncDelay();
    addWrittenBytes();
    addStartTime(23, "power-loss", "nodes", RunLog.Kind.START_MS, 15_000, 8_000);
    addField(23, "power-loss", "start to recovery, ms", "/recovery_ms", 35_000, 15_000);
    addStartTime(24, "mass-restart", "intact nodes", RunLog.Kind.START_MS, 25_000, 12_000);
    addStartTime(24, "mass-restart", "wiped nodes", RunLog.Kind.WIPED_START_MS, 45_000, 20_000);
  }

  /** A node that never became ready has no measurement, and is among the run's problems. */
  private void addStartTime(
      int scenario, String step, String subject, RunLog.Kind kind, int required, int goal) {
    long[] timesMs = results.streamMeasurements(step, kind).sorted().toArray();
    addFigure(
        scenario,
        step,
        "from the start until 90% of the " + subject + " are ready, ms",
        timesMs.length == 0
            ? OptionalDouble.empty()
            : OptionalDouble.of((double) timesMs[Math.ceilDiv(9 * timesMs.length, 10) - 1]),
        required,
        goal);
  }

  private void addSyncDelay() {
    OptionalDouble riseMs =
        findP99Ms("slow-sync").stream()
            .flatMap(slowMs -> findP99Ms("independent").stream().map(usualMs -> slowMs - usualMs))
            .findAny();
    addFigure(21, "slow-sync", "rise of the p99 over independent, ms", riseMs, 50, 25);
  }

  private void addWrittenBytes() {
    long decisionCount =
        findResult(Step.MEAN_RATE).map(result -> result.path("verified_count").asLong()).orElse(0L);
    OptionalDouble kilobytes =
        results
            .streamMeasurements(Step.MEAN_RATE, RunLog.Kind.WRITTEN_BYTES)
            .mapToDouble(byteCount -> Math.rint(byteCount / 1e3 / decisionCount))
            .max();
    addFigure(22, Step.MEAN_RATE, "KB written per decision", kilobytes, 100, 30);
  }

  private Optional<ObjectNode> findResult(String step) {
    return Optional.ofNullable(results.resultsByStep().get(step));
  }

  private static OptionalDouble findMaximum(Stream<JsonNode> values) {
    return values.filter(JsonNode::isNumber).mapToDouble(JsonNode::doubleValue).max();
  }

  /** Returns the highest p99 of any threshold. */
  private OptionalDouble findP99Ms(String step) {
    return findMaximum(
        findResult(step).stream()
            .flatMap(result -> result.path("by_threshold").valueStream())
            .map(threshold -> threshold.at("/latency_ms/p99")));
  }

  private void addLatency(int scenario, String step, int required, int goal) {
    boolean isScaled =
        results.timetable().weights().rows().size() >= LARGE_NODE_COUNT
            && SCALED_SCENARIOS.contains(scenario);
    addFigure(
        isScaled ? 18 : scenario,
        step,
        "p99 of the worst threshold, ms",
        findP99Ms(step),
        isScaled ? required * 5 / 4 : required,
        isScaled ? required : goal);
  }

  private void addField(
      int scenario, String step, String figure, String pointer, int required, int goal) {
    addFigure(
        scenario,
        step,
        figure,
        findMaximum(findResult(step).stream().map(result -> result.at(pointer))),
        required,
        goal);
  }

  private void addWorst(int scenario, List<String> steps, String metric, int required, int goal) {
    String worstStep = "";
    OptionalDouble worst = OptionalDouble.empty();
    for (String step : steps) {
      OptionalDouble value =
          findMaximum(
              findResult(step).stream().map(result -> result.at("/per_node/" + metric + "/worst")));
      if (value.orElse(-1) > worst.orElse(-1)) {
        worst = value;
        worstStep = step;
      }
    }
    addFigure(scenario, worstStep, metric + " of any node", worst, required, goal);
  }

  private void addPeakRate(VotePattern votes, String prefix, int required, int goal) {
    List<Step> peaks =
        results.timetable().steps().stream()
            .filter(
                step ->
                    step.isPeak() && step.votes() == votes && findResult(step.name()).isPresent())
            .toList();
    OptionalDouble rate =
        peaks.stream()
            .mapToDouble(
                step ->
                    findP99Ms(step.name()).orElse(MAX_PEAK_P99_MS) < MAX_PEAK_P99_MS
                        ? step.rate()
                        : 0)
            .max();
    addFigure(13, prefix + "*", "highest tried rate with a p99 under 1 s", rate, required, goal);
  }

  /** A goal above the required value means that more is better. */
  private void addFigure(
      int scenario, String step, String figure, OptionalDouble value, int required, int goal) {
    int sign = goal > required ? -1 : 1;
    String verdict;
    if (value.isEmpty()) {
      verdict = "not measured";
    } else if (sign * value.getAsDouble() <= sign * goal) {
      verdict = "goal";
    } else {
      verdict = sign * value.getAsDouble() <= sign * required ? "met" : "MISSED";
    }
    figures
        .addObject()
        .put("scenario", scenario)
        .put("step", step)
        .put("figure", figure)
        .put("measured", value.isPresent() ? Double.valueOf(value.getAsDouble()) : null)
        .put("required", required)
        .put("goal", goal)
        .put("verdict", verdict);
  }

  ObjectNode toJson() {
    ObjectNode json =
        Output.createObject().put("node_count", results.timetable().weights().rows().size());
    json.set("figures", figures);
    ArrayNode steps = json.putArray("steps");
    results
        .resultsByStep()
        .forEach((name, result) -> describeStep(steps.addObject().put("step", name), result));
    ArrayNode stages = json.putArray("stages");
    results.resultsByStep().forEach((name, result) -> describeStages(stages, name, result));
    ArrayNode events = json.putArray("events");
    results.events().stream()
        .filter(
            event ->
                event.kind() == RunLog.Kind.NOTE
                    || (event.kind() == RunLog.Kind.FAULT
                        && results.listFaults(event.step()).size() <= MAX_LISTED_FAULT_COUNT))
        .forEach(
            event ->
                events
                    .addObject()
                    .put("time_s", (event.timeMs() - results.timetable().startMs()) / 1e3)
                    .put("step", event.step())
                    .put("event", event.text()));
    ArrayNode problems = json.putArray("problems");
    results.problems().forEach(problem -> problems.addObject().put("problem", problem));
    return json;
  }

  /** Adds the figures from the nodes' metrics: stage times, nullify reasons, pauses and steal. */
  private static void describeStages(ArrayNode rows, String step, ObjectNode result) {
    for (Map.Entry<String, JsonNode> figure : result.path("per_node").properties()) {
      if (figure.getValue() instanceof ObjectNode values && values.has("node_count")) {
        rows.addObject().put("step", step).put("figure", figure.getKey()).setAll(values);
      }
    }
  }

  static void describeStep(ObjectNode row, ObjectNode result) {
    ImmutableMap.<String, String>builder()
        .put("offered", "/offered_count")
        .put("failed", "/failed_count")
        .put("refused", "/refused_count")
        .put("wrong", "/wrong_outcome_count")
        .put("wrong_expiries", "/unexpected_expiry_count")
        .put("p50_ms", "/latency_ms/p50")
        .put("p99_ms", "/latency_ms/p99")
        .put("raw_p99_ms", "/raw_latency_ms/p99")
        .put("lag_ms", "/max_node_lag_ms")
        .put("blocks_per_s", "/blocks_per_second")
        .put("nullified", "/nullified_window_count")
        .put("ballots_per_s", "/ballots_recorded_per_second")
        .put("cpu", "/per_node/cpu_cores/median")
        .put("cpu_worst", "/per_node/cpu_cores/worst")
        .put("mb", "/per_node/peak_resident_mb/median")
        .put("mbit_worst", "/per_node/peer_sent_mbit_per_second/worst")
        .put("disk_mb_per_s", "/per_node/disk_growth_mb_per_second/median")
        .buildOrThrow()
        .forEach(
            (column, pointer) ->
                row.set(column, result.at(pointer).isMissingNode() ? null : result.at(pointer)));
    row.put(
        "generator_delay_ms",
        findMaximum(
                result
                    .path("generators")
                    .valueStream()
                    .map(generator -> generator.path("scheduling_delay_p99_ms")))
            .orElse(0));
    row.put("errors", RunResults.describeErrors(result));
  }
}

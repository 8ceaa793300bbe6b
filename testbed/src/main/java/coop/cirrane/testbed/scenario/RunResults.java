package coop.cirrane.testbed.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.core.json.Json;
import coop.cirrane.testbed.bench.AnswerTimes;
import coop.cirrane.testbed.bench.BenchReport;
import coop.cirrane.testbed.bench.Outages;
import coop.cirrane.testbed.bench.Recording;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The merged output of all hosts of one run.
 *
 * @param resultsByStep the bench result of each load of which any recording exists
 * @param problems what makes the run incorrect or incomplete, whatever its timing
 */
record RunResults(
    Timetable timetable,
    Map<String, ObjectNode> resultsByStep,
    List<RunLog.Event> events,
    List<String> problems) {

  static RunResults read(List<Path> directories) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path directory : directories) {
      try (Stream<Path> paths = Files.walk(directory)) {
        paths.filter(Files::isRegularFile).sorted().forEach(files::add);
      }
    }
    Set<Timetable> timetables = new HashSet<>();
    for (Path file : selectFiles(files, Timetable.FILE_NAME, "")) {
      timetables.add(Json.readFile(file, Timetable.class));
    }
    checkArgument(
        timetables.size() == 1,
        "%s must hold the generators' output of exactly one run, got %s runs",
        directories,
        timetables.size());
    var results =
        new RunResults(
            timetables.iterator().next(),
            new LinkedHashMap<>(),
            new ArrayList<>(),
            new ArrayList<>());
    for (Path file : selectFiles(files, "", RunLog.FILE_SUFFIX)) {
      for (String line : Files.readAllLines(file)) {
        results.events.add(Json.parse(line, RunLog.Event.class));
      }
    }
    results.events.sort(Comparator.comparingLong(RunLog.Event::timeMs));
    results.events.stream()
        .filter(event -> event.kind() == RunLog.Kind.ERROR)
        .forEach(event -> results.problems.add(event.step() + ": " + event.text()));
    AnswerTimes answers = AnswerTimes.read(selectFiles(files, "", AnswerTimes.FILE_SUFFIX));
    for (Step step : results.timetable.steps()) {
      results.addResult(step, step.name(), files, answers);
      if (step.fault() == Step.Fault.FLOOD) {
        results.addResult(step, step.name() + GeneratorRole.FLOOD_SUFFIX, files, answers);
      }
    }
    return results;
  }

  private static List<Path> selectFiles(List<Path> files, String prefix, String suffix) {
    return files.stream()
        .filter(
            file ->
                String.valueOf(file.getFileName()).startsWith(prefix)
                    && file.toString().endsWith(suffix))
        .toList();
  }

  private void addResult(Step step, String name, List<Path> files, AnswerTimes answers)
      throws IOException {
    List<Recording> shards = new ArrayList<>();
    for (Path file : selectFiles(files, name + ".", GeneratorRole.RECORDING_SUFFIX)) {
      shards.add(Recording.read(file));
    }
    if (shards.size() != timetable.shardCount()) {
      problems.add(
          "%s: %d of %d recordings exist".formatted(name, shards.size(), timetable.shardCount()));
    }
    if (shards.isEmpty()) {
      return;
    }
    // Only a planned stop excuses a proposal. Catching up afterwards counts as latency.
    List<Outages.Outage> outages = timetable.listOutages(step);
    BenchReport report = new BenchReport(Recording.merge(shards), answers, new Outages(outages));
    ObjectNode result = report.toJson();
    Set<String> stoppedIds =
        outages.stream().map(Outages.Outage::nodeId).collect(Collectors.toSet());
    if (step.fault() == Step.Fault.PAUSE || step.fault() == Step.Fault.RESTART) {
      result.setAll(
          report.summarizePause(
              stoppedIds, outages.getFirst().endMs(), ScenarioReport.RECOVERED_AFTER_PAUSE_MS));
    } else if (step.fault() == Step.Fault.PARTITION) {
      long endMs = outages.getFirst().endMs();
      List<Recording> connectedShards =
          shards.stream().filter(shard -> !shard.hasAnyNode(stoppedIds)).toList();
      if (!connectedShards.isEmpty()) {
        result.setAll(
            new BenchReport(Recording.merge(connectedShards), answers, new Outages(outages))
                .summarizePause(stoppedIds, endMs, ScenarioReport.REQUIRED_UNANIMOUS_MS));
      }
      result.put(
          "recovery_ms", report.computeRecoveryMs(endMs, ScenarioReport.REQUIRED_UNANIMOUS_MS));
    } else if (step.killsManyNodes()) {
      long endMs = step.getFaultEndMs() - step.startMs();
      result.put(
          "recovery_ms", report.computeRecoveryMs(endMs, ScenarioReport.REQUIRED_UNANIMOUS_MS));
    } else if (name.equals(Step.AFTER_OVERLOAD)) {
      result.put("recovery_ms", report.computeRecoveryMs(0, ScenarioReport.REQUIRED_DELAYED_MS));
    }
    resultsByStep.put(name, result);
    checkResult(step, name, result);
  }

  private void checkResult(Step step, String name, ObjectNode result) {
    boolean mayOverload = !name.equals(step.name()) || step.mayOverload();
    long wrongCount = result.path("wrong_outcome_count").asLong();
    long failedCount = result.path("failed_count").asLong();
    if (wrongCount > 0) {
      problems.add(name + ": " + wrongCount + " wrong outcomes");
    }
    if (failedCount > 0 && !mayOverload) {
      problems.add(
          name + ": " + failedCount + " proposals have no receipt: " + describeErrors(result));
    }
    if (result.path("latency_origin").asText().equals("submission")) {
      problems.add(name + ": an answer log is missing, so latency counts from the submission");
    }
    if (step.changesWeights() && result.path("epoch_count").asInt() < 2) {
      problems.add(name + ": no epoch changed during the load");
    }
    boolean needsEvent = step.fault() != Step.Fault.NONE && step.fault() != Step.Fault.FLOOD;
    if (needsEvent
        && listFaults(step.name()).size() < Math.max(1, timetable.listAffectedNodes(step).size())) {
      problems.add(name + ": the hosts' events do not show the whole fault");
    }
  }

  /** Returns each error code of a bench result with its count, or an empty string. */
  static String describeErrors(ObjectNode result) {
    return result
        .path("error_counts")
        .propertyStream()
        .map(error -> error.getValue().asLong() + " " + error.getKey())
        .collect(Collectors.joining(", "));
  }

  LongStream streamMeasurements(String stepName, RunLog.Kind kind) {
    return events.stream()
        .filter(event -> event.kind() == kind && event.step().equals(stepName))
        .mapToLong(RunLog.Event::value);
  }

  List<String> listFaults(String stepName) {
    return events.stream()
        .filter(event -> event.kind() == RunLog.Kind.FAULT && event.step().equals(stepName))
        .map(RunLog.Event::text)
        .toList();
  }
}

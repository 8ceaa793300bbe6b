package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench-merge",
    description = "Computes one result from the recordings of a run's shards.")
final class MergeCommand implements Callable<Integer> {
  @Mixin private ReportOptions report;

  @Parameters(
      arity = "1..*",
      paramLabel = "RECORDING",
      description = "Files from bench --record and bench-webhook --record.")
  private List<Path> recordingFiles;

  @Override
  public Integer call() throws IOException {
    List<Recording> shards = new ArrayList<>();
    for (Path file : recordingFiles) {
      if (!AnswerTimes.isLogFile(file)) {
        shards.add(Recording.read(file));
      }
    }
    checkArgument(!shards.isEmpty(), "expected at least one file from bench --record");
    Recording merged = Recording.merge(shards);
    double loadShare =
        merged.generators().stream().mapToDouble(Recording.GeneratorStatistics::loadShare).sum();
    if (loadShare < 0.9999) {
      report.output.printProgress(
          String.format(
              Locale.ROOT,
              "warning: a shard is missing; these offered %.1f%% of the load",
              100 * loadShare));
    }
    return report.printReport(
        merged, AnswerTimes.read(recordingFiles.stream().filter(AnswerTimes::isLogFile).toList()));
  }
}

package coop.cirrane.testbed.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A mixin that prints the result of a recording. */
final class ReportOptions {
  @Mixin Output output;

  @Option(
      names = "--output",
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "Also write the JSON result, with its time series, to this file.")
  private @Nullable Path outputFile;

  /** Returns the command's exit code. */
  int printReport(Recording recording, AnswerTimes answers) throws IOException {
    BenchReport report = new BenchReport(recording, answers, Outages.fromProbes(recording.nodes()));
    ObjectNode json = report.toJson();
    if (outputFile != null) {
      Json.writeFile(outputFile, json);
    }
    output.printResult(output.isJson() ? json : json.without("time_series"));
    return report.getExitCode();
  }
}

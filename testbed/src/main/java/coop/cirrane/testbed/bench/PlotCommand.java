package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench-plot",
    description = "Draws the time series of benchmark results as an SVG latency plot.")
final class PlotCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Parameters(
      arity = "1..*",
      paramLabel = "RESULT",
      description = "JSON results of bench or bench-merge; one panel each.")
  private List<Path> resultFiles;

  @Option(
      names = "--title",
      paramLabel = "TEXT",
      description = "The title of the next panel (default: its file's name).")
  private List<String> titles = new ArrayList<>();

  @Option(
      names = "--output",
      converter = OutputFileConverter.class,
      required = true,
      paramLabel = "FILE",
      description = "The SVG file to write.")
  private Path svgFile;

  @Override
  public Integer call() throws IOException {
    checkArgument(
        titles.size() <= resultFiles.size(),
        "got %s titles for %s results",
        titles.size(),
        resultFiles.size());
    List<LatencyPlot.Panel> panels = new ArrayList<>();
    for (Path file : resultFiles) {
      var panel =
          new LatencyPlot.Panel(
              panels.size() < titles.size()
                  ? titles.get(panels.size())
                  : MoreFiles.getNameWithoutExtension(file),
              Json.readFile(file, JsonNode.class));
      checkArgument(
          panel.getRows().isArray() && !panel.getRows().isEmpty(),
          "%s has no time_series; expected the JSON result of bench",
          file);
      panels.add(panel);
    }
    Files.writeString(svgFile, LatencyPlot.render(panels));
    output.printResult(
        Output.createObject()
            .put("output_file", svgFile.toString())
            .put("panel_count", panels.size()));
    return ExitCode.SUCCESS;
  }
}

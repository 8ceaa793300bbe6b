package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.cli.ExitCode;
import coop.cirrane.cli.Output;
import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.WebhookPlan;
import coop.cirrane.testbed.votes.AnswerLog;
import coop.cirrane.testbed.votes.WebhookServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench-webhook",
    description = "Answers a layout's nodes under bench --votes delayed, and records when it did.")
final class WebhookCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The layout's directory.")
  private Path directory;

  @Option(
      names = "--host",
      required = true,
      paramLabel = "NAME",
      description = "This machine's name in the layout.")
  private String host;

  @Option(
      names = "--duration",
      required = true,
      paramLabel = "DURATION",
      description = "How long to answer.")
  private Duration duration;

  @Option(
      names = "--record",
      required = true,
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "The answer log for bench-merge. Its name must end with .answers.gz.")
  private Path logFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(
        AnswerTimes.isLogFile(logFile),
        "--record must end with %s, got %s",
        AnswerTimes.FILE_SUFFIX,
        logFile);
    try (WebhookServer server =
        WebhookPlan.startServer(Devnet.open(directory), host)
            .orElseThrow(
                () -> new IllegalArgumentException("no node has its webhook on --host " + host))) {
      Thread.sleep(duration);
      AnswerLog log = server.finishLog();
      AnswerTimes.write(logFile, log);
      output.printResult(
          Output.createObject()
              .put("node_count", log.nodeIds().size())
              .put("sampled_proposal_count", log.rows().size()));
    }
    return ExitCode.SUCCESS;
  }
}

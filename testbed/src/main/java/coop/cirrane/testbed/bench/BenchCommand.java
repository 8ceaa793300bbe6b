package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.core.Limits;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.Host;
import coop.cirrane.testbed.devnet.WebhookPlan;
import coop.cirrane.testbed.votes.AnswerLog;
import coop.cirrane.testbed.votes.VotePattern;
import coop.cirrane.testbed.votes.WebhookServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "bench",
    description = "Offers open-loop load to a devnet and verifies every receipt.",
    sortOptions = false)
final class BenchCommand implements Callable<Integer> {
  private static final int MAX_REQUEST_COUNT = 20_000_000;
  private static final Duration BACKLOG_TIMEOUT = Duration.ofMinutes(10);

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The network's directory.")
  private Path directory;

  @Mixin private LoadOptions load;

  @Option(
      names = "--timeout",
      defaultValue = "70s",
      paramLabel = "DURATION",
      description = "When a request without an answer fails (default: ${DEFAULT-VALUE}).")
  private Duration timeout;

  @Option(
      names = "--probe-interval",
      defaultValue = "500ms",
      paramLabel = "DURATION",
      description = "How often each node's lag and counters are read (default: ${DEFAULT-VALUE}).")
  private Duration probeInterval;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "Offer only the load of this region's nodes.")
  private @Nullable String region;

  @Option(
      names = "--shard-count",
      defaultValue = "1",
      paramLabel = "N",
      description = "Split the region's load over N generators.")
  private int shardCount;

  @Option(
      names = "--shard-index",
      defaultValue = "0",
      paramLabel = "I",
      description = "This generator's index, in 0..N-1.")
  private int shardIndex;

  @Option(
      names = "--record",
      converter = OutputFileConverter.class,
      paramLabel = "FILE",
      description = "Write every sample to this file, for bench-merge.")
  private @Nullable Path recordingFile;

  @Option(
      names = "--backlog",
      defaultValue = "100000",
      paramLabel = "N",
      description =
          "With --votes delayed, the proposals that await manual votes (default: ${DEFAULT-VALUE}).")
  private int backlogCount;

  @Mixin private ReportOptions report;

  @Override
  public Integer call()
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    validateOptions();
    Devnet devnet = Devnet.open(directory);
    LoadPlan plan =
        LoadPlan.create(devnet.readNodes(), load.nodesPerMember, region, shardIndex, shardCount);
    long requestCount = Math.round(load.estimateRequestCount() * plan.computeTotalShare());
    int maxRequestCount =
        recordingFile == null ? MAX_REQUEST_COUNT : Recording.MAX_STORED_SAMPLE_COUNT;
    checkArgument(
        requestCount <= maxRequestCount,
        "this generator would offer %s requests, above its limit of %s; shorten the run or use more shards",
        requestCount,
        maxRequestCount);
    try (Resources resources = new Resources()) {
      Optional<WebhookServer> webhook = startWebhook(devnet, plan).map(resources::add);
      Recording recording = recordRun(devnet, plan);
      List<AnswerLog> logs = webhook.map(WebhookServer::finishLog).stream().toList();
      if (recordingFile != null) {
        recording.write(recordingFile);
        for (AnswerLog log : logs) {
          AnswerTimes.write(Path.of(recordingFile + AnswerTimes.FILE_SUFFIX), log);
        }
      }
      return report.printReport(recording, new AnswerTimes(logs));
    }
  }

  /** The only generator of a loopback network also plays the members' webhooks. */
  private Optional<WebhookServer> startWebhook(Devnet devnet, LoadPlan plan) throws IOException {
    if (load.votes != VotePattern.DELAYED) {
      return Optional.empty();
    }
    checkArgument(
        devnet.hasVotePatterns(plan.targets().getFirst().node().nodeId()),
        "--votes delayed needs a network that was created without --policy");
    return devnet.readManifest().isLoopback() && region == null && shardCount == 1
        ? WebhookPlan.startServer(devnet, Host.LOOPBACK)
        : Optional.empty();
  }

  private void validateOptions() {
    load.validate();
    checkArgument(
        timeout.isPositive() && timeout.compareTo(LoadOptions.MAX_TIMEOUT) <= 0,
        "--timeout must be above 0 and at most %sm",
        LoadOptions.MAX_TIMEOUT.toMinutes());
    checkArgument(backlogCount >= 0, "--backlog must be >= 0, got %s", backlogCount);
    checkArgument(probeInterval.toMillis() >= 10, "--probe-interval must be at least 10ms");
    checkArgument(
        shardCount >= 1 && shardCount <= Limits.MAX_NODE_COUNT,
        "--shard-count must be in 1..%s, got %s",
        Limits.MAX_NODE_COUNT,
        shardCount);
    checkArgument(
        shardIndex >= 0 && shardIndex < shardCount,
        "--shard-index must be in 0..%s, got %s",
        shardCount - 1,
        shardIndex);
  }

  private Recording recordRun(Devnet devnet, LoadPlan plan)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    String name = Objects.requireNonNullElse(region, "all") + "/" + shardIndex;
    try (Shard shard = new Shard(devnet, plan, name, report.output::printProgress)) {
      if (!shard.connect()) {
        throw new IOException("no node of " + directory + " answers; start them with devnet up");
      }
      if (load.votes == VotePattern.DELAYED) {
        shard.fillBacklog(backlogCount, BACKLOG_TIMEOUT);
      }
      shard.warmUp();
      return shard.recordLoad(
          load.createSettings(devnet.readGenesis().ledgerId(), plan.computeTotalShare()),
          Set.of(),
          Outages.NONE,
          timeout,
          probeInterval);
    }
  }
}

package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.cli.OutputFileConverter;
import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.Limits;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.devnet.NodeProber;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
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
  private static final long CONNECT_TIMEOUT_SECONDS = 3;
  private static final int WARMUP_SIGNATURE_COUNT = 5_000;
  private static final long PROGRESS_INTERVAL_SECONDS = 10;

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

  @Mixin private ReportOptions report;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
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
    Recording recording = recordRun(devnet, plan);
    if (recordingFile != null) {
      recording.write(recordingFile);
    }
    return report.printReport(recording);
  }

  private void validateOptions() {
    load.validate();
    checkArgument(
        timeout.isPositive() && timeout.compareTo(LoadOptions.MAX_TIMEOUT) <= 0,
        "--timeout must be above 0 and at most %sm",
        LoadOptions.MAX_TIMEOUT.toMinutes());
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
      throws IOException, InterruptedException, ExecutionException {
    Genesis genesis = devnet.readGenesis();
    List<DevnetNode> nodes = plan.targets().stream().map(LoadPlan.Target::node).toList();
    int coreCount = Runtime.getRuntime().availableProcessors();
    List<LoadGenerator.Submitter> submitters = new ArrayList<>();
    try (ClientContext context =
            new ClientContext(
                new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis),
                Math.clamp(coreCount / 2, 1, 4),
                Math.min(coreCount, 8));
        NodeProber prober = new NodeProber(genesis)) {
      for (LoadPlan.Target target : plan.targets()) {
        if (target.share() > 0) {
          MemberKey key = MemberKey.read(devnet.getMemberKeyFile(target.node().memberId()));
          submitters.add(
              new LoadGenerator.Submitter(
                  key.toMemberInfo(),
                  key.toPrivateKey(),
                  new CirraneClient(context, target.urls()),
                  target.share()));
        }
      }
      checkArgument(!submitters.isEmpty(), "--nodes-per-member leaves this shard no load");
      // A node that is down now is a fault for the run to measure, so failures are ignored.
      CompletableFuture<Void> connections =
          CompletableFuture.allOf(
                  submitters.stream()
                      .map(submitter -> submitter.client().connect())
                      .toArray(CompletableFuture<?>[]::new))
              .orTimeout(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
              .exceptionally(_ -> null);
      if (prober.probeNodes(nodes).isEmpty()) {
        throw new IOException("no node of " + directory + " answers; start them with devnet up");
      }
      warmUpGenerator(genesis, submitters.getFirst());
      connections.join();
      try {
        return generateLoad(
            genesis,
            load.createSettings(genesis.ledgerId(), plan.computeTotalShare()),
            submitters,
            prober,
            nodes);
      } finally {
        submitters.forEach(submitter -> submitter.client().close());
      }
    }
  }

  /** Loads and compiles the signature code, whose start-up would otherwise count as latency. */
  private static void warmUpGenerator(Genesis genesis, LoadGenerator.Submitter submitter) {
    var headRead =
        submitter
            .client()
            .getHead(Duration.ofSeconds(CONNECT_TIMEOUT_SECONDS))
            .handle((_, _) -> true);
    MemberInfo member = submitter.member();
    for (int nonce = 0; nonce < WARMUP_SIGNATURE_COUNT; nonce++) {
      // The deadline has passed, and the proposal is never sent.
      Proposal proposal =
          new Proposal(
              member.memberId(),
              member.key(),
              ProposalType.DISPATCH_RULE,
              "key",
              "0",
              1,
              Proposal.ANY_VERSION,
              nonce);
      checkState(
          SignedProposal.sign(genesis.ledgerId(), proposal, submitter.signer())
              .verify(NativeSignatureScheme.INSTANCE, genesis.ledgerId()));
    }
    headRead.join();
  }

  private Recording generateLoad(
      Genesis genesis,
      BenchSettings settings,
      List<LoadGenerator.Submitter> submitters,
      NodeProber prober,
      List<DevnetNode> nodes)
      throws InterruptedException, ExecutionException {
    String shardName = Objects.requireNonNullElse(region, "all") + "/" + shardIndex;
    RunClock clock = new RunClock(settings.startTimeMs());
    LoadGenerator generator =
        new LoadGenerator(settings, clock, shardName, genesis, submitters, timeout);
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        NodeMonitor monitor = new NodeMonitor(settings, clock, prober, nodes, probeInterval)) {
      var startCpuMs =
          timer.schedule(
              BenchCommand::readCpuTimeMs,
              settings.getMeasuredStartUs() - clock.getTimeUs(),
              TimeUnit.MICROSECONDS);
      var endCpuMs =
          timer.schedule(
              BenchCommand::readCpuTimeMs,
              settings.getMeasuredEndUs() - clock.getTimeUs(),
              TimeUnit.MICROSECONDS);
      timer.scheduleAtFixedRate(
          () -> report.output.printProgress(generator.describeProgress()),
          PROGRESS_INTERVAL_SECONDS,
          PROGRESS_INTERVAL_SECONDS,
          TimeUnit.SECONDS);
      generator.run();
      return generator.createRecording(
          shardName,
          (double) (endCpuMs.get() - startCpuMs.get()) / settings.durationMs(),
          monitor.getTraces());
    }
  }

  private static long readCpuTimeMs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }
}

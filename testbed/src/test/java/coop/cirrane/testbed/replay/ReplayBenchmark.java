package coop.cirrane.testbed.replay;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.runtime.Resources;
import coop.cirrane.node.storage.LedgerStorage;
import coop.cirrane.testbed.bench.ReferenceProposals;
import coop.cirrane.testbed.votes.DevnetPolicy;
import coop.cirrane.testbed.votes.WebhookCertificate;
import coop.cirrane.testbed.votes.WebhookServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import picocli.CommandLine;

/**
 * Measures one real node on one core against the emulated traffic of a large cluster. See
 * journal/replay-benchmark.md for what it leaves out.
 */
public final class ReplayBenchmark {
  private static final int ARRIVAL_INTERVAL_MS = 4;
  private static final int BACKLOG_GROUP_SIZE = 500;

  private final ReplayOptions options;
  private final ReplayStatistics statistics = new ReplayStatistics();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private volatile RealNode node;
  private volatile long overloadEndMs;

  private ReplayBenchmark(ReplayOptions options) {
    this.options = options;
  }

  public static void main(String[] arguments) throws Exception {
    ReplayOptions options = new ReplayOptions();
    CommandLine parser = new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true);
    if (parser.parseArgs(arguments).isUsageHelpRequested()) {
      parser.usage(System.out);
      return;
    }
    checkArgument(options.nodeCount >= 200, "--nodes must be >= 200, got %s", options.nodeCount);
    checkArgument(
        options.warmupSeconds >= 1, "--warmup-s must be >= 1, got %s", options.warmupSeconds);
    Path directory = Files.createTempDirectory(options.directory, "replay");
    ReplayBenchmark benchmark = new ReplayBenchmark(options);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> benchmark.cleanUp(directory)));
    int exitCode = 0;
    try {
      benchmark.run(directory, new Resources());
    } catch (Exception e) {
      e.printStackTrace();
      options.keepsDirectory = true;
      exitCode = 1;
    }
    // The emulation holds no state that needs an orderly end.
    System.exit(exitCode);
  }

  private void cleanUp(Path directory) {
    if (node != null) {
      node.close();
    }
    try {
      if (options.keepsDirectory) {
        System.err.println("the node's files are in " + directory);
      } else {
        new ProcessBuilder("rm", "-rf", directory.toString()).start().onExit().join();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a single thread whose first failed task ends the benchmark. */
  static ScheduledExecutorService startThread(String name, Consumer<Throwable> onFailure) {
    return new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name(name).daemon().factory()) {
      @Override
      protected void afterExecute(Runnable task, Throwable thrown) {
        if (task instanceof Future<?> future && future.state() == Future.State.FAILED) {
          onFailure.accept(future.exceptionNow());
        }
      }
    };
  }

  private void run(Path directory, Resources resources) throws Exception {
    Consumer<Throwable> onFailure = failure::completeExceptionally;
    ReplayNetwork network = new ReplayNetwork(directory, options, resources);
    node = new RealNode(network, options);
    LedgerStorage storage =
        LedgerStorage.open(
            Files.createDirectory(directory.resolve("emulated")),
            network.genesis,
            NativeSignatureScheme.INSTANCE,
            onFailure::accept);
    startThread("sync", onFailure).scheduleWithFixedDelay(storage::sync, 1, 1, TimeUnit.SECONDS);
    resources.add(
        new WebhookServer(
            network.genesis,
            List.of(network.getNode(network.realIndex).nodeId()),
            network.webhookUrl,
            new WebhookCertificate(directory, directory)));
    EmulatedCluster cluster =
        new EmulatedCluster(
            network, options, statistics, storage.getLedger(), resources, onFailure);
    waitForSeconds(2);
    node.setCompilerAffinity(options.spareCore);
    waitUntil(
        "the node votes and has all connections",
        () ->
            statistics.hasEvent(EmulatedCluster.VOTE_EVENT)
                && cluster.peers.countConnections() == options.nodeCount - 1);
    System.err.printf(
        "the node's API is at %s, and its files in %s%n", network.apiAddress, directory);
    openBacklog(network, cluster);
    cluster.allowLeading(true);
    startArrivals(network, cluster, startThread("members", onFailure));
    waitForSeconds(options.warmupSeconds);
    node.setCompilerAffinity(options.core);
    measure(network, cluster);
  }

  private void measure(ReplayNetwork network, EmulatedCluster cluster) throws Exception {
    if (options.restarts) {
      cluster.allowLeading(false);
      node.close();
      Thread.sleep(Duration.ofSeconds(options.pauseSeconds));
      node = new RealNode(network, options);
    } else {
      if (options.pauseSeconds > 0) {
        cluster.allowLeading(false);
        node.sendSignal("STOP");
        waitForSeconds(options.pauseSeconds);
        node.sendSignal("CONT");
      }
      if (options.heaviestPauseSeconds > 0) {
        cluster.voters.pauseHeaviest(Duration.ofSeconds(options.heaviestPauseSeconds));
        waitForSeconds(options.heaviestPauseSeconds);
      }
      node.startMeasurement();
    }
    statistics.reset();
    overloadEndMs = System.currentTimeMillis() + 1_000L * options.overloadSeconds;
    System.err.println("the measurement starts at " + Instant.now());
    List<SignedProposal> weightChanges = new ArrayList<>();
    for (int index = 0; index < options.weightChangeCount; index++) {
      NodeInfo light = network.getNode(network.getNodeCount() - 1 - index);
      weightChanges.add(
          createProposal(
              network,
              index,
              ProposalType.WEIGHT_CHANGE,
              light.nodeId(),
              Integer.toString(light.weight() + 1)));
    }
    if (!weightChanges.isEmpty()) {
      cluster.addProposals(weightChanges);
    }
    waitForSeconds(options.durationSeconds);
    statistics.print(System.out);
    node.printCosts(System.out);
    if (options.profileFile != null) {
      node.writeProfile(options.profileFile);
    }
    if (!statistics.hasEvent(EmulatedCluster.VOTE_EVENT)) {
      System.out.println("the node cast no timely vote, so it was overloaded");
    }
  }

  private static SignedProposal createProposal(
      ReplayNetwork network, int index, String type, String key, String value) {
    List<MemberInfo> members = network.genesis.snapshot().members();
    MemberInfo member = members.get(index % members.size());
    long deadlineMs = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
    return network.signProposal(
        new Proposal(
            member.memberId(),
            member.key(),
            type,
            key,
            value,
            deadlineMs,
            Proposal.ANY_VERSION,
            index));
  }

  private void openBacklog(ReplayNetwork network, EmulatedCluster cluster) throws Exception {
    SplittableRandom random = new SplittableRandom(options.seed);
    List<SignedProposal> group = new ArrayList<>();
    for (int index = 0; index < options.backlogCount; index++) {
      byte[] bytes = new byte[(options.backlogValueBytes - 2) / 4 * 3];
      random.nextBytes(bytes);
      group.add(
          createProposal(
              network,
              index,
              ProposalType.DISPATCH_RULE,
              DevnetPolicy.BACKLOG_KEY_PREFIX + index,
              '"' + Base64.getEncoder().encodeToString(bytes) + '"'));
      if (group.size() == BACKLOG_GROUP_SIZE || index == options.backlogCount - 1) {
        waitUntil("blocks take the backlog", () -> cluster.countPendingProposals() == 0);
        cluster.addProposals(group);
        group = new ArrayList<>();
      }
    }
  }

  private void startArrivals(
      ReplayNetwork network, EmulatedCluster cluster, ScheduledExecutorService thread) {
    ReferenceProposals source =
        new ReferenceProposals(network.genesis, options.votes, options.seed);
    SplittableRandom random = new SplittableRandom(options.seed + 1);
    ReplayClient client =
        options.clientRate > 0 ? new ReplayClient(network, source, statistics) : null;
    long startMs = System.currentTimeMillis();
    double[] nextArrivalMs = {startMs};
    thread.scheduleAtFixedRate(
        () -> {
          List<SignedProposal> proposals = new ArrayList<>();
          for (long nowMs = System.currentTimeMillis(); nextArrivalMs[0] <= nowMs; ) {
            SignedProposal proposal = network.signProposal(source.drawProposal());
            if (random.nextInt(options.rate) < options.clientRate) {
              client.submitProposal(proposal);
            } else {
              proposals.add(proposal);
            }
            // The rate rises during the first two thirds of the warm-up.
            double factor = Math.min(1, 0.2 + 1.2e-3 * (nowMs - startMs) / options.warmupSeconds);
            factor *= nowMs < overloadEndMs ? 3 : 1;
            nextArrivalMs[0] += random.nextExponential() * 1e3 / (factor * options.rate);
          }
          cluster.offerProposals(proposals);
        },
        0,
        ARRIVAL_INTERVAL_MS,
        TimeUnit.MILLISECONDS);
  }

  private void waitForSeconds(int seconds) throws InterruptedException {
    long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    while (System.nanoTime() < endNs) {
      checkProcesses();
    }
  }

  private void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    long endNs = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (!condition.getAsBoolean()) {
      checkState(System.nanoTime() < endNs, "timed out after 2 minutes until %s", description);
      checkProcesses();
    }
  }

  private void checkProcesses() throws InterruptedException {
    Thread.sleep(10);
    failure.getNow(null);
    checkState(node.isAlive(), "the node has exited");
  }
}

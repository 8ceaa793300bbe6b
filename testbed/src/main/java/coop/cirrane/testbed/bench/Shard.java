package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.client.CirraneClient;
import coop.cirrane.client.ClientContext;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.MemberInfo;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.receipt.ReceiptVerifier;
import coop.cirrane.core.receipt.VerifiedReceipt;
import coop.cirrane.crypto.NativeSignatureScheme;
import coop.cirrane.node.config.MemberKey;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.devnet.NodeProber;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** One generator's connections to its nodes. Several loads can use them at the same time. */
public final class Shard implements AutoCloseable {
  private static final long CONNECT_TIMEOUT_SECONDS = 3;
  private static final int WARMUP_SIGNATURE_COUNT = 5_000;
  private static final long PROGRESS_INTERVAL_SECONDS = 10;

  private final Devnet devnet;
  private final Genesis genesis;
  private final String name;
  private final List<DevnetNode> nodes;
  private final Consumer<String> progress;
  private final ClientContext context;
  private final NodeProber prober;
  private final Map<DevnetNode, CirraneClient> clients = new ConcurrentHashMap<>();
  private final List<LoadGenerator.Submitter> submitters;

  public Shard(Devnet devnet, LoadPlan plan, String name, Consumer<String> progress)
      throws IOException {
    checkArgument(plan.computeTotalShare() > 0, "--nodes-per-member leaves this shard no load");
    this.devnet = devnet;
    this.name = name;
    this.progress = progress;
    genesis = devnet.readGenesis();
    nodes = plan.targets().stream().map(LoadPlan.Target::node).toList();
    int coreCount = Runtime.getRuntime().availableProcessors();
    context =
        new ClientContext(
            new ReceiptVerifier(NativeSignatureScheme.INSTANCE, genesis),
            Math.clamp(coreCount / 2, 1, 4),
            Math.min(coreCount, 8));
    prober = new NodeProber(genesis);
    try {
      submitters = createSubmitters(plan);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private List<LoadGenerator.Submitter> createSubmitters(LoadPlan plan) throws IOException {
    List<LoadGenerator.Submitter> created = new ArrayList<>();
    for (LoadPlan.Target target : plan.targets()) {
      if (target.share() > 0) {
        MemberKey key = MemberKey.read(devnet.getMemberKeyFile(target.node().memberId()));
        created.add(
            new LoadGenerator.Submitter(
                target.node().nodeId(),
                key.toMemberInfo(),
                key.toPrivateKey(),
                clients.computeIfAbsent(
                    target.node(), _ -> new CirraneClient(context, target.urls())),
                target.share()));
      }
    }
    return created;
  }

  /** Loads and compiles the signature code, whose start-up would otherwise count as latency. */
  public void warmUp() {
    LoadGenerator.Submitter submitter = submitters.getFirst();
    for (int nonce = 0; nonce < WARMUP_SIGNATURE_COUNT; nonce++) {
      // The deadline has passed, and the proposal is never sent.
      checkState(
          sign(submitter, ProposalType.DISPATCH_RULE, "key", "0", 1, nonce)
              .verify(NativeSignatureScheme.INSTANCE, genesis.ledgerId()));
    }
  }

  private SignedProposal sign(
      LoadGenerator.Submitter submitter,
      String type,
      String key,
      String value,
      long deadlineMs,
      long nonce) {
    MemberInfo member = submitter.member();
    return SignedProposal.sign(
        genesis.ledgerId(),
        new Proposal(
            member.memberId(),
            member.key(),
            type,
            key,
            value,
            deadlineMs,
            Proposal.ANY_VERSION,
            nonce),
        submitter.signer());
  }

  /**
   * Opens the connections and returns whether any node answers. A node that is down now is a fault
   * for the run to measure.
   */
  public boolean connect() {
    CompletableFuture<Void> connections =
        CompletableFuture.allOf(
                submitters.stream()
                    .map(submitter -> submitter.client().connect())
                    .toArray(CompletableFuture<?>[]::new))
            .orTimeout(CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .exceptionally(_ -> null);
    var headRead =
        submitters
            .getFirst()
            .client()
            .getHead(Duration.ofSeconds(CONNECT_TIMEOUT_SECONDS))
            .handle((_, _) -> true);
    boolean isAnswered = !prober.probeNodes(nodes).isEmpty();
    connections.join();
    headRead.join();
    return isAnswered;
  }

  /** Returns the node's weight in the current epoch. */
  public CompletableFuture<Integer> fetchWeight(String nodeId, Duration timeout) {
    return submitters
        .getFirst()
        .client()
        .getCurrentEpoch(timeout)
        .thenApply(epoch -> epoch.snapshot().getNode(epoch.snapshot().indexOf(nodeId)).weight());
  }

  /** Submits one proposal as this shard's first member. */
  public CompletableFuture<VerifiedReceipt> propose(
      String type, String key, String value, Duration timeout) {
    long nowMs = System.currentTimeMillis();
    LoadGenerator.Submitter submitter = submitters.getFirst();
    return submitter
        .client()
        .propose(sign(submitter, type, key, value, nowMs + timeout.toMillis(), nowMs), timeout);
  }

  /** Adds this shard's part of the backlog, and waits until the network holds all of it. */
  public void fillBacklog(int proposalCount, Duration timeout)
      throws InterruptedException, TimeoutException {
    new Backlog(genesis.ledgerId(), name, submitters, progress).fill(proposalCount, timeout);
  }

  /**
   * Offers the shard's load, except that of {@code idleMemberIds}, and probes its nodes. During one
   * of {@code avoidedOutages}, the other nodes get the load of the stopped one.
   */
  public Recording recordLoad(
      BenchSettings settings,
      Set<String> idleMemberIds,
      Outages avoidedOutages,
      Duration timeout,
      Duration probeInterval)
      throws InterruptedException, ExecutionException {
    return generateLoad(
        settings,
        submitters.stream()
            .filter(submitter -> !idleMemberIds.contains(submitter.member().memberId()))
            .toList(),
        nodes,
        avoidedOutages,
        timeout,
        probeInterval);
  }

  /** Offers the load of another plan, without probes. */
  public Recording recordExtraLoad(BenchSettings settings, LoadPlan plan, Duration timeout)
      throws IOException, InterruptedException, ExecutionException {
    return generateLoad(
        settings, createSubmitters(plan), List.of(), Outages.NONE, timeout, timeout);
  }

  private Recording generateLoad(
      BenchSettings settings,
      List<LoadGenerator.Submitter> activeSubmitters,
      List<DevnetNode> probedNodes,
      Outages avoidedOutages,
      Duration timeout,
      Duration probeInterval)
      throws InterruptedException, ExecutionException {
    RunClock clock = new RunClock(settings.startTimeMs());
    LoadGenerator generator =
        new LoadGenerator(
            settings, clock, name, genesis, activeSubmitters, avoidedOutages, timeout, progress);
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        NodeMonitor monitor =
            new NodeMonitor(settings, clock, prober, probedNodes, probeInterval)) {
      var startCpuMs =
          timer.schedule(
              Shard::readCpuTimeMs,
              settings.getMeasuredStartUs() - clock.getTimeUs(),
              TimeUnit.MICROSECONDS);
      var endCpuMs =
          timer.schedule(
              Shard::readCpuTimeMs,
              settings.getMeasuredEndUs() - clock.getTimeUs(),
              TimeUnit.MICROSECONDS);
      timer.scheduleAtFixedRate(
          () -> progress.accept(generator.describeProgress()),
          PROGRESS_INTERVAL_SECONDS,
          PROGRESS_INTERVAL_SECONDS,
          TimeUnit.SECONDS);
      generator.run();
      return generator.createRecording(
          name,
          (double) (endCpuMs.get() - startCpuMs.get()) / settings.durationMs(),
          monitor.getTraces());
    }
  }

  private static long readCpuTimeMs() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }

  @Override
  public void close() {
    clients.values().forEach(CirraneClient::close);
    prober.close();
    context.close();
  }
}

package coop.cirrane.testbed.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.testbed.bench.BenchSettings;
import coop.cirrane.testbed.bench.LoadPlan;
import coop.cirrane.testbed.bench.Outages;
import coop.cirrane.testbed.bench.Shard;
import coop.cirrane.testbed.devnet.Devnet;
import coop.cirrane.testbed.devnet.DevnetNode;
import coop.cirrane.testbed.devnet.Host;
import coop.cirrane.testbed.votes.VotePattern;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Offers one generator's part of each step's load. A step starts on time even if an earlier one
 * still waits for receipts.
 */
final class GeneratorRole {
  static final String RECORDING_SUFFIX = ".recording.gz";
  static final String FLOOD_SUFFIX = "-extra";

  private static final Duration FLOOD_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final int FLOOD_FACTOR = 4;

  /** The time to draw a step's arrivals, and to connect before the first step. */
  private static final long PREPARATION_MS = 1_000;

  private static final long CONNECTION_MS = 5_000;

  private final Timetable timetable;
  private final Devnet devnet;
  private final Digest ledgerId;
  private final List<Host> generators;
  private final Host host;
  private final Path outputDirectory;
  private final RunLog log;

  GeneratorRole(
      Timetable timetable,
      Devnet devnet,
      List<Host> generators,
      Host host,
      Path outputDirectory,
      RunLog log)
      throws IOException {
    this.timetable = timetable;
    this.devnet = devnet;
    this.generators = generators;
    this.host = host;
    this.outputDirectory = outputDirectory;
    this.log = log;
    ledgerId = devnet.readGenesis().ledgerId();
  }

  /** Throws {@link IllegalArgumentException} unless the generators cover each node once. */
  static void checkRegions(List<Host> generators, List<DevnetNode> nodes) {
    Set<String> regions =
        generators.stream().map(Host::region).filter(Objects::nonNull).collect(Collectors.toSet());
    for (DevnetNode node : nodes) {
      checkArgument(
          regions.isEmpty() || regions.contains(node.region()),
          "no generator host is in region %s",
          node.region());
    }
  }

  void run(Consumer<String> progress) throws IOException, InterruptedException {
    List<Host> peers =
        generators.stream().filter(other -> Objects.equals(other.region(), host.region())).toList();
    LoadPlan plan =
        LoadPlan.create(
            devnet.readNodes(),
            Limits.MAX_NODE_COUNT,
            host.region(),
            peers.indexOf(host),
            peers.size());
    try (Shard shard = new Shard(devnet, plan, host.name(), progress)) {
      shard.warmUp();
      long firstMs = timetable.steps().getFirst().startMs();
      boolean hasBacklog = timetable.backlogStartMs() != 0;
      Timetable.sleepUntil(
          (hasBacklog ? Math.min(firstMs, timetable.backlogStartMs()) : firstMs) - CONNECTION_MS);
      List<Thread> threads = new ArrayList<>();
      threads.add(log.startTask("", shard::connect));
      if (hasBacklog) {
        threads.add(log.startTask("backlog", () -> fillBacklog(shard)));
      }
      for (Step step : timetable.steps()) {
        Timetable.sleepUntil(step.startMs() - PREPARATION_MS);
        threads.add(log.startTask(step.name(), () -> offerLoad(shard, step)));
        if (step.fault() == Step.Fault.FLOOD) {
          threads.add(log.startTask(step.name(), () -> offerFlood(shard, step)));
        } else if (step.changesWeights() && host.equals(generators.getFirst())) {
          threads.add(log.startTask(step.name(), () -> changeWeights(shard, step)));
        }
      }
      RunLog.joinAll(threads);
    }
  }

  private void fillBacklog(Shard shard) throws InterruptedException, TimeoutException {
    Timetable.sleepUntil(timetable.backlogStartMs());
    shard.fillBacklog(timetable.backlogCount(), Timetable.PROPOSAL_TIMEOUT);
    long lateMs =
        System.currentTimeMillis()
            - timetable.steps().stream()
                .filter(step -> step.votes() == VotePattern.DELAYED)
                .findFirst()
                .orElseThrow()
                .startMs();
    if (lateMs > 0) {
      log.addNote("backlog", "complete " + lateMs + " ms after the first delayed step began");
    }
  }

  private BenchSettings createSettings(Step step, double rate, long startMs, long endMs) {
    return new BenchSettings(
        ledgerId,
        rate,
        step.votes(),
        startMs ^ (long) rate << 44,
        1,
        Limits.MAX_NODE_COUNT,
        0,
        0,
        0,
        endMs - startMs,
        startMs);
  }

  private void offerLoad(Shard shard, Step step)
      throws IOException, InterruptedException, ExecutionException {
    shard
        .recordLoad(
            createSettings(step, step.rate(), step.startMs(), step.getEndMs()),
            step.fault() == Step.Fault.FLOOD ? Set.of(timetable.getFloodingMemberId()) : Set.of(),
            new Outages(step.fault() == Step.Fault.STALL ? timetable.listOutages(step) : List.of()),
            Timetable.PROPOSAL_TIMEOUT,
            PROBE_INTERVAL)
        .write(getRecordingFile(step.name()));
  }

  private void offerFlood(Shard shard, Step step)
      throws IOException, InterruptedException, ExecutionException {
    shard
        .recordExtraLoad(
            createSettings(
                step, FLOOD_FACTOR * step.rate(), step.getFaultStartMs(), step.getFaultEndMs()),
            LoadPlan.createForMember(
                devnet.readNodes(), timetable.getFloodingMemberId(), 1.0 / generators.size()),
            FLOOD_TIMEOUT)
        .write(getRecordingFile(step.name() + FLOOD_SUFFIX));
  }

  private Path getRecordingFile(String name) {
    return outputDirectory.resolve(name + "." + host.name() + RECORDING_SUFFIX);
  }

  /**
   * A change by 1 keeps the tallies of the delayed pattern, and never exceeds the weight limit. So
   * further nodes get their present weights, which costs the ledger as much as new ones.
   */
  private void changeWeights(Shard shard, Step step) throws InterruptedException {
    Timetable.sleepUntil(step.getFaultStartMs());
    List<WeightTable.Row> nodes = timetable.listAffectedNodes(step);
    WeightTable.Row first = nodes.getFirst();
    int weight = shard.fetchWeight(first.nodeId(), Timetable.PROPOSAL_TIMEOUT).join();
    int otherWeight = first.weight() == Limits.MAX_WEIGHT ? first.weight() - 1 : first.weight() + 1;
    int firstWeight = weight == first.weight() ? otherWeight : first.weight();
    nodes.stream()
        .map(
            node ->
                changeWeight(shard, step, node, node.equals(first) ? firstWeight : node.weight()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private CompletableFuture<Void> changeWeight(
      Shard shard, Step step, WeightTable.Row node, int weight) {
    return shard
        .propose(
            ProposalType.WEIGHT_CHANGE,
            node.nodeId(),
            Integer.toString(weight),
            Timetable.PROPOSAL_TIMEOUT)
        .thenAccept(
            receipt -> {
              checkState(
                  receipt.outcome() == Outcome.PASSED,
                  "the weight change is %s, expected passed",
                  Json.toName(receipt.outcome()));
              log.addFault(step, "changed the weight of " + node.nodeId() + " to " + weight);
            });
  }
}

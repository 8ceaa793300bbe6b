package coop.cirrane.simulation.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.Quantiles;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.CostModel;
import coop.cirrane.simulation.cluster.EventQueue;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.VotePattern;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Offers open-loop load to a cluster under {@link CostModel#ONE_CORE}, and prints latencies. */
@Command(
    name = "latency",
    description = "Estimates latencies with one core per node and three regions.")
final class LatencyCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private static final long FAILOVER_MS = 500;

  @Parameters(
      paramLabel = "WEIGHTS_CSV",
      description = "Columns: node_id, member_id, weight, region.")
  private Path weightsPath;

  @Option(names = "--rate", description = "Proposals per second.")
  private int rate = 3_000;

  @Option(names = "--duration-ms")
  private int durationMs = 3_000;

  @Option(names = "--votes")
  private Votes votes = Votes.UNANIMOUS;

  @Option(names = "--seed")
  private long seed = 1;

  @Option(names = "--block-interval-ms")
  private int blockIntervalMs = ReplicaConfig.DEFAULT.blockIntervalMs();

  @Option(names = "--batch-interval-ms")
  private int batchIntervalMs = ReplicaConfig.DEFAULT.batchIntervalMs();

  @Option(names = "--view-timeout-ms")
  private int viewTimeoutMs = ReplicaConfig.DEFAULT.viewTimeoutMs();

  @Option(names = "--direct-send-limit")
  private int directSendLimit = ReplicaConfig.DEFAULT.directSendLimit();

  @Option(names = "--pipeline-depth")
  private int pipelineDepth = ReplicaConfig.DEFAULT.pipelineDepth();

  @Option(names = "--min-ballot-group-size")
  private int minBallotGroupSize = ReplicaConfig.DEFAULT.minBallotGroupSize();

  @Option(names = "--vote-routing")
  private ReplicaConfig.VoteRouting voteRouting = ReplicaConfig.DEFAULT.voteRouting();

  @Option(
      names = "--pause-leader",
      description = "Pauses the leader after a third of the duration.")
  private boolean pausesLeader;

  @Option(names = "--trace")
  private boolean isTraced;

  private enum Votes {
    UNANIMOUS,
    BLOCS,
    INDEPENDENT
  }

  private record Request(SimulatedNode node, String type, long submitTimeUs) {}

  private final Map<Digest, Request> pendingRequests = new HashMap<>();
  private final Map<SimulatedNode, List<Digest>> decidedIdsWithoutHead = new HashMap<>();
  private final Map<String, List<Double>> latenciesMsByType = new TreeMap<>();

  @Override
  public Integer call() throws IOException {
    SimulatedCluster cluster = createOptions().start();
    // The invariants would need memory for every ballot of every node.
    cluster.getInvariants().disable();
    cluster.runUntilReady(TIMEOUT);
    cluster.advanceTime(Duration.ofSeconds(1));
    cluster.addCommitListener(
        (node, block, head) -> onCommitted(cluster, node, block, head.isPresent()));
    List<SimulatedNode> nodes = cluster.getNodes();
    long[] initialBusyNs = nodes.stream().mapToLong(SimulatedNode::getBusyTimeNs).toArray();
    long[] initialByteCounts = nodes.stream().mapToLong(SimulatedNode::getSentByteCount).toArray();
    StorageReport storageReport = new StorageReport(cluster);
    offerLoad(cluster);
    printDistribution(
        "cpu_percent",
        nodes.stream()
            .map(
                node ->
                    (node.getBusyTimeNs() - initialBusyNs[node.getIndex()]) / (durationMs * 1e4))
            .toList());
    printDistribution(
        "sent_mbit_per_second",
        nodes.stream()
            .map(
                node ->
                    (node.getSentByteCount() - initialByteCounts[node.getIndex()])
                        / (durationMs * 125.0))
            .toList());
    System.out.printf(
        Locale.ROOT,
        "blocks_per_second %.1f%n",
        cluster.getActiveNodes().getFirst().getHeadHeight() * 1e3 / durationMs);
    for (int waitMs = 0; waitMs < TIMEOUT.toMillis() && !pendingRequests.isEmpty(); waitMs += 100) {
      cluster.advanceTime(Duration.ofMillis(100));
    }
    System.out.printf(
        "missing_count %d%nnullified_window_count %d%n",
        pendingRequests.size(),
        cluster.getActiveNodes().getFirst().getStatus().nullifiedWindowCount());
    pendingRequests.values().forEach(request -> addLatency(request, Double.POSITIVE_INFINITY));
    latenciesMsByType.forEach(
        (type, latenciesMs) -> printDistribution("latency_ms " + type, latenciesMs));
    storageReport.printTotals();
    return 0;
  }

  private ClusterOptions createOptions() throws IOException {
    List<String[]> rows =
        Files.readAllLines(weightsPath).stream().skip(1).map(line -> line.split(",")).toList();
    List<String> regions = rows.stream().map(row -> row[3]).distinct().toList();
    checkArgument(
        regions.size() <= 3, "%s must name at most 3 regions, got %s", weightsPath, regions);
    int[] regionIndexes = rows.stream().mapToInt(row -> regions.indexOf(row[3])).toArray();
    ClusterOptions options =
        new ClusterOptions(seed, rows.stream().map(row -> Integer.parseInt(row[2])).toList())
            .setRegionIndexes(index -> regionIndexes[index])
            .setCosts(CostModel.ONE_CORE)
            .setConfig(
                new ReplicaConfig(
                    blockIntervalMs,
                    batchIntervalMs,
                    viewTimeoutMs,
                    directSendLimit,
                    pipelineDepth,
                    minBallotGroupSize,
                    voteRouting,
                    List.of()))
            .setVotePattern(
                switch (votes) {
                  case UNANIMOUS -> VotePattern.UNANIMOUS;
                  case BLOCS -> VotePattern.BLOCS;
                  case INDEPENDENT -> VotePattern.INDEPENDENT;
                });
    return isTraced ? options.setTraceSink(System.out::println) : options;
  }

  private void offerLoad(SimulatedCluster cluster) {
    SimulatedClient client = new SimulatedClient(cluster);
    SplittableRandom random = cluster.getRandom();
    EventQueue events = cluster.getEvents();
    if (pausesLeader) {
      events.schedule(durationMs / 3, () -> cluster.getLeader().pause());
    }
    long endTimeUs = events.getTimeUs() + durationMs * 1_000L;
    while (events.getTimeUs() < endTimeUs) {
      events.advanceTo(events.getTimeUs() + (long) (random.nextExponential() * 1e6 / rate));
      // A few nodes take most of the load: the index is log-uniform, which approximates Zipf(1.0).
      SimulatedNode node =
          cluster.getNode((int) Math.pow(cluster.getNodes().size() + 1, random.nextDouble()) - 1);
      SimulatedNode entryNode = node.isRunning() ? node : cluster.getActiveNodes().getLast();
      int typeDraw = random.nextInt(10);
      String type =
          typeDraw < 7
              ? ProposalType.DISPATCH_RULE
              : typeDraw < 9 ? ProposalType.TARIFF_PARAMETER : SimulatedCluster.SUPERMAJORITY_TYPE;
      int sizeDraw = random.nextInt(100);
      int valueLength = random.nextInt(64, sizeDraw < 90 ? 256 : sizeDraw < 99 ? 1_024 : 8_192);
      SignedProposal proposal =
          client.createProposal(
              type,
              "key-" + random.nextInt(100_000),
              '"' + "v".repeat(valueLength) + '"',
              Duration.ofSeconds(60));
      pendingRequests.put(proposal.id(), new Request(entryNode, type, events.getTimeUs()));
      entryNode.execute(replica -> replica.submitProposal(proposal));
      events.schedule(
          FAILOVER_MS,
          () -> {
            if (!entryNode.isRunning()) {
              cluster
                  .getActiveNodes()
                  .getLast()
                  .execute(replica -> replica.submitProposal(proposal));
            }
          });
    }
  }

  /** A request ends when the node that received it holds the outcome under a head. */
  private void onCommitted(
      SimulatedCluster cluster, SimulatedNode node, ExecutedBlock block, boolean hasHead) {
    List<Digest> decidedIds = decidedIdsWithoutHead.computeIfAbsent(node, _ -> new ArrayList<>());
    for (Entry entry : block.entries()) {
      if (entry.content() instanceof Entry.Decision decision) {
        decidedIds.add(decision.proposalId());
      }
    }
    if (hasHead) {
      for (Digest proposalId : decidedIds) {
        Request request = pendingRequests.get(proposalId);
        if (request != null && (request.node().equals(node) || !request.node().isRunning())) {
          pendingRequests.remove(proposalId);
          addLatency(request, (cluster.getEvents().getTimeUs() - request.submitTimeUs()) / 1e3);
        }
      }
      decidedIds.clear();
    }
  }

  private void addLatency(Request request, double latencyMs) {
    for (String type : List.of("all", request.type())) {
      latenciesMsByType.computeIfAbsent(type, _ -> new ArrayList<>()).add(latencyMs);
    }
  }

  private static void printDistribution(String name, List<Double> values) {
    Map<Integer, Double> percentiles = Quantiles.percentiles().indexes(50, 99, 100).compute(values);
    System.out.printf(
        Locale.ROOT,
        "%s p50 %.0f p99 %.0f max %.0f%n",
        name,
        percentiles.get(50),
        percentiles.get(99),
        percentiles.get(100));
  }
}

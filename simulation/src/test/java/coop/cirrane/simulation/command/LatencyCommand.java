package coop.cirrane.simulation.command;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.core.block.BodyPart;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.vote.Views;
import coop.cirrane.crypto.Ed25519Signer;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.simulation.byzantine.BehaviorKind;
import coop.cirrane.simulation.byzantine.CombinedBehavior;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.CostModel;
import coop.cirrane.simulation.cluster.EventQueue;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.Slowdowns;
import coop.cirrane.simulation.cluster.VotePattern;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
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
  private static final long START_DELAY_MS = 3_000;
  private static final int FLOOD_NODE_COUNT = 4;
  private static final long LIFETIME_MS = 60_000;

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

  @Option(names = "--runs", description = "Pools the latencies of this many successive seeds.")
  private int runCount = 1;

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

  @Option(names = "--part-bytes")
  private int partBytes = ReplicaConfig.DEFAULT.partBytes();

  @Option(names = "--fault", description = "A fault of honest nodes: ${COMPLETION-CANDIDATES}.")
  private Fault fault = Fault.NONE;

  @Option(names = "--faulty-percent", description = "The most weight that is Byzantine.")
  private double faultyPercent;

  @Option(names = "--light", description = "Makes the lightest nodes faulty, not the heaviest.")
  private boolean areFaultyNodesLight;

  @Option(names = "--behavior", split = ",", description = "What every faulty node does.")
  private List<BehaviorKind> behaviors = new ArrayList<>(List.of(BehaviorKind.SILENT));

  @Option(names = "--backlog", description = "With delayed votes, proposals that nobody answers.")
  private int backlogCount;

  @Option(names = "--change-epoch", description = "Passes a weight change 2 s before the end.")
  private boolean changesEpoch;

  @Option(names = "--trace")
  private boolean isTraced;

  private enum Votes {
    UNANIMOUS,
    BLOCS,
    INDEPENDENT,
    /** Latency counts from the deciding answer, for the answers after the first 5 s of load. */
    DELAYED
  }

  private enum Fault {
    NONE,
    /** Pauses the leader after a third of the duration. */
    PAUSE_LEADER,
    /** Pauses the leader for a second, every five seconds. */
    STALL_LEADERS,
    /** Pauses a random 1% of the followers for a second, every second. */
    STALL_FOLLOWERS,
    /** Stops the three heaviest nodes for 60 ms of every 100. */
    THROTTLE_HEAVIEST,
    /** Pauses the three heaviest nodes after a fifth. */
    PAUSE_HEAVIEST,
    /** Gives the three heaviest nodes 40% of their core. */
    SLOW_HEAVIEST,
    /** Gives every third node half of its core, and pauses the three heaviest after a half. */
    SLOW_THIRD,
    /** Delays what the heaviest node sends by 500 ms. */
    DELAY_HEAVIEST,
    /** One more member submits four times the rate. Its proposals are not reported. */
    FLOOD
  }

  private record Request(SimulatedNode node, String type, long submitTimeUs, long deadlineMs) {}

  private int refusedCount;
  private final Map<Digest, Request> pendingRequests = new HashMap<>();
  private final Map<SimulatedNode, List<Digest>> decidedIdsWithoutHead = new HashMap<>();
  private final Map<String, List<Double>> latenciesMsByType = new TreeMap<>();

  /** The requests that these nodes accepted are not reported. */
  private final Set<SimulatedNode> stalledNodes = new HashSet<>();

  private int[] memberIndexes;
  private @Nullable DelayedVotes delayedVotes;
  private long loadStartUs;
  private long lastCommitUs;
  private long maxCommitGapUs;
  private long recordCount;

  @Override
  public Integer call() throws IOException {
    for (int runIndex = 0; runIndex < runCount; runIndex++, seed++) {
      runCluster();
      pendingRequests.clear();
      decidedIdsWithoutHead.clear();
      stalledNodes.clear();
      refusedCount = 0;
      lastCommitUs = 0;
      recordCount = 0;
    }
    latenciesMsByType.forEach(
        (type, latenciesMs) -> printDistribution("latency_ms " + type, latenciesMs));
    return 0;
  }

  private void runCluster() throws IOException {
    SimulatedCluster cluster = createOptions().start();
    // The invariants would need memory for every ballot of every node.
    cluster.getInvariants().disable();
    cluster.runUntilReady(TIMEOUT);
    if (votes == Votes.DELAYED) {
      delayedVotes = new DelayedVotes(cluster, memberIndexes);
      openBacklog(cluster);
    }
    injectFault(cluster);
    cluster.advanceTime(Duration.ofMillis(START_DELAY_MS));
    cluster.addCommitListener(
        (node, block, head) -> onCommitted(cluster, node, block, head.isPresent()));
    long initialHeight = cluster.getActiveNodes().getFirst().getHeadHeight();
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
        (cluster.getActiveNodes().getFirst().getHeadHeight() - initialHeight) * 1e3 / durationMs);
    System.out.printf("leader_region_index %d%n", cluster.getLeader().getRegionIndex());
    System.out.printf("records_per_second %d%n", recordCount * 1_000 / durationMs);
    System.out.printf("max_commit_gap_ms %d%n", maxCommitGapUs / 1_000);
    if (delayedVotes != null) {
      storageReport.stopCounting();
      pendingRequests.keySet().removeIf(id -> delayedVotes.findDecidingTimeUs(id).isEmpty());
    }
    for (int waitMs = 0; waitMs < TIMEOUT.toMillis() && !pendingRequests.isEmpty(); waitMs += 100) {
      cluster.advanceTime(Duration.ofMillis(100));
    }
    System.out.printf(
        "missing_count %d%nmissing_refused_count %d%nwindow_count %d%nnullified_window_count %d%n",
        pendingRequests.size(),
        refusedCount,
        Views.getWindow(cluster.getActiveNodes().getFirst().getStatus().view()) + 1,
        cluster.getActiveNodes().getFirst().getStatus().nullifiedWindowCount());
    pendingRequests.values().forEach(request -> addLatency(request, Double.POSITIVE_INFINITY));
    storageReport.printTotals();
  }

  private ClusterOptions createOptions() throws IOException {
    List<String[]> rows =
        Files.readAllLines(weightsPath).stream().skip(1).map(line -> line.split(",")).toList();
    List<String> regions = rows.stream().map(row -> row[3]).distinct().toList();
    checkArgument(
        regions.size() <= 3, "%s must name at most 3 regions, got %s", weightsPath, regions);
    List<String> members = rows.stream().map(row -> row[1]).distinct().toList();
    memberIndexes = rows.stream().mapToInt(row -> members.indexOf(row[1])).toArray();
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
                    partBytes,
                    List.of()))
            .setVotePattern(
                switch (votes) {
                  case UNANIMOUS -> VotePattern.UNANIMOUS;
                  case BLOCS -> VotePattern.BLOCS;
                  case INDEPENDENT -> VotePattern.INDEPENDENT;
                  case DELAYED -> VotePattern.EXTERNAL;
                });
    List<Integer> weights = rows.stream().map(row -> Integer.parseInt(row[2])).toList();
    double remainingWeight =
        faultyPercent * weights.stream().mapToLong(weight -> weight).sum() / 100;
    Comparator<Integer> order = Comparator.comparing(weights::get);
    for (int index :
        IntStream.range(0, weights.size())
            .boxed()
            .sorted(areFaultyNodesLight ? order : order.reversed())
            .toList()) {
      remainingWeight -= weights.get(index);
      if (remainingWeight >= 0) {
        options.setBehavior(
            index,
            CombinedBehavior.combine(Lists.transform(behaviors, BehaviorKind::createBehavior)));
      }
    }
    return isTraced ? options.setTraceSink(System.out::println) : options;
  }

  private static List<SimulatedNode> listHeaviestNodes(SimulatedCluster cluster, int count) {
    Snapshot snapshot = cluster.getGenesis().snapshot();
    return cluster.getNodes().stream()
        .sorted(Comparator.comparingInt(node -> -snapshot.getWeight(node.getIndex())))
        .limit(count)
        .toList();
  }

  private void injectFault(SimulatedCluster cluster) {
    List<SimulatedNode> heaviest = listHeaviestNodes(cluster, 3);
    EventQueue events = cluster.getEvents();
    switch (fault) {
      case PAUSE_LEADER ->
          events.schedule(START_DELAY_MS + durationMs / 3, () -> cluster.getLeader().pause());
      case PAUSE_HEAVIEST ->
          events.schedule(
              START_DELAY_MS + durationMs / 5, () -> heaviest.forEach(SimulatedNode::pause));
      case STALL_LEADERS -> events.schedule(START_DELAY_MS + 1_000, () -> stallLeader(cluster));
      case STALL_FOLLOWERS ->
          events.schedule(START_DELAY_MS, () -> stallFollowers(cluster, new Random(seed)));
      case THROTTLE_HEAVIEST -> heaviest.forEach(node -> Slowdowns.throttle(cluster, node, 60));
      case SLOW_HEAVIEST -> heaviest.forEach(node -> Slowdowns.setCpuPercent(node, 40));
      case SLOW_THIRD -> {
        cluster.getNodes().stream()
            .filter(node -> node.getIndex() % 3 == 0)
            .forEach(node -> Slowdowns.setCpuPercent(node, 50));
        events.schedule(
            START_DELAY_MS + durationMs / 2, () -> heaviest.forEach(SimulatedNode::pause));
      }
      case DELAY_HEAVIEST -> cluster.getNetwork().setSendDelayMs(heaviest.getFirst(), 500);
      case NONE, FLOOD -> {}
    }
  }

  private void stallFollowers(SimulatedCluster cluster, Random random) {
    List<SimulatedNode> followers = new ArrayList<>(cluster.getActiveNodes());
    followers.remove(cluster.getLeader());
    Collections.shuffle(followers, random);
    for (SimulatedNode node : followers.subList(0, Math.ceilDiv(followers.size(), 100))) {
      stalledNodes.add(node);
      node.pause();
      cluster.getEvents().schedule(1_000, node::start);
    }
    cluster.getEvents().schedule(1_000, () -> stallFollowers(cluster, random));
  }

  private void stallLeader(SimulatedCluster cluster) {
    SimulatedNode leader = cluster.getLeader();
    stalledNodes.add(leader);
    leader.pause();
    cluster.getEvents().schedule(1_000, leader::start);
    cluster.getEvents().schedule(5_000, () -> stallLeader(cluster));
  }

  /** Clients submit to honest nodes that the fault leaves at full speed. */
  private List<SimulatedNode> listEntryNodes(SimulatedCluster cluster) {
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getHonestNodes());
    if (fault == Fault.PAUSE_HEAVIEST
        || fault == Fault.SLOW_THIRD
        || fault == Fault.THROTTLE_HEAVIEST
        || fault == Fault.SLOW_HEAVIEST
        || fault == Fault.DELAY_HEAVIEST) {
      nodes.removeAll(listHeaviestNodes(cluster, 3));
    }
    return nodes;
  }

  /** Creates a proposal of the flooding member, or of one of the others. */
  private static SignedProposal createProposal(
      SimulatedCluster cluster, String type, boolean isFlood, long lifetimeMs) {
    SplittableRandom random = cluster.getRandom();
    int memberIndex = isFlood ? 0 : random.nextInt(1, SimulatedCluster.MEMBER_COUNT);
    int sizeDraw = random.nextInt(100);
    int valueLength = random.nextInt(64, sizeDraw < 90 ? 256 : sizeDraw < 99 ? 1_024 : 8_192);
    Ed25519Signer key = cluster.getMemberKey(memberIndex);
    return SignedProposal.sign(
        cluster.getGenesis().ledgerId(),
        new Proposal(
            SimulatedCluster.formatMemberId(memberIndex),
            key.getPublicKey(),
            type,
            "key-" + random.nextInt(100_000),
            '"' + "v".repeat(valueLength) + '"',
            cluster.getWallTimeMs() + lifetimeMs,
            Proposal.ANY_VERSION,
            random.nextLong()),
        key);
  }

  private void openBacklog(SimulatedCluster cluster) {
    for (int index = 0; index < backlogCount; index++) {
      SignedProposal proposal =
          createProposal(cluster, ProposalType.DISPATCH_RULE, false, 60 * LIFETIME_MS);
      cluster
          .getNode(index % cluster.getNodes().size())
          .execute(replica -> replica.submitProposal(proposal));
      if (index % 50 == 49) {
        cluster.advanceTime(Duration.ofMillis(10));
      }
    }
  }

  private void submitWeightChange(SimulatedCluster cluster) {
    SimulatedNode node = cluster.getNodes().getLast();
    int weight = cluster.getGenesis().snapshot().getWeight(node.getIndex());
    SignedProposal proposal =
        new SimulatedClient(cluster)
            .submitWeightChange(node, weight + 1, Duration.ofMillis(LIFETIME_MS));
    if (delayedVotes != null) {
      delayedVotes.addProposal(proposal, DelayedVotes.Kind.PROMPT);
    }
  }

  private void offerLoad(SimulatedCluster cluster) {
    List<SimulatedNode> nodes = listEntryNodes(cluster);
    SplittableRandom random = cluster.getRandom();
    EventQueue events = cluster.getEvents();

    loadStartUs = events.getTimeUs();
    if (changesEpoch) {
      events.schedule(durationMs - 2_000, () -> submitWeightChange(cluster));
    }
    long endTimeUs = events.getTimeUs() + durationMs * 1_000L;
    while (events.getTimeUs() < endTimeUs) {
      events.advanceTo(events.getTimeUs() + (long) (random.nextExponential() * 1e6 / rate));
      // A few nodes take most of the load: the index is log-uniform, which approximates Zipf(1.0).
      SimulatedNode node =
          nodes.get((int) Math.pow(nodes.size() + 1 - FLOOD_NODE_COUNT, random.nextDouble()) - 1);
      SimulatedNode entryNode = node.isRunning() ? node : cluster.getActiveNodes().getLast();
      int typeDraw = random.nextInt(10);
      String type =
          typeDraw < 7
              ? ProposalType.DISPATCH_RULE
              : typeDraw < 9 ? ProposalType.TARIFF_PARAMETER : SimulatedCluster.SUPERMAJORITY_TYPE;
      if (fault == Fault.FLOOD) {
        for (SimulatedNode floodNode :
            nodes.subList(nodes.size() - 1 - FLOOD_NODE_COUNT, nodes.size() - 1)) {
          SignedProposal flood = createProposal(cluster, type, true, LIFETIME_MS);
          floodNode.execute(replica -> replica.submitProposal(flood));
        }
      }
      DelayedVotes.Kind kind =
          delayedVotes == null ? DelayedVotes.Kind.PROMPT : DelayedVotes.drawKind(random);
      SignedProposal proposal =
          createProposal(
              cluster,
              type,
              false,
              kind == DelayedVotes.Kind.EXPIRING ? DelayedVotes.SHORT_LIFETIME_MS : LIFETIME_MS);
      if (delayedVotes != null) {
        delayedVotes.addProposal(proposal, kind);
      }
      pendingRequests.put(
          proposal.id(),
          new Request(entryNode, type, events.getTimeUs(), proposal.proposal().deadlineMs()));
      entryNode.execute(replica -> replica.submitProposal(proposal).ifPresent(_ -> refusedCount++));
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
    if (node.equals(cluster.getNodes().getLast()) && block.block().hasParts()) {
      for (BodyPart part : block.block().getParts()) {
        recordCount += part instanceof BodyPart.Records ? part.inputs().size() : 0;
      }
    }
    if (hasHead && node.equals(cluster.getNodes().getLast())) {
      long nowUs = cluster.getEvents().getTimeUs();
      maxCommitGapUs = lastCommitUs == 0 ? 0 : Math.max(maxCommitGapUs, nowUs - lastCommitUs);
      lastCommitUs = nowUs;
    }
    if (hasHead) {
      for (Digest proposalId : decidedIds) {
        Request request = pendingRequests.get(proposalId);
        if (request != null && (request.node().equals(node) || !request.node().isRunning())) {
          pendingRequests.remove(proposalId);
          onOutcome(cluster, proposalId, request);
        }
      }
      decidedIds.clear();
    }
  }

  private void onOutcome(SimulatedCluster cluster, Digest proposalId, Request request) {
    long nowUs = cluster.getEvents().getTimeUs();
    double rawLatencyMs = (nowUs - request.submitTimeUs()) / 1e3;
    if (delayedVotes == null) {
      addLatency(request, rawLatencyMs);
      return;
    }
    OptionalLong decidingUs = delayedVotes.findDecidingTimeUs(proposalId);
    if (cluster.getWallTimeMs() > request.deadlineMs()) {
      addSample(
          decidingUs.isEmpty() ? "expiry" : "expired_despite_answers",
          (double) (cluster.getWallTimeMs() - request.deadlineMs()));
    } else if (decidingUs.orElseThrow() - loadStartUs >= DelayedVotes.MAX_EXTRA_DELAY_MS * 1_000) {
      addLatency(request, (nowUs - decidingUs.orElseThrow()) / 1e3);
      addSample("raw", rawLatencyMs);
    }
  }

  private void addSample(String name, double latencyMs) {
    latenciesMsByType.computeIfAbsent(name, _ -> new ArrayList<>()).add(latencyMs);
  }

  private void addLatency(Request request, double latencyMs) {
    if (!stalledNodes.contains(request.node())) {
      addSample("all", latencyMs);
      addSample(request.type(), latencyMs);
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

package coop.cirrane.simulation.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.math.Quantiles;
import coop.cirrane.consensus.host.ReplicaConfig;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.json.Json;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.simulation.cluster.ClusterOptions;
import coop.cirrane.simulation.cluster.CostModel;
import coop.cirrane.simulation.cluster.EventQueue;
import coop.cirrane.simulation.cluster.SimulatedClient;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.cluster.VotePattern;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The three heaviest nodes, with 22% of the weight, pause under load and return. It runs under
 * {@link CostModel#ONE_CORE}, with few nodes and the block interval of 600, because each simulated
 * node executes every proposal.
 */
public final class ReturnScenario {
  private static final int RETURNING_COUNT = 3;
  private static final int BLOCK_INTERVAL_MS = 85;
  private static final long WARMUP_MS = 2_000;

  /** How the nodes are away. */
  public enum Absence {
    /** Their messages queue up, and they read one peer's after another's, as from sockets. */
    PAUSE,
    /**
     * They read the queued messages in the order of arrival, and so learn late how far behind they
     * are.
     */
    PAUSE_IN_ORDER,
    /** Their messages are lost. */
    PARTITION,
    RESTART
  }

  /**
   * Times are in simulated milliseconds from the return, and infinite if the run ended first.
   *
   * @param catchUpMs until every returning node is within two blocks of the chain
   * @param backlogMs until every earlier proposal that is ever decided in the run has its outcome
   * @param undecidedCount the earlier proposals without an outcome at the end
   * @param reachableP99Ms the latency of the proposals that need no returning node, after the
   *     return
   * @param newP99Ms the latency of all proposals after the return
   * @param busyMs the processor time of the heaviest node until it has caught up
   */
  public record Result(
      double catchUpMs,
      double backlogMs,
      int undecidedCount,
      double reachableP99Ms,
      double newP99Ms,
      double busyMs) {}

  private record Request(long submitMs, boolean isReachable) {}

  private final SimulatedCluster cluster;
  private final EventQueue events;
  private final SimulatedClient client;
  private final List<SimulatedNode> returningNodes;
  private final List<SimulatedNode> otherNodes;
  private final int rate;
  private final VotePattern votes;
  private final Map<Digest, Request> requests = new HashMap<>();
  private final List<Double> reachableLatenciesMs = new ArrayList<>();
  private final List<Double> newLatenciesMs = new ArrayList<>();
  private final ListMultimap<Integer, Runnable> queuedDeliveries =
      MultimapBuilder.treeKeys().arrayListValues().build();
  private long returnMs = Long.MAX_VALUE;
  private long initialBusyNs;
  private double catchUpMs = Double.POSITIVE_INFINITY;
  private double busyMs = Double.POSITIVE_INFINITY;
  private double backlogMs;

  public ReturnScenario(long seed, int rate, VotePattern votes, boolean isTraced) {
    this.rate = rate;
    this.votes = votes;
    List<Integer> weights = new ArrayList<>(List.of(90, 72, 60));
    weights.addAll(Collections.nCopies(13, 60));
    ClusterOptions options =
        new ClusterOptions(seed, weights)
            .setRegionIndexes(index -> index % 3)
            .setCosts(CostModel.ONE_CORE)
            .setConfig(createConfig())
            .setVotePattern(votes);
    cluster = (isTraced ? options.setTraceSink(System.out::println) : options).start();
    // The invariants would need memory for every ballot of every node.
    cluster.getInvariants().disable();
    events = cluster.getEvents();
    client = new SimulatedClient(cluster);
    returningNodes = cluster.getNodes().subList(0, RETURNING_COUNT);
    otherNodes = cluster.getNodes().subList(RETURNING_COUNT, weights.size());
    cluster.addCommitListener((node, block, _) -> onCommitted(node, block));
  }

  private static ReplicaConfig createConfig() {
    ObjectNode fields = Json.MAPPER.valueToTree(ReplicaConfig.DEFAULT);
    return Json.MAPPER.convertValue(
        fields.put("block_interval_ms", BLOCK_INTERVAL_MS), ReplicaConfig.class);
  }

  public Result run(Absence absence, long absenceMs, long observationMs) {
    cluster.runUntilReady(Duration.ofSeconds(10));
    offerLoad(WARMUP_MS);
    switch (absence) {
      case PAUSE -> {
        returningNodes.forEach(SimulatedNode::pause);
        cluster.getNetwork().setFilter(this::passOrQueue);
      }
      case PAUSE_IN_ORDER -> returningNodes.forEach(SimulatedNode::pause);
      case PARTITION -> cluster.getNetwork().partition(returningNodes);
      case RESTART -> returningNodes.forEach(SimulatedNode::crash);
    }
    offerLoad(absenceMs);
    returnMs = events.getTimeMs();
    initialBusyNs = absence == Absence.RESTART ? 0 : returningNodes.getFirst().getBusyTimeNs();
    cluster.getNetwork().heal();
    queuedDeliveries.values().forEach(Runnable::run);
    returningNodes.forEach(SimulatedNode::start);
    offerLoad(observationMs);
    cluster.advanceTime(Duration.ofSeconds(1));
    requests.values().stream()
        .filter(request -> request.submitMs >= returnMs)
        .forEach(request -> addLatency(request, Double.POSITIVE_INFINITY));
    return new Result(
        catchUpMs,
        backlogMs,
        (int) requests.values().stream().filter(request -> request.submitMs < returnMs).count(),
        Quantiles.percentiles().index(99).compute(reachableLatenciesMs),
        Quantiles.percentiles().index(99).compute(newLatenciesMs),
        busyMs);
  }

  private boolean passOrQueue(SimulatedNode sender, SimulatedNode receiver, Message message) {
    if (!returningNodes.contains(receiver)) {
      return true;
    }
    queuedDeliveries.put(
        sender.getIndex(),
        () -> receiver.execute(replica -> replica.onMessage(sender.getId(), message)));
    return false;
  }

  private void offerLoad(long durationMs) {
    SplittableRandom random = cluster.getRandom();
    for (long endUs = events.getTimeUs() + durationMs * 1_000; events.getTimeUs() < endUs; ) {
      events.advanceTo(events.getTimeUs() + (long) (random.nextExponential() * 1e6 / rate));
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
      requests.put(proposal.id(), new Request(events.getTimeMs(), isReachable(proposal)));
      otherNodes
          .get(random.nextInt(otherNodes.size()))
          .execute(replica -> replica.submitProposal(proposal));
    }
  }

  /** Returns whether the proposal passes without the returning nodes. */
  private boolean isReachable(SignedProposal proposal) {
    Epoch epoch = otherNodes.getLast().getProcess().getLedger().getFinalizedState().epoch();
    return otherNodes.stream()
            .filter(node -> votes.decide(node.getIndex(), proposal) == Choice.YES)
            .mapToLong(node -> epoch.snapshot().getWeight(node.getIndex()))
            .sum()
        >= epoch.getRequiredWeight(proposal.proposal());
  }

  private void onCommitted(SimulatedNode node, ExecutedBlock block) {
    long nowMs = events.getTimeMs();
    if (node.equals(otherNodes.getLast())) {
      for (Entry entry : block.entries()) {
        if (entry.content() instanceof Entry.Decision decision) {
          onDecided(requests.remove(decision.proposalId()), nowMs);
        }
      }
    } else if (nowMs >= returnMs
        && Double.isInfinite(catchUpMs)
        && returningNodes.stream()
            .allMatch(other -> other.getHeadHeight() >= otherNodes.getLast().getHeadHeight() - 2)) {
      catchUpMs = nowMs - returnMs;
      busyMs = (returningNodes.getFirst().getBusyTimeNs() - initialBusyNs) / 1e6;
    }
  }

  private void onDecided(Request request, long nowMs) {
    if (request.submitMs < returnMs) {
      backlogMs = Math.max(backlogMs, (double) nowMs - returnMs);
    } else {
      addLatency(request, (double) (nowMs - request.submitMs));
    }
  }

  private void addLatency(Request request, double latencyMs) {
    newLatenciesMs.add(latencyMs);
    if (request.isReachable) {
      reachableLatenciesMs.add(latencyMs);
    }
  }
}

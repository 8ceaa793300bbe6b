package coop.cirrane.faults.scenario;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.testbed.votes.DevnetTypes;
import coop.cirrane.testbed.votes.VotePattern;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Scenarios that pause, cut off and restart nodes, and leave their disks intact. */
final class AvailabilityScenarios {
  private static final Duration HEAVY_PAUSE = Duration.ofSeconds(30);

  /** Each reachable type must commit a new proposal in each interval of this length. */
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  private static final Duration FAULT_DURATION = Duration.ofSeconds(5);

  private static final Duration RECEIVER_BLOCK_DURATION = Duration.ofSeconds(20);

  /** The recording of the node's last ballots, the client's failover, and a decision. */
  private static final Duration MAX_FAILOVER_LATENCY = Duration.ofSeconds(12);

  private AvailabilityScenarios() {}

  static void pauseHeaviestNodes(Run run) throws Exception {
    List<String> pausedIds = List.copyOf(run.nodeIds.subList(0, 3));
    Epoch epoch = run.recorder.getLatestEpoch();
    long reachableWeight =
        epoch.snapshot().totalWeight()
            - pausedIds.stream().mapToLong(nodeId -> run.network.getNode(nodeId).weight()).sum();
    Set<String> reachableTypes =
        DevnetTypes.WORKLOAD_TYPES.stream()
            .filter(type -> epoch.getRequiredWeight(type) <= reachableWeight)
            .map(ProposalType::name)
            .collect(Collectors.toSet());
    run.pauseNodes(pausedIds);
    long startNs = run.history.getTimeNs();
    Set<String> passedTypes = ConcurrentHashMap.newKeySet();
    run.recorder
        .getSubmitter()
        .addListener(
            (submitTimeNs, receipt) -> {
              if (submitTimeNs > startNs && receipt.outcome() == Outcome.PASSED) {
                passedTypes.add(receipt.proposal().proposal().firstType());
              }
            });
    for (long index = 0; index < HEAVY_PAUSE.dividedBy(PROGRESS_INTERVAL); index++) {
      Thread.sleep(PROGRESS_INTERVAL);
      checkState(
          passedTypes.equals(reachableTypes),
          "the types %s passed in interval %s, expected %s",
          passedTypes,
          index,
          reachableTypes);
      passedTypes.clear();
    }
    run.resumeNodes(pausedIds);
  }

  /** Pauses the leader, a minority, and then so much weight that no quorum remains. */
  static void pauseNodes(Run run) throws Exception {
    for (int maxPercent : new int[] {0, 33, 0, 33, 60}) {
      List<String> pausedIds =
          maxPercent == 0 ? List.of(run.findLeaderId()) : run.drawNodeIds(maxPercent);
      run.pauseNodes(pausedIds);
      Thread.sleep(FAULT_DURATION);
      if (maxPercent <= 33) {
        run.awaitCommits();
      }
      run.resumeNodes(pausedIds);
      run.awaitBallots(run.nodeIds);
    }
  }

  /** Cuts off the leader, a minority and half of the weight: both ways, outbound and inbound. */
  static void partitionNodes(Run run) throws Exception {
    for (int maxPercent : new int[] {0, 33, 55}) {
      for (int mode = 0; mode < 3; mode++) {
        run.partitionNodes(
            maxPercent == 0 ? List.of(run.findLeaderId()) : run.drawNodeIds(maxPercent),
            mode != 1,
            mode != 2);
        Thread.sleep(FAULT_DURATION);
        if (maxPercent <= 33) {
          run.awaitCommits();
        }
        run.healPartition();
        run.awaitBallots(run.nodeIds);
      }
    }
  }

  /**
   * Holds what the node of the busiest member sends to its peers. That node still commits blocks
   * and accepts proposals, and its clients must leave it.
   */
  static void blockBusiestReceiver(Run run) throws Exception {
    run.partitionNodes(List.of(run.nodeIds.getFirst()), true, false);
    long startNs = run.history.getTimeNs();
    AtomicLong maxLatencyNs = new AtomicLong();
    run.recorder
        .getSubmitter()
        .addListener(
            (submitTimeNs, receipt) -> {
              Proposal proposal = receipt.proposal().proposal();
              if (submitTimeNs > startNs
                  && proposal.firstType().equals(ProposalType.DISPATCH_RULE)
                  && proposal
                      .changes()
                      .getFirst()
                      .key()
                      .startsWith(VotePattern.UNANIMOUS.getKeyPrefix())) {
                maxLatencyNs.accumulateAndGet(run.history.getTimeNs() - submitTimeNs, Math::max);
              }
            });
    Thread.sleep(RECEIVER_BLOCK_DURATION);
    run.healPartition();
    run.awaitBallots(run.nodeIds);
    Thread.sleep(FAULT_DURATION);
    Duration maxLatency = Duration.ofNanos(maxLatencyNs.get());
    run.history.appendNote("the slowest unanimous proposal took " + maxLatency.toMillis() + " ms");
    checkState(
        maxLatency.isPositive() && maxLatency.compareTo(MAX_FAILOVER_LATENCY) <= 0,
        "the slowest unanimous proposal took %s, expected at most %s",
        maxLatency,
        MAX_FAILOVER_LATENCY);
  }

  static void killLeaders(Run run) throws Exception {
    for (int round = 0; round < 5; round++) {
      killLeader(run);
    }
  }

  static void killLeader(Run run) throws Exception {
    List<String> leaderIds = List.of(run.findLeaderId());
    run.killNodes(leaderIds);
    run.awaitCommits();
    run.startNodes(leaderIds);
    run.awaitBallots(leaderIds);
  }

  /** Also kills all nodes while they recover, and restarts a bare quorum first. */
  static void killAllNodes(Run run) throws Exception {
    for (int round = 0; round < 4; round++) {
      run.killNodes(run.nodeIds);
      if (round == 1) {
        run.startNodes(run.nodeIds);
        Thread.sleep(run.random.nextInt(1_000, 3_000));
        run.killNodes(run.nodeIds);
      } else if (round >= 2) {
        run.startNodes(run.getOtherIds(run.drawNodeIds(33)));
        run.awaitCommits();
      }
      run.startNodes(run.nodeIds);
      run.awaitBallots(run.nodeIds);
    }
  }

  static void restartEachNode(Run run) throws Exception {
    for (String nodeId : run.nodeIds) {
      run.stopNodes(List.of(nodeId));
      run.awaitCommits();
      run.startNodes(List.of(nodeId));
      run.awaitBallots(List.of(nodeId));
    }
  }
}

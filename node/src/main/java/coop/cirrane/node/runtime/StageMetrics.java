package coop.cirrane.node.runtime;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.host.BlockStage;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.ExecutedBlock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Times the stages of blocks and of the proposals that this node accepts, and counts nullified
 * windows by reason. For the replica thread.
 */
public final class StageMetrics implements ReplicaListener {
  /** Of more undecided proposals or recent blocks, the oldest are not timed. */
  private static final int MAX_TRACKED_COUNT = 4_096;

  private final MeterRegistry registry;
  private final Map<BlockStage, Timer> blockTimers = new EnumMap<>(BlockStage.class);
  private final NodeIdentity identity;
  private final Timer buildTimer;
  private final Timer spacingTimer;
  private final Timer handoffTimer;
  private final Timer arrivalTimer;
  private final Timer blockCommitTimer;
  private final Timer openingTimer;
  private final Timer decidingTimer;
  private final Timer commitTimer;
  private final NavigableMap<Long, Long> receiveTimesNsByView = new TreeMap<>();
  private final SequencedMap<Digest, Long> receiveTimesNsByHash = new LinkedHashMap<>();
  private final SequencedMap<Digest, Long> acceptTimesNsById = new LinkedHashMap<>();
  private int selfIndex = -1;
  private int lastLeaderIndex;
  private long lastTimestampMs = -1;
  private long nullifyVoteWindow = -1;
  private String nullifyReason = "";

  public StageMetrics(MeterRegistry registry, NodeIdentity identity) {
    this.registry = registry;
    this.identity = identity;
    buildTimer = createBlockTimer("built");
    for (BlockStage stage : BlockStage.values()) {
      blockTimers.put(stage, createBlockTimer(Json.toName(stage)));
    }
    spacingTimer = createBlockTimer("spacing");
    handoffTimer = createBlockTimer("handoff");
    arrivalTimer = createBlockTimer("received");
    blockCommitTimer = createBlockTimer("committed");
    openingTimer = createProposalTimer(registry, "opened");
    decidingTimer = createProposalTimer(registry, "decided");
    commitTimer = createProposalTimer(registry, "committed");
  }

  private Timer createBlockTimer(String stage) {
    return Timer.builder("cirrane.block.stage")
        .description("Time from a block's timestamp to its arrival, and from there to each stage")
        .tag("stage", stage)
        .register(registry);
  }

  public static Timer createProposalTimer(MeterRegistry registry, String stage) {
    return Timer.builder("cirrane.proposal.stage")
        .description("Time from the previous stage of a proposal that this node accepted")
        .tag("stage", stage)
        .register(registry);
  }

  @Override
  public void onBlockReceived(BlockHeader header) {
    if (receiveTimesNsByView.putIfAbsent(header.view(), System.nanoTime()) == null) {
      (header.leaderIndex() == selfIndex ? buildTimer : arrivalTimer)
          .record(
              Math.max(0, System.currentTimeMillis() - header.timestampMs()),
              TimeUnit.MILLISECONDS);
      removeExcess(receiveTimesNsByView);
    }
  }

  @Override
  public void onBlockStage(long view, BlockStage stage) {
    Long receiveTimeNs = receiveTimesNsByView.get(view);
    if (receiveTimeNs != null) {
      recordNs(requireNonNull(blockTimers.get(stage)), System.nanoTime() - receiveTimeNs);
    }
  }

  @Override
  public void onProposalAccepted(Digest proposalId) {
    acceptTimesNsById.put(proposalId, System.nanoTime());
    removeExcess(acceptTimesNsById);
  }

  @Override
  public void onCommitted(ExecutedBlock block, Optional<Head> head) {
    long timestampMs = block.block().header().timestampMs();
    int leaderIndex = block.block().header().leaderIndex();
    if (lastTimestampMs >= 0) {
      (leaderIndex != lastLeaderIndex ? handoffTimer : spacingTimer)
          .record(timestampMs - lastTimestampMs, TimeUnit.MILLISECONDS);
    }
    lastTimestampMs = timestampMs;
    lastLeaderIndex = leaderIndex;
    Long receiveTimeNs = receiveTimesNsByView.get(block.block().view());
    receiveTimesNsByView.headMap(block.block().view(), true).clear();
    if (receiveTimeNs == null) {
      return; // Catch-up delivered it.
    }
    long commitDelayNs = System.nanoTime() - receiveTimeNs;
    recordNs(blockCommitTimer, commitDelayNs);
    if (acceptTimesNsById.isEmpty()) {
      return;
    }
    receiveTimesNsByHash.put(block.block().hash(), receiveTimeNs);
    removeExcess(receiveTimesNsByHash);
    for (Entry entry : block.entries()) {
      if (entry.content() instanceof Entry.Decision decision) {
        Long acceptTimeNs = acceptTimesNsById.remove(decision.proposalId());
        Long openTimeNs =
            acceptTimeNs == null ? null : receiveTimesNsByHash.get(decision.openingHash());
        if (acceptTimeNs != null && openTimeNs != null) {
          recordNs(openingTimer, openTimeNs - acceptTimeNs);
          recordNs(decidingTimer, receiveTimeNs - openTimeNs);
          recordNs(commitTimer, commitDelayNs);
        }
      }
    }
  }

  @Override
  public void onEpochStarted(Epoch epoch) {
    selfIndex = identity.findIndex(epoch.snapshot());
    receiveTimesNsByView.clear();
    nullifyVoteWindow = -1;
  }

  @Override
  public void onNullifyVote(long window, String reason) {
    nullifyVoteWindow = window;
    nullifyReason = reason;
  }

  @Override
  public void onHandover() {
    Counter.builder("cirrane.handovers")
        .description("Leader windows that used their whole time, and not all of their views")
        .register(registry)
        .increment();
  }

  @Override
  public void onWindowNullified(long window) {
    Counter.builder("cirrane.nullified.windows.by.reason")
        .description("Leader windows that ended early, by the reason for this node's vote")
        .tag("reason", window == nullifyVoteWindow ? nullifyReason : "other")
        .register(registry)
        .increment();
  }

  private static void recordNs(Timer timer, long durationNs) {
    timer.record(Math.max(0, durationNs), TimeUnit.NANOSECONDS);
  }

  private static void removeExcess(SequencedMap<?, Long> timesNs) {
    if (timesNs.size() > MAX_TRACKED_COUNT) {
      timesNs.pollFirstEntry();
    }
  }
}

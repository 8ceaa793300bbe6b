package coop.cirrane.node.runtime;

import static java.util.Objects.requireNonNull;

import coop.cirrane.consensus.Replica;
import coop.cirrane.consensus.ReplicaStatus;
import coop.cirrane.consensus.host.NodeIdentity;
import coop.cirrane.consensus.host.ReplicaListener;
import coop.cirrane.core.api.ClusterStatus;
import coop.cirrane.core.block.Head;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.json.Json;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.Ledger;
import coop.cirrane.ledger.Rejection;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The consensus metrics of docs/operators/monitoring.md. The replica thread publishes what a scrape
 * reads.
 */
public final class NodeMetrics implements ReplicaListener, AutoCloseable {
  private static final long SAMPLE_INTERVAL_MS = 250;

  private final MeterRegistry registry;
  private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
  private final Counter blockCount;
  private final Counter offenseCount;
  private final Counter droppedProposalCount;
  private final Map<Outcome, Counter> decisionCounts = new EnumMap<>(Outcome.class);
  private final Timer threadDelay;
  private volatile @Nullable ReplicaStatus status;
  private volatile long ledgerSize;
  private volatile long blockTimeMs;
  private volatile long lastOffenseTimeMs;
  private volatile long totalWeight;
  private volatile long commitQuorum;
  private volatile long nodeWeight;
  private final NodeIdentity identity;

  public NodeMetrics(MeterRegistry registry, NodeIdentity identity, Path dataDirectory) {
    this.registry = registry;
    this.identity = identity;
    new JvmMemoryMetrics().bindTo(registry);
    gcMetrics.bindTo(registry);
    FunctionCounter.builder("cirrane.cpu.steal.seconds", this, _ -> StealTime.readSeconds())
        .description("Time that a hypervisor took from this process's CPUs, as a mean over them")
        .register(registry);
    new UptimeMetrics().bindTo(registry);
    new DiskSpaceMetrics(dataDirectory.toFile()).bindTo(registry);
    blockCount =
        Counter.builder("cirrane.committed.blocks")
            .description("Blocks committed since the process started")
            .register(registry);
    offenseCount =
        Counter.builder("cirrane.offenses")
            .description("Offenses committed since the process started")
            .register(registry);
    droppedProposalCount =
        Counter.builder("cirrane.dropped.proposals")
            .description("Proposals received here and given up before any block opened them")
            .register(registry);
    threadDelay =
        Timer.builder("cirrane.replica.delay")
            .description("How late a timer runs on the replica thread")
            .register(registry);
    for (Outcome outcome : Outcome.values()) {
      decisionCounts.put(
          outcome,
          Counter.builder("cirrane.decisions")
              .description("Decisions committed since the process started")
              .tag("outcome", Json.toName(outcome))
              .register(registry));
    }
    for (ReplicaStatus.Phase phase : ReplicaStatus.Phase.values()) {
      Gauge.builder("cirrane.phase", () -> readStatus(current -> current.phase() == phase ? 1 : 0))
          .description("1 for the current phase")
          .tag("phase", Json.toName(phase))
          .register(registry);
    }
    addGauge("epoch", "The current epoch", () -> readStatus(ReplicaStatus::epoch));
    addGauge("view", "The current view of the epoch", () -> readStatus(ReplicaStatus::view));
    addGauge(
        "finalized.height",
        "The height of the newest final block",
        () -> readStatus(ReplicaStatus::finalizedHeight));
    addGauge(
        "pending.proposals",
        "Proposals received here that no final block has opened",
        () -> readStatus(ReplicaStatus::pendingProposalCount));
    addGauge("ledger.entries", "The size of the final ledger", () -> ledgerSize);
    addGauge(
        "block.timestamp.seconds", "The time of the newest final block", () -> blockTimeMs / 1e3);
    addGauge(
        "last.offense.timestamp.seconds",
        "The time of the newest offense entry that this process has executed, or 0",
        () -> lastOffenseTimeMs / 1e3);
    addGauge("total.weight", "The weight of all nodes in the epoch", () -> totalWeight);
    addGauge("commit.quorum.weight", "The weight that a commit needs", () -> commitQuorum);
    addGauge(
        "node.weight", "This node's weight, or 0 if the epoch lacks its keys", () -> nodeWeight);
    addGauge(
        "upgrade.consenting.weight",
        "The weight that consents to the upgrade to rules version 4, or 0 after it",
        () -> readUpgrade(ClusterStatus.Upgrade::consentingWeight));
    addGauge(
        "upgrade.required.weight",
        "The weight that the upgrade to rules version 4 needs, or 0 after it",
        () -> readUpgrade(ClusterStatus.Upgrade::requiredWeight));
    addGauge(
        "clock.offset.seconds",
        "How far this node's clock is ahead of its peers' clocks",
        () -> readStatus(ReplicaStatus::clockOffsetMs) / 1e3);
    addGauge(
        "view.timeout.seconds",
        "The time that this node waits for a leader",
        () -> readStatus(ReplicaStatus::viewTimeoutMs) / 1e3);
    addGauge(
        "declines.to.lead",
        "1 while this node is too slow or too far behind to lead",
        () -> readStatus(current -> current.declineReason().isPresent() ? 1 : 0));
    FunctionCounter.builder(
            "cirrane.nullified.windows",
            this,
            metrics -> metrics.readStatus(ReplicaStatus::nullifiedWindowCount))
        .description("Leader windows that ended early")
        .register(registry);
  }

  private void addGauge(String name, String description, Supplier<Number> getValue) {
    Gauge.builder("cirrane." + name, getValue).description(description).register(registry);
  }

  private double readUpgrade(Function<ClusterStatus.Upgrade, Long> getWeight) {
    return readStatus(current -> current.upgrade().map(getWeight).orElse(0L));
  }

  private double readStatus(ToDoubleFunction<ReplicaStatus> getValue) {
    ReplicaStatus current = status;
    return current == null ? 0 : getValue.applyAsDouble(current);
  }

  /** Samples the replica now and periodically. The lateness of a sample is the thread's delay. */
  public void startSampling(ReplicaThread thread, Replica replica, Ledger ledger) {
    status = replica.getStatus();
    ledgerSize = ledger.getFinalizedState().ledgerSize();
    blockTimeMs = ledger.getFinalizedState().timestampMs();
    long dueTimeNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MS);
    thread.schedule(
        SAMPLE_INTERVAL_MS,
        () -> {
          threadDelay.record(Duration.ofNanos(System.nanoTime() - dueTimeNs));
          startSampling(thread, replica, ledger);
        });
  }

  @Override
  public void onCommitted(ExecutedBlock block, Optional<Head> head) {
    blockCount.increment();
    for (Entry entry : block.entries()) {
      if (entry.content() instanceof Entry.Decision decision) {
        requireNonNull(decisionCounts.get(decision.outcome())).increment();
      } else if (entry.content() instanceof Entry.Offense) {
        offenseCount.increment();
        // The ledger's time can be ahead of the clock that an alert compares this with.
        lastOffenseTimeMs = Math.min(entry.timestampMs(), System.currentTimeMillis());
      }
    }
  }

  @Override
  public void onEpochStarted(Epoch epoch) {
    totalWeight = epoch.snapshot().totalWeight();
    commitQuorum = epoch.getCommitQuorum();
    int index = identity.findIndex(epoch.snapshot());
    nodeWeight = index < 0 ? 0 : epoch.snapshot().getWeight(index);
  }

  @Override
  public void onProposalDropped(Digest proposalId, Rejection rejection) {
    droppedProposalCount.increment();
  }

  @Override
  public void close() {
    gcMetrics.close();
  }
}

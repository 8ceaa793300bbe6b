package coop.cirrane.simulation.invariant;

import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.simulation.cluster.SimulatedCluster;
import coop.cirrane.simulation.cluster.SimulatedNode;
import coop.cirrane.simulation.invariant.OffenseObserver.Delivery;
import coop.cirrane.simulation.invariant.OffenseObserver.Offense;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Crashes, power losses, pauses and partitions only delay the proof of an offense, if honest nodes
 * had the time to store both signatures and still have those disks.
 */
public final class DurableProofInvariant {
  /** One sync of the log of held signatures. */
  public static final long IDLE_STORE_DELAY_MS = 3;

  /** A busy node starts a write every 250 ms, at its next step or tick. */
  public static final long BUSY_STORE_DELAY_MS =
      250 + Tuning.TICK_INTERVAL_MS + IDLE_STORE_DELAY_MS;

  /** A holder repeats a lost message after 10 s, and faulty leaders add their windows. */
  private static final Duration PROOF_TIMEOUT = Duration.ofSeconds(30);

  private final SimulatedCluster cluster;
  private final OffenseObserver observer;

  private final long storeDelayMs;

  DurableProofInvariant(SimulatedCluster cluster, long storeDelayMs) {
    this.storeDelayMs = storeDelayMs;
    this.cluster = cluster;
    observer = new OffenseObserver(cluster.getScheme(), cluster.getInvariants());
  }

  void onFaultyMessage(SimulatedNode node, SimulatedNode sender, Message message) {
    var _ = observer.observe(node, sender, message);
  }

  /** Runs the cluster until the offenses so far have their entries. Requires repaired faults. */
  public void waitForProofs() {
    List<Offense> offenses =
        observer.getDeliveriesByOffense().entrySet().stream()
            .filter(entry -> entry.getValue().stream().allMatch(this::isStored))
            .map(Map.Entry::getKey)
            .toList();
    long endMs = cluster.getEvents().getTimeMs() + PROOF_TIMEOUT.toMillis();
    for (Offense offense : offenses) {
      while (!observer.isSettled(offense)) {
        Violation.check(
            cluster.getEvents().getTimeMs() < endMs,
            Violation.Kind.EVIDENCE_DELAY,
            "the ledger lacks %s after the faults have ended; its signatures: %s",
            offense,
            observer.getDeliveriesByOffense().get(offense));
        cluster.advanceTime(Duration.ofMillis(100));
      }
    }
  }

  private boolean isStored(Delivery delivery) {
    return delivery.process().getStopTimeMs() - delivery.timeMs() > storeDelayMs
        && delivery.node().getDisk().equals(delivery.disk())
        && cluster.getActiveNodes().contains(delivery.node());
  }
}

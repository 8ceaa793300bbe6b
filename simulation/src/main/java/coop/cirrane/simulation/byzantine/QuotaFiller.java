package coop.cirrane.simulation.byzantine;

import coop.cirrane.consensus.protocol.Message;
import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;
import java.util.List;

/** Fills what its peers hold for it with one kind of message, and commits offenses afterwards. */
public final class QuotaFiller implements Behavior {
  private static final long REFILL_INTERVAL_MS = 10_000;

  private final Behavior offender = new BallotEquivocator();
  private long offenseStartMs = Long.MAX_VALUE;

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    fillQuota(
        adversary,
        adversary.drawBoolean()
            ? Flood.RECORDS
            : Flood.values()[adversary.drawInt(Flood.values().length)],
        Long.MIN_VALUE);
  }

  private void fillQuota(Adversary adversary, Flood flood, long filledEpoch) {
    NodeProcess process = adversary.process();
    long epochNumber = adversary.getEpoch().number();
    if (adversary.getIndex() >= 0) {
      List<String> peerIds = adversary.getPeerIds();
      for (int count = (64 << adversary.drawInt(3)) - 1; count > 0; count--) {
        process.transmit(peerIds, flood.createMessage(adversary));
      }
    }
    if (epochNumber != filledEpoch) {
      // A full quota can also block the node's own ballots, until the shortest retention ends.
      offenseStartMs = process.getWallTimeMs() + adversary.drawInt(7_000);
    }
    process.schedule(REFILL_INTERVAL_MS, () -> fillQuota(adversary, flood, epochNumber));
  }

  @Override
  public void send(NodeProcess process, List<String> peerIds, Message message) {
    (process.getWallTimeMs() < offenseStartMs ? HONEST : offender).send(process, peerIds, message);
  }
}

package coop.cirrane.simulation.byzantine;

import coop.cirrane.simulation.cluster.Behavior;
import coop.cirrane.simulation.cluster.NodeProcess;

/** Claims a restart in each window of an honest leader, with a correctly signed fence. */
public final class FalseRejoiner implements Behavior {
  private static final long INTERVAL_MS = 150;

  @Override
  public void onStart(NodeProcess process) {
    Adversary adversary = new Adversary(process);
    adversary.repeat(
        INTERVAL_MS,
        () -> {
          if (adversary.getIndex() >= 0 && !adversary.isFaulty(adversary.getStatus().leaderId())) {
            process.transmit(adversary.getPeerIds(), Flood.FENCES.createMessage(adversary));
          }
        });
  }
}

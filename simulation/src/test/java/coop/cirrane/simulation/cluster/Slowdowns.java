package coop.cirrane.simulation.cluster;

/** Faults that make an honest node slow. */
public final class Slowdowns {
  private Slowdowns() {}

  /** Gives the node's running process {@code percent} of its core. */
  public static void setCpuPercent(SimulatedNode node, int percent) {
    node.getProcess().getProcessor().setSpeedPercent(percent);
  }
}

package coop.cirrane.simulation.cluster;

/** Faults that make an honest node slow. */
public final class Slowdowns {
  private Slowdowns() {}

  /** Gives the node's running process {@code percent} of its core. */
  public static void setCpuPercent(SimulatedNode node, int percent) {
    node.getProcess().getProcessor().setSpeedPercent(percent);
  }

  /** Stops the node for {@code stoppedMs} of every 100 ms, from now on. */
  public static void throttle(SimulatedCluster cluster, SimulatedNode node, int stoppedMs) {
    node.pause();
    cluster.getEvents().schedule(stoppedMs, node::start);
    cluster.getEvents().schedule(100, () -> throttle(cluster, node, stoppedMs));
  }
}

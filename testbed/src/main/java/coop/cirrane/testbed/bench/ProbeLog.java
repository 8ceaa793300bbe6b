package coop.cirrane.testbed.bench;

import coop.cirrane.testbed.bench.NodeTrace.Probe;
import java.util.ArrayList;
import java.util.List;

/** The probes of one node. A partitioned node answers them, but its height stands still. */
final class ProbeLog {
  /** A quorum check queries all nodes, so it follows only a stall of this length. */
  static final long MIN_STALL_MS = 2_000;

  private final List<Probe> probes = new ArrayList<>();

  /** The last probe that showed a new height, or the last one before a passed quorum check. */
  private int progressIndex;

  private long lastHeight = Probe.NOT_RUNNING;

  void addProbe(Probe probe) {
    if (probe.isRunning() && probe.height() != lastHeight) {
      lastHeight = probe.height();
      progressIndex = probes.size();
    }
    probes.add(probe);
  }

  /** Requires a probe. */
  boolean isQuorumCheckDue() {
    return probes.getLast().isRunning()
        && probes.getLast().timeMs() - probes.get(progressIndex).timeMs() >= MIN_STALL_MS;
  }

  /** A node that is cut off counts as not running since its last progress. */
  void applyQuorumCheck(boolean isCutOff) {
    if (isCutOff) {
      probes
          .subList(progressIndex + 1, probes.size())
          .replaceAll(probe -> new Probe(probe.timeMs(), Probe.NOT_RUNNING, 0));
    } else {
      progressIndex = probes.size() - 1;
    }
  }

  List<Probe> getProbes() {
    return List.copyOf(probes);
  }
}

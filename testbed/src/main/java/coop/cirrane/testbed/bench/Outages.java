package coop.cirrane.testbed.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The intervals in which nodes were not running. */
public final class Outages {
  /**
   * The time between the last probe that found a node running and the next one that did.
   *
   * @param endMs {@link Long#MAX_VALUE} if the node did not return during the run
   */
  public record Outage(String nodeId, long startMs, long endMs) {}

  /** An interval in which the set of stopped nodes is constant and not empty. */
  record Segment(long startMs, long endMs, Set<String> stoppedNodeIds) {}

  static final Outages NONE = new Outages(List.of());

  private final List<Outage> outages;
  private final NavigableMap<Long, Segment> segmentsByEnd = new TreeMap<>();

  static Outages fromProbes(List<NodeTrace> nodes) {
    List<Outage> outages = new ArrayList<>();
    nodes.forEach(node -> addOutages(node, outages));
    return new Outages(outages);
  }

  public Outages(List<Outage> outages) {
    this.outages = outages;
    long[] boundariesMs =
        outages.stream()
            .flatMapToLong(outage -> LongStream.of(outage.startMs(), outage.endMs()))
            .distinct()
            .sorted()
            .toArray();
    for (int index = 1; index < boundariesMs.length; index++) {
      long startMs = boundariesMs[index - 1];
      Set<String> stoppedNodeIds =
          outages.stream()
              .filter(outage -> outage.startMs() <= startMs && startMs < outage.endMs())
              .map(Outage::nodeId)
              .collect(Collectors.toSet());
      if (!stoppedNodeIds.isEmpty()) {
        segmentsByEnd.put(
            boundariesMs[index], new Segment(startMs, boundariesMs[index], stoppedNodeIds));
      }
    }
  }

  private static void addOutages(NodeTrace node, List<Outage> outages) {
    long lastRunningMs = 0;
    boolean isStopped = false;
    for (NodeTrace.Probe probe : node.probes()) {
      if (probe.isRunning()) {
        if (isStopped) {
          outages.add(new Outage(node.nodeId(), lastRunningMs, probe.timeMs()));
        }
        lastRunningMs = probe.timeMs();
      }
      isStopped = !probe.isRunning();
    }
    if (isStopped) {
      outages.add(new Outage(node.nodeId(), lastRunningMs, Long.MAX_VALUE));
    }
  }

  List<Outage> getOutages() {
    return outages;
  }

  /** Returns whether a segment that overlaps the given interval satisfies {@code predicate}. */
  boolean hasSegment(long startMs, long endMs, Predicate<Segment> predicate) {
    for (Segment segment : segmentsByEnd.tailMap(startMs, false).values()) {
      if (segment.startMs() > endMs) {
        break;
      }
      if (predicate.test(segment)) {
        return true;
      }
    }
    return false;
  }
}

package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.google.common.collect.ImmutableMap;
import coop.cirrane.core.api.NodeDiagnostics;
import java.util.List;
import java.util.Map;

/**
 * What the diagnostics of one node showed during a run.
 *
 * @param figures what its metrics showed for the measured period; see {@link MetricSamples}
 */
record NodeTrace(String nodeId, List<Probe> probes, Usage usage, Map<String, Double> figures) {
  NodeTrace {
    checkArgument(
        nodeId != null && probes != null && usage != null,
        "a node needs node_id, probes and usage");
    figures = figures == null ? Map.of() : ImmutableMap.copyOf(figures);
  }

  /**
   * One diagnostics request.
   *
   * @param height the finalized height, or {@link #NOT_RUNNING} if the node did not answer in time,
   *     was not ready or was cut off
   * @param commitTimeMs when the node committed that height, relative to the run's start
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Probe(long timeMs, long height, long commitTimeMs) {
    static final long NOT_RUNNING = -1;

    boolean isRunning() {
      return height != NOT_RUNNING;
    }
  }

  /** The growth of a node's counters over {@code elapsedMs} of the measured period. */
  record Usage(
      long elapsedMs,
      long cpuMs,
      long peerBytesSent,
      long apiBytesSent,
      long diskGrowthBytes,
      long ballotCount,
      long blockCount,
      long nullifiedWindowCount,
      long peakResidentBytes,
      long peakSentBytesPerSecond) {
    static final Usage NONE = new Usage(0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

    Usage addInterval(
        long intervalMs, NodeDiagnostics first, NodeDiagnostics second, long sentBytesPerSecond) {
      return new Usage(
          elapsedMs + intervalMs,
          cpuMs + second.cpuTimeMs() - first.cpuTimeMs(),
          peerBytesSent + second.peerBytesSent() - first.peerBytesSent(),
          apiBytesSent + second.apiBytesSent() - first.apiBytesSent(),
          diskGrowthBytes + second.diskBytes() - first.diskBytes(),
          ballotCount + second.recordedBallotCount() - first.recordedBallotCount(),
          blockCount + second.finalizedHeight() - first.finalizedHeight(),
          nullifiedWindowCount + second.nullifiedWindowCount() - first.nullifiedWindowCount(),
          Math.max(peakResidentBytes, second.residentBytes()),
          Math.max(peakSentBytesPerSecond, sentBytesPerSecond));
    }

    double computeRate(long count) {
      return count * 1e3 / elapsedMs;
    }
  }
}

package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.json.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Everything that one or more generators observed. A report is a function of a recording alone, so
 * merged shards give exact percentiles and gaps.
 *
 * @param weightsByEpoch the weights of every epoch that a sample names
 * @param errorCounts the failed requests by cause
 */
public record Recording(
    int formatVersion,
    BenchSettings settings,
    Samples proposals,
    Samples headReads,
    Map<Integer, WeightTable> weightsByEpoch,
    Map<String, Long> errorCounts,
    List<NodeTrace> nodes,
    List<GeneratorStatistics> generators) {
  static final int FORMAT_VERSION = 1;

  /** Keeps a file below {@link Json#MAX_DOCUMENT_BYTES}. */
  static final int MAX_STORED_SAMPLE_COUNT = 4_000_000;

  /**
   * Shows whether a generator was the bottleneck.
   *
   * @param cpuCores the process's mean CPU use during the measured period
   * @param schedulingDelayP99Ms from a proposal's scheduled time until the client got it, signed
   */
  record GeneratorStatistics(
      String shard,
      double loadShare,
      int availableCores,
      double cpuCores,
      double schedulingDelayP50Ms,
      double schedulingDelayP99Ms,
      double schedulingDelayMaxMs) {}

  public Recording {
    checkArgument(
        formatVersion == FORMAT_VERSION,
        "format_version of a recording must be %s, got %s",
        FORMAT_VERSION,
        formatVersion);
    checkArgument(
        Stream.of(settings, proposals, headReads, weightsByEpoch, errorCounts, nodes, generators)
            .allMatch(Objects::nonNull),
        "a recording needs settings, proposals, head_reads, weights_by_epoch, error_counts, nodes and generators");
  }

  public static Recording read(Path file) throws IOException {
    return CompressedJson.read(file, Recording.class, "bench --record");
  }

  public void write(Path file) throws IOException {
    CompressedJson.write(file, this);
  }

  public static Recording merge(List<Recording> shards) {
    BenchSettings settings = shards.getFirst().settings;
    Map<Integer, WeightTable> weightsByEpoch = new HashMap<>();
    Map<String, Long> errorCounts = new TreeMap<>();
    Map<String, NodeTrace> nodes = new TreeMap<>();
    for (Recording shard : shards) {
      checkArgument(
          shard.settings.equals(settings),
          "the shards belong to different runs: %s and %s",
          settings,
          shard.settings);
      weightsByEpoch.putAll(shard.weightsByEpoch);
      shard.errorCounts.forEach((cause, count) -> errorCounts.merge(cause, count, Long::sum));
      for (NodeTrace node : shard.nodes) {
        checkArgument(nodes.put(node.nodeId(), node) == null, "two shards cover %s", node.nodeId());
      }
    }
    return new Recording(
        FORMAT_VERSION,
        settings,
        Samples.concatenate(Lists.transform(shards, Recording::proposals)),
        Samples.concatenate(Lists.transform(shards, Recording::headReads)),
        weightsByEpoch,
        errorCounts,
        List.copyOf(nodes.values()),
        shards.stream().flatMap(shard -> shard.generators.stream()).toList());
  }

  /** Returns whether the generators submitted to one of {@code nodeIds}. */
  public boolean hasAnyNode(Set<String> nodeIds) {
    return nodes.stream().map(NodeTrace::nodeId).anyMatch(nodeIds::contains);
  }
}

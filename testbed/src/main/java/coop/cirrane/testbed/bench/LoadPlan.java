package coop.cirrane.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import coop.cirrane.testbed.devnet.DevnetNode;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the load that one generator offers. Members get Zipf shares in the order of their
 * IDs, and a member's share is split evenly over its own nodes. A shard takes a subset of the
 * nodes, so a member with nodes in several regions submits from each of them.
 */
public record LoadPlan(List<Target> targets) {
  private static final int MAX_FAILOVER_NODE_COUNT = 7;

  /**
   * A node of this shard.
   *
   * @param share its fraction of the run's total rate
   * @param urls its own URL, followed by the failover URLs
   */
  public record Target(DevnetNode node, double share, List<URI> urls) {}

  /**
   * Selects the nodes of {@code region} (all nodes if null), splits them into {@code shardCount}
   * sets of about equal load, and returns the set at {@code shardIndex}.
   */
  public static LoadPlan create(
      List<DevnetNode> nodes,
      int nodesPerMember,
      @Nullable String region,
      int shardIndex,
      int shardCount) {
    Map<DevnetNode, Double> shares = computeShares(nodes, nodesPerMember);
    List<DevnetNode> regionNodes =
        shares.keySet().stream()
            .filter(node -> region == null || node.region().equals(region))
            .sorted(Comparator.comparing(shares::get).reversed())
            .toList();
    checkArgument(!regionNodes.isEmpty(), "no node is in --region %s", region);
    double[] shardShares = new double[shardCount];
    int[] shardNodeCounts = new int[shardCount];
    List<Target> targets = new ArrayList<>();
    for (DevnetNode node : regionNodes) {
      double share = requireNonNull(shares.get(node));
      int lightestIndex =
          IntStream.range(0, shardCount)
              .boxed()
              .min(
                  Comparator.<Integer>comparingDouble(index -> shardShares[index])
                      .thenComparingInt(index -> shardNodeCounts[index]))
              .orElseThrow();
      shardShares[lightestIndex] += share;
      shardNodeCounts[lightestIndex]++;
      if (lightestIndex == shardIndex) {
        targets.add(new Target(node, share, listUrls(node, nodes)));
      }
    }
    checkArgument(
        !targets.isEmpty(),
        "--shard-count %s exceeds the node count %s",
        shardCount,
        regionNodes.size());
    return new LoadPlan(targets);
  }

  /** Returns a plan in which one member alone offers {@code share} of the rate. */
  public static LoadPlan createForMember(List<DevnetNode> nodes, String memberId, double share) {
    List<DevnetNode> ownNodes =
        nodes.stream().filter(node -> node.memberId().equals(memberId)).toList();
    return new LoadPlan(
        ownNodes.stream()
            .map(node -> new Target(node, share / ownNodes.size(), listUrls(node, nodes)))
            .toList());
  }

  double computeTotalShare() {
    return targets.stream().mapToDouble(Target::share).sum();
  }

  private static Map<DevnetNode, Double> computeShares(List<DevnetNode> nodes, int nodesPerMember) {
    Map<String, List<DevnetNode>> nodesByMember =
        nodes.stream()
            .sorted(Comparator.comparing(DevnetNode::nodeId))
            .collect(
                Collectors.groupingBy(DevnetNode::memberId, TreeMap::new, Collectors.toList()));
    double[] memberShares = Zipf.computeProbabilities(nodesByMember.size());
    Map<DevnetNode, Double> shares = new LinkedHashMap<>();
    int rank = 0;
    for (List<DevnetNode> memberNodes : nodesByMember.values()) {
      int usedCount = Math.min(nodesPerMember, memberNodes.size());
      for (int index = 0; index < memberNodes.size(); index++) {
        shares.put(memberNodes.get(index), index < usedCount ? memberShares[rank] / usedCount : 0);
      }
      rank++;
    }
    return shares;
  }

  /** Orders failover nodes: the member's own, then those of the region, then the others. */
  private static List<URI> listUrls(DevnetNode node, List<DevnetNode> nodes) {
    List<DevnetNode> shuffledNodes = new ArrayList<>(nodes);
    Collections.shuffle(shuffledNodes, new SplittableRandom(node.nodeId().hashCode()));
    return shuffledNodes.stream()
        .sorted(
            Comparator.comparing((DevnetNode other) -> !other.equals(node))
                .thenComparing(other -> !other.memberId().equals(node.memberId()))
                .thenComparing(other -> !other.region().equals(node.region())))
        .limit(1 + MAX_FAILOVER_NODE_COUNT)
        .map(DevnetNode::apiUrl)
        .toList();
  }
}

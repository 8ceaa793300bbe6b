package coop.cirrane.core.api;

import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.epoch.Release;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The software of the nodes that one node is connected to, as they announce it. It is a diagnostic
 * without a read barrier or a proof.
 *
 * @param rulesVersion that of the answering node's epoch
 * @param latestRulesVersion the highest that the answering node implements
 * @param readiness one item for {@code rulesVersion}, and one for each later version that a node
 *     announces as its latest
 */
public record VersionStatus(
    String softwareVersion,
    int rulesVersion,
    int latestRulesVersion,
    long totalWeight,
    long commitQuorum,
    List<Readiness> readiness,
    List<ReleaseGroup> releases) {

  /** The weight of the connected nodes that implement a rules version. */
  public record Readiness(int rulesVersion, long readyWeight) {}

  /** The connected nodes that run one release. */
  public record ReleaseGroup(
      String softwareVersion, int latestRulesVersion, long weight, List<String> nodeIds) {}

  /** {@code releasesByNode} holds the answering node too. IDs outside the epoch are ignored. */
  public static VersionStatus create(
      Epoch epoch, Release own, Map<String, Release> releasesByNode) {
    Map<Release, List<NodeInfo>> nodesByRelease =
        new TreeMap<>(
            Comparator.comparingInt(Release::latestRulesVersion)
                .thenComparing(Release::softwareVersion));
    for (NodeInfo node : epoch.snapshot().nodes()) {
      Release release = releasesByNode.get(node.nodeId());
      if (release != null) {
        nodesByRelease.computeIfAbsent(release, _ -> new ArrayList<>()).add(node);
      }
    }
    List<ReleaseGroup> groups = new ArrayList<>();
    Map<Integer, Readiness> readinessByVersion = new TreeMap<>();
    nodesByRelease.forEach(
        (release, nodes) ->
            groups.add(
                new ReleaseGroup(
                    release.softwareVersion(),
                    release.latestRulesVersion(),
                    nodes.stream().mapToLong(NodeInfo::weight).sum(),
                    nodes.stream().map(NodeInfo::nodeId).toList())));
    readinessByVersion.put(epoch.rulesVersion(), computeReadiness(epoch.rulesVersion(), groups));
    for (ReleaseGroup group : groups) {
      readinessByVersion.computeIfAbsent(
          Math.max(group.latestRulesVersion, epoch.rulesVersion()),
          version -> computeReadiness(version, groups));
    }
    return new VersionStatus(
        own.softwareVersion(),
        epoch.rulesVersion(),
        own.latestRulesVersion(),
        epoch.snapshot().totalWeight(),
        epoch.getCommitQuorum(),
        List.copyOf(readinessByVersion.values()),
        groups);
  }

  private static Readiness computeReadiness(int rulesVersion, List<ReleaseGroup> groups) {
    return new Readiness(
        rulesVersion,
        groups.stream()
            .filter(group -> group.latestRulesVersion >= rulesVersion)
            .mapToLong(ReleaseGroup::weight)
            .sum());
  }
}

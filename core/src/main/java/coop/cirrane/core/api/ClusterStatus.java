package coop.cirrane.core.api;

import java.util.List;

/**
 * What one node can reach. It is a diagnostic without a read barrier or a proof.
 *
 * @param thresholds the commit quorum, and then each proposal type
 * @param missingNodes the nodes that did not answer, heaviest first
 * @param exhaustedQuotas why quotas refuse proposals, for up to ten of them
 */
public record ClusterStatus(
    String explanation,
    String nodeId,
    String phase,
    long epoch,
    String leaderId,
    long finalizedHeight,
    int pendingProposalCount,
    int openProposalCount,
    long reachableWeight,
    long totalWeight,
    List<Threshold> thresholds,
    List<MissingNode> missingNodes,
    List<String> exhaustedQuotas,
    VersionStatus versions,
    BallotHealth ballots) {

  /** {@code missingWeight} is 0 if the reachable nodes hold the required weight. */
  public record Threshold(String name, long requiredWeight, long missingWeight) {}

  /** A node that is stopped, paused, recovering or cut off from the answering node. */
  public record MissingNode(String nodeId, String memberId, String region, int weight) {}
}

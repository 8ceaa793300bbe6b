package coop.cirrane.core.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node can reach. It is a diagnostic without a read barrier or a proof.
 *
 * @param thresholds the commit quorum, and then each proposal type
 * @param missingNodes the nodes that did not answer or do not vote, heaviest first
 * @param ballots null from a node of release 0.1.0, as are {@code versions} and {@code
 *     exhaustedQuotas}
 * @param exhaustedQuotas why quotas refuse proposals, for up to ten of them
 * @param ledgerLeadMs null unless the ledger's time is ahead of the clocks
 * @param upgrade null from rules version 4 on
 * @param mirror null from a node. A mirror reaches no voter, and reports no thresholds.
 * @param archive null without an archive tier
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
    BallotHealth ballots,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long ledgerLeadMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Upgrade upgrade,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable MirrorStatus mirror,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ArchiveStatus archive) {

  /**
   * The consents to the upgrade to rules version 4 that the answering node holds.
   *
   * @param missingNodeIds the nodes without a consent, heaviest first
   */
  public record Upgrade(long consentingWeight, long requiredWeight, List<String> missingNodeIds) {
    private static final int MAX_NAMED_NODE_COUNT = 10;

    /** Returns a clause for operators and clients. */
    public String describeWait() {
      String weights =
          "the ledger awaits its upgrade to rules version 4, which needs nodes with a weight of %s on this release and has %s"
              .formatted(requiredWeight, consentingWeight);
      if (missingNodeIds.isEmpty()) {
        return weights;
      }
      int namedCount = Math.min(missingNodeIds.size(), MAX_NAMED_NODE_COUNT);
      int otherCount = missingNodeIds.size() - namedCount;
      return "%s (missing: %s%s)"
          .formatted(
              weights,
              String.join(", ", missingNodeIds.subList(0, namedCount)),
              otherCount == 0 ? "" : " and " + otherCount + " more");
    }
  }

  /** {@code missingWeight} is 0 if the reachable nodes that vote hold the required weight. */
  public record Threshold(String name, long requiredWeight, long missingWeight) {}

  /**
   * A node that is stopped, paused, recovering, cut off from the answering node, or has a broken
   * signer, clock, policy or webhook.
   */
  public record MissingNode(String nodeId, String memberId, String region, int weight) {}
}

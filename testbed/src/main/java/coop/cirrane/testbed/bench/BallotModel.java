package coop.cirrane.testbed.bench;

import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Quorums;
import coop.cirrane.node.policy.VotePattern;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Computes the ballots that a vote pattern gives under one epoch's weights. */
final class BallotModel {
  private record WeightedVoter(VotePattern.Voter voter, int weight) {}

  private final VotePattern pattern;
  private final Map<String, WeightedVoter> votersByNodeId = new HashMap<>();
  private final List<WeightedVoter> voters;
  private final long totalWeight;

  BallotModel(VotePattern pattern, WeightTable weights) {
    this.pattern = pattern;
    for (WeightTable.Row row : weights.rows()) {
      votersByNodeId.put(
          row.nodeId(),
          new WeightedVoter(VotePattern.Voter.create(row.nodeId(), row.memberId()), row.weight()));
    }
    voters = List.copyOf(votersByNodeId.values());
    totalWeight = weights.computeTotalWeight();
  }

  /** The ballots of all nodes on one proposal. */
  final class Tally {
    private final long proposalIdPrefix;
    private final long requiredWeight;
    private long yesWeight;

    Tally(long proposalIdPrefix, int thresholdPercent) {
      this.proposalIdPrefix = proposalIdPrefix;
      requiredWeight = Quorums.computeRequiredWeight(totalWeight, thresholdPercent);
      for (WeightedVoter node : voters) {
        yesWeight += pattern.isYes(proposalIdPrefix, node.voter()) ? node.weight() : 0;
      }
    }

    Outcome getExpectedOutcome() {
      return yesWeight >= requiredWeight ? Outcome.PASSED : Outcome.REJECTED;
    }

    /** Returns whether the other nodes form a commit quorum and their ballots give an outcome. */
    boolean isDecidableWithout(Set<String> stoppedNodeIds) {
      long stoppedWeight = 0;
      long stoppedYesWeight = 0;
      for (String nodeId : stoppedNodeIds) {
        WeightedVoter node = votersByNodeId.get(nodeId);
        if (node != null) {
          stoppedWeight += node.weight();
          stoppedYesWeight += pattern.isYes(proposalIdPrefix, node.voter()) ? node.weight() : 0;
        }
      }
      long certainYesWeight = yesWeight - stoppedYesWeight;
      return totalWeight - stoppedWeight >= Quorums.computeCommitQuorum(totalWeight, 0)
          && (certainYesWeight >= requiredWeight
              || certainYesWeight + stoppedWeight < requiredWeight);
    }
  }
}

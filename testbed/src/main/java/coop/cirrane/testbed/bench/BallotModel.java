package coop.cirrane.testbed.bench;

import com.google.common.collect.ImmutableList;
import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.entry.Outcome;
import coop.cirrane.core.epoch.Quorums;
import coop.cirrane.testbed.votes.DelayedPattern;
import coop.cirrane.testbed.votes.VotePattern;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** Computes the ballots that a vote pattern gives under one epoch's weights. Immutable. */
final class BallotModel {
  private interface Chooser {
    Choice getChoice(long proposalIdPrefix, int thresholdPercent);
  }

  private record WeightedVoter(Chooser chooser, int weight) {}

  /** The time at which a node's webhook answered. */
  record Answer(String nodeId, long timeMs) {}

  private final Map<String, WeightedVoter> votersByNodeId = new HashMap<>();
  private final List<WeightedVoter> voters;
  private final long totalWeight;

  BallotModel(VotePattern pattern, WeightTable genesisWeights, WeightTable weights) {
    var delayed = new DelayedPattern(genesisWeights);
    for (WeightTable.Row row : weights.rows()) {
      var voter = VotePattern.Voter.create(row.nodeId(), row.memberId());
      Chooser chooser =
          pattern == VotePattern.DELAYED
              ? delayed
                  .findNode(row.nodeId())
                  .<Chooser>map(node -> node::getChoice)
                  .orElse((_, _) -> Choice.BLANK)
              : (prefix, _) -> pattern.isYes(prefix, voter) ? Choice.YES : Choice.NO;
      votersByNodeId.put(row.nodeId(), new WeightedVoter(chooser, row.weight()));
    }
    voters = List.copyOf(votersByNodeId.values());
    totalWeight = weights.computeTotalWeight();
  }

  Tally createTally(long proposalIdPrefix, int thresholdPercent) {
    return new Tally(proposalIdPrefix, thresholdPercent);
  }

  /** The ballots of all nodes on one proposal. */
  final class Tally {
    private final long proposalIdPrefix;
    private final int thresholdPercent;
    private final long requiredWeight;
    private final Sum all = new Sum();

    /** The weights of some of the ballots. */
    private final class Sum {
      long yesWeight;
      long noWeight;

      void addBallot(WeightedVoter node, int sign) {
        Choice choice = node.chooser().getChoice(proposalIdPrefix, thresholdPercent);
        yesWeight += choice == Choice.YES ? (long) sign * node.weight() : 0;
        noWeight += choice == Choice.NO ? (long) sign * node.weight() : 0;
      }

      Outcome getOutcome() {
        if (yesWeight >= requiredWeight) {
          return Outcome.PASSED;
        }
        return totalWeight - noWeight < requiredWeight ? Outcome.REJECTED : Outcome.EXPIRED;
      }
    }

    private Tally(long proposalIdPrefix, int thresholdPercent) {
      this.proposalIdPrefix = proposalIdPrefix;
      this.thresholdPercent = thresholdPercent;
      requiredWeight = Quorums.computeRequiredWeight(totalWeight, thresholdPercent);
      voters.forEach(node -> all.addBallot(node, 1));
    }

    Outcome getExpectedOutcome() {
      return all.getOutcome();
    }

    /** Returns whether the other nodes form a commit quorum and their ballots give the outcome. */
    boolean isDecidableWithout(Set<String> stoppedNodeIds) {
      Sum running = new Sum();
      running.yesWeight = all.yesWeight;
      running.noWeight = all.noWeight;
      long runningWeight = totalWeight;
      for (String nodeId : stoppedNodeIds) {
        WeightedVoter node = votersByNodeId.get(nodeId);
        if (node != null) {
          runningWeight -= node.weight();
          running.addBallot(node, -1);
        }
      }
      return runningWeight >= Quorums.computeCommitQuorum(totalWeight, 0)
          && running.getOutcome() == all.getOutcome();
    }

    /** Returns the time of the first answer after which the answers so far give an outcome. */
    OptionalLong findDecidingTimeMs(List<Answer> answers) {
      Sum answered = new Sum();
      for (Answer answer :
          ImmutableList.sortedCopyOf(Comparator.comparingLong(Answer::timeMs), answers)) {
        WeightedVoter node = votersByNodeId.get(answer.nodeId());
        if (node != null) {
          answered.addBallot(node, 1);
        }
        if (answered.getOutcome() != Outcome.EXPIRED) {
          return OptionalLong.of(answer.timeMs());
        }
      }
      return OptionalLong.empty();
    }
  }
}

package coop.cirrane.faults.history;

import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.NodeInfo;
import coop.cirrane.core.proposal.Proposal;
import coop.cirrane.testbed.votes.DelayedPattern;
import coop.cirrane.testbed.votes.DevnetPolicy;
import coop.cirrane.testbed.votes.DevnetTypes;
import coop.cirrane.testbed.votes.VotePattern;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The choices that the devnet policy, its webhook and the operator give an honest node. */
public final class ExpectedChoices {
  private static final long MIN_REMAINING_LIFETIME_MS = 600_000;

  /** The {@code timeout_ms} of the devnet policy. */
  private static final long MAX_RESPONSE_MS = 10_000;

  private final DelayedPattern delayedPattern;
  private final Map<String, Integer> thresholdsByType = new HashMap<>();
  private final Map<NodeInfo, VotePattern.Voter> voters = new ConcurrentHashMap<>();

  public ExpectedChoices(Genesis genesis) {
    delayedPattern = new DelayedPattern(WeightTable.fromSnapshot(genesis.snapshot()));
    DevnetTypes.WORKLOAD_TYPES.forEach(
        type -> thresholdsByType.put(type.name(), type.thresholdPercent()));
  }

  public static boolean isDelayed(Proposal proposal) {
    return VotePattern.fromKey(getKey(proposal)) == VotePattern.DELAYED;
  }

  public static boolean isManual(Proposal proposal) {
    return getKey(proposal).startsWith(DevnetPolicy.BACKLOG_KEY_PREFIX);
  }

  /** Returns whether a node that recovers at {@code timeMs} has ample time left to vote. */
  public static boolean isLongLived(Proposal proposal, long timeMs) {
    return proposal.deadlineMs() - timeMs >= MIN_REMAINING_LIFETIME_MS;
  }

  /** Returns whether a webhook that answers may answer either way. */
  public static boolean isVarying(Proposal proposal) {
    return getKey(proposal).startsWith(DelayedPattern.VARYING_KEY_PREFIX);
  }

  private static String getKey(Proposal proposal) {
    return proposal.changes().getFirst().key();
  }

  /** Returns {@link Choice#BLANK} if the webhook of {@code node} never answers. */
  public Choice getChoice(NodeInfo node, Digest proposalId, Proposal proposal) {
    if (isDelayed(proposal) && !isManual(proposal)) {
      Integer thresholdPercent = thresholdsByType.get(proposal.firstType());
      return thresholdPercent == null
          ? Choice.BLANK
          : delayedPattern
              .findNode(node.nodeId())
              .map(webhook -> webhook.getChoice(proposalId.word0(), thresholdPercent))
              .orElse(Choice.BLANK);
    }
    VotePattern.Voter voter =
        voters.computeIfAbsent(node, _ -> VotePattern.Voter.create(node.nodeId(), node.memberId()));
    return VotePattern.fromKey(getKey(proposal)).isYes(proposalId.word0(), voter)
        ? Choice.YES
        : Choice.NO;
  }

  /** Returns whether the node's policy gives a choice, however often the node has to ask. */
  public boolean isChoiceAvailable(NodeInfo node, Digest proposalId, Proposal proposal) {
    // The response time depends on a request's first proposal, so it can time out in each retry.
    return getChoice(node, proposalId, proposal) != Choice.BLANK
        && !(isDelayed(proposal)
            && delayedPattern
                .findNode(node.nodeId())
                .filter(webhook -> webhook.getResponseDelayMs(proposalId.word0()) > MAX_RESPONSE_MS)
                .isPresent());
  }

  /** {@code symbol} is a character of {@code Answer.Decided#choices}. */
  public boolean isPossible(char symbol, NodeInfo node, Digest proposalId, Proposal proposal) {
    if (symbol == '-') {
      return true;
    }
    Choice expected = getChoice(node, proposalId, proposal);
    return expected != Choice.BLANK
        && (isVarying(proposal)
            ? symbol == 'y' || symbol == 'n'
            : symbol == (expected == Choice.YES ? 'y' : 'n'));
  }
}

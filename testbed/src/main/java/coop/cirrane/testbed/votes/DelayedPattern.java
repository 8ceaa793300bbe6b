package coop.cirrane.testbed.votes;

import coop.cirrane.cli.weights.WeightTable;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.epoch.Quorums;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Who answers a proposal of the delayed pattern, how, and when. All of it follows from the proposal
 * ID and the genesis weights, so webhooks and load generators agree without talking. Immutable.
 */
public final class DelayedPattern {
  /** The deadline of an {@link Kind#EXPIRING} proposal, from its submission. */
  public static final long EXPIRY_INTERVAL_MS = 10_000;

  public static final int EXPIRING_PERCENT = 3;

  /**
   * The keys on which a webhook inverts one answer in ten at random. A node that asks twice can
   * thus get two choices, of which it must sign only one.
   */
  public static final String VARYING_KEY_PREFIX = VotePattern.DELAYED.getKeyPrefix() + "varying/";

  private static final int SILENT_PERCENT = 5;
  private static final int EXPIRING_ANSWER_PERCENT = 50;
  private static final int MIN_LATE_DELAY_MS = 1_000;
  private static final int MAX_LATE_DELAY_MS = 5_000;
  private static final double MEDIAN_RESPONSE_MS = 100;

  /** Puts the 99th percentile at 10 times the median. */
  private static final double RESPONSE_SIGMA = Math.log(10) / 2.3263;

  /** The classes of proposals. */
  public enum Kind {
    /** 62%: the response to the request holds the answer. */
    PROMPT,
    /** 30%: each member answers 1 to 5 s later. */
    LATE,
    /** 5%: the prompt answers fall just short, and one light node's late answer decides. */
    HINGED,
    /** 3%: less than half of the weight answers. */
    EXPIRING
  }

  /** The heaviest nodes whose sum stays below a weight, and the lighter half of the other ones. */
  private record Split(Set<String> heavyNodeIds, List<String> lightNodeIds) {}

  private final Map<String, Node> nodes = new HashMap<>();
  private final List<WeightTable.Row> answeringRows;
  private final long totalWeight;
  private final Map<Integer, Split> splitsByPercent = new ConcurrentHashMap<>();

  public DelayedPattern(WeightTable genesisWeights) {
    totalWeight = genesisWeights.computeTotalWeight();
    Set<String> silentMemberIds = selectSilentMembers(genesisWeights);
    answeringRows =
        genesisWeights.rows().stream()
            .filter(row -> !silentMemberIds.contains(row.memberId()))
            .sorted(
                Comparator.comparingInt(WeightTable.Row::weight)
                    .reversed()
                    .thenComparing(WeightTable.Row::nodeId))
            .toList();
    for (WeightTable.Row row : genesisWeights.rows()) {
      nodes.put(row.nodeId(), new Node(row, silentMemberIds.contains(row.memberId())));
    }
  }

  private Set<String> selectSilentMembers(WeightTable weights) {
    Map<String, Long> memberWeights =
        new TreeMap<>(Comparator.comparingLong(VotePattern::hashText));
    weights
        .rows()
        .forEach(row -> memberWeights.merge(row.memberId(), (long) row.weight(), Long::sum));
    Set<String> memberIds = new HashSet<>();
    long remainingWeight = totalWeight * SILENT_PERCENT / 100;
    for (Map.Entry<String, Long> member : memberWeights.entrySet()) {
      if (member.getValue() <= remainingWeight) {
        remainingWeight -= member.getValue();
        memberIds.add(member.getKey());
      }
    }
    return memberIds;
  }

  /** Each node that the split leaves out is heavy enough to reach the required weight. */
  private Split computeSplit(int thresholdPercent) {
    long missingWeight = Quorums.computeRequiredWeight(totalWeight, thresholdPercent);
    Set<String> heavyNodeIds = new HashSet<>();
    List<String> otherNodeIds = new ArrayList<>();
    for (WeightTable.Row row : answeringRows) {
      if (row.weight() < missingWeight) {
        missingWeight -= row.weight();
        heavyNodeIds.add(row.nodeId());
      } else {
        otherNodeIds.add(row.nodeId());
      }
    }
    return new Split(
        heavyNodeIds, otherNodeIds.subList(otherNodeIds.size() / 2, otherNodeIds.size()));
  }

  private Split getSplit(int thresholdPercent) {
    Split split = splitsByPercent.get(thresholdPercent);
    return split != null
        ? split
        : splitsByPercent.computeIfAbsent(thresholdPercent, this::computeSplit);
  }

  public static Kind classify(long proposalIdPrefix) {
    int percentile = Math.floorMod(proposalIdPrefix, 100);
    if (percentile < 62) {
      return Kind.PROMPT;
    }
    return percentile < 92
        ? Kind.LATE
        : percentile < 100 - EXPIRING_PERCENT ? Kind.HINGED : Kind.EXPIRING;
  }

  /** Returns empty for a node that joined after the genesis. Such a node never answers. */
  public Optional<Node> findNode(String nodeId) {
    return Optional.ofNullable(nodes.get(nodeId));
  }

  /** The behavior of one node's webhook. */
  public final class Node {
    private final String nodeId;
    private final long memberSeed;
    private final VotePattern.Voter voter;
    private final boolean isSilent;

    private Node(WeightTable.Row row, boolean isSilent) {
      nodeId = row.nodeId();
      memberSeed = VotePattern.hashText(row.memberId());
      voter = VotePattern.Voter.create(row.nodeId(), row.memberId());
      this.isSilent = isSilent;
    }

    /** Returns {@link Choice#BLANK} if the node never answers. */
    public Choice getChoice(long proposalIdPrefix, int thresholdPercent) {
      if (isSilent) {
        return Choice.BLANK;
      }
      return switch (classify(proposalIdPrefix)) {
        case PROMPT, LATE ->
            VotePattern.DELAYED.isYes(proposalIdPrefix, voter) ? Choice.YES : Choice.NO;
        case HINGED ->
            getSplit(thresholdPercent).heavyNodeIds().contains(nodeId)
                    || isDecidingNode(proposalIdPrefix, thresholdPercent)
                ? Choice.YES
                : Choice.BLANK;
        case EXPIRING ->
            getSplit(EXPIRING_ANSWER_PERCENT).heavyNodeIds().contains(nodeId)
                ? Choice.YES
                : Choice.BLANK;
      };
    }

    private boolean isDecidingNode(long proposalIdPrefix, int thresholdPercent) {
      List<String> candidateIds = getSplit(thresholdPercent).lightNodeIds();
      return candidateIds
          .get(Math.floorMod(proposalIdPrefix >> 16, candidateIds.size()))
          .equals(nodeId);
    }

    /** Returns the time from the response until the answer, or 0 if the response holds it. */
    public int getAnswerDelayMs(long proposalIdPrefix, int thresholdPercent) {
      Kind kind = classify(proposalIdPrefix);
      return kind == Kind.LATE
              || (kind == Kind.HINGED && isDecidingNode(proposalIdPrefix, thresholdPercent))
          ? new SplittableRandom(proposalIdPrefix ^ memberSeed)
              .nextInt(MIN_LATE_DELAY_MS, MAX_LATE_DELAY_MS + 1)
          : 0;
    }

    /** Returns the lognormal response time of the request that starts with the given proposal. */
    public long getResponseDelayMs(long firstProposalIdPrefix) {
      double deviation = new SplittableRandom(firstProposalIdPrefix + memberSeed).nextGaussian();
      return Math.round(MEDIAN_RESPONSE_MS * Math.exp(RESPONSE_SIGMA * deviation));
    }
  }
}

package coop.cirrane.core.api;

import static com.google.common.base.Preconditions.checkArgument;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.Digest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How the policy in force and another file vote on some proposals.
 *
 * @param changes the first proposals on which they differ
 * @param nextFrom where the open proposals continue, or null at their end
 */
public record PolicyDiff(
    @Nullable Digest policyHash,
    Digest newPolicyHash,
    List<String> unknownTypes,
    List<Group> groups,
    List<Change> changes,
    @Nullable Long nextFrom) {
  public static final int MAX_CHANGE_COUNT = 100;
  public static final int MAX_RECENT_COUNT = 10_000;

  /** {@code recentCount} is the number of latest entries to include. */
  public record Request(String policy, long from, int recentCount) {
    public Request {
      checkArgument(policy != null, "policy must be the text of a policy file");
      Limits.checkCounter("from", from);
      checkArgument(
          recentCount >= 0 && recentCount <= MAX_RECENT_COUNT,
          "the count of recent entries must be in 0..%s, got %s",
          MAX_RECENT_COUNT,
          recentCount);
    }
  }

  /** Whether a new policy would reach the node's ballot. */
  public enum Ballot {
    /** The proposal is open, and the new policy would decide the ballot. */
    OPEN,
    /** It is open, and stays with the operator or the board until a release. */
    HELD,
    /** It is open, and the ledger holds the node's ballot. */
    CAST,
    DECIDED
  }

  /** The proposals that have the same types and votes. */
  public record Group(Ballot ballot, String type, String vote, String newVote, long count) {
    public Group withCount(long newCount) {
      return new Group(ballot, type, vote, newVote, newCount);
    }
  }

  /** {@code key} is that of the proposal's first change. */
  public record Change(
      Digest proposalId,
      Ballot ballot,
      String type,
      String key,
      String vote,
      String newVote,
      String newReason) {}

  /** Adds up the groups that differ only in their counts. */
  public static List<Group> mergeGroups(List<Group> groups) {
    Map<Group, Long> counts = new LinkedHashMap<>();
    groups.forEach(group -> counts.merge(group.withCount(0), group.count, Long::sum));
    return counts.entrySet().stream()
        .map(entry -> entry.getKey().withCount(entry.getValue()))
        .toList();
  }
}

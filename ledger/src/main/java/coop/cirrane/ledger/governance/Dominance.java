package coop.cirrane.ledger.governance;

import com.fasterxml.jackson.databind.JsonNode;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.KeyChange;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Finds the members that changes give a third of the weight. Such a member alone exceeds the fault
 * bound. It reads only weights and owners, so it costs no pairing.
 */
public final class Dominance {
  private Dominance() {}

  private record Holding(String memberId, long weight) {}

  /**
   * Returns the members that have less than a third in {@code base}, and a third or more after
   * {@code changes}. Returns none if a single node would have a third, which is invalid anyway.
   * Requires changes that {@link Governance#checkForm} accepts.
   */
  public static NavigableSet<String> listNewDominantMembers(
      Snapshot base, List<KeyChange> changes) {
    NavigableSet<String> memberIds = new TreeSet<>();
    if (changes.stream().noneMatch(Dominance::mayChangeWeights)) {
      return memberIds;
    }
    Map<String, Holding> holdingsByNodeId = HashMap.newHashMap(base.nodeCount());
    base.nodes()
        .forEach(
            node ->
                holdingsByNodeId.put(node.nodeId(), new Holding(node.memberId(), node.weight())));
    List<String> previousIds = listDominantMembers(holdingsByNodeId.values());
    changes.stream()
        .filter(Dominance::mayChangeWeights)
        .forEach(change -> applyChange(holdingsByNodeId, change));
    Collection<Holding> holdings = holdingsByNodeId.values();
    long totalWeight = sumWeights(holdings);
    if (holdings.stream().allMatch(holding -> 3 * holding.weight < totalWeight)) {
      memberIds.addAll(listDominantMembers(holdings));
      previousIds.forEach(memberIds::remove);
    }
    return memberIds;
  }

  public static boolean mayChangeWeights(KeyChange change) {
    return change.type().equals(ProposalType.WEIGHT_CHANGE)
        || change.type().equals(ProposalType.NODE_BAN)
        || change.type().equals(ProposalType.MEMBERSHIP_CHANGE);
  }

  private static void applyChange(Map<String, Holding> holdingsByNodeId, KeyChange change) {
    JsonNode value = ValueFields.parseJson(change.value());
    String action = value.path("action").asText();
    if (change.type().equals(ProposalType.WEIGHT_CHANGE)) {
      holdingsByNodeId.computeIfPresent(
          change.key(), (_, previous) -> new Holding(previous.memberId, value.intValue()));
    } else if (change.type().equals(ProposalType.NODE_BAN) || action.equals("remove_node")) {
      holdingsByNodeId.remove(change.key());
    } else if (action.equals("add_node")) {
      JsonNode node = value.path("node");
      holdingsByNodeId.putIfAbsent(
          change.key(),
          new Holding(node.path("member_id").asText(), node.path("weight").intValue()));
    }
  }

  private static List<String> listDominantMembers(Collection<Holding> holdings) {
    Map<String, Long> weightsByMemberId = new HashMap<>();
    holdings.forEach(
        holding -> weightsByMemberId.merge(holding.memberId, holding.weight, Long::sum));
    long totalWeight = sumWeights(holdings);
    return weightsByMemberId.entrySet().stream()
        .filter(member -> 3 * member.getValue() >= totalWeight)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static long sumWeights(Collection<Holding> holdings) {
    return holdings.stream().mapToLong(Holding::weight).sum();
  }
}

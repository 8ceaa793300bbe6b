package coop.cirrane.node.policy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The pending ballots of failed requests. One proposal can make a webhook fail, so each failure
 * splits its group, between members first, until that proposal stands alone. Members take turns,
 * and one whose proposals fail while others succeed gets requests of its own for a while.
 */
final class FailedBallots {
  private static final long MIN_RETRY_DELAY_MS = 500;
  private static final long MAX_RETRY_DELAY_MS = 16_000;
  private static final long QUARANTINE_MS = 60_000;

  /** More groups than this, with no success in between, mean an outage. */
  private static final int MAX_UNCONFIRMED_GROUP_COUNT = 16;

  /** The queue of the groups with several members. No member has this ID. */
  private static final String MIXED = "";

  /**
   * Ballots that are sent together.
   *
   * @param successCount the number of successful requests before the first failure
   * @param delayMs how long the group has waited since it failed alone
   */
  record Group(List<PendingBallot> ballots, long successCount, long delayMs, long dueMs) {
    Group withBallots(List<PendingBallot> newBallots) {
      return new Group(new ArrayList<>(newBallots), successCount, delayMs, dueMs);
    }
  }

  /** The member whose turn is next comes first. */
  private final Map<String, Queue<Group>> groupsByMember = new LinkedHashMap<>();

  private final Map<String, Long> quarantineEndsMs = new HashMap<>();

  /** Per quarantined member, the group that collects its new ballots. */
  private final Map<String, Group> newGroups = new HashMap<>();

  private long successCount;
  private int unconfirmedGroupCount;

  /** Returns whether the webhook has answered other requests since the group first failed. */
  private boolean isConfirmed(Group group) {
    return group.successCount < successCount;
  }

  /** Returns the group of a request that has not failed before. */
  Group createGroup(List<PendingBallot> ballots) {
    return new Group(ballots, successCount, 0, 0);
  }

  /** After an outage, passes on its ballots, which full requests send sooner than halves. */
  void onSuccess(Consumer<PendingBallot> onReleased) {
    if (unconfirmedGroupCount > MAX_UNCONFIRMED_GROUP_COUNT) {
      for (Queue<Group> groups : groupsByMember.values()) {
        groups.stream()
            .filter(group -> !isConfirmed(group))
            .forEach(group -> group.ballots.forEach(onReleased));
        groups.removeIf(group -> !isConfirmed(group));
      }
      groupsByMember.values().removeIf(Queue::isEmpty);
    }
    unconfirmedGroupCount = 0;
    successCount++;
  }

  void onFailure(Group group, long nowMs) {
    List<PendingBallot> ballots = new ArrayList<>(group.ballots);
    if (ballots.isEmpty()) {
      return;
    }
    String memberId = getQueueKey(ballots);
    if (!isConfirmed(group)) {
      unconfirmedGroupCount++;
    } else if (!memberId.equals(MIXED)) {
      quarantineEndsMs.put(memberId, nowMs + QUARANTINE_MS);
    }
    if (ballots.size() == 1) {
      long delayMs = Math.clamp(2 * group.delayMs, MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
      addGroup(new Group(ballots, group.successCount, delayMs, nowMs + delayMs));
      return;
    }
    ballots.sort(
        Comparator.<PendingBallot, Boolean>comparing(
                ballot -> isQuarantined(ballot.memberId, nowMs))
            .thenComparing(ballot -> ballot.memberId));
    int splitIndex = findSplitIndex(ballots, nowMs);
    Group half = new Group(List.of(), group.successCount, 0, nowMs);
    addGroup(half.withBallots(ballots.subList(0, splitIndex)));
    addGroup(half.withBallots(ballots.subList(splitIndex, ballots.size())));
  }

  /**
   * Returns where the quarantined members begin, or else the boundary between members that is
   * nearest to the middle, or else the middle.
   */
  private int findSplitIndex(List<PendingBallot> ballots, long nowMs) {
    int middle = ballots.size() / 2;
    int bestIndex = 0;
    for (int index = 1; index < ballots.size(); index++) {
      String previousId = ballots.get(index - 1).memberId;
      String memberId = ballots.get(index).memberId;
      if (isQuarantined(memberId, nowMs) && !isQuarantined(previousId, nowMs)) {
        return index;
      }
      if (!memberId.equals(previousId)
          && (bestIndex == 0 || Math.abs(index - middle) < Math.abs(bestIndex - middle))) {
        bestIndex = index;
      }
    }
    return bestIndex > 0 ? bestIndex : middle;
  }

  private static String getQueueKey(List<PendingBallot> ballots) {
    String memberId = ballots.getFirst().memberId;
    return ballots.stream().allMatch(ballot -> ballot.memberId.equals(memberId)) ? memberId : MIXED;
  }

  void addGroup(Group group) {
    groupsByMember
        .computeIfAbsent(
            getQueueKey(group.ballots),
            _ -> new PriorityQueue<>(Comparator.comparingLong(Group::dueMs)))
        .add(group);
  }

  boolean isQuarantined(String memberId, long nowMs) {
    return !quarantineEndsMs.isEmpty()
        && quarantineEndsMs.getOrDefault(memberId, Long.MIN_VALUE) > nowMs;
  }

  /** Adds a ballot of a quarantined member that has not been sent. */
  void addQuarantined(PendingBallot ballot, long nowMs) {
    Group group = newGroups.get(ballot.memberId);
    if (group == null) {
      group = new Group(new ArrayList<>(List.of(ballot)), -1, 0, nowMs);
      newGroups.put(ballot.memberId, group);
      addGroup(group);
    } else {
      group.ballots.add(ballot);
    }
  }

  boolean hasDueGroup(long nowMs) {
    return findDueKey(nowMs).isPresent();
  }

  private Optional<String> findDueKey(long nowMs) {
    for (Map.Entry<String, Queue<Group>> entry : groupsByMember.entrySet()) {
      if (entry.getValue().element().dueMs <= nowMs) {
        return Optional.of(entry.getKey());
      }
    }
    return Optional.empty();
  }

  /** Requires {@link #hasDueGroup}. */
  Group takeDueGroup(long nowMs) {
    String key = findDueKey(nowMs).orElseThrow();
    Queue<Group> groups = requireNonNull(groupsByMember.remove(key));
    Group group = groups.remove();
    if (!groups.isEmpty()) {
      groupsByMember.put(key, groups);
    }
    newGroups.remove(key, group);
    quarantineEndsMs.values().removeIf(endMs -> endMs <= nowMs);
    return group;
  }
}

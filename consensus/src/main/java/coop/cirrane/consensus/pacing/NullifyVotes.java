package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The nullify votes of one window that this node has received, and those that it follows. */
final class NullifyVotes {
  static final long NO_VIEW = Long.MAX_VALUE;

  private final EpochContext context;
  private final long window;
  private final Map<Integer, Long> lowestViewsBySender = new HashMap<>();
  private final NavigableMap<Long, Long> weightsByView = new TreeMap<>();

  NullifyVotes(EpochContext context, long window) {
    this.context = context;
    this.window = window;
  }

  void addVote(int senderIndex, long view) {
    long earlierView = lowestViewsBySender.getOrDefault(senderIndex, NO_VIEW);
    if (view < earlierView) {
      long weight = context.getWeight(senderIndex);
      lowestViewsBySender.put(senderIndex, view);
      weightsByView.computeIfPresent(earlierView, (_, sum) -> sum == weight ? null : sum - weight);
      weightsByView.merge(view, weight, Long::sum);
    }
  }

  /** Returns the first view that the leader has given up, or {@link #NO_VIEW}. */
  long getLeaderView() {
    return lowestViewsBySender.getOrDefault(context.schedule.getLeader(window), NO_VIEW);
  }

  /** Returns the first view that the vote of an honest node covers, or {@link #NO_VIEW}. */
  long getHonestView() {
    long weight = 0;
    for (Map.Entry<Long, Long> entry : weightsByView.entrySet()) {
      weight += entry.getValue();
      if (includesHonestNode(weight)) {
        return entry.getKey();
      }
    }
    return NO_VIEW;
  }

  private boolean includesHonestNode(long weight) {
    return 3 * weight >= context.epoch.snapshot().totalWeight();
  }
}

package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.protocol.Schedule;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.vote.Views;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The leaders that should get this node's submissions and sheets: the current one, and near the end
 * of its window the next one too, so that a leader change delays nothing.
 */
public record LeaderTargets(long currentWindow, long lastWindow) {
  /**
   * Covers the blocks that a leader proposes while a message travels to it and a block travels
   * back.
   */
  private static final int HANDOFF_VIEW_COUNT = 4;

  public static LeaderTargets create(CertificateStore certificates, BlockTree tree) {
    long window = certificates.getCurrentWindow();
    long handoffView = getHandoffView(window);
    return new LeaderTargets(
        window,
        certificates.getCurrentView() >= handoffView || tree.hasBlockAt(handoffView)
            ? window + 1
            : window);
  }

  /**
   * Returns whether this node leads the current window, or the next one and the current is
   * complete.
   */
  public static boolean isNextBlockOwn(EpochContext context, BlockTree tree) {
    long window = tree.getCurrentWindow();
    return context.isLeader(window)
        || (context.isLeader(window + 1) && tree.hasBlockAt(Views.getLastView(window)));
  }

  static long getHandoffView(long window) {
    return Views.getLastView(window) - HANDOFF_VIEW_COUNT + 1;
  }

  /** Returns the leaders of the target windows after {@code sentWindow}. */
  public IntStream streamLeadersAfter(long sentWindow, Schedule schedule) {
    return LongStream.rangeClosed(Math.max(currentWindow, sentWindow + 1), lastWindow)
        .mapToInt(schedule::getLeader);
  }
}

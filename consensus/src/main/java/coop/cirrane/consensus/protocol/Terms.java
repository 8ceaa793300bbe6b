package coop.cirrane.consensus.protocol;

import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.vote.Views;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.LongToIntFunction;

/**
 * Assigns the drawn leaders of an epoch to its windows. A <em>term</em> is a run of windows with
 * one leader. The finalization of one of a window's last views continues the term into the next
 * window, and a continued window consumes no draw, so no leader can choose its successor. Nodes may
 * disagree on a leader while they lack a finalization, which costs only time. See
 * journal/leader-terms.md.
 */
public final class Terms {
  /**
   * A finalization of one of this many last views of a window continues its term. They exceed the
   * usual pipeline, so that the leader need not wait for it.
   */
  public static final int RENEWAL_VIEW_COUNT = 8;

  /**
   * Every term ends at a multiple of this many windows, where the draws start again. That bounds
   * the history that {@link #restore} reads.
   */
  public static final int CYCLE_WINDOW_COUNT = 256;

  /**
   * Further from the last commit, a window gets the draw of its own number, on which nodes agree
   * even if some lack the history of the cycle.
   */
  static final int MAX_UNCOMMITTED_WINDOW_COUNT = 8;

  private final LongToIntFunction drawLeader;

  /** The continued windows above {@link #committedWindow}. */
  private final NavigableSet<Long> continuedWindows = new TreeSet<>();

  private long committedView = Views.BASE_VIEW;
  private long committedWindow = Views.getWindow(Views.BASE_VIEW);
  private int committedLeaderIndex;

  /** A term whose leader is not taken from the draws. */
  private long assignedWindow = Long.MIN_VALUE;

  private int assignedLeaderIndex;

  /** Whether {@link #continuedCount} may be too low, because a header was missing. */
  private boolean lacksHistory;

  /** The first window of the term that holds {@link #committedWindow}. */
  private long committedTermWindow = committedWindow;

  /** The continued windows in the cycle of {@link #committedWindow}, up to that one. */
  private long continuedCount;

  /** {@code drawLeader} maps the number of a draw to a node index. */
  public Terms(LongToIntFunction drawLeader) {
    this.drawLeader = drawLeader;
  }

  /** Returns whether a finalization at {@code view} continues its term into the next window. */
  public static boolean isRenewalView(long view) {
    long window = Views.getWindow(view);
    return view > Views.getLastView(window) - RENEWAL_VIEW_COUNT && !isCycleStart(window + 1);
  }

  public static boolean isCycleStart(long window) {
    return Math.floorMod(window, CYCLE_WINDOW_COUNT) == 0;
  }

  private static long getCycleStart(long window) {
    return window - Math.floorMod(window, CYCLE_WINDOW_COUNT);
  }

  /**
   * Returns the leader of {@code window} if no further term is continued. Below the committed term
   * the result is only an estimate.
   */
  public int getLeader(long window) {
    long termWindow = getTermWindow(window);
    long cycleStart = getCycleStart(termWindow);
    long count = cycleStart <= committedWindow ? continuedCount : 0;
    int leaderIndex = -1;
    for (long continued : continuedWindows.subSet(cycleStart, termWindow)) {
      if (!continuedWindows.contains(continued - 1)) {
        leaderIndex = getTermLeader(getTermWindow(continued), count);
      }
      // As in onCommitted, a leader that has the next draw too consumes it.
      count += leaderIndex == drawLeader.applyAsInt(continued - count) ? 0 : 1;
    }
    return getTermLeader(termWindow, count);
  }

  /** {@code savedDrawCount} counts the earlier windows of the cycle that consumed no draw. */
  private int getTermLeader(long termWindow, long savedDrawCount) {
    if (termWindow == committedTermWindow && committedView != Views.BASE_VIEW) {
      return committedLeaderIndex;
    }
    if (termWindow == assignedWindow) {
      return assignedLeaderIndex;
    }
    return drawLeader.applyAsInt(
        termWindow - committedWindow > MAX_UNCOMMITTED_WINDOW_COUNT
            ? termWindow
            : termWindow - savedDrawCount);
  }

  /**
   * Replaces the draw of the term that starts at {@code window}, until a commit shows its leader.
   */
  public void assignLeader(long window, int nodeIndex) {
    assignedWindow = window;
    assignedLeaderIndex = nodeIndex;
  }

  /**
   * Returns whether this node lacks the history from which the leader of {@code window} follows.
   */
  public boolean isLeaderGuessed(long window) {
    long termWindow = getTermWindow(window);
    return lacksHistory
        && termWindow > committedWindow
        && termWindow != assignedWindow
        && termWindow - committedWindow <= MAX_UNCOMMITTED_WINDOW_COUNT
        && getCycleStart(termWindow) <= committedWindow;
  }

  /** Returns the first window of the term that holds {@code window}. */
  public long getTermWindow(long window) {
    long termWindow = window;
    while (continuedWindows.contains(termWindow)) {
      termWindow--;
    }
    return termWindow > committedWindow ? termWindow : Math.min(termWindow, committedTermWindow);
  }

  public boolean isContinued(long window) {
    return getTermWindow(window) < window;
  }

  public void onFinalized(long view) {
    if (isRenewalView(view) && Views.getWindow(view) >= committedWindow) {
      continuedWindows.add(Views.getWindow(view) + 1);
    }
  }

  /**
   * Takes the epoch's committed blocks in order; the last of each window suffices. The result
   * depends on the chain alone, and replaces what finalizations have suggested.
   */
  public void onCommitted(long view, int leaderIndex) {
    long window = Views.getWindow(view);
    if (window > committedWindow) {
      boolean isAdjacent = window == committedWindow + 1;
      boolean isSameCycle = getCycleStart(window) <= committedWindow;
      // A leader whose term was renewed can leave the next window without a block. If the plain
      // draw explains the leader too, it is consumed, since that leader could reuse it for ever.
      boolean isRenewed =
          isSameCycle
              && isRenewalView(committedView)
              && leaderIndex != drawLeader.applyAsInt(window - continuedCount)
              && leaderIndex
                  == (isAdjacent
                      ? committedLeaderIndex
                      : drawLeader.applyAsInt(window - continuedCount - 1));
      lacksHistory &= isSameCycle;
      continuedCount = isSameCycle ? continuedCount + (isRenewed ? 1 : 0) : 0;
      committedTermWindow = isRenewed && isAdjacent ? committedTermWindow : window;
      committedWindow = window;
      continuedWindows.headSet(window, true).clear();
    }
    committedView = view;
    committedLeaderIndex = leaderIndex;
  }

  /**
   * Repeats the commits of the current cycle up to {@code last}, with one call of {@code
   * findHeader} per window. If that lacks a height, this node {@linkplain #isLeaderGuessed guesses}
   * the successors until the cycle ends.
   */
  public void restore(BlockHeader last, LongFunction<Optional<BlockHeader>> findHeader) {
    long cycleStartView = Views.getFirstView(getCycleStart(Views.getWindow(last.view())));
    Deque<BlockHeader> headers = new ArrayDeque<>();
    boolean isComplete = true;
    for (BlockHeader header = last;
        header.epoch() == last.epoch() && header.view() >= cycleStartView; ) {
      headers.addFirst(header);
      // A window's blocks have consecutive views from its first one.
      long height = header.height() - 1 - Math.floorMod(header.view(), Views.WINDOW_LENGTH);
      if (height <= 0 || header.view() < cycleStartView + Views.WINDOW_LENGTH) {
        break;
      }
      Optional<BlockHeader> previous = findHeader.apply(height);
      if (previous.isEmpty()) {
        isComplete = false;
        break;
      }
      header = previous.get();
    }
    headers.forEach(header -> onCommitted(header.view(), header.leaderIndex()));
    lacksHistory = !isComplete;
  }
}

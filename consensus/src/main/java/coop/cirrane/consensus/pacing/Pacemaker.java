package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.vote.Views;
import java.util.BitSet;
import java.util.Optional;

/**
 * Decides when this node gives up on a leader: one that is absent, takes too long for a view, or
 * takes too long for its window. See journal/bad-leaders.md.
 */
public final class Pacemaker {
  /** What this node waits for. */
  public enum Wait {
    NOTHING,
    /** The inclusion of its own input. Monitors judge that, so this times only a silent leader. */
    OWN_INPUT,
    /** A certificate that needs no further block. */
    CERTIFICATE,
    /** A block, or the notarization of one. */
    BLOCK
  }

  private final EpochContext context;
  private final CertificateStore certificates;
  private final ViewTimeout timeout;
  private final LeaderPresence presence;

  /** The nodes that have voted to nullify the current window. */
  private final BitSet nullifyingNodes = new BitSet();

  private long nullifyingWeight;
  private long view = Views.BASE_VIEW;
  private long waitStartMs;
  private long windowStartMs;
  private long finalityWaitStartMs;
  private long finalizedView = Views.BASE_VIEW;
  private long checkedMs;
  private long windowWaitMs;
  private boolean hasTimedOut;
  private boolean hasStalled;

  /**
   * Whether so many windows before this one had no block that its leader is not skipped. A cluster
   * in which every node is slow would otherwise have no leader.
   */
  private boolean isWindowMandatory;

  private long windowToEnd = -1;

  public Pacemaker(EpochContext context, CertificateStore certificates, ViewTimeout timeout) {
    this.context = context;
    this.certificates = certificates;
    this.timeout = timeout;
    presence = new LeaderPresence(context);
  }

  public long getTimeoutMs() {
    return timeout.getTimeoutMs();
  }

  /** Returns the least mean time between two blocks of a leader. */
  public long getBlockIntervalMs() {
    int configuredMs = context.replica.config().blockIntervalMs();
    return configuredMs > 0
        ? configuredMs
        : Tuning.MIN_BLOCK_INTERVAL_MS + context.getNodeCount() / Tuning.NODES_PER_INTERVAL_MS;
  }

  /** Returns how long this node has been waiting in the current view. */
  public long getWaitMs() {
    return context.getNowMs() - waitStartMs;
  }

  public LeaderTargets computeTargets(BlockTree tree) {
    long window = certificates.getCurrentWindow();
    long handoffView = Views.getLastView(window) - Tuning.HANDOFF_VIEW_COUNT + 1;
    boolean isNearEnd =
        certificates.getCurrentView() >= handoffView || tree.hasBlockAt(handoffView);
    return new LeaderTargets(window, isNearEnd ? window + 1 : window);
  }

  public boolean hasTimedOut() {
    return hasTimedOut;
  }

  public void onHeartbeat(int nodeIndex) {
    presence.onHeartbeat(nodeIndex);
  }

  public void onDecline(int nodeIndex, long lastWindow) {
    presence.onDecline(nodeIndex, lastWindow);
  }

  /** Only the leader's vote, or votes that include an honest one, make this node follow. */
  public void onNullifyVote(int senderIndex, long window) {
    if (window == Views.getWindow(view) && !nullifyingNodes.get(senderIndex)) {
      nullifyingNodes.set(senderIndex);
      nullifyingWeight += context.getWeight(senderIndex);
    }
    if (window <= Views.getWindow(view) + 1 && senderIndex == context.schedule.getLeader(window)) {
      presence.onDecline(senderIndex, window);
    }
  }

  /** Views that leave this node's inputs waiting do not restore the timeout. */
  public void onOwnInputDelayed() {
    timeout.resetGoodViews();
  }

  /** Counts the current view as timed out, because its leader omits an input. */
  public void onInputOmitted() {
    hasTimedOut = true;
  }

  /** Makes the end of {@code window} count as work. Requires a reason that the chain shows. */
  public void requestWindowEnd(long window) {
    windowToEnd = Math.max(windowToEnd, window);
  }

  public boolean isWindowEndRequested() {
    return windowToEnd >= certificates.getCurrentWindow()
        && context.getNowMs() - windowStartMs >= Tuning.MIN_WINDOW_MS;
  }

  /** Follows the current view, and returns whether it entered a new window. */
  public boolean updateView() {
    long newView = certificates.getCurrentView();
    if (newView == view) {
      return false;
    }
    long window = Views.getWindow(newView);
    boolean isNewWindow = window != Views.getWindow(view);
    if (view != Views.BASE_VIEW) {
      rateView(newView);
    }
    view = newView;
    hasTimedOut = false;
    waitStartMs = context.getNowMs();
    if (isNewWindow) {
      windowStartMs = waitStartMs;
      finalityWaitStartMs = waitStartMs;
      checkedMs = waitStartMs;
      windowWaitMs = 0;
      hasStalled = false;
      nullifyingNodes.clear();
      nullifyingWeight = 0;
      presence.onWindowStarted(window);
      isWindowMandatory =
          window - Math.ceilDiv(certificates.getNotarizedView() + 1, Views.WINDOW_LENGTH)
              >= Tuning.MAX_SKIPPED_WINDOW_COUNT;
      if (isWindowMandatory) {
        presence.restartTimers();
      }
    }
    return isNewWindow;
  }

  /**
   * A window has failed if it is nullified after a long wait. The timers of other nodes may have
   * run out first, so half of the least timeout is long. A skipped window takes less.
   */
  private void rateView(long newView) {
    int leaderIndex = context.schedule.getLeader(Views.getWindow(view));
    hasStalled |= hasTimedOut || getWaitMs() >= context.replica.config().viewTimeoutMs() / 2;
    if (newView == certificates.getNotarizedView() + 1) {
      presence.onHeartbeat(leaderIndex);
      timeout.onViewsNotarized((int) Math.min(newView - view, Views.WINDOW_LENGTH), getWaitMs());
    } else if (hasStalled) {
      timeout.onWindowFailed(
          context.getNodeId(leaderIndex), includesHonestNode(context.getWeight(leaderIndex)));
    }
  }

  /** Starts all timers again, after a time in which this node could not observe the others. */
  public void restartTimers() {
    waitStartMs = context.getNowMs();
    finalityWaitStartMs = waitStartMs;
    checkedMs = waitStartMs;
    presence.restartTimers();
  }

  /**
   * Runs the timers up to now.
   *
   * @param awaitsInput whether this node monitors an input that the next blocks must hold
   */
  public void runTimers(Wait wait, boolean awaitsInput) {
    long nowMs = context.getNowMs();
    if (wait == Wait.BLOCK || awaitsInput) {
      windowWaitMs += nowMs - checkedMs;
    }
    checkedMs = nowMs;
    if (wait == Wait.NOTHING && !isWindowEndRequested()) {
      waitStartMs = nowMs;
    } else if (wait == Wait.OWN_INPUT && !isWindowEndRequested()) {
      waitStartMs = Math.max(waitStartMs, nowMs - presence.getSilenceMs(Views.getWindow(view)));
    }
    // With faulty votes, a leader can have blocks notarized that too few nodes vote to finalize.
    if (finalizedView != certificates.getFinalizedView()
        || finalizedView == certificates.getNotarizedView()) {
      finalizedView = certificates.getFinalizedView();
      finalityWaitStartMs = nowMs;
    }
    hasTimedOut |=
        getWaitMs() >= getTimeoutMs() || nowMs - finalityWaitStartMs >= 3 * getTimeoutMs();
  }

  /** Returns why this node should nullify the current view, if it should. */
  public Optional<String> findNullifyReason() {
    long window = Views.getWindow(view);
    if (view != certificates.getCurrentView()) {
      return Optional.empty(); // The timers are those of an earlier view until updateView runs.
    }
    if (hasTimedOut) {
      return Optional.of(
          getWaitMs() >= getTimeoutMs() ? "the view timed out" : "no block became final in time");
    }
    if (isWindowMandatory
        ? nullifyingNodes.get(context.schedule.getLeader(window))
        : presence.isDeclined(window)) {
      return Optional.of("its leader declined, nullified or disconnected");
    }
    if (includesHonestNode(nullifyingWeight)) {
      return Optional.of("a third of the weight nullified");
    }
    // A loaded node's heartbeats leave late, and a leader that stops under load times out anyway.
    if (presence.getSilenceMs(window)
        >= getTimeoutMs() * (context.load.isHigh() ? 2 : 1) + Tuning.HEARTBEAT_INTERVAL_MS) {
      return Optional.of("its leader is silent");
    }
    return windowWaitMs >= getWindowLimitMs()
        ? Optional.of("the window reached its time limit")
        : Optional.empty();
  }

  private long getWindowLimitMs() {
    // A loaded leader takes up to three block intervals for a block.
    long viewMs = getBlockIntervalMs() * (context.load.isHigh() ? 6 : 3) / 2;
    return Views.WINDOW_LENGTH * Math.max(getTimeoutMs() / Tuning.MEAN_VIEWS_PER_TIMEOUT, viewMs);
  }

  private boolean includesHonestNode(long weight) {
    return 3 * weight >= context.epoch.snapshot().totalWeight();
  }
}

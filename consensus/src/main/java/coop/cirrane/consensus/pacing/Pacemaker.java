package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.Terms;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.vote.Certificate;
import coop.cirrane.core.vote.Views;
import java.util.Optional;

/**
 * Decides when a term ends. Its leader is replaced for silence or for time. Each commit renews that
 * time until a node objects. See journal/window-clock.md and journal/leader-terms.md.
 */
public final class Pacemaker {
  public static final String HANDOVER_REASON = "its leader ended the window";

  /** For this long, commits renew a term although a restarted node awaits the window's end. */
  private static final long REJOIN_WAIT_MS = 3_500;

  /** The same in a backlog, whose windows last longer. */
  private static final long BACKLOG_REJOIN_WAIT_MS = 3 * REJOIN_WAIT_MS;

  /** A vote that is due. {@code reason} is one of a few constant texts. */
  public record DueNullify(long view, String reason) {}

  /** The state of the current window. */
  private static final class Window {
    final long number;
    final long startMs;
    final NullifyVotes votes;

    /** A cluster in which every node is slow would have no leader if all could be skipped. */
    boolean isMandatory;

    /** Whether it continues a term that has ended, so that it only awaits its nullification. */
    boolean isVoid;

    boolean hasNotarization;
    boolean hasTimedOut;
    boolean hasLeaderNullified;
    long longestWaitMs;

    Window(long number, long startMs, NullifyVotes votes) {
      this.number = number;
      this.startMs = startMs;
      this.votes = votes;
    }
  }

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final ViewTimeout timeout;
  private final WindowHistory history;
  private final BacklogMonitor backlog;
  private final LeaderPresence presence;
  private final TermClock clock;
  private final ProgressPace pace;
  private Window window;
  private NullifyVotes nextVotes;
  private long termWindow = -1;
  private long view = Views.BASE_VIEW;
  private long notarizedView = Views.BASE_VIEW;
  private long notarizedMs = ReplicaContext.NEVER_MS;
  private long inputNotarizedMs = ReplicaContext.NEVER_MS;
  private long waitStartMs;
  private long windowToEnd = -1;
  private long windowToEndMs;
  private long lastCountedWindow = -1;

  /** Whether every leader since a mandatory window has declined, including that window's. */
  private boolean areAllLeadersDeclining;

  public Pacemaker(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      ViewTimeout timeout,
      WindowHistory history,
      BacklogMonitor backlog) {
    this.backlog = backlog;
    this.history = history;
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.timeout = timeout;
    presence = new LeaderPresence(context, timeout);
    clock = new TermClock(context);
    pace = new ProgressPace(context, certificates, tree, timeout);
    window = new Window(-1, context.getNowMs(), new NullifyVotes(context, 0));
    nextVotes = new NullifyVotes(context, 0);
  }

  public long getTimeoutMs() {
    return timeout.getTimeoutMs();
  }

  /** Returns the time that a leader has from this node's input to the arrival of its block. */
  public long getResponseTimeoutMs() {
    return timeout.getResponseTimeoutMs();
  }

  /** Returns whether this view has taken longer than a whole window should. */
  public boolean isViewOverdue() {
    return getWaitMs() >= Tuning.TERM_WORK_MS;
  }

  /** Returns how long this node has been waiting for a block or a certificate in this view. */
  public long getWaitMs() {
    return context.getNowMs() - waitStartMs;
  }

  /** Returns how long the leader has been silent. That counts even while nothing is outstanding. */
  public long getLeaderSilenceMs() {
    return presence.getSilenceMs(window.number);
  }

  /** Returns the time since this node learned of a new notarization. */
  public long getIdleMs() {
    return context.getNowMs() - notarizedMs;
  }

  /** Like {@link #getIdleMs}, and leaves out the blocks that are known to be empty. */
  public long getInputIdleMs() {
    return context.getNowMs() - inputNotarizedMs;
  }

  public ProgressPace getPace() {
    return pace;
  }

  /** Returns whether a notarization or the window's start is recent enough to show progress. */
  public boolean hasRecentProgress() {
    return context.getNowMs() - Math.max(notarizedMs, window.startMs)
        < Tuning.HEARTBEAT_INTERVAL_MS;
  }

  /** Returns whether the current term has a notarized block. */
  public boolean hasNotarization() {
    return window.hasNotarization || window.number > termWindow;
  }

  /** Returns the first window of the current term. */
  public long getTermWindow() {
    return termWindow;
  }

  public long getTermWorkMs() {
    return clock.getTermWorkMs();
  }

  /** Returns whether the term's time stands still, because nothing is outstanding. */
  public boolean isIdle() {
    return !clock.isRunning();
  }

  public long getRoundTripMs() {
    return timeout.getRoundTripMs();
  }

  /**
   * Returns false if this node has learned of the window from a notarization, and has seen no block
   * of its leader. It may then have missed the finalizations that continued another term.
   */
  public boolean isLeaderKnown() {
    if (Views.getWindow(certificates.getNotarizedView()) < window.number
        || Views.getWindow(certificates.getCommittedView()) >= termWindow) {
      return true;
    }
    int leaderIndex = context.schedule.getLeader(window.number);
    return tree.getBlocksFrom(Views.getFirstView(termWindow)).stream()
        .anyMatch(block -> block.header().leaderIndex() == leaderIndex);
  }

  private boolean isLeaderGuessed() {
    return context.schedule.getTerms().isLeaderGuessed(window.number);
  }

  /** Returns whether the current window continues a term that has ended. */
  public boolean isWindowVoid() {
    return window.isVoid && view == certificates.getCurrentView();
  }

  /** Returns whether the leader has ended its term, or this node has given up on it. */
  public boolean isTermEnding() {
    return window.isVoid
        || window.hasTimedOut
        || window.votes.getLeaderView() != NullifyVotes.NO_VIEW;
  }

  /** Takes a commit. A window that a restarted node waits for must end in time regardless. */
  public void renewTerm() {
    if (windowToEnd < window.number || getRemainingRejoinWaitMs() > 0) {
      clock.renew();
    }
  }

  private long getRemainingRejoinWaitMs() {
    return windowToEndMs
        + (backlog.hasBacklog() ? BACKLOG_REJOIN_WAIT_MS : REJOIN_WAIT_MS)
        - context.getNowMs();
  }

  /** Takes an objection, after which no commit renews the term. */
  public void contestTerm() {
    clock.contest(timeout.getLeaderLimitMs());
    context.requestAdvance();
  }

  /** Returns the work time after which this node nullifies a window of another leader. */
  public long getWindowLimitMs() {
    return Tuning.TERM_WORK_MS + timeout.getAllowanceMs();
  }

  /**
   * Returns whether a leader must stop proposing before {@code delayMs} have passed.
   *
   * @param notarizationMs how long its last block will probably wait for a notarization
   */
  public boolean isLeaderTimeOver(long delayMs, long notarizationMs) {
    long workMs = clock.getWorkMs();
    return workMs + delayMs >= timeout.getLeaderLimitMs()
        || workMs + delayMs + notarizationMs >= getWindowLimitMs() - timeout.getAllowanceMs() / 2
        || (windowToEnd >= window.number
            && context.getNowMs() - window.startMs >= Tuning.MIN_WINDOW_MS
            && !isWindowEndNear());
  }

  /** Under load, the views of a window run out in time, which needs no change of leader. */
  private boolean isWindowEndNear() {
    long remainingCount = Views.getLastView(window.number) + 1 - view;
    return (getIdleMs() < getTimeoutMs() || backlog.hasBacklog())
        && clock.getWorkMs() + remainingCount * pace.getMeanGapMs()
            < Math.max(0, getRemainingRejoinWaitMs())
                + timeout.getLeaderLimitMs()
                - Tuning.HANDOFF_MS / 2;
  }

  /**
   * Returns whether the block at {@code view} should be a term's last, because the term would
   * otherwise end after its renewal. That would cost a second round of nullify votes.
   */
  public boolean isLastViewBeforeRenewal(long view, long spacingMs) {
    return clock.isContested()
        && !Terms.isRenewalView(view)
        && Terms.isRenewalView(view + 1)
        && isLeaderTimeOver((Terms.RENEWAL_VIEW_COUNT + 1) * spacingMs, 0);
  }

  /** Requires that {@link #updateView} has followed the current view. */
  public LeaderTargets computeTargets() {
    long cycleEndView =
        Terms.isCycleStart(window.number + 1)
            ? Views.getFirstView(window.number + 1)
            : NullifyVotes.NO_VIEW;
    long endView = Math.min(cycleEndView, window.votes.getLeaderView());
    long handoffView = cycleEndView - Tuning.HANDOFF_VIEW_COUNT;
    boolean isComplete = window.isVoid || view >= endView || isExecuted(endView - 1);
    boolean isNearEnd =
        isComplete
            || isTermEnding()
            || view >= handoffView
            || tree.hasBlockAt(handoffView)
            || clock.getWorkMs() >= timeout.getLeaderLimitMs() - Tuning.HANDOFF_MS;
    long lastWindow = window.number + (isNearEnd ? 1 : 0);
    while (lastWindow < window.number + Tuning.UPCOMING_WINDOW_COUNT
        && ((lastWindow > window.number && context.isContinued(lastWindow))
            || presence.isDeclined(lastWindow)
            || presence.isAbsent(lastWindow))) {
      lastWindow++;
    }
    return new LeaderTargets(
        window.number + (isComplete && !context.isContinued(window.number + 1) ? 1 : 0),
        lastWindow,
        context.schedule.getTerms().getTermWindow(lastWindow),
        countLagWindows());
  }

  /**
   * Skipped windows fit in any round trip, so one that is shorter than a full window has no lag.
   */
  private int countLagWindows() {
    long roundTripMs = timeout.getRoundTripMs();
    return roundTripMs >= Views.WINDOW_LENGTH * Tuning.MIN_BLOCK_INTERVAL_MS
        ? history.countEndedWindows(window.startMs - roundTripMs)
        : 0;
  }

  private boolean isExecuted(long blockView) {
    return tree.hasBlockAt(blockView)
        && tree.getBlocksFrom(blockView).getFirst().getExecuted() != null;
  }

  public void onHeartbeat(int nodeIndex) {
    presence.onHeartbeat(nodeIndex);
  }

  public void onDecline(int nodeIndex, long lastWindow) {
    presence.onDecline(nodeIndex, lastWindow);
  }

  public void onNullifyVote(int senderIndex, long votedView) {
    if (Views.getWindow(votedView) == window.number) {
      window.votes.addVote(senderIndex, votedView);
    } else if (Views.getWindow(votedView) == window.number + 1) {
      nextVotes.addVote(senderIndex, votedView);
    }
  }

  /**
   * Takes a new nullification, and returns whether it is the first to end a window early. One by
   * which a leader hands over after its whole time does not.
   */
  public boolean onNullification(Certificate nullification) {
    long number = nullification.statement().window();
    boolean isFirst = number > lastCountedWindow;
    lastCountedWindow = Math.max(lastCountedWindow, number);
    if (number != window.number) {
      return isFirst;
    }
    if (window.isVoid) {
      return false; // The end of its term has been counted.
    }
    // The leader's own vote can take longer to this node than the certificate.
    window.hasLeaderNullified =
        window.votes.getLeaderView() <= nullification.view()
            || nullification.signers().contains(context.schedule.getLeader(window.number));
    boolean isHandover =
        window.hasLeaderNullified
            && !window.hasTimedOut
            && (clock.isContested()
                || clock.getWorkMs() >= Tuning.TERM_WORK_MS - Tuning.HANDOFF_MS);
    if (isFirst && isHandover) {
      context.replica.listener().onHandover();
    }
    return isFirst && !isHandover;
  }

  /** Makes the end of {@code endedWindow} count as work. Requires a reason that the chain shows. */
  public void requestWindowEnd(long endedWindow) {
    if (endedWindow > windowToEnd) {
      windowToEnd = endedWindow;
      windowToEndMs = context.getNowMs();
    }
  }

  /** Follows the current view, and returns whether it entered a new window. */
  public boolean updateView() {
    long newView = certificates.getCurrentView();
    if (newView == view) {
      followTerm();
      return false;
    }
    window.longestWaitMs = Math.max(window.longestWaitMs, getWaitMs());
    if (view != Views.BASE_VIEW && certificates.getNotarizedView() > notarizedView) {
      notarizedMs = context.getNowMs();
      PendingBlock block =
          tree.find(
              certificates
                  .findHighestNotarization()
                  .map(Certificate::blockHash)
                  .orElse(Digest.ZERO));
      if (block == null || !block.header().hasEmptyBody()) {
        inputNotarizedMs = notarizedMs;
      }
      window.hasNotarization |= certificates.getNotarizedView() >= view;
      onHeartbeat(context.schedule.getLeader(Views.getWindow(certificates.getNotarizedView())));
      clock.setRunning(true);
    }
    notarizedView = certificates.getNotarizedView();
    boolean isNewWindow = Views.getWindow(newView) != window.number;
    pace.followView();
    if (isNewWindow) {
      rateWindow();
      startWindow(Views.getWindow(newView));
    } else if (window.hasNotarization
        && !window.hasTimedOut
        && clock.getWorkMs() >= timeout.getLeaderLimitMs() - Tuning.HANDOFF_MS
        && window.longestWaitMs < context.replica.config().viewTimeoutMs() / 2) {
      timeout.onWindowNotarized(window.longestWaitMs);
    }
    view = newView;
    waitStartMs = context.getNowMs();
    followTerm();
    return isNewWindow;
  }

  /** A late finalization or a commit can show that the current window is of another term. */
  private void followTerm() {
    long newTermWindow = context.schedule.getTerms().getTermWindow(window.number);
    if (newTermWindow != termWindow) {
      termWindow = newTermWindow;
      clock.reset();
      pace.onTermStarted();
    }
    window.isVoid =
        termWindow < window.number && Views.getWindow(notarizedView + 1) < window.number;
  }

  /**
   * The timers of other nodes may have run out first, so a window also counts as timed out if they
   * nullified it after half of the least timeout. A skipped window takes less.
   */
  private void rateWindow() {
    if (window.number < 0 || window.isVoid) {
      return;
    }
    int leaderIndex = context.schedule.getLeader(window.number);
    boolean isEndedByOthers =
        notarizedView < Views.getLastView(window.number)
            && !window.hasLeaderNullified
            && !presence.isDeclined(window.number);
    if ((window.hasTimedOut || isEndedByOthers)
        && clock.getWorkMs() >= context.replica.config().viewTimeoutMs() / 2) {
      timeout.onWindowFailed(
          context.getNodeId(leaderIndex),
          3L * context.getWeight(leaderIndex) >= context.epoch.snapshot().totalWeight());
    } else if (window.hasNotarization) {
      timeout.onWindowNotarized(window.longestWaitMs);
    }
  }

  private void startWindow(long number) {
    history.addWindows(window.number < 0 ? 1 : number - window.number, context.getNowMs());
    areAllLeadersDeclining =
        (window.isMandatory || areAllLeadersDeclining) && presence.isDeclined(window.number);
    window =
        new Window(
            number,
            context.getNowMs(),
            number == window.number + 1 ? nextVotes : new NullifyVotes(context, number));
    nextVotes = new NullifyVotes(context, number + 1);
    presence.onWindowStarted(number);
    // While all leaders decline, skipping finds no better one. See journal/slow-nodes.md.
    window.isMandatory =
        (areAllLeadersDeclining && !context.isContinued(number))
            || number - Math.ceilDiv(notarizedView + 1, Views.WINDOW_LENGTH)
                >= Tuning.MAX_SKIPPED_WINDOW_COUNT;
    if (window.isMandatory || isLeaderGuessed()) {
      presence.restartTimers();
    }
  }

  /** Starts the timers again, after a time in which this node could not observe the others. */
  public void restartTimers() {
    waitStartMs = context.getNowMs();
    presence.restartTimers();
    if (!context.isLeader(window.number)) {
      clock.skipPause();
    }
  }

  /**
   * Runs the timers up to now. The window's clock also runs for a little over a timeout after each
   * notarization, by when a node whose input waits has escalated it.
   *
   * @param isWaiting whether a block or a certificate is outstanding
   */
  public void runTimers(boolean isWaiting) {
    clock.setRunning(
        isWaiting || windowToEnd >= window.number || getIdleMs() < getTimeoutMs() * 3 / 2);
    if (!isWaiting) {
      waitStartMs = context.getNowMs();
    }
    timeout.onWait(getWaitMs());
  }

  /**
   * Returns the lowest view that this node should nullify, if there is one.
   *
   * @param isInputIgnored whether the leader has proposed no input for a timeout since this node
   *     sent it an escalated one. Its heartbeats and empty blocks then count as silence
   */
  public Optional<DueNullify> findDueNullify(boolean isInputIgnored) {
    if (view != certificates.getCurrentView()) {
      return Optional.empty(); // The timers are those of an earlier view until updateView runs.
    }
    if (window.isVoid) {
      return Optional.of(new DueNullify(view, HANDOVER_REASON));
    }
    boolean isDeclined = presence.isDeclined(window.number);
    if (!window.isMandatory && isDeclined && isLeaderKnown() && !isLeaderGuessed()) {
      return Optional.of(new DueNullify(view, "its leader declined or disconnected"));
    }
    // In a backlog, or if it must lead although it is slow, a leader has its term's time for a
    // block.
    boolean mayBeSlow = backlog.hasBacklog() || (window.isMandatory && isDeclined);
    boolean isSilent = pace.isLeaderStalled() || (isInputIgnored && !mayBeSlow) || isSilent();
    if (isSilent || clock.getWorkMs() >= getWindowLimitMs()) {
      window.hasTimedOut = true;
      return Optional.of(
          new DueNullify(
              view, isSilent ? "its leader is silent" : "the window reached its time limit"));
    }
    long leaderView = window.votes.getLeaderView();
    long followedView = Math.min(leaderView, window.votes.getHonestView());
    return followedView == NullifyVotes.NO_VIEW
        ? Optional.empty()
        : Optional.of(
            new DueNullify(
                Math.max(view, followedView),
                followedView == leaderView ? HANDOVER_REASON : "a third of the weight nullified"));
  }

  /** An idle leader gets one more heartbeat, since its silence delays nothing yet. */
  private boolean isSilent() {
    return getLeaderSilenceMs()
        >= getTimeoutMs() + (clock.isRunning() ? 0 : Tuning.HEARTBEAT_INTERVAL_MS);
  }
}

package coop.cirrane.consensus.pacing;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.StepDelays;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.safety.CertificateStore;
import java.util.Optional;

/** Decides whether this node is fit to lead and to relay. See journal/slow-nodes.md. */
public final class Availability {
  private final EpochContext context;
  private final CertificateStore certificates;
  private final ClockProbe clockProbe;
  private final ClientShare clientShare;
  private final BacklogMonitor backlog;
  private long caughtUpMs;

  public Availability(
      EpochContext context,
      CertificateStore certificates,
      ClockProbe clockProbe,
      ClientShare clientShare,
      BacklogMonitor backlog) {
    this.backlog = backlog;
    this.clientShare = clientShare;
    this.context = context;
    this.certificates = certificates;
    this.clockProbe = clockProbe;
    caughtUpMs = context.getNowMs();
  }

  public void tick() {
    if (!CatchUpRules.isLagging(certificates)) {
      caughtUpMs = context.getNowMs();
    }
  }

  /** A leader can keep its blocks from its successor, which then lags until it has fetched them. */
  private boolean isBehind() {
    return CatchUpRules.isLagging(certificates)
        && context.getNowMs() - caughtUpMs >= context.replica.config().viewTimeoutMs();
  }

  public boolean hasBacklog() {
    return backlog.hasBacklog();
  }

  public boolean isOverloaded() {
    return backlog.isOverloaded();
  }

  public boolean hasUsualRate() {
    return backlog.hasUsualRate();
  }

  /** Takes an overdue input of this node in a backlog, which shows that it has not drained. */
  public void renewBacklog() {
    backlog.renewBacklog();
  }

  /** Returns whether others would lead from a better position, and no backlog forbids a change. */
  public boolean isRemote() {
    return clockProbe.isRemote() && !hasBacklog();
  }

  /** Returns why other nodes would lead better, although this one still can. */
  public Optional<String> findHandoverReason() {
    if (context.delays.isOftenStalled()) {
      return Optional.of("its process is often stalled");
    }
    // The receipts of those clients would share a core with the leader's work.
    return clientShare.isLarge(context.getNodeCount())
            && !hasBacklog()
            && context.delays.getLoadPercent() >= Tuning.MIN_LOADED_PERCENT
        ? Optional.of("it serves a large share of the clients")
        : Optional.empty();
  }

  /** Returns why this node leaves its windows to others, if it does. */
  public Optional<String> findDeclineReason() {
    if (clockProbe.isClockWrong()) {
      return Optional.of("its clock is wrong");
    }
    if (clockProbe.isLinkSlow()) {
      return Optional.of("its round trips to peers exceed the view timeout");
    }
    // Behind a slow link, one fetched block makes a node lag, so the link is the reason to report.
    if (isBehind()) {
      return Optional.of("it is behind");
    }
    // Once its window has begun, the leader's own pace is the better guide.
    if (clockProbe.isBusierThanPeers() && !context.isLeader(certificates.getCurrentWindow())) {
      return Optional.of("it is much busier than its peers");
    }
    return context
        .delays
        .findSlowResource()
        // In an overload every node would decline, and each skipped window adds to the backlog.
        .filter(resource -> resource != StepDelays.Resource.CPU || !clockProbe.isClusterBusy())
        .map(
            resource ->
                switch (resource) {
                  case SIGNER -> "its signer is slow";
                  case DISK -> "its disk is slow";
                  case CPU -> "it is short of CPU time";
                })
        .or(this::findHandoverReason);
  }
}

package coop.cirrane.client;

/**
 * Bounds the load that a client adds by sending proposals again. A slow cluster looks like a faulty
 * node, and sending everything twice would slow it further; see journal/client-failover.md.
 */
final class ResendBudget {
  /** Why a proposal is sent again. */
  enum Cause {
    /** Its node has just fallen silent or behind. */
    FAILOVER,
    /** Its node looks healthy, but the receipt is overdue. */
    HEDGE,
    /** Its node is late with the acceptance or the receipt; see {@link StandbyMonitor}. */
    STANDBY,
    /** A node refused it for now. */
    RETRY
  }

  private static final double NS_PER_SECOND = 1e9;
  private static final double RATE_WINDOW_SECONDS = 2;
  private static final double MIN_FAILOVER_CAPACITY = 16;
  private static final double HEDGE_CAPACITY = 64;
  private static final double RETRY_WINDOW_SECONDS = 1;
  private static final double MIN_RETRY_COUNT = 8;

  /** A receipt is prompt within this time plus one and a half times the least latency. */
  private static final long PROMPT_MARGIN_NS = 100_000_000L;

  /** The least latency is forgotten at this rate per second, since the network can change. */
  private static final double LEAST_LATENCY_GROWTH = 0.02;

  /**
   * The standby's delay is this fraction of the usual latency, so a slow cluster gets less load.
   */
  private static final int STANDBY_DELAY_DIVISOR = 12;

  private static final long MIN_STANDBY_DELAY_NS = 20_000_000L;

  private static final long FAILOVER_RECOVERY_NS = 10_000_000_000L;
  private static final long MAX_LATENCY_SAMPLE_NS = 10_000_000_000L;

  private double failoverTokens = MIN_FAILOVER_CAPACITY;
  private double hedgeTokens = 8;
  private double standbyTokens = MIN_FAILOVER_CAPACITY;

  // About the counts of the last RETRY_WINDOW_SECONDS.
  private double recentOfferedCount;
  private double recentReceiptCount;
  private double recentRetryCount;

  /** About the number of proposals in the last {@link #RATE_WINDOW_SECONDS}. */
  private double recentProposalCount;

  private long smoothedLatencyNs;
  private double leastLatencyNs = MAX_LATENCY_SAMPLE_NS;
  private long timeNs;
  private long lastFailoverNs;
  private long lastOverloadNs;

  ResendBudget(long nowNs) {
    timeNs = nowNs;
    lastFailoverNs = nowNs - FAILOVER_RECOVERY_NS;
    lastOverloadNs = nowNs;
  }

  /** Adds a small income, so that a client without traffic still makes progress. */
  void advanceTime(long nowNs) {
    double seconds = (nowNs - timeNs) / NS_PER_SECOND;
    timeNs = nowNs;
    recentProposalCount *= Math.exp(-seconds / RATE_WINDOW_SECONDS);
    leastLatencyNs =
        Math.min(MAX_LATENCY_SAMPLE_NS, leastLatencyNs * (1 + LEAST_LATENCY_GROWTH * seconds));
    double retryDecay = Math.exp(-seconds / RETRY_WINDOW_SECONDS);
    recentOfferedCount *= retryDecay;
    recentReceiptCount *= retryDecay;
    recentRetryCount *= retryDecay;
    addTokens(seconds, seconds / 2);
    addStandbyTokens(seconds / 2);
  }

  /** One failover may move all recent proposals. Repeated failovers may move a tenth. */
  void recordProposal() {
    recentProposalCount++;
    addTokens(timeNs - lastFailoverNs >= FAILOVER_RECOVERY_NS ? 1 : 0.1, 0.02);
    recentOfferedCount++;
  }

  /**
   * A useful hedge is free.
   *
   * @param isSentOnce whether {@code latencyNs} covers the decision. A node answers a second copy
   *     of a decided proposal at once, and no retry would be prompt compared with that.
   */
  void recordReceipt(long latencyNs, boolean isFromHedge, boolean isSentOnce) {
    long sampleNs = Math.min(latencyNs, MAX_LATENCY_SAMPLE_NS);
    smoothedLatencyNs += smoothedLatencyNs == 0 ? sampleNs : (sampleNs - smoothedLatencyNs) / 16;
    addTokens(0, isFromHedge ? 1 : 0);
    addStandbyTokens(0.15);
    recentReceiptCount++;
    if (isSentOnce) {
      leastLatencyNs = Math.min(leastLatencyNs, (double) latencyNs);
    }
  }

  /** Returns whether the cluster decides, so that an overload refusal is not due to an outage. */
  boolean hasRecentReceipts() {
    return recentReceiptCount >= 0.1;
  }

  /** Records that a node has refused any proposal as overloaded. */
  void recordOverload() {
    lastOverloadNs = timeNs;
  }

  /**
   * A retry that succeeds pays for two more.
   *
   * @param isExcessLoad whether a working cluster refused it; then a slow receipt counts only after
   *     the refusals have ended, since it can also be due to slow votes
   */
  void recordRetriedReceipt(long latencyNs, boolean isExcessLoad) {
    boolean isOverloaded =
        isExcessLoad && timeNs - lastOverloadNs < RETRY_WINDOW_SECONDS * NS_PER_SECOND;
    if (!isOverloaded || latencyNs <= 1.5 * leastLatencyNs + PROMPT_MARGIN_NS) {
      recentRetryCount -= 2;
    }
  }

  /** A permanent refusal is an answer too, so it pays for the retry that obtained it. */
  void recordRefusal() {
    recentRetryCount -= Math.clamp(recentRetryCount, 0, 1);
  }

  /**
   * Beside a steady load, retries without a prompt receipt add a tenth. A backlog without such a
   * load, like the rest of a large file, is retried at twice the rate of the receipts.
   */
  private double getRetryLimit() {
    double steadyCount = Math.min(recentOfferedCount, recentReceiptCount);
    // The minimum yields to a steady load, since a cluster has hundreds of such clients.
    return Math.max(1, MIN_RETRY_COUNT - steadyCount)
        + Math.max(steadyCount / 10, 2 * recentReceiptCount - 20 * recentOfferedCount);
  }

  /** Returns how long a receipt may take at present before it counts as overdue. */
  long getUsualLatencyBoundNs() {
    return 3 * smoothedLatencyNs;
  }

  /** Returns by how much a node may be late before the standby takes its place. */
  long getStandbyDelayNs() {
    return Math.max(MIN_STANDBY_DELAY_NS, smoothedLatencyNs / STANDBY_DELAY_DIVISOR);
  }

  boolean hasToken(Cause cause) {
    return switch (cause) {
      case FAILOVER -> failoverTokens >= 1;
      case HEDGE -> hedgeTokens >= 1;
      case STANDBY -> standbyTokens >= 1;
      case RETRY -> recentRetryCount + 1 <= getRetryLimit();
    };
  }

  void spendToken(Cause cause) {
    switch (cause) {
      case FAILOVER -> {
        failoverTokens--;
        lastFailoverNs = timeNs;
      }
      case HEDGE -> hedgeTokens--;
      case STANDBY -> standbyTokens--;
      case RETRY -> recentRetryCount++;
    }
  }

  private void addStandbyTokens(double income) {
    standbyTokens = Math.min(MIN_FAILOVER_CAPACITY + recentProposalCount, standbyTokens + income);
  }

  private void addTokens(double failoverIncome, double hedgeIncome) {
    failoverTokens =
        Math.min(MIN_FAILOVER_CAPACITY + recentProposalCount, failoverTokens + failoverIncome);
    hedgeTokens = Math.min(HEDGE_CAPACITY, hedgeTokens + hedgeIncome);
  }
}

package coop.cirrane.consensus.ordering;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.core.block.Block;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Spaces a leader's blocks. They follow at the block interval while notarizations keep up. Late
 * notarizations mean busy cores, so blocks then become fewer and larger. See
 * journal/block-pacing.md.
 */
final class BlockPacer {
  private static final long MAX_EXTRA_MS = Tuning.PROMPT_NOTARIZATION_MS / 2;

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BallotArrivals arrivals;

  /** By view, when this node built the blocks that are not notarized yet. */
  private final NavigableMap<Long, Long> builtMsByView = new TreeMap<>();

  private long lastBuiltMs = ReplicaContext.NEVER_MS;

  /** A leader whose build took long first sends that block, and reads the inputs that arrived. */
  private long readUntilMs = ReplicaContext.NEVER_MS;

  private boolean isLastBlockSmall;

  /** Whether the ballots on a block have become complete since the last build. */
  private boolean isDecisionWaiting;

  /** The recent time from the start of a block to its notarization. */
  private double meanNotarizationMs;

  /** Whether something other than this node's speed has delayed the next block. */
  private boolean hasWaited;

  /** By how much this node's last blocks in this term were late, less what others made up. */
  private long lagMs;

  BlockPacer(EpochContext context, CertificateStore certificates) {

    this.context = context;
    this.certificates = certificates;
    arrivals = new BallotArrivals(context);
  }

  /**
   * Each block costs every node a fixed time, so the interval grows with this node's load, which
   * includes a follower's work.
   */
  long getBlockIntervalMs() {
    long minMs = getMinIntervalMs();
    double load =
        (double) (context.delays.getLoadPercent() - Tuning.PACED_LOAD_PERCENT)
            / (100 - Tuning.PACED_LOAD_PERCENT);
    return minMs
        + Math.round(Math.max(0, Tuning.MAX_BLOCK_INTERVAL_MS - minMs) * Math.clamp(load, 0, 1));
  }

  private long getMinIntervalMs() {
    int configuredMs = context.replica.config().blockIntervalMs();
    return configuredMs > 0
        ? configuredMs
        : Math.min(
            isDecisionWaiting
                ? Tuning.DECIDING_BLOCK_INTERVAL_MS
                : Tuning.LARGE_CLUSTER_BLOCK_INTERVAL_MS,
            Tuning.MIN_BLOCK_INTERVAL_MS + context.getNodeCount() / Tuning.NODES_PER_INTERVAL_MS);
  }

  /** Returns whether a further block must wait for a notarization, however long that takes. */
  boolean isPipelineFull(long unnotarizedCount) {
    return unnotarizedCount >= 2L * context.replica.config().pipelineDepth() - 1;
  }

  /** Returns the earliest time of a block that has {@code unnotarizedCount} such ancestors. */
  long getAllowedMs(long unnotarizedCount) {
    return Math.max(lastBuiltMs + getSpacingMs(unnotarizedCount), readUntilMs);
  }

  /** Each unnotarized block beyond the pipeline depth adds one interval. */
  private long getSpacingMs(long unnotarizedCount) {
    long excessCount = unnotarizedCount + 1 - context.replica.config().pipelineDepth();
    long intervalMs = getBlockIntervalMs();
    if (isLastBlockSmall && excessCount <= 0) {
      return Math.clamp(Tuning.MIN_BLOCK_INTERVAL_MS / 2, intervalMs / 3, intervalMs / 2);
    }
    // Late notarizations show busy cores, which fewer blocks relieve.
    long extraMs = Math.round(meanNotarizationMs - Tuning.PROMPT_NOTARIZATION_MS) / 2;
    return Math.max(
        getMinIntervalMs() + (builtMsByView.isEmpty() ? 0 : Math.clamp(extraMs, 0, MAX_EXTRA_MS)),
        Math.max(1, 1 + excessCount) * intervalMs);
  }

  /** Returns the likely time from a block that is built now to the next, which may be the build. */
  long estimateSpacingMs(long unnotarizedCount) {
    long spacingMs = Math.max(1, getSpacingMs(unnotarizedCount));
    return isLastBlockSmall
        ? spacingMs
        : Math.max(spacingMs, Math.min(context.getNowMs() - lastBuiltMs, Tuning.HANDOFF_MS));
  }

  /** Takes records for this node's blocks, and returns whether the next one may be due earlier. */
  boolean onRecords(List<SubmittedRecord> records) {
    long intervalMs = getMinIntervalMs();
    isDecisionWaiting |= arrivals.addRecords(records);
    return getMinIntervalMs() < intervalMs;
  }

  /** Notes that the next block waits for an input or for a notarization. */
  void onWait() {
    hasWaited = true;
  }

  /**
   * Takes the start of a block, and returns whether this node has been much slower than the leaders
   * before it for several blocks. One late block counts no more than an interval.
   */
  boolean updateLag(long usualGapMs, boolean isPaceComparable) {
    long intervalMs = getBlockIntervalMs();
    long toleratedMs =
        Math.max(
            Math.max(usualGapMs, Tuning.PROMPT_NOTARIZATION_MS / 2) * 3 / 2,
            getSpacingMs(0) * 5 / 4);
    lagMs =
        hasWaited || !isPaceComparable
            ? 0
            : Math.max(
                0, lagMs + Math.min(intervalMs, context.getNowMs() - lastBuiltMs - toleratedMs));
    return lagMs > 2 * intervalMs;
  }

  /** Continues at the pace of the earlier leaders, until this node has measured its own. */
  void startTerm(long usualGapMs) {
    hasWaited = true;
    builtMsByView.clear();
    long extraMs = Math.min(usualGapMs - getMinIntervalMs(), MAX_EXTRA_MS);
    meanNotarizationMs = Tuning.PROMPT_NOTARIZATION_MS + 2.0 * extraMs;
  }

  void measureNotarizations() {
    Map<Long, Long> notarized = builtMsByView.headMap(certificates.getCurrentView());
    for (long builtMs : notarized.values()) {
      meanNotarizationMs += (context.getNowMs() - builtMs - meanNotarizationMs) / 4;
    }
    notarized.clear();
  }

  /** Returns how long the oldest of this node's unnotarized blocks has waited. */
  long getNotarizationWaitMs() {
    return builtMsByView.isEmpty() ? 0 : context.getNowMs() - builtMsByView.firstEntry().getValue();
  }

  void onBlockBuilt(Block block, long startMs) {
    lastBuiltMs = startMs;
    hasWaited = false;
    isDecisionWaiting = false;
    arrivals.onBlockBuilt(block.header().height());
    readUntilMs = context.getNowMs() + getBlockIntervalMs() / 4;
    builtMsByView.put(block.view(), startMs);

    // An empty block after a large one shows that a backlog has excluded the inputs.
    if (!block.header().hasEmptyBody()) {
      isLastBlockSmall = block.getBodyByteCount() < Tuning.SMALL_BLOCK_BYTES;
    }
  }

  void onBlockSent() {
    readUntilMs = Math.max(readUntilMs, context.getNowMs() + 2);
  }
}

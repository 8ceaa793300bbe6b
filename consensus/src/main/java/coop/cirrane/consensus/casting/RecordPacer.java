package coop.cirrane.consensus.casting;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.TokenBucket;
import coop.cirrane.ledger.page.PageView;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The pauses between a node's records on final pages. Every node verifies and counts each record,
 * so at a high rate of deferred choices a node collects them first. See journal/record-pacing.md.
 */
final class RecordPacer {
  /** What all nodes together sign on open proposals, before {@link #MAX_PROMPT_PAUSE_MS}. */
  private static final int PROMPT_RECORDS_PER_SECOND = 3_000;

  private static final long MAX_PROMPT_PAUSE_MS = 300;

  /** Takes the place of the window of unrecorded records, which a lagging node cannot observe. */
  private static final long LAGGING_PAUSE_MS = 200;

  /** Late records with this many ballots show a high rate, at which none is aggregated. */
  private static final int MIN_PACED_LATE_BALLOT_COUNT = 64;

  /** Makes all nodes together sign 500 such records a second. */
  private static final int LATE_PAUSE_MS_PER_NODE = 2;

  /** Above 1, so that two nodes that decide a proposal together both end their pauses. */
  private static final int DECIDING_WEIGHT_FACTOR = 2;

  /** Covers a pause, the clock skew of a leader, and the way into its block. */
  private static final long DEADLINE_MARGIN_MS = 3_000;

  /** Bounds the search for an urgent choice. A longer queue is a backlog. */
  private static final int MAX_SEARCHED_PAGE_COUNT = 128;

  private final OwnChoices choices;
  private final long[] pauseEndsMs = new long[TokenBucket.values().length];

  private long promptPauseEpoch = -1;
  private long promptPauseMs;

  /** The {@link OwnChoices#getEnqueueCount} that {@link #isUrgent} describes. */
  private long searchedCount = -1;

  private boolean isUrgent;

  RecordPacer(OwnChoices choices) {
    this.choices = choices;
    Arrays.fill(pauseEndsMs, ReplicaContext.NEVER_MS);
  }

  /** Returns a value up to 0 if no pause runs. */
  long getRemainingPauseMs(EpochContext context, TokenBucket bucket) {
    return pauseEndsMs[bucket.ordinal()] - context.getNowMs();
  }

  /** Follows a record that has emptied its queue. A small one shows a rate that needs no pause. */
  void startPause(CastingEpoch epoch, TokenBucket bucket, int ballotCount) {
    EpochContext context = epoch.context();
    long pauseMs =
        switch (bucket) {
          case PROMPT ->
              ballotCount > RecordSigner.MAX_AGGREGATED_BALLOT_COUNT
                  ? getPromptPauseMs(context)
                  : 0;
          case BACKLOG -> 0;
          case LATE ->
              ballotCount >= MIN_PACED_LATE_BALLOT_COUNT
                  ? (long) LATE_PAUSE_MS_PER_NODE * context.getNodeCount()
                  : 0;
        };
    pauseEndsMs[bucket.ordinal()] =
        context.getNowMs() + Math.max(pauseMs, epoch.isLagging() ? LAGGING_PAUSE_MS : 0);
  }

  /** Rates in proportion to the square roots of the weights minimize the mean wait by weight. */
  private long getPromptPauseMs(EpochContext context) {
    if (promptPauseEpoch != context.getEpochNumber()) {
      promptPauseEpoch = context.getEpochNumber();
      double rootSum =
          IntStream.range(0, context.getNodeCount())
              .mapToDouble(nodeIndex -> Math.sqrt(context.getWeight(nodeIndex)))
              .sum();
      double recordsPerSecond =
          PROMPT_RECORDS_PER_SECOND * Math.sqrt(context.getWeight(context.selfIndex)) / rootSum;
      promptPauseMs = Math.min(MAX_PROMPT_PAUSE_MS, (long) (1_000 / recordsPerSecond));
    }
    return promptPauseMs;
  }

  /** Returns whether an unsigned choice on an open proposal must not wait for the pause to end. */
  boolean hasUrgentChoice(CastingEpoch epoch, EngineState tip) {
    if (searchedCount != choices.getEnqueueCount()) {
      searchedCount = choices.getEnqueueCount();
      isUrgent =
          choices.getQueue(TokenBucket.PROMPT).reversed().stream()
              .limit(MAX_SEARCHED_PAGE_COUNT)
              .anyMatch(page -> page.isFinal && hasUrgentChoice(epoch, tip, page));
    }
    return isUrgent;
  }

  /**
   * A proposal that was close to its outcome in the final state and is still open at the tip waits
   * for few nodes. The tip alone would also select each tally that is about to pass its threshold.
   */
  private static boolean hasUrgentChoice(CastingEpoch epoch, EngineState tip, PageChoices page) {
    PageView view = page.findView(tip).orElse(null);
    EngineState finalized = epoch.getFinalizedState();
    long weight = (long) DECIDING_WEIGHT_FACTOR * epoch.context().getWeight(epoch.getSelfIndex());
    long nearDeadlineMs = epoch.context().replica.getBlockTimeMs(tip) + DEADLINE_MARGIN_MS;
    return view != null
        && page.hasUnsignedChoice(
            position -> {
              long yesWeight = page.getChoice(position) == Choice.YES ? weight : 0;
              return view.isOpen(position)
                  && (view.layout().getDeadlineMs(position) < nearDeadlineMs
                      || finalized.isDecidable(
                          page.firstNumber + position, yesWeight, weight - yesWeight));
            });
  }
}

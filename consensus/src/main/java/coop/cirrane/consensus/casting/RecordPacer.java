package coop.cirrane.consensus.casting;

import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.TokenBucket;
import coop.cirrane.ledger.page.PageView;
import java.util.Arrays;
import java.util.SequencedSet;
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

  /** Makes all nodes together sign 250 late records a second, before the cap. */
  private static final long LATE_PAUSE_MS_PER_NODE = 4;

  private static final long MAX_LATE_PAUSE_MS = 2_000;

  /** Above 1, so that two nodes that decide a proposal together both end their pauses. */
  private static final int DECIDING_WEIGHT_FACTOR = 2;

  /** Covers a pause, the clock skew of a leader, and the way into its block. */
  private static final long DEADLINE_MARGIN_MS = 3_000;

  /** Bounds the search for an urgent choice. A longer queue is a backlog. */
  private static final int MAX_SEARCHED_PAGE_COUNT = 128;

  /** The state of one bucket. */
  private static final class Pace {
    long pauseEndMs = ReplicaContext.NEVER_MS;

    /** What the records have held since the queue was last empty. */
    long ballotCount;

    /** The {@link OwnChoices#getEnqueueCount} that {@link #isUrgent} describes. */
    long searchedCount = -1;

    boolean isUrgent;
  }

  private final OwnChoices choices;
  private final Pace[] paces = new Pace[TokenBucket.values().length];

  private long promptPauseEpoch = -1;
  private long promptPauseMs;

  RecordPacer(OwnChoices choices) {
    this.choices = choices;
    Arrays.setAll(paces, _ -> new Pace());
  }

  /** Returns a value up to 0 if no pause runs. */
  long getRemainingPauseMs(EpochContext context, TokenBucket bucket) {
    return paces[bucket.ordinal()].pauseEndMs - context.getNowMs();
  }

  /**
   * The record that empties its queue starts a pause, unless the queue held so few ballots that the
   * rate needs none.
   */
  void onRecord(CastingEpoch epoch, TokenBucket bucket, int recordBallotCount) {
    Pace pace = paces[bucket.ordinal()];
    pace.ballotCount += recordBallotCount;
    if (choices.getQueue(bucket).isEmpty()) {
      long pauseMs = computePauseMs(epoch.context(), bucket, pace.ballotCount);
      pace.ballotCount = 0;
      if (pauseMs > 0 || epoch.isLagging()) {
        pace.pauseEndMs =
            epoch.context().getNowMs()
                + Math.max(pauseMs, epoch.isLagging() ? LAGGING_PAUSE_MS : 0);
      }
    }
  }

  /** Prompt records take most late choices along, so their pauses also show a high rate. */
  private long computePauseMs(EpochContext context, TokenBucket bucket, long ballotCount) {
    return switch (bucket) {
      case PROMPT ->
          ballotCount > RecordSigner.MAX_AGGREGATED_BALLOT_COUNT ? getPromptPauseMs(context) : 0;
      case BACKLOG -> 0;
      case LATE ->
          ballotCount >= MIN_PACED_LATE_BALLOT_COUNT
                  || getRemainingPauseMs(context, TokenBucket.PROMPT) > -MAX_LATE_PAUSE_MS
              ? Math.min(MAX_LATE_PAUSE_MS, LATE_PAUSE_MS_PER_NODE * context.getNodeCount())
              : 0;
    };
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

  /** Returns whether an unsigned choice in the bucket's queue must not wait for the pause's end. */
  boolean hasUrgentChoice(CastingEpoch epoch, EngineState tip, TokenBucket bucket) {
    Pace pace = paces[bucket.ordinal()];
    if (pace.searchedCount != choices.getEnqueueCount()) {
      pace.searchedCount = choices.getEnqueueCount();
      SequencedSet<PageChoices> queue = choices.getQueue(bucket);
      pace.isUrgent =
          (bucket == TokenBucket.LATE ? queue : queue.reversed())
              .stream()
                  .limit(MAX_SEARCHED_PAGE_COUNT)
                  .anyMatch(page -> page.isFinal && hasUrgentChoice(epoch, tip, page));
    }
    return pace.isUrgent;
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
              return view.layout().getDeadlineMs(position) < nearDeadlineMs
                  || (view.isOpen(position)
                      && finalized.isDecidable(
                          page.firstNumber + position, yesWeight, weight - yesWeight));
            });
  }
}

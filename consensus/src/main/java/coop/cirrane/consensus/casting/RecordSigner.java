package coop.cirrane.consensus.casting;

import static com.google.common.base.Preconditions.checkState;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.casting.PendingRecords.PendingRecord;
import coop.cirrane.consensus.casting.PendingRecords.Window;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.SubmittedRecord;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.RecordBudget;
import coop.cirrane.ledger.engine.TokenBucket;
import coop.cirrane.ledger.page.PageView;
import coop.cirrane.ledger.voter.Voter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Turns queued choices into signed records, within the voter's tokens. While it has tokens to
 * spare, each page gets its own record, which other nodes sign too. Else one record takes many.
 * Only a window of records awaits a block, so while the ledger is late, choices accumulate here and
 * then share a record. See journal/late-records-cost-less.md.
 */
final class RecordSigner {
  /** Keeps a record within 8 KiB, and within 16 KiB of a leader's memory. */
  private static final int MAX_WORD_COUNT = 600;

  /** The records that can follow each other without a pause. The ledger allows at least 20. */
  private static final int BURST_COUNT = 8;

  /** The choices of this many proposals are likely to equal those of many other nodes. */
  static final int MAX_AGGREGATED_BALLOT_COUNT = 8;

  /** The least mean interval between two records on cold or on decided pages. */
  private static final int BACKGROUND_INTERVAL_MS = 100;

  /** Leaves a margin to the ledger's burst, which a backlog before a deadline needs. */
  private static final long BACKGROUND_BURST_MS = BallotLimits.BURST_MS * 9 / 10;

  /** What a refusal costs, so that a signer that keeps refusing is asked about 4 times a second. */
  private static final int REFUSAL_TOKEN_COUNT = 24;

  /** The unrecorded records that all nodes share by weight, beyond one each. */
  private static final int SHARED_WINDOW_SIZE = 1_024;

  /**
   * A late record on many old pages ends at a multiple of this number. Nodes that return together
   * then sign the same ranges, whose pages a block pays for once.
   */
  private static final int LATE_RANGE_LENGTH = 2_048;

  /** A page of this age counts as old even if another node's late record has made it hot. */
  private static final long MIN_OLD_PAGE_AGE_MS = 10_000;

  private static final int MIN_LATE_RANGE_LOAD = RecordBudget.MAX_SAFE_LOAD / 8;

  /** The further records of one page that the blocks in flight need. */
  private static final int PIPELINE_WINDOW_SIZE = 6;

  private final OwnChoices choices;
  private final PendingRecords records;
  private final OwnFence fence;
  private final Supplier<CastingEpoch> getEpoch;

  /** By bucket, the time at which all of this node's records so far have earned their tokens. */
  private final long[] earnedMs = new long[TokenBucket.values().length];

  private final RecordPacer pacer;
  private long wakeUpMs = ReplicaContext.NEVER_MS;

  RecordSigner(
      OwnChoices choices, PendingRecords records, OwnFence fence, Supplier<CastingEpoch> getEpoch) {
    this.choices = choices;
    this.records = records;
    this.fence = fence;
    this.getEpoch = getEpoch;
    pacer = new RecordPacer(choices);
    Arrays.fill(earnedMs, ReplicaContext.NEVER_MS);
  }

  /** Requires that {@code tip} holds this process's fence, and that the signer has its headers. */
  void signDueRecords(CastingEpoch epoch, EngineState tip) {
    for (TokenBucket bucket : TokenBucket.values()) {
      if (!choices.getQueue(bucket).isEmpty()) {
        signQueue(epoch, tip, bucket);
      }
    }
  }

  /** An open window admits the whole queue, so that a backlog does not wait for each record. */
  private void signQueue(CastingEpoch epoch, EngineState tip, TokenBucket bucket) {
    EpochContext context = epoch.context();
    SequencedSet<PageChoices> queue = choices.getQueue(bucket);
    int windowSize = getWindowSize(context);
    boolean allowsMerged = isMergedRecordDue(epoch, tip, bucket, windowSize);
    while (!queue.isEmpty()
        && (allowsMerged || !(queue.getLast().isFinal || epoch.isLagging()))
        && records.hasCapacity(epoch, bucket)) {
      long intervalMs = getIntervalMs(context, bucket);
      long debtMs = Math.max(0, earnedMs[bucket.ordinal()] - context.getNowMs());
      long waitMs =
          debtMs
              - (bucket == TokenBucket.PROMPT
                  ? (BURST_COUNT - 1) * intervalMs
                  : BACKGROUND_BURST_MS);
      if (waitMs > 0) {
        scheduleWakeUp(context, waitMs);
        return;
      }
      boolean allowsSinglePage =
          records.isWindowOpen(bucket, Window.SINGLE_PAGE, windowSize + PIPELINE_WINDOW_SIZE, tip);
      if (!allowsMerged) {
        if (!allowsSinglePage) {
          return;
        }
        queue.addFirst(queue.getLast());
      }
      boolean isSinglePage =
          !allowsMerged
              || (allowsSinglePage
                  && debtMs / intervalMs + queue.size() <= BURST_COUNT / 2
                  && queue.stream().allMatch(page -> gainsFromOwnRecord(context, page)));
      if (!signRecord(epoch, tip, bucket, isSinglePage, allowsSinglePage)) {
        return;
      }
    }
  }

  /** No window applies to a lagging node, whose tip cannot show what has been recorded. */
  private boolean isMergedRecordDue(
      CastingEpoch epoch, EngineState tip, TokenBucket bucket, int windowSize) {
    long pauseMs = pacer.getRemainingPauseMs(epoch.context(), bucket);
    boolean isDue =
        pauseMs <= 0
            && (epoch.isLagging() || records.isWindowOpen(bucket, Window.MERGED, windowSize, tip));
    if (pauseMs > 0) {
      scheduleWakeUp(epoch.context(), pauseMs);
    }
    return isDue
        || (bucket != TokenBucket.BACKLOG
            && !epoch.isLagging()
            && pacer.hasUrgentChoice(epoch, tip, bucket)
            && records.isWindowOpen(bucket, Window.MERGED, windowSize + 1, tip));
  }

  /** The record of a new opening can become void, and any other gains only from an aggregate. */
  private static boolean gainsFromOwnRecord(EpochContext context, PageChoices page) {
    return !page.isFinal
        || !page.hasUnsignedChoice()
        || isAggregateLikely(context, collectUnsignedChoices(List.of(page)), List.of(page));
  }

  private static int getWindowSize(EpochContext context) {
    long weight = context.getWeight(context.selfIndex);
    return 1 + (int) (SHARED_WINDOW_SIZE * weight / context.epoch.snapshot().totalWeight());
  }

  /** A fifth of the prompt tokens stays unused, since blocks record at uneven times. */
  private static long getIntervalMs(EpochContext context, TokenBucket bucket) {
    return Math.max(
        getTokenIntervalMs(context) * 5 / 4,
        bucket == TokenBucket.PROMPT ? 1 : BACKGROUND_INTERVAL_MS);
  }

  private static long getTokenIntervalMs(EpochContext context) {
    return BallotLimits.getTokenIntervalMs(
        context.epoch.snapshot(), context.selfIndex, TokenBucket.TOKENS_PER_SECOND);
  }

  private void scheduleWakeUp(EpochContext context, long waitMs) {
    if (wakeUpMs <= context.getNowMs() && waitMs < Tuning.TICK_INTERVAL_MS) {
      wakeUpMs = context.getNowMs() + waitMs;
      context.runLater(waitMs, context::requestAdvance);
    }
  }

  /** Returns false if no queued page of {@code tip} has an unsigned choice. */
  private boolean signRecord(
      CastingEpoch epoch,
      EngineState tip,
      TokenBucket bucket,
      boolean isSinglePage,
      boolean allowsAggregate) {
    EpochContext context = epoch.context();
    if (bucket != TokenBucket.PROMPT) {
      choices.sortByDeadline(bucket, tip.timestampMs());
    }
    Set<PageChoices> queue = choices.getQueue(bucket);
    List<PageChoices> pages = new ArrayList<>();
    List<PageChoices> skippedPages = new ArrayList<>();
    long load = 0;
    long coldLoad = 0;
    long oldLoad = 0;
    int wordCount = 0;
    while (!queue.isEmpty() && (pages.isEmpty() || !isSinglePage)) {
      PageChoices page = queue.iterator().next();
      PageView view = page.findView(tip).orElse(null);
      int pageLoad = view == null ? 0 : view.layout().getLoad(context.getNodeCount());
      boolean isAllHot = coldLoad == 0 && (view == null || view.isHot());
      if (load + pageLoad > (isAllHot ? RecordBudget.MAX_HOT_LOAD : RecordBudget.MAX_SAFE_LOAD)
          || wordCount + page.getWordCount() > MAX_WORD_COUNT
          || (!pages.isEmpty() && !isWithinSpan(pages.getFirst(), page))
          || (bucket == TokenBucket.LATE
              && oldLoad >= MIN_LATE_RANGE_LOAD
              && page.firstNumber / LATE_RANGE_LENGTH
                  != pages.getLast().firstNumber / LATE_RANGE_LENGTH)) {
        break;
      }
      // No signature may contradict the final tally, which an earlier process may have filled.
      choices.settlePage(page, epoch.getFinalizedState(), context.selfIndex);
      queue.remove(page);
      if (page.hasUnsignedChoice() && view == null) {
        skippedPages.add(page); // The next commits make it part of the tip, or remove it.
      } else if (page.hasUnsignedChoice() && view != null) {
        pages.add(page);
        load += pageLoad;
        coldLoad += view.isHot() ? 0 : pageLoad;
        oldLoad +=
            tip.timestampMs() - page.opening.timestampMs() >= MIN_OLD_PAGE_AGE_MS ? pageLoad : 0;
        wordCount += page.getWordCount();
      }
    }
    queue.addAll(skippedPages);
    if (pages.isEmpty()) {
      return false;
    }
    long tokenCount = 1 + coldLoad / TokenBucket.COLD_LOAD_PER_TOKEN;
    takeTokens(context, bucket, tokenCount);
    if (bucket == TokenBucket.BACKLOG && tokenCount == 1) {
      takeTokens(context, TokenBucket.PROMPT, 1); // As the ledger does.
    }
    pages.sort(Comparator.comparingLong(page -> page.firstNumber));
    RangeChoices unsigned = collectUnsignedChoices(pages);
    if (pages.getFirst().isFinal || epoch.isLagging()) {
      pacer.onRecord(epoch, bucket, unsigned.countBallots());
    }
    boolean isAggregated = allowsAggregate && isAggregateLikely(context, unsigned, pages);
    Window window =
        isAggregated || (isSinglePage && !pages.getFirst().isFinal)
            ? Window.SINGLE_PAGE
            : Window.MERGED;
    requestSignature(epoch, new PendingRecord(bucket, window, unsigned, pages), isAggregated);
    return true;
  }

  private static boolean isWithinSpan(PageChoices first, PageChoices page) {
    return ChoiceWords.getWordIndex(Math.abs(page.firstNumber - first.firstNumber))
        < RangeChoices.MAX_WORD_SPAN / 4;
  }

  private void takeTokens(EpochContext context, TokenBucket bucket, long tokenCount) {
    long intervalMs =
        Math.max(getIntervalMs(context, bucket), tokenCount * getTokenIntervalMs(context));
    earnedMs[bucket.ordinal()] =
        Math.max(earnedMs[bucket.ordinal()], context.getNowMs()) + intervalMs;
  }

  private static RangeChoices collectUnsignedChoices(List<PageChoices> pages) {
    Map<Long, Long> wordsByIndex = new TreeMap<>();
    pages.forEach(page -> page.copyUnsignedWords(wordsByIndex));
    RangeChoices.Builder builder = new RangeChoices.Builder();
    wordsByIndex.forEach(
        (index, word) -> checkState(builder.tryAddWord(index, word), "a record exceeds a limit"));
    return builder.build();
  }

  private void requestSignature(CastingEpoch epoch, PendingRecord record, boolean isAggregated) {
    records.addRecord(record);
    PageChoices lastPage = record.pages.getLast();
    Voter voter = epoch.getVoter();
    if (lastPage.firstNumber >= voter.fenceEndNumber()) {
      fence.chain.provePageIfOld(lastPage);
    }
    // The signer cannot know a choice from before the upgrade until it has seen the page.
    record.pages.stream()
        .filter(page -> page.opening.extension().isEmpty())
        .forEach(fence.chain::provePage);
    fence.requestUnderFence(
        new BallotRequest.SignRecord(lastPage.getAnchor(voter), record.choices, isAggregated),
        result -> onResult(record, result));
  }

  /** A BLS signature costs several Ed25519 ones, and helps only if many nodes sign its message. */
  private static boolean isAggregateLikely(
      EpochContext context, RangeChoices signed, List<PageChoices> pages) {
    return context.getNodeCount() >= context.replica.config().minBallotGroupSize()
        && pages.size() == 1
        && (signed.countBallots() <= MAX_AGGREGATED_BALLOT_COUNT
            || (signed.countBallots() == pages.getFirst().opening.batchSize()
                && IntStream.range(0, signed.wordCount())
                    .allMatch(index -> (signed.getWord(index) & ~ChoiceWords.ALL_MARKS) == 0)));
  }

  private void onResult(PendingRecord record, Optional<BallotResult> result) {
    CastingEpoch epoch = getEpoch.get();
    if (!records.containsRecord(record) || !epoch.context().isOpen()) {
      return;
    }
    switch (result.orElse(null)) {
      case BallotResult.SignedRecord signed -> {
        records.onSigned(
            epoch, record, new SubmittedRecord(signed.record(), signed.blsSignature()));
        return;
      }
      case BallotResult.Contradiction(RangeChoices journaled) ->
          record.pages.forEach(page -> page.overwrite(journaled));
      case null -> {}
      default -> {
        record.pages.forEach(fence.chain::provePage);
        takeTokens(epoch.context(), record.bucket, REFUSAL_TOKEN_COUNT);
      }
    }
    records.releaseRecord(epoch, record);
  }
}

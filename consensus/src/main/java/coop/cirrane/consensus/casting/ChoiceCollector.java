package coop.cirrane.consensus.casting;

import coop.cirrane.consensus.ballotsigning.BallotRequest;
import coop.cirrane.consensus.ballotsigning.BallotResult;
import coop.cirrane.consensus.host.PagePolicy;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.range.ChoiceWords;
import coop.cirrane.core.range.RangeChoices;
import coop.cirrane.ledger.engine.BlockOutcome;
import coop.cirrane.ledger.engine.EngineState;
import coop.cirrane.ledger.engine.TokenBucket;
import coop.cirrane.ledger.page.PageView;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Fills {@link OwnChoices}. The policy is asked about a new page before its block is final, or at
 * its commit. A lagging node asks only about the proposals that stay open. Every other page, such
 * as all those from before the start, is visited once by a scan of the final state: where the tally
 * is blank, the choice comes from the journal, else from a voided ballot under trusted keys, and
 * else from the policy.
 */
final class ChoiceCollector {
  private static final int OPEN_PAGES_PER_STEP = 64;
  private static final int DECIDED_PAGES_PER_STEP = 8;

  /** A page counts as one more for each such number of proposals. */
  private static final int PROPOSALS_PER_PAGE = 128;

  /** A proposal that is open for this long in block time may need a lagging node's ballot. */
  private static final long STALLED_AGE_MS = 1_500;

  private static final int MAX_REPLAYED_OPENING_COUNT = 1_024;

  private final OwnChoices choices;
  private final OwnFence fence;
  private final PageScan openScan = new PageScan(ChoiceCollector::findOpenPage);

  /** The pages that this node has committed while it lagged. They await the end of that. */
  private final PageScan replayedScan = new PageScan(ChoiceCollector::findOpenPage);

  /** The blocks of {@link #replayedScan} that are younger than {@link #STALLED_AGE_MS}. */
  private final Queue<BlockHeader> replayedOpenings = new ArrayDeque<>();

  private final PageScan decidedScan = new PageScan(EngineState::findPage);
  private final Supplier<CastingEpoch> getEpoch;

  /** Each final number below it has been asked about, or is in the scans. */
  private long endNumber;

  private int pendingReadCount;
  private boolean isReadingOpenPages;
  private long nextStepMs = ReplicaContext.NEVER_MS;

  ChoiceCollector(OwnChoices choices, OwnFence fence, Supplier<CastingEpoch> getEpoch) {
    this.choices = choices;
    this.fence = fence;
    this.getEpoch = getEpoch;
  }

  private static Optional<PageView> findOpenPage(EngineState state, long fromNumber) {
    return state.listOpenPages(fromNumber, 1).stream().findFirst();
  }

  boolean hasUnvisitedPages() {
    return !openScan.isEmpty() || !replayedScan.isEmpty() || !decidedScan.isEmpty();
  }

  boolean hasUnvisitedOpenPages() {
    return !openScan.isEmpty()
        || !replayedScan.isEmpty()
        || (pendingReadCount > 0 && isReadingOpenPages);
  }

  /** Leaves the pages of {@code finalized} to the scan. */
  void addUnvisitedPages(EngineState finalized) {
    addRange(endNumber, finalized.nextNumber());
    endNumber = finalized.nextNumber();
  }

  /** Follows each commit. {@code isAsked} is whether {@link #visitOpening} has taken its page. */
  void onCommitted(BlockOutcome outcome, boolean isAsked, int nodeIndex) {
    EngineState state = outcome.state();
    long firstNumber = state.nextNumber() - outcome.block().header().batchSize();
    addRange(endNumber, firstNumber);
    endNumber = state.nextNumber();
    boolean canAsk = fence.isLatestIn(state) && choices.getByteCount() < OwnChoices.MAX_BYTES / 2;
    boolean isLagging = getEpoch.get().isLagging();
    if (!isAsked && firstNumber < endNumber) {
      if (!canAsk) {
        addRange(firstNumber, endNumber);
      } else if (isLagging) {
        replayedScan.addRange(firstNumber, endNumber);
        decidedScan.addRange(firstNumber, endNumber);
        replayedOpenings.add(outcome.block().header());
      } else {
        askAboutNewPage(state.findPage(firstNumber).orElseThrow(), state, nodeIndex, _ -> true);
      }
    }
    if (canAsk && isLagging) {
      askAboutStalledProposals(state, nodeIndex);
    } else {
      replayedOpenings.clear();
    }
  }

  /** The clock only postpones a proposal, since {@link #replayedScan} visits its page again. */
  private void askAboutStalledProposals(EngineState state, int nodeIndex) {
    long wallTimeMs = getEpoch.get().context().replica.host().getWallTimeMs();
    while (!replayedOpenings.isEmpty()
        && (state.timestampMs() - replayedOpenings.element().timestampMs() >= STALLED_AGE_MS
            || replayedOpenings.size() > MAX_REPLAYED_OPENING_COUNT)) {
      long number = replayedOpenings.remove().extension().orElseThrow().firstProposalNumber();
      PageView view = state.findPage(number).orElse(null);
      if (view != null && view.layout().firstNumber() == number && view.hasOpenProposals()) {
        askAboutNewPage(
            view,
            state,
            nodeIndex,
            position ->
                view.isOpen(position) && view.layout().getDeadlineMs(position) >= wallTimeMs);
      }
    }
  }

  /** Requires a final page that follows this process's fence, so the journal adds no choice. */
  private void askAboutNewPage(
      PageView view, EngineState state, int nodeIndex, IntPredicate isSelected) {
    PageChoices page = choices.getOrCreateFinalPage(view);
    askPolicy(page, view, state, nodeIndex, isSelected);
    choices.settlePage(page, state, nodeIndex);
  }

  private void addRange(long firstNumber, long toNumber) {
    openScan.addRange(firstNumber, toNumber);
    decidedScan.addRange(firstNumber, toNumber);
  }

  /** Asks the policy about the page that an executed block opens, if there is a new one. */
  void visitOpening(BlockOutcome outcome, int nodeIndex) {
    if (outcome.block().header().batchSize() > 0
        && !choices.containsOpening(outcome.block().hash())
        && choices.getByteCount() < OwnChoices.MAX_BYTES) {
      EngineState state = outcome.state();
      PageView view = state.findPage(state.nextNumber() - 1).orElseThrow();
      PageChoices page = choices.addOpening(view);
      askPolicy(page, view, state, nodeIndex, _ -> true);
      choices.enqueuePage(page, view);
    }
  }

  private void askPolicy(
      PageChoices page, PageView view, EngineState state, int nodeIndex, IntPredicate isSelected) {
    BitSet positions = new BitSet();
    page.listBlankPositions(view, nodeIndex, state.timestampMs()).stream()
        .filter(isSelected)
        .forEach(positions::set);
    if (!positions.isEmpty()) {
      PagePolicy policy = getEpoch.get().context().replica.policy();
      ChoiceVector decided = policy.decidePage(view, (BitSet) positions.clone(), state);
      positions.stream().forEach(position -> page.setChoice(position, decided.get(position)));
    }
  }

  /**
   * Takes deferred choices on final numbers. Returns false if they exceed the memory that is not
   * reserved for new pages; some may have been taken then.
   */
  boolean addChoices(RangeChoices deferred) {
    CastingEpoch epoch = getEpoch.get();
    EngineState finalized = epoch.getFinalizedState();
    for (long number = deferred.firstNumber(); number >= 0; ) {
      PageView view = finalized.findPage(number).orElse(null);
      if (view == null) {
        break;
      }
      if (choices.getByteCount() >= OwnChoices.MAX_BYTES * 3 / 4) {
        return false;
      }
      PageChoices page = choices.getOrCreateFinalPage(view);
      page.fillBlanks(deferred);
      choices.settlePage(page, finalized, epoch.getSelfIndex());
      number = findNextNumber(deferred, view.layout().lastNumber() + 1);
    }
    return true;
  }

  /** Returns the first number from {@code fromNumber} on that has a choice, or -1. */
  private static long findNextNumber(RangeChoices deferred, long fromNumber) {
    long fromWordIndex = ChoiceWords.getWordIndex(fromNumber);
    for (int index = deferred.findListIndex(fromWordIndex); index < deferred.wordCount(); index++) {
      long marks = ChoiceWords.markBallots(deferred.getWord(index));
      marks &=
          deferred.getWordIndex(index) == fromWordIndex ? -ChoiceWords.getMark(fromNumber) : -1;
      if (marks != 0) {
        return ChoiceWords.getFirstNumber(deferred.getWordIndex(index), marks);
      }
    }
    return -1;
  }

  /**
   * Visits the next open pages, or, once none is left and the node does not lag, a few decided
   * ones.
   */
  void scanIfDue() {
    CastingEpoch epoch = getEpoch.get();
    long nowMs = epoch.context().getNowMs();
    if (pendingReadCount > 0 || nowMs < nextStepMs || !hasUnvisitedPages()) {
      return;
    }
    nextStepMs = nowMs + Tuning.TICK_INTERVAL_MS / 2;
    if (choices.getByteCount() < OwnChoices.MAX_BYTES / 2) {
      boolean isReplayedNext = openScan.isEmpty() && !epoch.isLagging();
      scanPages(epoch, isReplayedNext ? replayedScan : openScan, OPEN_PAGES_PER_STEP, _ -> true);
    }
    isReadingOpenPages = pendingReadCount > 0;
    if (openScan.isEmpty()
        && replayedScan.isEmpty()
        && pendingReadCount == 0
        && !epoch.isLagging()
        && choices.getQueue(TokenBucket.BACKLOG).isEmpty()
        && choices.getByteCount() < OwnChoices.MAX_BYTES / 4) {
      scanPages(epoch, decidedScan, DECIDED_PAGES_PER_STEP, view -> !view.hasOpenProposals());
    }
  }

  private void scanPages(
      CastingEpoch epoch, PageScan scan, int maxPageCount, Predicate<PageView> isSelected) {
    EngineState finalized = epoch.getFinalizedState();
    for (int pageCount = 0; pageCount < maxPageCount; ) {
      PageView view = scan.takePage(finalized);
      if (view == null) {
        return;
      }
      pageCount += 1 + view.layout().size() / PROPOSALS_PER_PAGE;
      PageChoices page = new PageChoices(view, true);
      if (isSelected.test(view)
          && !page.listBlankPositions(view, epoch.getSelfIndex(), finalized.timestampMs())
              .isEmpty()) {
        readJournal(epoch, page);
      }
    }
  }

  private void readJournal(CastingEpoch epoch, PageChoices page) {
    pendingReadCount++;
    requestJournaledChoices(epoch, page, result -> onJournalRead(page, result));
  }

  private void requestJournaledChoices(
      CastingEpoch epoch, PageChoices page, Consumer<Optional<BallotResult.Choices>> onResult) {
    fence.chain.provePage(page);
    fence.requestUnderFence(
        new BallotRequest.ReadChoices(
            page.getAnchor(epoch.getVoter()), page.firstNumber, page.opening.batchSize()),
        result ->
            onResult.accept(
                getEpoch.get().context().isOpen()
                        && result.orElse(null) instanceof BallotResult.Choices journaled
                    ? Optional.of(journaled)
                    : Optional.empty()));
  }

  private void onJournalRead(PageChoices scanned, Optional<BallotResult.Choices> journaled) {
    pendingReadCount--;
    CastingEpoch epoch = getEpoch.get();
    if (journaled.isEmpty()) {
      addRange(scanned.firstNumber, scanned.firstNumber + scanned.opening.batchSize());
      nextStepMs = epoch.context().getNowMs() + Tuning.MAINTENANCE_INTERVAL_MS;
      return;
    }
    importChoices(
        scanned,
        journaled.get(),
        (page, view) ->
            askPolicy(page, view, epoch.getFinalizedState(), epoch.getSelfIndex(), _ -> true));
    if (pendingReadCount == 0) {
      epoch.context().requestAdvance();
    }
  }

  /** Calls {@code onImported}, unless the page has left the state. */
  private void importChoices(
      PageChoices scanned,
      BallotResult.Choices journaled,
      BiConsumer<PageChoices, PageView> onImported) {
    CastingEpoch epoch = getEpoch.get();
    EngineState finalized = epoch.getFinalizedState();
    PageView view = scanned.findView(finalized).orElse(null);
    if (view != null) {
      PageChoices page = choices.getOrCreateFinalPage(view);
      journaled.choices().ifPresent(page::overwrite);
      if (epoch.context().replica.identity().trustsOldKeys()) {
        page.fillBlanksWithVoided(view, epoch.getSelfIndex());
      }
      onImported.accept(page, view);
      choices.settlePage(page, finalized, epoch.getSelfIndex());
    }
  }

  /** See {@code Replica.findBlankPositions}. Requires the confirmed fence. */
  void findBlankPositions(long number, Consumer<Optional<BitSet>> onResult) {
    PageChoices scanned =
        new PageChoices(getEpoch.get().getFinalizedState().findPage(number).orElseThrow(), true);
    requestJournaledChoices(
        getEpoch.get(),
        scanned,
        result -> onResult.accept(result.map(journaled -> listBlankPositions(scanned, journaled))));
  }

  private BitSet listBlankPositions(PageChoices scanned, BallotResult.Choices journaled) {
    CastingEpoch epoch = getEpoch.get();
    long timestampMs = epoch.getFinalizedState().timestampMs();
    BitSet positions = new BitSet();
    importChoices(
        scanned,
        journaled,
        (page, view) ->
            positions.or(page.listBlankPositions(view, epoch.getSelfIndex(), timestampMs)));
    epoch.context().requestAdvance();
    return positions;
  }
}

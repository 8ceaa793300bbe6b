package coop.cirrane.consensus.ballot;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import coop.cirrane.consensus.host.Caster;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.LeaderTargets;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.recovery.Recovery;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.safety.CertificateStore;
import coop.cirrane.consensus.safety.PendingBlock;
import coop.cirrane.consensus.safety.VotingRules;
import coop.cirrane.consensus.signing.DeferredChoice;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.block.BlockBody;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.BatchDecision;
import coop.cirrane.ledger.DecidedProposal;
import coop.cirrane.ledger.ExecutedBlock;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fixes this node's choices, from the chain, its journal and its policy, and passes the new ones to
 * the {@link SetSigner}. Its work follows the batches that an event names. The batches that were
 * open at the start of the epoch or the process are visited once, a few per tick, or a full step of
 * them while they are expiring.
 */
public final class BallotCaster implements Caster {
  private static final int MAX_BATCHES_PER_STEP = 128;
  private static final int MAX_ASKED_LOAD_PER_STEP = 4_096;

  /** As long as a decided batch stays in a ledger that has further blocks. */
  private static final long LATE_RECORD_DELAY_MS = 10_000;

  private final EpochContext context;
  private final CertificateStore certificates;
  private final BlockTree tree;
  private final Recovery recovery;
  private final OwnBallots ballots;
  private final JournalCoverage journalCoverage;
  private final SetSender sender;
  private final SetSigner signer;
  private final LateBallotSender lateSender;

  /** The batches with a new offer, or about which the policy has not been asked. */
  private final NavigableSet<OwnBatch> dueBatches = new TreeSet<>(OwnBatch.NEWEST_FIRST);

  private final Set<OwnBatch> unfinalizedBatches = new LinkedHashSet<>();

  /** The batches with a choice that the journal does not cover. */
  private final Set<OwnBatch> unsignableBatches = new LinkedHashSet<>();

  /**
   * The batches with an offer whose deadline has passed by the wall clock, but not by block time.
   */
  private final Set<OwnBatch> overdueBatches = new LinkedHashSet<>();

  /**
   * When the tracked choices on a batch's decided proposals become late records, earliest first.
   * The batch may never close: the ledger can be idle, or another of its proposals open.
   */
  private final SequencedMap<OwnBatch, Long> lateRecordTimesMs = new LinkedHashMap<>();

  /**
   * The state at the start of the epoch or the process, until its batches have been asked about.
   */
  private @Nullable LedgerState startState;

  private Iterator<Batch> backlog;

  /** The open batches of {@link #backlog} by their first deadline. They get half of each visit. */
  private PeekingIterator<Batch> urgentBacklog;

  private boolean isUrgentTurn;
  private long nextBacklogMs = ReplicaContext.NEVER_MS;

  public BallotCaster(
      EpochContext context,
      CertificateStore certificates,
      BlockTree tree,
      BallotRelay relay,
      Recovery recovery,
      OwnBallots ballots) {
    this.context = context;
    this.certificates = certificates;
    this.tree = tree;
    this.recovery = recovery;
    this.ballots = ballots;
    journalCoverage =
        new JournalCoverage(
            context.replica.identity().nodeId(), context.replica.ledger()::findEpoch);
    sender = new SetSender(context, tree, relay, ballots);
    signer = new SetSigner(context, tree, ballots, sender);
    lateSender = new LateBallotSender(context, ballots);
    startState = getFinalizedState();
    ballots.restoreBatches(startState, context.selfIndex);
    backlog = isCasting() ? startState.iterateBatchesNewestFirst() : Collections.emptyIterator();
    urgentBacklog =
        Iterators.peekingIterator(
            isCasting() ? startState.iterateOpenBatchesByDeadline() : Collections.emptyIterator());
    ballots.hasVisitedAllBatches &= isCasting();
  }

  private boolean isCasting() {
    return context.selfIndex >= 0 && !getFinalizedState().needsUpgrade();
  }

  @Override
  public void onExecuted(ExecutedBlock executed) {
    executed.openedBatch().ifPresent(this::onBatchOpened);
  }

  private void onBatchOpened(Batch batch) {
    if (isCasting()) {
      OwnBatch own = ballots.getOrCreateBatch(batch, context.getEpochNumber());
      if (!own.isPolicyAsked) {
        dueBatches.add(own);
        if (unfinalizedBatches.add(own)) {
          own.openedMs = context.getNowMs();
        }
      }
    }
  }

  /** Takes choices that the policy had deferred. A position's first choice stands. */
  public void addChoices(List<DeferredChoice> choices) {
    Map<Digest, List<DeferredChoice>> choicesByBatch = new LinkedHashMap<>();
    for (DeferredChoice choice : choices) {
      if (choice.deadlineMs() >= getFinalizedState().timestampMs()
          && !ballots.contradictsJournal(choice)) {
        choicesByBatch.computeIfAbsent(choice.openingHash(), _ -> new ArrayList<>()).add(choice);
      }
    }
    choicesByBatch.forEach(
        (openingHash, batchChoices) ->
            findOpeningState(openingHash)
                .findBatch(openingHash)
                .ifPresentOrElse(
                    batch -> offerChoices(batch, batchChoices),
                    () -> batchChoices.forEach(ballots::addLateChoice)));
    ballots.storeChoices(context.replica.host());
  }

  /** Returns whether memory or the journal holds any choice on the proposal of {@code choice}. */
  public boolean hasChoice(DeferredChoice choice) {
    return ballots.hasChoice(choice);
  }

  private void offerChoices(Batch batch, List<DeferredChoice> choices) {
    OwnBatch own = ballots.getOrCreateBatch(batch, context.getEpochNumber());
    ChoiceVector.Builder offered = new ChoiceVector.Builder(own.offered);
    for (DeferredChoice choice : choices) {
      int position = choice.position();
      if (position < batch.size()
          && own.chosen.get(position) == Choice.BLANK
          && own.offered.get(position) == Choice.BLANK) {
        offered.set(position, choice.choice());
        ballots.trackChoice(own, choice);
        own.hasDeferredChoices = true;
        own.hasOverdueOffers |= isOverdue(choice.deadlineMs());
      }
    }
    own.offered = offered.build();
    if (isCasting()) {
      dueBatches.add(own);
    }
  }

  /** Casts for the due batches, except those of a later window: the rejoin rule depends on that. */
  @Override
  public void castBallots(boolean isRecovered) {
    if (!isRecovered || !isCasting()) {
      return;
    }
    reserveCarriedBatches();
    visitBacklog();
    visitExpiringBacklog();
    List<OwnBatch> deferredBatches = new ArrayList<>();
    int askedLoad = 0;
    Iterator<OwnBatch> due =
        context.isReplaying() ? dueBatches.descendingIterator() : dueBatches.iterator();
    for (int count = 0; due.hasNext() && count < MAX_BATCHES_PER_STEP; count++) {
      OwnBatch own = due.next();
      // In a replay, the next blocks close most batches. An old one may be waiting for this node.
      if (context.isReplaying() && !BallotTuning.isBacklog(own.header, getFinalizedState())) {
        break;
      }
      LedgerState state = findOpeningState(own.openingHash);
      Batch batch = state.findBatch(own.openingHash).orElse(null);
      if (batch != null
          && VotingRules.maySignBallots(own.getOpeningView().view(), certificates)
          && (own.isPolicyAsked || askedLoad < MAX_ASKED_LOAD_PER_STEP)
          && !recovery.isAwaitingSheets(batch)) {
        due.remove();
        // The policy reads the values of a final batch on its own thread.
        boolean isFinal = own.header.height() <= getFinalizedState().height();
        askedLoad += own.isPolicyAsked ? 0 : isFinal ? batch.size() : batch.getLoad();
        fixChoices(own, batch, state);
        if (own.chosen.countBallots() < batch.size()) {
          deferredBatches.add(own);
        }
      }
    }
    if (dueBatches.isEmpty() && !backlog.hasNext()) {
      startState = null;
      backlog = Collections.emptyIterator();
      urgentBacklog = Iterators.peekingIterator(backlog);
      ballots.onAllBatchesAsked();
    }
    signer.signIfDue();
    // If a batch closes during a restart, the policy is asked again only if the journal holds it.
    deferredBatches.removeIf(ballots::isJournaled);
    signer.reserveBatches(deferredBatches);
    if (!ballots.getLateChoices().isEmpty() && !recovery.requestRejoinIfMissing()) {
      lateSender.signIfDue();
    }
  }

  /** Must precede a new floor of the journal. */
  public void reserveCarriedBatches() {
    signer.reserveCarriedBatches();
  }

  /** Fills at most a quarter of a step, so that new batches do not wait. */
  private void visitBacklog() {
    if (!backlog.hasNext()
        || context.getNowMs() < nextBacklogMs
        || dueBatches.size() >= MAX_BATCHES_PER_STEP) {
      return;
    }
    nextBacklogMs = context.getNowMs() + Tuning.TICK_INTERVAL_MS / 2;
    int load = 0;
    for (int count = 0;
        backlog.hasNext() && count < MAX_BATCHES_PER_STEP / 4 && load < MAX_ASKED_LOAD_PER_STEP / 4;
        count++) {
      isUrgentTurn = !isUrgentTurn && urgentBacklog.hasNext();
      Batch batch = takeUnaskedBatch(isUrgentTurn ? urgentBacklog : backlog);
      if (batch != null) {
        queueBacklogBatch(batch, isUrgentTurn);
        load += batch.size();
      }
    }
  }

  /** Fills the rest of the step with the batches whose deadlines cannot wait for that pace. */
  private void visitExpiringBacklog() {
    long blockTimeMs = context.replica.getBlockTimeMs(getFinalizedState());
    int load = 0;
    for (int count = dueBatches.size();
        count < MAX_BATCHES_PER_STEP
            && load < MAX_ASKED_LOAD_PER_STEP
            && urgentBacklog.hasNext()
            && BallotTuning.isExpiring(
                Objects.requireNonNull(urgentBacklog.peek()).getFirstDeadlineMs(), blockTimeMs);
        count++) {
      Batch batch = takeUnaskedBatch(Iterators.limit(urgentBacklog, 1));
      if (batch != null) {
        queueBacklogBatch(batch, true);
        load += batch.size();
      }
    }
  }

  private void queueBacklogBatch(Batch batch, boolean isUrgent) {
    OwnBatch own = ballots.getOrCreateBatch(batch, context.getEpochNumber());
    own.isUrgent = isUrgent;
    dueBatches.add(own);
  }

  /** Returns null if the next batches are closed, or have been visited in the other order. */
  private @Nullable Batch takeUnaskedBatch(Iterator<Batch> batches) {
    for (int count = 0; count < MAX_BATCHES_PER_STEP && batches.hasNext(); count++) {
      Digest openingHash = batches.next().openingHash();
      OwnBatch own = ballots.findBatch(openingHash, context.getEpochNumber());
      if (own == null || !(own.isPolicyAsked || dueBatches.contains(own))) {
        return getFinalizedState().findBatch(openingHash).orElse(null);
      }
    }
    return null;
  }

  /**
   * A ballot counts only if its opening block becomes final. A later block may hold forged
   * signatures and never become final, so neither the policy nor the ballot may depend on it.
   */
  private LedgerState findOpeningState(Digest openingHash) {
    PendingBlock opening = tree.find(openingHash);
    return opening != null && opening.getExecuted() != null
        ? opening.getExecuted().state()
        : getFinalizedState();
  }

  private void fixChoices(OwnBatch own, Batch batch, LedgerState state) {
    ChoiceVector recorded = batch.getRecordedChoices(context.selfIndex);
    if (!own.isPolicyAsked) {
      skipSettledBallots(own);
    }
    own.signed = recorded.fillBlanks(own.signed);
    own.recorded = own.recorded.fillBlanks(recorded);
    own.everRecorded = own.everRecorded.fillBlanks(recorded);
    own.chosen = recorded.fillBlanks(own.chosen).fillBlanks(recovery.getSignedChoices(batch));
    if (!own.isPolicyAsked) {
      askPolicy(own, batch, state);
    }
    own.chosen =
        own.chosen.fillBlanks(own.hasOverdueOffers ? selectTimelyOffers(own, batch) : own.offered);
    if (recovery.getHistory().covers(own.getOpeningView(), own.openingHash)) {
      signer.addBatch(own);
    } else if (own.chosen.fillsBlankOf(recorded)) {
      unsignableBatches.add(own);
    }
    scheduleLateRecords(own);
  }

  private void scheduleLateRecords(OwnBatch own) {
    if (unsignableBatches.contains(own)) {
      queueLateChoices(own);
    } else if (!own.unrecordedChoices.isEmpty()) {
      lateRecordTimesMs.putIfAbsent(own, context.getNowMs() + LATE_RECORD_DELAY_MS);
    }
  }

  private void queueLateChoices(OwnBatch own) {
    Batch batch = getFinalizedState().findBatch(own.openingHash).orElse(null);
    for (DeferredChoice choice : own.unrecordedChoices.values()) {
      if (batch != null && batch.isDecided(choice.position())) {
        ballots.addLateChoice(choice);
        context.requestAdvance();
      }
    }
    ballots.storeChoices(context.replica.host());
  }

  private void askPolicy(OwnBatch own, Batch batch, LedgerState state) {
    own.isPolicyAsked = true;
    ballots.onPolicyAsked(own);
    own.chosen = own.chosen.fillBlanks(ballots.getJournaledChoices(own));
    ChoiceVector cast = ballots.getKnownChoices(own);
    ChoiceVector excluded = mayHaveForgottenChoices(own) ? fillDecidedPositions(batch, cast) : cast;
    ChoiceVector decided =
        excluded.countBallots() == batch.size()
            ? excluded
            : context.replica.policy().decide(batch, excluded, state);
    ChoiceVector newChoices = decided.subtract(excluded);
    trackNewChoices(own, batch, newChoices);
    own.offered = cast.fillBlanks(newChoices);
  }

  private boolean mayHaveForgottenChoices(OwnBatch own) {
    return !journalCoverage.coversBatch(recovery.getHistory(), own.header, own.openingHash);
  }

  /** Keeps the policy from choosing on decided proposals. The filler is never signed. */
  private static ChoiceVector fillDecidedPositions(Batch batch, ChoiceVector cast) {
    return cast.fillBlanks(
        ChoiceVector.create(
            batch.size(), position -> batch.isDecided(position) ? Choice.ABSTAIN : Choice.BLANK));
  }

  /** A proposal that an earlier epoch decided needs no ballot that the chain already holds. */
  private void skipSettledBallots(OwnBatch own) {
    ChoiceVector.Builder settled = new ChoiceVector.Builder(own.recorded.size());
    Batch batch = startState == null ? null : startState.findBatch(own.openingHash).orElse(null);
    for (int position = own.recorded.findNextBallot(0);
        batch != null && position >= 0;
        position = own.recorded.findNextBallot(position + 1)) {
      if (batch.isDecided(position)) {
        settled.set(position, own.recorded.get(position));
      }
    }
    own.recorded = settled.build();
    own.signed = own.signed.fillBlanks(own.recorded);
  }

  /** Tracks dissent in case it misses the batch, and notes whether a choice is overdue. */
  private void trackNewChoices(OwnBatch own, Batch batch, ChoiceVector choices) {
    for (int position = choices.findNextBallot(0);
        position >= 0;
        position = choices.findNextBallot(position + 1)) {
      Choice choice = choices.get(position);
      long deadlineMs = batch.getDeadlineMs(position);
      own.hasOverdueOffers |= isOverdue(deadlineMs);
      if (choice != Choice.YES) {
        ballots.trackChoice(
            own,
            new DeferredChoice(
                batch.getProposalId(position), own.openingHash, position, deadlineMs, choice));
      }
    }
  }

  private boolean isOverdue(long deadlineMs) {
    return deadlineMs < context.replica.host().getWallTimeMs();
  }

  /** The wall clock can be wrong, so it only postpones an offer. Block time discards it. */
  private ChoiceVector selectTimelyOffers(OwnBatch own, Batch batch) {
    ChoiceVector offers = own.offered.subtract(own.chosen);
    var timely = new ChoiceVector.Builder(batch.size());
    var postponed = new ChoiceVector.Builder(batch.size());
    for (int position = offers.findNextBallot(0);
        position >= 0;
        position = offers.findNextBallot(position + 1)) {
      long deadlineMs = batch.getDeadlineMs(position);
      if (deadlineMs >= getFinalizedState().timestampMs()) {
        (isOverdue(deadlineMs) ? postponed : timely).set(position, offers.get(position));
      }
    }
    own.offered = postponed.build();
    own.hasOverdueOffers = own.offered.countBallots() > 0;
    if (own.hasOverdueOffers) {
      overdueBatches.add(own);
    }
    return timely.build();
  }

  /** Follows every commit of this epoch, that of the boundary block included. */
  @Override
  public void onCommitted(ExecutedBlock executed) {
    onExecuted(executed);
    LedgerState finalized = executed.state();
    trackVoidedDissent(executed);
    executed.closedBatches().forEach(this::closeBatch);
    for (OwnBatch own : List.copyOf(unfinalizedBatches)) {
      if (executed.block().header().closesEpoch() || own.header.view() <= finalized.view()) {
        unfinalizedBatches.remove(own);
        signer.onFinalized(context.getNowMs() - own.openedMs);
        if (finalized.findBatch(own.openingHash).isEmpty()) {
          removeBatch(own);
          ballots.abandonBatch(own.openingHash); // The policy may have seen forged content.
        }
      }
    }
    lateSender.onCommitted(executed);
    ballots.storeChoices(context.replica.host());
    if (!isCasting() || executed.block().header().closesEpoch()) {
      return;
    }
    for (AddedBallots added : executed.addedBallots()) {
      if (added.signers().get(context.selfIndex)) {
        Batch batch = finalized.findBatch(added.openingHash()).orElseThrow();
        ballots.onRecorded(
            ballots.getOrCreateBatch(batch, context.getEpochNumber()),
            batch.getRecordedChoices(context.selfIndex));
      }
    }
    executed.decisions().stream()
        .map(decided -> decided.packed().openingHash())
        .distinct()
        .map(openingHash -> ballots.findBatch(openingHash, context.getEpochNumber()))
        .filter(Objects::nonNull)
        .forEach(this::scheduleLateRecords);
    sender.onCommitted(executed);
  }

  /** Readers show no ballot from before the deciding epoch, so such dissent is due once more. */
  private void trackVoidedDissent(ExecutedBlock executed) {
    for (DecidedProposal decided : executed.decisions()) {
      Batch batch = ((BatchDecision) decided).batch();
      OwnBatch own =
          batch.openingHeader().epoch() < context.getEpochNumber()
              ? ballots.findBatch(batch.openingHash(), context.getEpochNumber())
              : null;
      int position = decided.decision().position();
      Choice choice = own == null ? Choice.BLANK : own.everRecorded.get(position);
      if (own != null
          && (choice == Choice.NO || choice == Choice.ABSTAIN)
          && (context.selfIndex < 0
              || batch.getRecordedChoices(context.selfIndex).get(position) == Choice.BLANK)) {
        SignedProposal proposal = decided.proposal();
        ballots.trackChoice(
            own,
            new DeferredChoice(
                proposal.id(),
                own.openingHash,
                position,
                proposal.proposal().deadlineMs(),
                choice));
      }
    }
  }

  private void closeBatch(Digest openingHash) {
    OwnBatch own = ballots.findBatch(openingHash, context.getEpochNumber());
    if (own != null) {
      if (!own.isPolicyAsked && ballots.isInherited(own) && !mayHaveForgottenChoices(own)) {
        context.replica.policy().onBatchMissed(own.proposals, ballots.getKnownChoices(own));
      }
      removeBatch(own);
      ballots.closeBatch(openingHash);
    }
  }

  private void removeBatch(OwnBatch own) {
    dueBatches.remove(own);
    unfinalizedBatches.remove(own);
    unsignableBatches.remove(own);
    overdueBatches.remove(own);
    lateRecordTimesMs.remove(own);
    signer.removeBatch(own);
  }

  /** Sends the unrecorded ballots to the leaders that lack them, or again if they are overdue. */
  @Override
  public void resendBallots(LeaderTargets targets) {
    if (!context.isReplaying()) {
      sender.resendSets(targets).forEach(signer::signAgain);
      lateSender.resendIfDue(targets);
    }
  }

  @Override
  public void runMaintenance() {
    if (dueBatches.addAll(overdueBatches)) {
      context.requestAdvance();
    }
    overdueBatches.clear();
    while (!context.isReplaying()
        && !lateRecordTimesMs.isEmpty()
        && lateRecordTimesMs.firstEntry().getValue() <= context.getNowMs()) {
      queueLateChoices(lateRecordTimesMs.pollFirstEntry().getKey());
    }
    signer.reserveBatches();
    resendBallots(context.getTargets());
  }

  public boolean areBallotsMissingWindows() {
    return sender.isMissingWindows();
  }

  public boolean areBallotsLate() {
    return sender.isBehind();
  }

  /** Returns the lowest opening view whose batch the journal may not know yet. */
  public long getLowestUnreservedView() {
    if (backlog.hasNext()) {
      return 0;
    }
    return Math.min(
        dueBatches.isEmpty() ? Long.MAX_VALUE : dueBatches.last().getOpeningView().view(),
        signer.getLowestUnreservedView());
  }

  /** Returns the own sets and the late record that an honest leader would have recorded by now. */
  public List<BlockBody> listOverdueInputs(long signedBeforeMs, int maxCount) {
    return Stream.concat(
            sender.listOverdueSets(signedBeforeMs, maxCount).stream()
                .map(set -> BlockBody.ofBallotSets(List.of(set), List.of())),
            lateSender.findOverdueRecord(signedBeforeMs).stream()
                .map(record -> BlockBody.ofBallotSets(List.of(), List.of(record))))
        .toList();
  }

  /** Returns whether this node has a choice on an open proposal that only a new epoch can sign. */
  public boolean hasUnsignableChoice() {
    for (Iterator<OwnBatch> batches = unsignableBatches.iterator(); batches.hasNext(); ) {
      OwnBatch own = batches.next();
      Batch batch = findOpeningState(own.openingHash).findBatch(own.openingHash).orElse(null);
      if (batch != null
          && batch.hasOpenBallot(
              own.chosen.subtract(batch.getRecordedChoices(context.selfIndex)))) {
        return true;
      }
      batches.remove();
    }
    return false;
  }

  /** Returns whether this process has yet to ask the policy about a final batch, in any epoch. */
  public boolean hasUnaskedFinalBatches() {
    return isCasting()
        && ((backlog.hasNext() && !ballots.hasVisitedAllBatches)
            || ballots.hasUnaskedBatch(getFinalizedState().height()));
  }

  private LedgerState getFinalizedState() {
    return context.replica.getFinalizedState();
  }
}

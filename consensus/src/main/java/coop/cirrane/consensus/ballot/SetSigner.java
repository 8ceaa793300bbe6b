package coop.cirrane.consensus.ballot;

import com.google.common.collect.Lists;
import coop.cirrane.consensus.host.EpochContext;
import coop.cirrane.consensus.host.ReplicaContext;
import coop.cirrane.consensus.host.Tuning;
import coop.cirrane.consensus.protocol.SharedSet;
import coop.cirrane.consensus.safety.BlockTree;
import coop.cirrane.consensus.signing.SigningRequest;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotLeaf;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.Choice;
import coop.cirrane.core.ballot.ChoiceVector;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Merges this node's new choices into ballot sets, as early as its token bucket allows. A node
 * whose ballots end up in aggregates spends no tokens, and signs at once.
 */
final class SetSigner {
  /**
   * Every node hashes and executes each leaf, and waiting merges the leaves of one batch. The sum
   * of that work and the wait is least at an interval that grows with the root of nodes times
   * leaves: 310 ms for 30 leaves from each of 600 nodes. Two leaves wait for nothing.
   */
  private static final double LEAF_INTERVAL_FACTOR_MS = 2.4;

  /** Blocks are usually final within this part of the view timeout. Later ones mean busy cores. */
  private static final double USUAL_FINALITY_FRACTION = 0.4;

  private final EpochContext context;
  private final BlockTree tree;
  private final OwnBallots ballots;
  private final SetSender sender;
  private final NavigableSet<OwnBatch> unsignedBatches = new TreeSet<>(OwnBatch.NEWEST_FIRST);

  /** The urgent ones of {@link #unsignedBatches}, which precede the rest of a backlog. */
  private final SequencedSet<OwnBatch> urgentBatches = new LinkedHashSet<>();

  /** Those of {@link #unsignedBatches} without extra work. */
  private final NavigableSet<OwnBatch> plainBatches = new TreeSet<>(OwnBatch.NEWEST_FIRST);

  /** These two divide {@link #unsignedBatches}. */
  private final NavigableSet<OwnBatch> plainByDeadline =
      new TreeSet<>(OwnBatch.EARLIEST_DEADLINE_FIRST);

  private final NavigableSet<OwnBatch> costlyByDeadline =
      new TreeSet<>(OwnBatch.EARLIEST_DEADLINE_FIRST);

  /** The batches that the journal must learn of before its floor passes them. */
  private final NavigableSet<OwnBatch> unreservedBatches = new TreeSet<>(OwnBatch.NEWEST_FIRST);

  /** Whether the last set had no space for all choices. A backlog gains nothing from waiting. */
  private boolean hasBacklog;

  /** Whether the last set held a plain batch. Expiring extra work then starts the next one. */
  private boolean isCostlyTurn;

  /** The recent time from executing a block to committing it, capped at the view timeout. */
  private double finalityDelayMs;

  private boolean isSigning;
  private boolean isWakeUpScheduled;
  private long lastSignedMs = ReplicaContext.NEVER_MS;

  /** After a refusal, this many batches are signed one by one, so that only the cause is lost. */
  private int isolatedBatchCount;

  SetSigner(EpochContext context, BlockTree tree, OwnBallots ballots, SetSender sender) {
    this.context = context;
    this.tree = tree;
    this.ballots = ballots;
    this.sender = sender;
  }

  void addBatch(OwnBatch own) {
    if (!own.isReserved) {
      unreservedBatches.add(own);
    }
    if (own.chosen.fillsBlankOf(own.signed)) {
      // A new choice can expire before the postponed ones.
      setFirstDeadline(
          own,
          tree.getTipState()
              .findBatch(own.openingHash)
              .map(Batch::getFirstDeadlineMs)
              .orElse(Long.MAX_VALUE));
      unsignedBatches.add(own);
      if (own.isUrgent) {
        urgentBatches.add(own);
      }
      if (!own.hasExtraWork) {
        plainBatches.add(own);
      }
    }
  }

  void onFinalized(long delayMs) {
    finalityDelayMs +=
        BallotTuning.SMOOTHING
            * (Math.min(delayMs, context.replica.config().viewTimeoutMs()) - finalityDelayMs);
  }

  void removeBatch(OwnBatch own) {
    removeUnsignedBatch(own);
    unreservedBatches.remove(own);
  }

  private void removeUnsignedBatch(OwnBatch own) {
    unsignedBatches.remove(own);
    urgentBatches.remove(own);
    plainBatches.remove(own);
    getDeadlineQueue(own).remove(own);
  }

  private void setFirstDeadline(OwnBatch own, long deadlineMs) {
    getDeadlineQueue(own).remove(own);
    own.firstDeadlineMs = deadlineMs;
    getDeadlineQueue(own).add(own);
  }

  private NavigableSet<OwnBatch> getDeadlineQueue(OwnBatch own) {
    return own.hasExtraWork ? costlyByDeadline : plainByDeadline;
  }

  /** New batches go first. In a backlog the order is: expiring, urgent, plain, other. */
  private OwnBatch selectNextBatch(LedgerState tip, boolean prefersCostly) {
    OwnBatch next = unsignedBatches.first();
    long blockTimeMs = context.replica.getBlockTimeMs(tip);
    if (BallotTuning.isCostlyBacklog(next.header, blockTimeMs)) {
      for (NavigableSet<OwnBatch> queue :
          prefersCostly
              ? List.of(costlyByDeadline, plainByDeadline)
              : List.of(plainByDeadline, costlyByDeadline)) {
        if (!queue.isEmpty()
            && BallotTuning.isExpiring(queue.first().firstDeadlineMs, blockTimeMs)) {
          return queue.first();
        }
      }
      if (next.hasExtraWork && !plainBatches.isEmpty()) {
        next = plainBatches.first();
      }
    }
    return urgentBatches.isEmpty() || !BallotTuning.isBacklog(next.header, tip)
        ? next
        : urgentBatches.getFirst();
  }

  long getLowestUnreservedView() {
    return unreservedBatches.isEmpty()
        ? Long.MAX_VALUE
        : unreservedBatches.last().getOpeningView().view();
  }

  /** Tells the journal of the batches without a ballot, so that it covers later choices on them. */
  void reserveBatches() {
    reserveBatches(
        unreservedBatches.descendingSet().stream()
            .limit(SigningRequest.SignBallots.MAX_BATCH_COUNT)
            .toList());
  }

  void reserveBatches(List<OwnBatch> batches) {
    batches.forEach(this::markReserved);
    sendReservations(context.epoch, batches);
  }

  /**
   * Reserves the unjournaled batches of earlier epochs in their opening epochs. Once the floor has
   * passed an opening, only that record shows that the journal lacks no choice on the batch.
   */
  void reserveCarriedBatches() {
    Map<Long, List<OwnBatch>> batchesByEpoch = new TreeMap<>();
    for (OwnBatch own : ballots.listUnjournaledBatches(context.getEpochNumber())) {
      ballots.onJournaled(own.openingHash, own.header.epochView());
      batchesByEpoch.computeIfAbsent(own.header.epoch(), _ -> new ArrayList<>()).add(own);
    }
    batchesByEpoch.forEach(
        (epochNumber, batches) ->
            context
                .replica
                .ledger()
                .findEpoch(epochNumber)
                .ifPresent(epoch -> sendReservations(epoch, batches)));
  }

  /** The signer skips the batches that its journal does not cover in {@code epoch}. */
  private void sendReservations(Epoch epoch, List<OwnBatch> batches) {
    for (var part : Lists.partition(batches, SigningRequest.SignBallots.MAX_BATCH_COUNT)) {
      List<SigningRequest.BatchChoices> items =
          part.stream()
              .map(
                  own ->
                      new SigningRequest.BatchChoices(
                          own.header, ChoiceVector.createBlank(own.header.batchSize())))
              .toList();
      context.sign(new SigningRequest.SignBallots(epoch.id(), items, false), _ -> {});
    }
  }

  private void markReserved(OwnBatch own) {
    if (!own.isReserved) {
      own.isReserved = true;
      unreservedBatches.remove(own);
      ballots.onJournaled(own.openingHash, own.getOpeningView());
    }
  }

  void signIfDue() {
    if (isSigning || isWakeUpScheduled || unsignedBatches.isEmpty() || !sender.hasCapacity()) {
      return;
    }
    long waitMs =
        lastSignedMs + Math.max(sender.getTokenWaitMs(), getIntervalMs()) - context.getNowMs();
    if (waitMs <= 0) {
      signSet(isAggregatable());
      return;
    }
    isWakeUpScheduled = true;
    context.runLater(
        Math.min(waitMs, context.replica.config().viewTimeoutMs()),
        () -> {
          isWakeUpScheduled = false;
          context.requestAdvance();
        });
  }

  /** Returns whether enough other nodes are likely to sign the same sheets. */
  private boolean isAggregatable() {
    return BallotTuning.usesShares(context)
        && unsignedBatches.size() <= SharedSet.MAX_SHARE_COUNT
        && unsignedBatches.stream()
            .allMatch(
                own ->
                    (own.signed.countBallots() == 0 && sender.doSheetsMatch())
                        || own.header.batchSize() <= BallotTuning.MAX_SMALL_BATCH_SIZE);
  }

  /**
   * A cluster or a leader that is behind gets fewer and larger sets, which cost less for the same
   * ballots.
   */
  private long getIntervalMs() {
    if (hasBacklog || unsignedBatches.size() >= BallotSet.MAX_LEAF_COUNT) {
      return 0;
    }
    double slowdown =
        Math.max(
            1,
            finalityDelayMs / (USUAL_FINALITY_FRACTION * context.replica.config().viewTimeoutMs()));
    long leafIntervalMs =
        Math.round(
            slowdown
                * LEAF_INTERVAL_FACTOR_MS
                * Math.sqrt(context.getNodeCount() * Math.max(0, unsignedBatches.size() - 2.0)));
    // Choices that arrive one by one would otherwise cost several sets and syncs per block.
    return Math.max(
        Math.max(leafIntervalMs, sender.getLagMs() / 2),
        unsignedBatches.first().hasDeferredChoices ? Tuning.TICK_INTERVAL_MS : 0);
  }

  private void signSet(boolean hasShares) {
    Map<OwnBatch, ChoiceVector> choicesByBatch = takeChoices();
    if (choicesByBatch.isEmpty()) {
      return;
    }
    List<SigningRequest.BatchChoices> items = new ArrayList<>();
    List<BallotLeaf> leaves = new ArrayList<>();
    choicesByBatch.forEach(
        (own, choices) -> {
          own.signed = own.signed.fillBlanks(choices);
          markReserved(own);
          items.add(new SigningRequest.BatchChoices(own.header, choices));
          leaves.add(new BallotLeaf(own.openingHash, SparseChoices.of(choices)));
        });
    isSigning = true;
    lastSignedMs = context.getNowMs();
    context.sign(
        new SigningRequest.SignBallots(context.epoch.id(), items, hasShares),
        result -> {
          isSigning = false;
          sender.addSet(
              new SharedSet(
                  new BallotSet(context.selfIndex, leaves, result.ed25519().orElseThrow()),
                  result.shares()));
          if (!unsignedBatches.isEmpty()) {
            context.requestAdvance();
          }
        },
        () -> onRefused(choicesByBatch));
  }

  /** Returns the choices for one set, ordered by opening hash. */
  private Map<OwnBatch, ChoiceVector> takeChoices() {
    Map<OwnBatch, ChoiceVector> choicesByBatch =
        new TreeMap<>(Comparator.comparing(own -> own.openingHash));
    LedgerState tip = tree.getTipState();
    long blockTimeMs = context.replica.getBlockTimeMs(tip);
    int maxLeafCount = isolatedBatchCount > 0 ? 1 : BallotSet.MAX_LEAF_COUNT;
    isolatedBatchCount = Math.max(0, isolatedBatchCount - 1);
    int byteCount = 0;
    int load = 0;
    int extraWork = 0;
    int backlogBallotCount = 0;
    while (!unsignedBatches.isEmpty()
        && choicesByBatch.size() < maxLeafCount
        && backlogBallotCount < BallotTuning.MAX_BACKLOG_BALLOTS_PER_BLOCK) {
      OwnBatch own =
          selectNextBatch(tip, isCostlyTurn && extraWork < BallotTuning.EXPIRING_WORK_PER_TURN);
      if (choicesByBatch.containsKey(own)) {
        break; // The next set takes its postponed choices.
      }
      Optional<Batch> batch = tip.findBatch(own.openingHash);
      ChoiceVector postponed = findPostponedChoices(own, batch, blockTimeMs);
      ChoiceVector unsigned = own.chosen.subtract(own.signed).subtract(postponed);
      if (unsigned.countBallots() > 0) {
        ChoiceVector choices =
            batch.map(known -> BallotTuning.limitExtraWork(known, unsigned)).orElse(unsigned);
        SparseChoices sparse = SparseChoices.of(choices);
        byteCount += sparse.getByteCount();
        load += batch.map(Batch::getLoad).orElse(Limits.MAX_BATCH_SIZE);
        extraWork += batch.map(known -> BallotTuning.sumExtraWork(known, sparse)).orElse(0);
        if (byteCount > BallotSet.MAX_CHOICE_BYTES
            || load > BallotTuning.MAX_LOAD_PER_SET
            || extraWork > BallotTuning.MAX_EXPIRING_WORK_PER_BLOCK) {
          break;
        }
        choicesByBatch.put(own, choices);
        backlogBallotCount +=
            batch
                .map(known -> BallotTuning.countBacklogBallots(known, sparse, blockTimeMs))
                .orElse(0);
        if (unsigned.fillsBlankOf(choices)) {
          break; // The next set takes the rest of this batch.
        }
      }
      if (postponed.countBallots() == 0) {
        removeUnsignedBatch(own);
      } else {
        setFirstDeadline(
            own,
            SparseChoices.of(postponed).listPositions().stream()
                .mapToLong(batch.orElseThrow()::getDeadlineMs)
                .filter(deadlineMs -> deadlineMs >= blockTimeMs)
                .min()
                .orElse(Long.MAX_VALUE));
      }
    }
    hasBacklog = !unsignedBatches.isEmpty();
    isCostlyTurn =
        hasBacklog && choicesByBatch.keySet().stream().anyMatch(own -> !own.hasExtraWork);
    return choicesByBatch;
  }

  /** Returns the choices of an expiring batch that are overdue, or can wait in a backlog. */
  private ChoiceVector findPostponedChoices(OwnBatch own, Optional<Batch> batch, long blockTimeMs) {
    if (batch.isEmpty()
        || !BallotTuning.isExpiring(own.firstDeadlineMs, blockTimeMs)
        || (!own.hasExtraWork && !BallotTuning.isCostlyBacklog(own.header, blockTimeMs))) {
      return ChoiceVector.createBlank(own.chosen.size());
    }
    ChoiceVector unsigned = own.chosen.subtract(own.signed);
    boolean postponesPlain =
        BallotTuning.isCostlyBacklog(own.header, blockTimeMs)
            && unsigned.countBallots() > BallotTuning.MAX_UNSPLIT_BALLOT_COUNT;
    return ChoiceVector.create(
        unsigned.size(),
        position ->
            unsigned.get(position) != Choice.BLANK
                    && isPostponed(batch.get(), position, blockTimeMs, postponesPlain)
                ? unsigned.get(position)
                : Choice.BLANK);
  }

  private static boolean isPostponed(
      Batch batch, int position, long blockTimeMs, boolean postponesPlain) {
    if (batch.isDecided(position)) {
      return false;
    }
    long deadlineMs = batch.getDeadlineMs(position);
    return deadlineMs < blockTimeMs
        || ((batch.getExtraWork(position) > 0 || postponesPlain)
            && !BallotTuning.isExpiring(deadlineMs, blockTimeMs));
  }

  /** Puts the ballots of {@code set} that no final block holds into a later set. */
  void signAgain(BallotSet set) {
    for (BallotLeaf leaf : set.leaves()) {
      OwnBatch own = ballots.findBatch(leaf.openingHash(), context.getEpochNumber());
      if (own != null) {
        own.signed =
            own.signed
                .subtract(leaf.choices().toVector(own.signed.size()))
                .fillBlanks(own.recorded);
        addBatch(own);
      }
    }
    context.requestAdvance();
  }

  private void onRefused(Map<OwnBatch, ChoiceVector> choicesByBatch) {
    isSigning = false;
    if (choicesByBatch.size() > 1) {
      choicesByBatch.forEach(
          (own, choices) -> {
            own.signed = own.signed.subtract(choices);
            if (ballots.findBatch(own.openingHash, context.getEpochNumber()) != null) {
              addBatch(own);
            }
          });
      isolatedBatchCount = unsignedBatches.size();
    }
  }
}

package coop.cirrane.ledger.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import coop.cirrane.core.Limits;
import coop.cirrane.core.ballot.BallotRecord;
import coop.cirrane.core.ballot.BallotSet;
import coop.cirrane.core.ballot.BatchBallots;
import coop.cirrane.core.ballot.LateBallots;
import coop.cirrane.core.ballot.SparseChoices;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.ledger.BallotLimits;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.quota.ByteBudgets;
import coop.cirrane.ledger.state.Admissions;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.state.LateBallotCounts;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.tally.SignerBudgets;
import coop.cirrane.ledger.tally.Tally;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Admits the ballots and withdrawals of one block. Sheet records precede ballot sets, as in the
 * body, so that a leader and its followers charge the same signers.
 */
final class BallotInputs {
  private static final int BATCH_PREFIX_BYTES = Digest.LENGTH + 2;
  private static final String BLOCK_FULL = "the ballots exceed MAX_BALLOT_COST or MAX_BALLOT_BYTES";
  private static final String TOO_MUCH_WORK =
      "the ballots decide more than MAX_EXTRA_WORK_PER_BLOCK";
  private static final String TOO_MANY_BATCHES =
      "the ballots exceed the batches or the load of one block";

  /** Withdrawals of proposals up to this size never wait for larger ones. */
  private static final int MAX_FREE_WITHDRAWAL_BYTES =
      LedgerLimits.MAX_BATCH_BYTES / Limits.MAX_WITHDRAWALS_PER_BLOCK;

  private final ChainState parent;
  private final Overlay overlay;
  private final Admissions admissions;
  private final long timestampMs;
  private final boolean isVersion1;
  private final int nodeCount;
  private final NavigableMap<Long, BatchUpdate> updatesByHeight = new TreeMap<>();
  private final Map<Digest, LeafTarget> targets = new HashMap<>();
  private final List<Map.Entry<Digest, List<BallotRecord>>> recordRuns = new ArrayList<>();
  private final List<BallotSet> sets = new ArrayList<>();

  /** By leaf of the set that is being admitted. */
  private final LeafTarget[] leafTargets = new LeafTarget[BallotSet.MAX_LEAF_COUNT];

  private final @Nullable SparseChoices[] newChoicesByLeaf =
      new SparseChoices[BallotSet.MAX_LEAF_COUNT];

  private final List<LateBallots> lateBallots = new ArrayList<>();
  private final List<Withdrawal> withdrawals = new ArrayList<>();

  private final int[] version1LaterSheetCounts;
  private @Nullable SignerBudgets budgets;
  private boolean hasTakenTokens;
  private final DecisionWork work;
  private long maxWork;

  /** Large withdrawn proposals, and the overdue batches that only withdrawals add to the block. */
  private final ExpiryBudget withdrawalBudget;

  private boolean hasLeaderLimits = true;

  @SuppressWarnings("UnusedVariable") // See Tally.prefetchRow.
  private long prefetchedBits;

  private int votedBatchCount;
  private int load;
  private int byteCount;
  private int cost;

  /** What the block knows about an opening hash. */
  private static final class LeafTarget {
    /** Null if no batch with this hash accepts ballots. */
    final @Nullable BatchUpdate update;

    /** Whether an admitted set has put the hash into the body's table. */
    boolean isInTable;

    LeafTarget(@Nullable BatchUpdate update) {
      this.update = update;
    }
  }

  BallotInputs(ChainState parent, Overlay overlay, Admissions admissions, long timestampMs) {
    this.admissions = admissions;
    this.parent = parent;
    this.overlay = overlay;
    this.timestampMs = timestampMs;
    isVersion1 = parent.epoch().isVersion1();
    work = new DecisionWork(parent.epoch());
    withdrawalBudget = new ExpiryBudget(isVersion1);
    maxWork = isVersion1 ? Long.MAX_VALUE : BallotLimits.MAX_EXTRA_WORK_PER_BLOCK;
    nodeCount = parent.epoch().snapshot().nodeCount();
    version1LaterSheetCounts = new int[isVersion1 ? nodeCount : 0];
  }

  /** Lifts the limits that an honest leader observes, but that make no block invalid. */
  void liftLeaderLimits() {
    hasLeaderLimits = false;
    if (parent.epoch().rulesVersion() < RulesVersion.THIRD) {
      maxWork = Long.MAX_VALUE;
    }
  }

  /** Adds the record, or returns why the block cannot hold it. */
  Optional<String> addRecord(Digest openingHash, BallotRecord record) {
    int addedCost = LedgerLimits.getVerificationCost(record);
    int addedByteCount = BATCH_PREFIX_BYTES + LedgerLimits.getByteCount(record);
    if (!sets.isEmpty() || !hasRoom(addedCost, addedByteCount)) {
      return Optional.of(sets.isEmpty() ? BLOCK_FULL : "a sheet record follows a ballot set");
    }
    BatchUpdate update = findUpdate(openingHash);
    if (update == null) {
      return Optional.of("batch " + openingHash + " accepts no ballots in this epoch");
    }
    if (!update.hasBallots() && !hasRoomForBatches(1, getLoad(update))) {
      return Optional.of(TOO_MANY_BATCHES);
    }
    if (!record.fitsBatchSize(update.batch.header().batchSize())
        || !record.attestation().fitsNodeCount(nodeCount)) {
      return Optional.of("a ballot record does not match the size of its batch or of the snapshot");
    }
    int[] signers = Tally.listSigners(record);
    work.clearStaged();
    if (update.batch.open().hasExtraWork() && record.choices().countBallots() > 0) {
      work.stageBallots(
          update,
          SparseChoices.of(record.choices()),
          Arrays.stream(signers).mapToLong(parent.epoch().snapshot()::getWeight).sum());
    }
    if (!work.fitsLimit(maxWork)) {
      return Optional.of(TOO_MUCH_WORK);
    }
    long[] words = update.getTally().toWords(record.choices());
    if (!chargeSigners(update, signers, words)) {
      return Optional.of("a ballot record adds no ballot of a signer that is within its limit");
    }

    registerVote(update);
    update.addRecord(record);
    work.chargeStaged();
    if (recordRuns.isEmpty() || !recordRuns.getLast().getKey().equals(openingHash)) {
      recordRuns.add(Map.entry(openingHash, new ArrayList<>()));
    }
    recordRuns.getLast().getValue().add(record);
    cost += addedCost;
    byteCount += addedByteCount;
    return Optional.empty();
  }

  /**
   * Returns whether some signer gains a ballot within its limit, and charges that signer. One
   * signer suffices, so that a node at its limit cannot keep a whole group out of the block. A
   * signer's first record in a batch is free.
   */
  private boolean chargeSigners(BatchUpdate update, int[] signers, long[] words) {
    Tally tally = update.getTally();
    int payerIndex = -1;
    long newBallotCount = 0;
    for (int nodeIndex : signers) {
      int count = tally.countNewBallots(nodeIndex, words);
      if (count > 0 && !tally.hasSheet(nodeIndex)) {
        return true;
      }
      newBallotCount += count;
      if (count > 0 && isBetterPayer(nodeIndex, payerIndex)) {
        payerIndex = nodeIndex;
      }
    }
    if (payerIndex >= 0 && isVersion1) {
      version1LaterSheetCounts[payerIndex]++;
    } else if (payerIndex >= 0) {
      takeTokens(payerIndex, Math.ceilDiv(update.size, 4), newBallotCount);
    }
    return payerIndex >= 0;
  }

  private boolean isBetterPayer(int nodeIndex, int payerIndex) {
    return isVersion1
        ? version1LaterSheetCounts[nodeIndex] < LedgerLimits.MAX_LATER_SHEETS_PER_SIGNER
        : getBudgets().getWaitMs(nodeIndex)
            <= (payerIndex < 0 ? 0 : getBudgets().getWaitMs(payerIndex));
  }

  /**
   * Adds the whole set, or returns why the block cannot hold it. A leaf counts for nothing if its
   * batch is unknown or lacks one of its positions.
   */
  Optional<String> addSet(BallotSet set) {
    int signerIndex = set.signerIndex();
    if (isVersion1 || signerIndex >= nodeCount || getBudgets().getWaitMs(signerIndex) > 0) {
      return Optional.of("a ballot set is of rules version 1, names no node, or lacks a token");
    }
    findTargets(set);
    work.clearStaged();
    int addedByteCount = set.getByteCount();
    int chargedByteCount = set.getChoiceByteCount();
    int newBallotCount = 0;
    int addedBatchCount = 0;
    int addedLoad = 0;
    for (int index = 0; index < set.getLeafCount(); index++) {

      SparseChoices choices = set.getChoices(index);
      LeafTarget target = leafTargets[index];
      BatchUpdate update = target.update;
      addedByteCount += target.isInTable ? 0 : Digest.LENGTH;
      // The limit comes first, because finding new ballots can load the tally from the store.
      if (update != null
          && !update.hasBallots()
          && !hasRoomForBatches(++addedBatchCount, addedLoad += update.batch.getLoad())) {
        return Optional.of(TOO_MANY_BATCHES);
      }
      SparseChoices newChoices =
          update == null ? null : findNewChoices(update, signerIndex, choices);
      if (newChoices == null) {
        chargedByteCount += Digest.LENGTH;
      } else {
        newBallotCount += newChoices.countBallots();
        if (update != null && update.batch.open().hasExtraWork()) {
          work.stageBallots(update, newChoices, parent.epoch().snapshot().getWeight(signerIndex));
        }
      }

      newChoicesByLeaf[index] = newChoices;
    }
    if (newBallotCount == 0 || !hasRoom(1, addedByteCount)) {
      return Optional.of(newBallotCount == 0 ? "a ballot set adds no ballot" : BLOCK_FULL);
    }
    if (!work.fitsLimit(maxWork)) {
      return Optional.of(TOO_MUCH_WORK);
    }
    work.chargeStaged();

    for (int index = 0; index < set.getLeafCount(); index++) {
      LeafTarget target = leafTargets[index];
      SparseChoices newChoices = newChoicesByLeaf[index];
      target.isInTable = true;
      if (newChoices != null) {
        registerVote(requireNonNull(target.update));
        target.update.addBallots(signerIndex, newChoices);
      }
    }
    takeTokens(signerIndex, chargedByteCount, newBallotCount);
    sets.add(set);
    cost++;
    byteCount += addedByteCount;
    return Optional.empty();
  }

  /**
   * Fills {@link #leafTargets}, and starts to fetch the signer's rows into the processor's cache.
   */
  private void findTargets(BallotSet set) {
    for (int index = 0; index < set.getLeafCount(); index++) {
      leafTargets[index] = findTarget(set.getOpeningHash(index));
    }
    for (int index = 0; index < set.getLeafCount(); index++) {
      BatchUpdate update = leafTargets[index].update;
      prefetchedBits ^= update == null ? 0 : update.getTally().prefetchRow(set.signerIndex());
    }
  }

  private static @Nullable SparseChoices findNewChoices(
      BatchUpdate update, int signerIndex, SparseChoices choices) {
    Tally tally = update.getTally();
    int count =
        choices.getEndPosition() <= update.size ? tally.countNewBallots(signerIndex, choices) : 0;
    if (count == 0) {
      return null;
    }
    return count == choices.countBallots()
        ? choices
        : SparseChoices.of(choices.toVector(update.size).subtract(tally.getChoices(signerIndex)));
  }

  /**
   * Adds the record, or returns why the block cannot hold it. The member pays its bytes twice,
   * since each choice also gets an index row.
   */
  Optional<String> addLateBallots(LateBallots record) {
    int addedByteCount = record.encode().length;
    if (isVersion1
        || record.signerIndex() >= nodeCount
        || lateBallots.size() == LateBallots.MAX_COUNT_PER_BLOCK
        || !hasRoom(1, addedByteCount)) {
      return Optional.of("late ballots are of rules version 1, name no node, or exceed the block");
    }
    Snapshot snapshot = parent.epoch().snapshot();
    if (record.sequence() != LateBallotCounts.read(overlay, snapshot, record.signerIndex())) {
      return Optional.of("late ballots do not have their signer's next sequence number");
    }
    if (!admissions.tryCharge(
        snapshot.getNode(record.signerIndex()).memberId(),
        ByteBudgets.OVERHEAD_BYTES_PER_PROPOSAL + 2 * addedByteCount,
        timestampMs)) {
      return Optional.of("late ballots exceed the byte budget of their signer's member");
    }
    LateBallotCounts.write(overlay, snapshot, record.signerIndex(), record.sequence() + 1);
    lateBallots.add(record);
    cost++;
    byteCount += addedByteCount;
    return Optional.empty();
  }

  private boolean hasRoom(int addedCost, int addedByteCount) {
    return cost + addedCost <= LedgerLimits.MAX_BALLOT_COST
        && byteCount + addedByteCount <= LedgerLimits.MAX_BALLOT_BYTES;
  }

  private boolean hasRoomForBatches(int addedCount, int addedLoad) {
    return isVersion1
        ? votedBatchCount + addedCount <= LedgerLimits.MAX_VOTED_BATCHES_PER_BLOCK
            && load + addedLoad <= LedgerLimits.MAX_VOTED_PROPOSALS_PER_BLOCK
        : votedBatchCount + addedCount <= BallotLimits.MAX_BATCHES_PER_BLOCK
            && load + addedLoad <= BallotLimits.MAX_LOAD_PER_BLOCK;
  }

  private int getLoad(BatchUpdate update) {
    return isVersion1 ? update.batch.open().count() : update.batch.getLoad();
  }

  private void registerVote(BatchUpdate update) {
    if (!update.hasBallots()) {
      updatesByHeight.put(update.batch.height(), update);
      votedBatchCount++;
      load += getLoad(update);
    }
  }

  private SignerBudgets getBudgets() {
    if (budgets == null) {
      budgets = parent.getSignerBudgets(timestampMs);
    }
    return budgets;
  }

  private void takeTokens(int nodeIndex, int chargedByteCount, long newBallotCount) {
    getBudgets()
        .takeTokens(nodeIndex, BallotLimits.getTokenCount(chargedByteCount, newBallotCount));
    hasTakenTokens = true;
  }

  void writeSignerRows() {
    if (!lateBallots.isEmpty() && parent.epoch().rulesVersion() >= RulesVersion.THIRD) {
      overlay.insertRow(StateKeys.forLateRecordHeight(), Longs.toByteArray(parent.height() + 1));
    }
    if (hasTakenTokens) {
      overlay.updateRow(StateKeys.forSignerBudgets(), getBudgets().encodeRow());
    }
  }

  /** Adds the withdrawal, or returns why the block cannot hold it. */
  Optional<String> addWithdrawal(Withdrawal withdrawal) {
    if (withdrawals.size() == Limits.MAX_WITHDRAWALS_PER_BLOCK) {
      return Optional.of("the block holds MAX_WITHDRAWALS_PER_BLOCK withdrawals");
    }
    Optional<ChainState.Location> location = parent.findLocation(withdrawal.proposalId());
    Optional<Rejection> rejection = parent.checkWithdrawal(withdrawal, location);
    if (rejection.isPresent()) {
      return rejection.map(Rejection::message);
    }
    BatchSummary batch = location.orElseThrow().batch();
    if (!chargeWithdrawal(batch, location.orElseThrow().position()) && hasLeaderLimits) {
      return Optional.of("the withdrawals decide more than one block should");
    }
    BatchUpdate update = registerUpdate(batch);
    if (!update.addWithdrawal(location.orElseThrow().position(), withdrawal)) {
      return Optional.of("the block already withdraws proposal " + withdrawal.proposalId());
    }
    withdrawals.add(withdrawal);
    return Optional.empty();
  }

  /** Returns false if the withdrawal needs {@link #withdrawalBudget}, and that is exhausted. */
  private boolean chargeWithdrawal(BatchSummary batch, int position) {
    boolean hasBudget = !withdrawalBudget.isExhausted();
    int proposalByteCount = batch.getTerms().getByteCount(position);
    if (batch.open().firstDeadlineMs() < timestampMs
        && !updatesByHeight.containsKey(batch.height())) {
      withdrawalBudget.chargeBatch(batch);
    } else if (proposalByteCount > MAX_FREE_WITHDRAWAL_BYTES) {
      withdrawalBudget.chargeBytes(proposalByteCount);
    } else {
      return true;
    }
    return hasBudget;
  }

  /** Has the block evaluate a batch that is not void, even if it holds no input for it. */
  BatchUpdate registerUpdate(BatchSummary batch) {
    BatchUpdate update = requireNonNull(findUpdate(batch.hash()));
    updatesByHeight.put(batch.height(), update);
    return update;
  }

  private @Nullable BatchUpdate findUpdate(Digest openingHash) {
    return findTarget(openingHash).update;
  }

  private LeafTarget findTarget(Digest openingHash) {
    LeafTarget target = targets.get(openingHash);
    if (target == null) {
      target =
          new LeafTarget(
              parent
                  .findActiveBatch(openingHash)
                  .map(batch -> new BatchUpdate(batch, parent.getTally(batch), isVersion1))
                  .orElse(null));
      targets.put(openingHash, target);
    }
    return target;
  }

  boolean hasBallots(Digest openingHash) {
    LeafTarget target = targets.get(openingHash);
    return target != null && target.update != null && target.update.hasBallots();
  }

  /** Returns the updates in the order of their opening heights. */
  Collection<BatchUpdate> getUpdates() {
    return updatesByHeight.values();
  }

  /** Returns the sheet records in the order of their admission. */
  List<BatchBallots> listBallots() {
    return recordRuns.stream().map(run -> new BatchBallots(run.getKey(), run.getValue())).toList();
  }

  List<BallotSet> getSets() {
    return sets;
  }

  List<LateBallots> getLateBallots() {
    return lateBallots;
  }

  List<Withdrawal> getWithdrawals() {
    return withdrawals;
  }
}

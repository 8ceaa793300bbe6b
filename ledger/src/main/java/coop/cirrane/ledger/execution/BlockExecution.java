package coop.cirrane.ledger.execution;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.ledger.AddedBallots;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.state.BatchContents;
import coop.cirrane.ledger.state.BatchIndex;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.state.EntryLog;
import coop.cirrane.ledger.state.OpenIndex;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.StateLog;
import coop.cirrane.ledger.state.StateRoot;
import coop.cirrane.ledger.state.Tip;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.terms.BatchTerms;
import coop.cirrane.ledger.terms.OpenProposals;
import coop.cirrane.ledger.v1.RecentLeaders;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Applies a block's admitted inputs. The constructor computes all that the header commits to, and
 * {@link #finish} adds what depends on the header.
 */
final class BlockExecution {
  private final ChainState parent;
  private final Overlay overlay;
  private final int leaderIndex;
  private final long timestampMs;
  private final long height;
  private final NewBatch newBatch;
  private final EntryLog.Appender appender;
  private final OutcomeEvaluator evaluator;
  private final List<BatchSummary> previousBatches = new ArrayList<>();
  private final List<AddedBallots> addedBallots = new ArrayList<>();

  private final List<Digest> closedBatches = new ArrayList<>();
  private final List<Long> removedHeights = new ArrayList<>();
  private final BatchTerms openedTerms;
  private final Optional<OpenProposals> openedProposals;
  private final Optional<Snapshot> nextSnapshot;
  private final byte[] logSegment;
  private final StateRoot root;
  private final BatchIndex.Editor batches;

  BlockExecution(
      ChainState parent,
      Overlay overlay,
      int leaderIndex,
      long timestampMs,
      boolean isBoundary,
      Optional<Snapshot> upgradedSnapshot,
      NewBatch newBatch,
      BallotInputs ballots,
      List<Entry.Offense> offenses) {
    this.parent = parent;
    this.overlay = overlay;
    this.leaderIndex = leaderIndex;
    this.timestampMs = timestampMs;
    this.newBatch = newBatch;
    height = parent.height() + 1;
    batches = new BatchIndex.Editor(parent.batches);

    RecentLeaders leaders = RecentLeaders.EMPTY;
    long expiryTimeMs = timestampMs;
    if (parent.epoch().isVersion1()) {
      leaders = parent.root.leaders().addBlock(leaderIndex, timestampMs);
      expiryTimeMs = leaders.getExpiryTimeMs(parent.epoch().snapshot());
    }
    if (upgradedSnapshot.isPresent()) {
      expiryTimeMs = 0;
    }
    appender = new EntryLog.Appender(parent.root.entries(), parent.epoch().number(), timestampMs);
    evaluator = new OutcomeEvaluator(parent, overlay, appender, timestampMs, expiryTimeMs);

    completeParentRow();
    registerExpiredBatches(ballots, expiryTimeMs);

    ballots.getUpdates().forEach(this::updateBatch);
    ballots.writeSignerRows();
    newBatch.replacedBatches.forEach(this::removeBatch);
    removeDecidedBatches(ballots);
    offenses.forEach(appender::appendEntry);
    openedTerms = BatchTerms.create(newBatch.proposals);
    openedProposals =
        newBatch.proposals.isEmpty()
            ? Optional.empty()
            : Optional.of(newBatch.writeRows(height, openedTerms));
    nextSnapshot = isBoundary ? Optional.of(closeEpoch(upgradedSnapshot)) : Optional.empty();

    StateLog.Extension extension = parent.root.log().appendSegment(overlay, height, timestampMs);
    logSegment = extension.segment();
    root =
        new StateRoot(
            appender.toLog(),
            isBoundary ? RecentLeaders.EMPTY : leaders,
            isBoundary ? height : parent.root.boundaryHeight(),
            isBoundary ? List.of() : evaluator.pendingChanges.listChanges(),
            StateRoot.getIdFloorMs(timestampMs),
            extension.log());
  }

  /** See {@link BatchSummary#encodeOpeningRow}. */
  private void completeParentRow() {
    BatchSummary batch = parent.batches.byHeight().get(parent.height());
    if (batch != null) {
      writeBatchRow(batch);
    }
  }

  private void writeBatchRow(BatchSummary batch) {
    overlay.updateRow(StateKeys.forBatch(batch.height()), batch.encodeRow(parent.epoch()));
  }

  /** Has the block evaluate the batches with the earliest deadlines before {@code expiryTimeMs}. */
  private void registerExpiredBatches(BallotInputs ballots, long expiryTimeMs) {
    ExpiryBudget budget = new ExpiryBudget(parent.epoch().isVersion1());
    for (BatchIndex.Timer deadline : parent.batches.deadlines()) {
      if (deadline.timeMs() >= expiryTimeMs || budget.isExhausted()) {
        return;
      }
      BatchSummary batch = batches.getBatch(deadline.height());
      if (!parent.isVoid(batch)) {
        ballots.registerUpdate(batch);
        budget.chargeBatch(batch);
      }
    }
  }

  private void updateBatch(BatchUpdate update) {
    BatchSummary batch = update.batch;
    BatchSummary stored = batches.getBatch(batch.height());
    if (stored.tallyEpoch() != batch.tallyEpoch()) {
      deleteBallotRows(stored);
    }
    previousBatches.add(stored);
    if (update.hasBallots()) {
      batch = update.writeRows(overlay);
      addedBallots.add(update.getTally().listAddedBallots(batch.hash()));
    }
    batch = evaluator.decideBatch(batch, update);
    writeBatchRow(batch);
    batches.replaceBatch(stored, batch);
  }

  /** Keeps a batch for which this block records ballots, so that the block's readers find it. */
  private void removeDecidedBatches(BallotInputs ballots) {
    for (BatchIndex.Timer decision : batches.getDecisionTimes()) {
      if (timestampMs - decision.timeMs() <= LedgerLimits.LATE_SHEET_INTERVAL_MS
          || removedHeights.size() >= LedgerLimits.MAX_CLOSED_BATCHES_PER_BLOCK) {
        return;
      }
      BatchSummary batch = batches.getBatch(decision.height());
      if (!ballots.hasBallots(batch.hash())) {
        removeBatch(batch);
      }
    }
  }

  private void removeBatch(BatchSummary batch) {
    batches.removeBatch(batch);
    previousBatches.add(batch);
    removedHeights.add(batch.height());
    closedBatches.add(batch.hash());
    overlay.deleteRow(StateKeys.forBatch(batch.height()));
    overlay.deleteRow(StateKeys.forCarriedProposals(batch.height()));
    deleteBallotRows(batch);
  }

  private void deleteBallotRows(BatchSummary batch) {
    for (int rowIndex = 0; rowIndex < batch.recordRowCount(); rowIndex++) {
      overlay.deleteRow(StateKeys.forBallotRecords(batch.height(), rowIndex));
    }
  }

  private Snapshot closeEpoch(Optional<Snapshot> upgradedSnapshot) {
    Snapshot snapshot = upgradedSnapshot.orElseGet(evaluator.pendingChanges::getSnapshot);
    appender.appendEntry(new Entry.EpochChange(snapshot.hash()));
    overlay.updateRow(StateKeys.forSnapshot(), snapshot.encode());
    return snapshot;
  }

  BlockHeader createHeader(long view, Digest bodyHash) {
    return new BlockHeader(
        parent.epoch().number(),
        parent.epoch().snapshot().hash(),
        view,
        height,
        parent.view(),
        parent.blockHash(),
        leaderIndex,
        timestampMs,
        bodyHash,
        newBatch.proposals.size(),
        openedTerms.getTree().computeRoot(),
        root.entries().size(),
        root.entries().computeRoot(),
        root.computeHash(),
        nextSnapshot.map(Snapshot::hash).orElse(Digest.ZERO),
        Digest.ZERO);
  }

  /** Requires that the header of {@code block} is the result of {@link #createHeader}. */
  BlockResult finish(Block block) {
    overlay.setParentHash(parent.blockHash());
    Optional<BatchSummary> opened =
        openedProposals.map(
            open ->
                BatchSummary.createOpened(
                    BatchContents.createOpened(
                        parent.context, block, openedTerms, newBatch.proposals),
                    open,
                    parent.context.tallyCache.createTally(
                        parent.epoch().snapshot(), height, openedTerms.size(), 0)));
    opened.ifPresent(batches::addBatch);
    List<BatchSummary> spilled = batches.spillBatches(height, parent.context.limits);
    Epoch nextEpoch =
        nextSnapshot
            .map(snapshot -> new Epoch(parent.context.genesis, snapshot))
            .orElse(parent.epoch());
    ChainState state =
        new ChainState(parent.context, overlay, block.header(), nextEpoch, root, batches.build());
    return new BlockResult(
        block,
        parent.epoch(),
        state,
        Collections.unmodifiableList(appender.entries),
        Collections.unmodifiableList(evaluator.decisions),
        opened.map(state::createView),
        Collections.unmodifiableList(addedBallots),
        Collections.unmodifiableList(closedBatches),
        Collections.unmodifiableList(appender.nodes),
        nextSnapshot
            .map(next -> SnapshotChange.computeDifference(parent.epoch().snapshot(), next))
            .orElse(List.of()),
        listStateChanges(block.header(), state, spilled),
        previousBatches);
  }

  private List<StateChange> listStateChanges(
      BlockHeader header, ChainState state, List<BatchSummary> spilled) {
    StateTable table = parent.context.table;
    List<StateChange> changes =
        new Tip(header, root).listChanges(table, parent.root, overlay, logSegment);
    changes.addAll(OpenIndex.listChanges(parent, state, previousBatches, spilled));
    removedHeights.forEach(
        removed -> changes.add(table.createDelete(StateKeys.forImportedBlock(removed))));

    return Collections.unmodifiableList(changes);
  }
}

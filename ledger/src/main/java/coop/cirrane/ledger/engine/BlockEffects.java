package coop.cirrane.ledger.engine;

import coop.cirrane.core.block.Block;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.block.HeaderExtension;
import coop.cirrane.core.block.HeaderLogLeaf;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.entry.Entry;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.epoch.SnapshotChange;
import coop.cirrane.ledger.page.PageEdits;
import coop.cirrane.ledger.state.AdmissionEpochs;
import coop.cirrane.ledger.state.EntryLog;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.StateLog;
import coop.cirrane.ledger.state.StateRoot;
import coop.cirrane.ledger.state.Tip;
import coop.cirrane.ledger.table.EngineKeys;
import coop.cirrane.ledger.table.StateChange;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateTable;
import coop.cirrane.ledger.terms.BatchTerms;
import coop.cirrane.ledger.v1.RecentLeaders;
import coop.cirrane.ledger.values.ValueMap;
import coop.cirrane.ledger.voter.VoterEdits;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * What follows from a block's admitted inputs. The constructor computes all that the header commits
 * to, and {@link #finish} adds what depends on the header.
 */
final class BlockEffects {
  private final EngineState parent;
  private final Overlay overlay;
  private final long timestampMs;
  private final long height;
  private final PageEdits pages;
  private final VoterEdits voters;
  private final EvidenceLog evidenceLog;
  private final RecordCounter counter;
  private final EntryLog.Appender entries;
  private final EntryLog.Appender headerLog;
  private final PageDecider decider;
  private final BatchTerms openedTerms;
  private final ValueMap values;
  private final HeaderExtension extension;
  private final Optional<Snapshot> nextSnapshot;
  private final StateLog.Extension log;
  private final StateRoot root;

  BlockEffects(
      EngineState parent,
      Overlay overlay,
      long timestampMs,
      PageEdits pages,
      VoterEdits voters,
      NewProposals proposals,
      EvidenceLog evidenceLog,
      RecordCounter counter,
      WorkLimits workLimits) {
    this.parent = parent;
    this.overlay = overlay;
    this.timestampMs = timestampMs;
    this.pages = pages;
    this.voters = voters;
    this.evidenceLog = evidenceLog;
    this.counter = counter;
    height = parent.height() + 1;
    Epoch epoch = parent.epoch();
    ChainRow chain = parent.getChainRow();
    headerLog = new EntryLog.Appender(chain.headerLog(), epoch.number(), timestampMs);
    long firstNumber = extendHeaderLog();
    long endNumber = firstNumber + proposals.proposals.size();

    entries = new EntryLog.Appender(parent.root.entries(), epoch.number(), timestampMs);
    ValueWriter writer =
        new ValueWriter(
            overlay, epoch, parent.values().edit(timestampMs), chain.conversionKey().isPresent());
    DecisionCursors cursors = DecisionCursors.load(parent.overlay, epoch.number());
    decider = new PageDecider(parent, overlay, cursors, writer, entries, timestampMs);
    new TurnScheduler(parent, overlay, pages, decider, cursors, timestampMs, workLimits)
        .giveTurns();
    evidenceLog.getContents().forEach(entries::appendEntry);

    openedTerms =
        proposals.proposals.isEmpty()
            ? BatchTerms.EMPTY
            : pages.openPage(overlay, firstNumber, proposals.proposals);
    proposals.writeRows(height);
    counter.writeRows(overlay);
    pages.writeRows(overlay);
    voters.writeRows(overlay, endNumber);
    nextSnapshot =
        parent.isBoundaryDue() ? Optional.of(closeEpoch(cursors, endNumber)) : Optional.empty();
    overlay.updateRow(EngineKeys.DECISION_QUEUE.createKey(), cursors.encode());
    ChainRow nextChain =
        new ChainRow(
            headerLog.toLog(),
            chain
                .conversionKey()
                .flatMap(key -> LegacyConversion.convertRows(overlay, writer, key)));
    overlay.updateRow(EngineKeys.CHAIN.createKey(), nextChain.encode());

    values = writer.build();
    extension =
        new HeaderExtension(
            firstNumber,
            nextChain.headerLog().size(),
            nextChain.headerLog().computeRoot(),
            values.root(),
            nextChain.conversionKey().isEmpty());
    log = parent.root.log().appendSegment(overlay, height, timestampMs);
    root =
        new StateRoot(
            entries.toLog(),
            RecentLeaders.EMPTY,
            nextSnapshot.isPresent() ? height : parent.root.boundaryHeight(),
            nextSnapshot.isPresent() ? List.of() : decider.pendingChanges.listChanges(),
            StateRoot.getIdFloorMs(timestampMs),
            log.log());
  }

  /** Adds the parent, or the batches that are carried over. Returns the next proposal number. */
  private long extendHeaderLog() {
    if (parent.needsConversion()) {
      return LegacyConversion.carryBatches(parent, overlay, pages, headerLog);
    }
    parent
        .findHeader()
        .ifPresent(
            header -> {
              HeaderExtension fields = header.extension().orElseThrow();
              if (header.batchSize() > 0) {
                PageEdits.insertHeaderRow(
                    overlay, parent.nextNumber() - 1, header, fields.headerCount());
              }
              headerLog.appendLeaf(
                  new HeaderLogLeaf(fields.firstProposalNumber(), parent.blockHash()));
            });
    return parent.nextNumber();
  }

  private Snapshot closeEpoch(DecisionCursors cursors, long endNumber) {
    Snapshot snapshot = decider.pendingChanges.getSnapshot();
    entries.appendEntry(new Entry.EpochChange(snapshot.hash()));
    overlay.updateRow(StateKeys.forSnapshot(), snapshot.encode());
    voters.closeEpoch(overlay, snapshot, endNumber);
    cursors.startEpoch(snapshot.epoch(), timestampMs, endNumber);
    if (parent.epoch().rulesVersion() >= RulesVersion.FIFTH) {
      settleQuotas(snapshot, endNumber);
    }
    return snapshot;
  }

  /** A new member inherits no use from its ID, and new quotas apply only from this block on. */
  private void settleQuotas(Snapshot next, long endNumber) {
    Set<String> addedMemberIds =
        new AdmissionEpochs(overlay, parent.epoch())
            .listAddedMembers(decider.pendingChanges.listChanges());
    pages.resetMemberUsage(overlay, addedMemberIds, endNumber);
    parent.createAdmissions().closeEpoch(overlay, next, addedMemberIds, timestampMs);
  }

  BlockHeader createHeader(long view, int leaderIndex, Digest bodyHash) {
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
        openedTerms.size(),
        openedTerms.getTree().computeRoot(),
        root.entries().size(),
        root.entries().computeRoot(),
        root.computeHash(),
        nextSnapshot.map(Snapshot::hash).orElse(Digest.ZERO),
        Digest.ZERO,
        Optional.of(extension));
  }

  /** Requires that the header of {@code block} is the result of {@link #createHeader}. */
  BlockOutcome finish(Block block) {
    overlay.setParentHash(parent.blockHash());
    Epoch epoch = parent.epoch();
    Epoch nextEpoch = nextSnapshot.map(next -> new Epoch(epoch.genesis(), next)).orElse(epoch);
    StateTable table = parent.context.table;
    List<StateChange> changes =
        new Tip(block.header(), root).listChanges(table, parent.root, overlay, log.segment());
    changes.addAll(values.listChanges());
    return new BlockOutcome(
        block,
        epoch,
        new EngineState(
            parent.context,
            overlay,
            block.header(),
            nextEpoch,
            root,
            pages.build(overlay, block, nextEpoch),
            voters.build(block.hash()),
            values,
            parent.openIndex),
        Collections.unmodifiableList(entries.entries),
        Collections.unmodifiableList(decider.decisions),
        evidenceLog.getEvidence(),
        pages.listVotedPages(),
        pages.listPartialVotes(),
        counter.getSkippingRecords(),
        counter.getBallotCount(),
        pages.countLateBallots(),
        counter.getLoad(),
        Collections.unmodifiableList(entries.nodes),
        Collections.unmodifiableList(headerLog.nodes),
        nextSnapshot
            .map(next -> SnapshotChange.computeDifference(epoch.snapshot(), next))
            .orElse(List.of()),
        Collections.unmodifiableList(changes));
  }
}

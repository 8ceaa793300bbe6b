package coop.cirrane.ledger.state;

import com.google.common.collect.Collections2;
import coop.cirrane.core.api.QuotaStatus;
import coop.cirrane.core.block.BlockHeader;
import coop.cirrane.core.codec.Digest;
import coop.cirrane.core.epoch.Epoch;
import coop.cirrane.core.epoch.Genesis;
import coop.cirrane.core.epoch.RulesVersion;
import coop.cirrane.core.epoch.Snapshot;
import coop.cirrane.core.evidence.Evidence;
import coop.cirrane.core.evidence.OffenseKind;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.core.proposal.Withdrawal;
import coop.cirrane.core.receipt.ChoiceConflict;
import coop.cirrane.core.vote.Views;
import coop.cirrane.ledger.Batch;
import coop.cirrane.ledger.LedgerState;
import coop.cirrane.ledger.OpenBatch;
import coop.cirrane.ledger.OpenPosition;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.governance.PendingChanges;
import coop.cirrane.ledger.table.KeyValue;
import coop.cirrane.ledger.table.OpenedId;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.table.StateReader;
import coop.cirrane.ledger.tally.SignerBudgets;
import coop.cirrane.ledger.tally.Tally;
import coop.cirrane.ledger.terms.BatchTerms;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

/** The immutable state after one block. */
public final class ChainState implements LedgerState {
  public final StateContext context;
  public final Overlay overlay;
  public final StateRoot root;
  public final BatchIndex batches;
  private final @Nullable BlockHeader header;
  private final Digest blockHash;
  private final Epoch epoch;

  /** Direct-mapped by opening hash, since every leaf of every pooled set asks for its batch. */
  private final @Nullable Batch[] foundBatches = new Batch[512];

  /** Created on first use, and never charged. */
  private @Nullable Admissions admissions;

  /** Read on first use. */
  private @Nullable EpochRequests epochRequests;

  /** Where an open proposal is. */
  public record Location(BatchSummary batch, int position, String memberId) {}

  public ChainState(
      StateContext context,
      Overlay overlay,
      @Nullable BlockHeader header,
      Epoch epoch,
      StateRoot root,
      BatchIndex batches) {
    this.context = context;
    this.overlay = overlay;
    this.header = header;
    this.epoch = epoch;
    this.root = root;
    this.batches = batches;
    blockHash = header == null ? context.genesis.ledgerId() : header.computeHash();
  }

  /** Reads the finalized state: the tip row, the snapshot and the rows of each batch. */
  public static ChainState load(StateContext context) {
    Genesis genesis = context.genesis;
    Optional<Tip> tip = Tip.find(context.table);
    if (tip.isEmpty()) {
      Epoch epoch = Epoch.createFirst(genesis);
      return new ChainState(
          context,
          new Overlay(context, 0, epoch, null),
          null,
          epoch,
          StateRoot.createInitial(genesis.ledgerId()),
          BatchIndex.createEmpty(0));
    }
    BlockHeader header = tip.get().header();
    StateRoot root = tip.get().root();
    Epoch epoch = tip.get().loadEpoch(genesis, context.table);
    context.finalizedHeight = header.height();
    Overlay overlay = new Overlay(context, header.height(), epoch, null);
    List<BatchSummary> stored = readBatches(context, context.table, header);
    context.finalizedIndexedHeight = OpenIndex.findIndexedHeight(context, stored, header.height());
    context.batchCache.advanceTime(header.timestampMs());
    var batches = new BatchIndex.Editor(BatchIndex.createEmpty(context.finalizedIndexedHeight));
    for (BatchSummary batch : stored) {
      BatchTerms terms =
          batch.hasOpenProposals() ? batch.contents().loadPinnedTerms() : BatchTerms.EMPTY;
      batches.addBatch(batch.complete(terms, context.tallyCache, epoch));
      if (batch.hasOpenProposals() && batch.height() <= context.finalizedIndexedHeight) {
        OpenIndex.indexIfMissing(context, batch, terms);
        batch.contents().allowEviction();
      }
    }
    return new ChainState(context, overlay, header, epoch, root, batches.build());
  }

  /** Returns the rows of the batches in {@code table}. See {@link BatchSummary#decodeRow}. */
  public static List<BatchSummary> readBatches(
      StateContext context, StateReader table, BlockHeader tipHeader) {
    List<BatchSummary> summaries = new ArrayList<>();
    table.scanState(
        StateKeys.forBatch(0),
        StateKeys.forBatch(Long.MAX_VALUE),
        (_, row) -> summaries.add(BatchSummary.decodeRow(context, row, tipHeader)));
    return summaries;
  }

  @Override
  public Epoch epoch() {
    return epoch;
  }

  @Override
  public long height() {
    return header == null ? 0 : header.height();
  }

  @Override
  public Digest blockHash() {
    return blockHash;
  }

  @Override
  public long view() {
    return header == null || header.closesEpoch() ? Views.BASE_VIEW : header.view();
  }

  @Override
  public long timestampMs() {
    return header == null ? 0 : header.timestampMs();
  }

  @Override
  public long ledgerSize() {
    return root.entries().size();
  }

  @Override
  public long getOldestReferencedHeight() {
    return batches.byHeight().isEmpty() ? height() : batches.byHeight().firstKey();
  }

  @Override
  public int getOpenProposalCount() {
    return batches.usage().getTotalProposalCount();
  }

  @Override
  public Optional<Rejection> checkProposal(SignedProposal proposal, long timestampMs) {
    long blockTimeMs = Math.max(timestampMs, timestampMs());
    // A proposal stays open after its deadline until a block expires it, and a retry must still get
    // its outcome.
    if (proposal.proposal().deadlineMs() < blockTimeMs && findLocation(proposal.id()).isPresent()) {
      return ProposalRules.reject(
          Rejection.Code.DUPLICATE, "proposal %s is already open", proposal.id());
    }
    return ProposalRules.checkProposal(epoch, overlay, proposal, blockTimeMs)
        .or(() -> getAdmissions().checkProposal(proposal, blockTimeMs));
  }

  @Override
  public QuotaStatus getQuotaStatus(long timestampMs) {
    return getAdmissions().createStatus(Math.max(timestampMs, timestampMs()));
  }

  private Admissions getAdmissions() {
    if (admissions == null) {
      admissions = createAdmissions();
    }
    return admissions;
  }

  /** Returns the quotas for one child block to charge. */
  public Admissions createAdmissions() {
    return new Admissions(epoch, batches.usage()::getCount, batches.byHeight().size(), 0, overlay);
  }

  @Override
  public Optional<Rejection> checkWithdrawal(Withdrawal withdrawal) {
    return checkWithdrawal(withdrawal, findLocation(withdrawal.proposalId()));
  }

  public Optional<Rejection> checkWithdrawal(Withdrawal withdrawal, Optional<Location> location) {
    Digest proposalId = withdrawal.proposalId();
    if (location.isEmpty()) {
      return ProposalRules.reject(Rejection.Code.NOT_OPEN, "proposal %s is not open", proposalId);
    }
    BatchSummary batch = location.get().batch;
    Optional<Rejection> rejection =
        ProposalRules.checkWithdrawalKey(
            epoch, overlay, withdrawal, location.get().memberId, batch.header().epoch());
    if (rejection.isPresent()) {
      return rejection;
    }
    return isVoid(batch)
        ? ProposalRules.reject(
            Rejection.Code.OVERLOADED,
            "proposal %s waits to be opened in epoch %s",
            proposalId,
            epoch.number())
        : Optional.empty();
  }

  @Override
  public Optional<OpenPosition> findOpenPosition(Digest proposalId) {
    return findLocation(proposalId)
        .map(found -> new OpenPosition(found.batch.hash(), found.batch.height(), found.position));
  }

  @Override
  public List<OpenBatch> listOpenBatches(long firstHeight, boolean isBackward, int maxCount) {
    PSortedMap<Long, BatchSummary> all = batches.byHeight();
    List<OpenBatch> listed = new ArrayList<>();
    for (Map.Entry<Long, BatchSummary> item =
            isBackward ? all.floorEntry(firstHeight) : all.ceilingEntry(firstHeight);
        item != null && listed.size() < maxCount;
        item = isBackward ? all.lowerEntry(item.getKey()) : all.higherEntry(item.getKey())) {
      if (item.getValue().hasOpenProposals()) {
        listed.add(
            new OpenBatchView(item.getValue().contents(), item.getValue().open().positions()));
      }
    }
    return listed;
  }

  @Override
  public PendingChanges copyPendingChanges() {
    return new PendingChanges(epoch.snapshot(), root.pendingChanges(), context.scheme);
  }

  public Optional<Location> findLocation(Digest proposalId) {
    return OpenIndex.findLocation(this, proposalId);
  }

  @Override
  public boolean containsProposal(SignedProposal proposal) {
    return overlay.hasOpened(OpenedId.of(proposal));
  }

  @Override
  public boolean isNewEvidence(Evidence evidence) {
    return !listNewOffenders(evidence).isEmpty();
  }

  /** Returns the IDs of the offenders that have no entry for the evidence's epoch and kind. */
  public List<String> listNewOffenders(Evidence evidence) {
    if (evidence.epoch() > epoch.number()) {
      return List.of();
    }
    Snapshot snapshot = getEpoch(evidence.epoch()).snapshot();
    boolean isAdmissible =
        switch (evidence) {
          case Evidence.OfClaims claims ->
              claims.first().attestation().fitsNodeCount(snapshot.nodeCount())
                  && claims.second().attestation().fitsNodeCount(snapshot.nodeCount());
          case Evidence.OfChoices choices -> isNewOffense(choices);
          case Evidence.OfRecords _, Evidence.OfContradiction _ -> false;
        };
    if (!isAdmissible) {
      return List.of();
    }
    OffenseKind kind = evidence.kind();
    return evidence
        .streamOffenders()
        .mapToObj(nodeIndex -> snapshot.getNode(nodeIndex).nodeId())
        .filter(
            nodeId ->
                overlay.getState(StateKeys.forOffense(nodeId, evidence.epoch(), kind)) == null)
        .toList();
  }

  private boolean isNewOffense(Evidence.OfChoices evidence) {
    ChoiceConflict conflict = ChoiceConflict.decode(evidence).orElse(null);
    return conflict != null
        && RejoinHeights.isNewOffense(
            overlay,
            conflict.opening(),
            getEpoch(conflict.first().epoch()),
            getEpoch(evidence.epoch()),
            evidence.offenderIndex());
  }

  private Epoch getEpoch(long number) {
    return number == epoch.number() ? epoch : overlay.getEpoch(number);
  }

  @Override
  public boolean hasOffense(String nodeId) {
    return context.offenders.hasOffense(epoch, overlay, nodeId);
  }

  @Override
  public Optional<Batch> findBatch(Digest openingHash) {
    int slot = (int) openingHash.word0() & (foundBatches.length - 1);
    Batch batch = foundBatches[slot];
    if (batch == null || !batch.openingHash().equals(openingHash)) {
      batch = findActiveBatch(openingHash).map(this::createView).orElse(null);
      foundBatches[slot] = batch;
    }
    return Optional.ofNullable(batch);
  }

  public Optional<BatchSummary> findActiveBatch(Digest openingHash) {
    return batches.findBatch(openingHash).filter(batch -> !isVoid(batch)).map(this::carryOver);
  }

  @Override
  public Collection<Batch> getBatches() {
    return Collections2.transform(
        Collections2.filter(batches.byHeight().values(), batch -> !isVoid(batch)),
        this::createView);
  }

  @Override
  public Optional<KeyValue> findValue(String type, String key) {
    return KeyValue.findInTable(overlay, type, key);
  }

  @Override
  public boolean needsUpgrade() {
    return epoch.isVersion1() && context.latestRulesVersion > RulesVersion.FIRST;
  }

  @Override
  public boolean isSupported() {
    return epoch.rulesVersion() <= context.latestRulesVersion;
  }

  @Override
  public boolean hasQueuedWork() {
    return needsUpgrade() || isBoundaryDue() || hasBatchToCopy();
  }

  @Override
  public boolean hasDueExpiry(long timestampMs) {
    return batches.hasDeadlineBefore(timestampMs);
  }

  /** Returns whether a passed change or a node's request makes the next block a boundary. */
  public boolean isBoundaryDue() {
    return !root.pendingChanges().isEmpty()
        || getEpochRequests().requestedEpoch() == epoch.number();
  }

  /** Returns whether a child block with this time may hold a node's request for a new epoch. */
  public boolean acceptsEpochRequest(int nodeIndex, long timestampMs) {
    return !epoch.isVersion1()
        && !isBoundaryDue()
        && getOpenProposalCount() > 0
        && (getEpochRequests().hasToken(timestampMs)
            || ReservedEpochRequests.hasRequest(overlay, epoch, nodeIndex, timestampMs));
  }

  public EpochRequests getEpochRequests() {
    if (epochRequests == null) {
      epochRequests = EpochRequests.decodeRow(overlay.getState(StateKeys.forEpochRequests()));
    }
    return epochRequests;
  }

  /**
   * Returns whether the batch accepts no ballots in this epoch. From rules version 2 on, a batch is
   * carried over as it is, a decided one too, so that it still takes late ballots.
   */
  public boolean isVoid(BatchSummary batch) {
    return batch.tallyEpoch() < epoch.number() && epoch.isVersion1();
  }

  /** Returns whether the next block replaces void batches, as only rules version 1 does. */
  public boolean hasBatchToCopy() {
    return epoch.isVersion1()
        && !batches.byHeight().isEmpty()
        && batches.byHeight().firstKey() <= root.boundaryHeight();
  }

  /** Returns the form of a stored batch that a child block updates. */
  public BatchSummary carryOver(BatchSummary batch) {
    return batch.carryInto(epoch);
  }

  public SignerBudgets getSignerBudgets(long timestampMs) {
    return new SignerBudgets(
        epoch.snapshot(), overlay.getState(StateKeys.forSignerBudgets()), timestampMs);
  }

  @Override
  public int getLateBallotSequence(int nodeIndex) {
    return LateBallotCounts.read(overlay, epoch.snapshot(), nodeIndex);
  }

  public Tally getTally(BatchSummary batch) {
    return batch.getTally(context.tallyCache, epoch);
  }

  public Batch createView(BatchSummary batch) {
    BatchSummary carried = carryOver(batch);
    return new BatchView(carried, getTally(carried));
  }
}

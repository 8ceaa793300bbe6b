package coop.cirrane.ledger.execution;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.epoch.ProposalType;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.state.Admissions;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.state.OpenedList;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.ProposalRules;
import coop.cirrane.ledger.table.OpenedId;
import coop.cirrane.ledger.table.StateKeys;
import coop.cirrane.ledger.terms.BatchTerms;
import coop.cirrane.ledger.terms.OpenProposals;
import coop.cirrane.ledger.v1.Version1Rules;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * The batch that one block opens: in rules version 1 the proposals that it copies, then the new
 * ones.
 */
final class NewBatch {
  /** The void batches whose open proposals this batch takes over, oldest first. */
  final List<BatchSummary> replacedBatches = new ArrayList<>();

  final List<SignedProposal> proposals = new ArrayList<>();
  final int carryOverCount;
  private final ChainState parent;
  private final Overlay overlay;
  private final long timestampMs;
  private final boolean isBoundary;
  private final Admissions admissions;
  private int byteCount;
  private int governanceCount;
  private int furtherChangeCount;

  NewBatch(
      ChainState parent,
      Overlay overlay,
      long timestampMs,
      boolean isBoundary,
      Admissions admissions) {
    this.parent = parent;
    this.overlay = overlay;
    this.timestampMs = timestampMs;
    this.isBoundary = isBoundary;
    this.admissions = admissions;
    if (!isBoundary && parent.hasBatchToCopy()) {
      carryOverProposals();
    }
    carryOverCount = proposals.size();
  }

  private void carryOverProposals() {
    Version1Rules.CarryOver limit = new Version1Rules.CarryOver();
    for (BatchSummary batch : parent.batches.byHeight().values()) {
      OpenProposals open = batch.open();
      if (!parent.isVoid(batch) || !limit.tryAddBatch(open.count(), open.byteCount())) {
        return;
      }
      replacedBatches.add(batch);
      if (batch.hasOpenProposals()) {
        open.positions().stream().mapToObj(batch.contents()::getProposal).forEach(proposals::add);
        byteCount += open.byteCount();
      }
    }
  }

  /** Returns whether a proposal of some size would no longer fit. */
  boolean isFull() {
    return isBoundary
        || proposals.size() == Limits.MAX_BATCH_SIZE
        || byteCount > LedgerLimits.MAX_BATCH_BYTES - 2 * Limits.MAX_VALUE_BYTES;
  }

  /** Adds the proposal, or returns why the block cannot open it. */
  Optional<String> addProposal(SignedProposal signed) {
    if (isFull()) {
      return Optional.of("the batch is full, or the block is a boundary block");
    }
    int furtherCount = signed.proposal().changeCount() - 1;
    if (signed.proposal().isExtended()
        && (byteCount + LedgerLimits.getByteCount(signed) > LedgerLimits.MAX_BATCH_BYTES
            || furtherChangeCount + furtherCount > LedgerLimits.MAX_FURTHER_CHANGES_PER_BATCH)) {
      return Optional.of("the batch is too full for the bytes or the changes of the proposal");
    }
    boolean isGovernance =
        ProposalType.hasGovernance(signed.proposal().types(), parent.epoch().rulesVersion());
    if (isGovernance && governanceCount == LedgerLimits.MAX_GOVERNANCE_PROPOSALS_PER_BLOCK) {
      return Optional.of("the block holds MAX_GOVERNANCE_PROPOSALS_PER_BLOCK governance proposals");
    }
    Optional<Rejection> rejection =
        ProposalRules.checkProposal(parent.epoch(), parent.overlay, signed, timestampMs)
            .or(() -> admissions.checkProposal(signed, timestampMs));
    if (rejection.isPresent()) {
      return rejection.map(Rejection::message);
    }
    if (!overlay.addOpenedId(OpenedId.of(signed))) {
      return Optional.of("the block already holds proposal " + signed.id());
    }
    proposals.add(signed);
    admissions.addProposal(signed, timestampMs);
    byteCount += LedgerLimits.getByteCount(signed);
    furtherChangeCount += furtherCount;
    governanceCount += isGovernance ? 1 : 0;
    return Optional.empty();
  }

  List<SignedProposal> getAddedProposals() {
    return proposals.subList(carryOverCount, proposals.size());
  }

  /** Writes the rows of a batch that is not empty, and returns its open proposals. */
  OpenProposals writeRows(long height, BatchTerms terms) {
    BitSet positions = new BitSet();
    positions.set(0, proposals.size());
    OpenProposals open = OpenProposals.create(terms, positions);
    overlay.insertRow(
        StateKeys.forBatch(height),
        BatchSummary.encodeOpeningRow(parent.epoch(), open, terms, timestampMs));
    if (carryOverCount > 0) {
      overlay.insertRow(
          StateKeys.forCarriedProposals(height),
          new ByteWriter(byteCount).writeList(proposals.subList(0, carryOverCount)).toBytes());
    }
    OpenedList.writeRows(overlay, height, timestampMs);
    return open;
  }
}

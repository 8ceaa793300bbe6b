package coop.cirrane.ledger.execution;

import coop.cirrane.core.Limits;
import coop.cirrane.core.codec.ByteWriter;
import coop.cirrane.core.proposal.SignedProposal;
import coop.cirrane.ledger.LedgerLimits;
import coop.cirrane.ledger.Rejection;
import coop.cirrane.ledger.governance.Governance;
import coop.cirrane.ledger.state.BatchSummary;
import coop.cirrane.ledger.state.ChainState;
import coop.cirrane.ledger.state.OpenProposals;
import coop.cirrane.ledger.state.OpenedList;
import coop.cirrane.ledger.state.Overlay;
import coop.cirrane.ledger.state.ProposalRules;
import coop.cirrane.ledger.table.OpenedId;
import coop.cirrane.ledger.table.StateKeys;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The batch that one block opens: the proposals that it carries over, then the new ones. */
final class NewBatch {
  /** The void batches whose open proposals this batch takes over, oldest first. */
  final List<BatchSummary> replacedBatches = new ArrayList<>();

  final List<SignedProposal> proposals = new ArrayList<>();
  final int carryOverCount;
  private final ChainState parent;
  private final Overlay overlay;
  private final long timestampMs;
  private final Map<String, Integer> addedCountsByMember = new HashMap<>();
  private int byteCount;
  private int governanceCount;

  NewBatch(ChainState parent, Overlay overlay, long timestampMs) {
    this.parent = parent;
    this.overlay = overlay;
    this.timestampMs = timestampMs;
    if (!parent.hasPendingChanges()) {
      carryOverProposals();
    }
    carryOverCount = proposals.size();
  }

  private void carryOverProposals() {
    int loadedBatchCount = 0;
    for (BatchSummary batch : parent.batches.byHeight().values()) {
      OpenProposals open = batch.open();
      if (!parent.isVoid(batch)
          || replacedBatches.size() == LedgerLimits.MAX_CLOSED_BATCHES_PER_BLOCK
          || loadedBatchCount == LedgerLimits.MAX_LOADED_BATCHES_PER_BLOCK
          || proposals.size() + open.count() > Limits.MAX_BATCH_SIZE
          || byteCount + open.byteCount() > LedgerLimits.MAX_BATCH_BYTES) {
        return;
      }
      replacedBatches.add(batch);
      if (batch.hasOpenProposals()) {
        loadedBatchCount++;
        open.positions().stream().mapToObj(parent.getProposals(batch)::get).forEach(proposals::add);
        byteCount += open.byteCount();
      }
    }
  }

  /** Returns whether a proposal of some size would no longer fit. */
  boolean isFull() {
    return parent.hasPendingChanges()
        || proposals.size() == Limits.MAX_BATCH_SIZE
        || byteCount > LedgerLimits.MAX_BATCH_BYTES - 2 * Limits.MAX_VALUE_BYTES;
  }

  /** Adds the proposal, or returns why the block cannot open it. */
  Optional<String> addProposal(SignedProposal signed) {
    if (isFull()) {
      return Optional.of("the batch is full, or the block is a boundary block");
    }
    String memberId = signed.proposal().memberId();
    boolean isGovernance = Governance.isGovernanceType(signed.proposal().firstType());
    if (isGovernance && governanceCount == LedgerLimits.MAX_GOVERNANCE_PROPOSALS_PER_BLOCK) {
      return Optional.of("the block holds MAX_GOVERNANCE_PROPOSALS_PER_BLOCK governance proposals");
    }
    int memberAddedCount = addedCountsByMember.getOrDefault(memberId, 0);
    Optional<Rejection> rejection = ProposalRules.checkProposal(parent, signed, timestampMs);
    if (rejection.isEmpty()) {
      rejection =
          ProposalRules.checkCapacity(
              parent.batches, memberId, proposals.size() - carryOverCount, memberAddedCount);
    }
    if (rejection.isPresent()) {
      return rejection.map(Rejection::message);
    }
    if (!overlay.addOpenedId(OpenedId.of(signed))) {
      return Optional.of("the block already holds proposal " + signed.id());
    }
    proposals.add(signed);
    addedCountsByMember.put(memberId, memberAddedCount + 1);
    byteCount += LedgerLimits.getByteCount(signed);
    governanceCount += isGovernance ? 1 : 0;
    return Optional.empty();
  }

  List<SignedProposal> getAddedProposals() {
    return proposals.subList(carryOverCount, proposals.size());
  }

  /** Writes the rows of a batch that is not empty, and returns its open proposals. */
  OpenProposals writeRows(long height) {
    BitSet positions = new BitSet();
    positions.set(0, proposals.size());
    OpenProposals open = OpenProposals.create(proposals, positions, timestampMs);
    overlay.insertRow(StateKeys.forBatch(height), BatchSummary.encodeOpeningRow(open));
    if (carryOverCount > 0) {
      overlay.insertRow(
          StateKeys.forCarriedProposals(height),
          new ByteWriter(byteCount).writeList(proposals.subList(0, carryOverCount)).toBytes());
    }
    OpenedList.writeRows(overlay, height, timestampMs);
    return open;
  }
}
